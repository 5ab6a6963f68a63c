# An announcement halved a vault's lock-ups

**How it showed.** A vault's owner deposited from a second account, announced an upgrade, redeemed after half of the lock-up, and called the upgrade off.

**Cause.** A lock-up could be as long as the delay. To give a late depositor time to leave, `Fund` lifted every lock-up for the second half of the delay.

**Options.** The library could refuse a lock-up of over half the delay. But both are a day by default, so one default had to change, scripts with equal terms would fail, and deployed vaults would stay open to it.

**Fix.** Under rules 7 a fund's upgrade waits for twice its lock-up, if that is more than its delay. Every lock-up has then ended before the fund would lift it. The venue reads the lock-up from the fund's terms, so this also holds for vaults that are deployed already.

**Test.** `an_announcement_shortens_nobodys_lock_up`.

**Cost.** An upgrade of a vault on the default terms takes two days.
