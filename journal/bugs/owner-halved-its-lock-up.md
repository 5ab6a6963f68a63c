# A vault's owner halved its own lock-up

**Found by** an independent test of programs, on processes.

**How it showed.** The owner announced an upgrade, redeemed after 17 s of a lock-up of 30, and called the upgrade off.

**Cause.** The second half of a delay lifted every lock-up.

**Fix.** It does not lift the owner's. An owner's second account still gains that half, since the vault cannot tell it from a holder who must be able to flee. A delay of twice the lock-up leaves nothing to gain.

**Left open under rules 6.** With a lock-up as long as the delay, whoever deposits just before the announcement must either leave early or not at all, and the vault sees the same calls from the owner's second account. A longer default delay does nothing, since the owner chooses the delay. Refusing a delay under twice the lock-up would refuse a vault with default terms. It would gain little: the announcement is public half a delay ahead, and frees all other holders at the same moment. [Rules 7 close it](announcement-halved-a-lock-up.md).

One way is left to try. If a fund's upgrade waited for its lock-up plus half of its delay, every lock-up would have ended before it is lifted. The engine would have to read the fund's terms, and a default vault's upgrade would take 36 hours.

**Tests.** `an_upgrade_lifts_no_lock_up_of_its_owner`.
