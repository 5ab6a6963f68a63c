# A restricted user could not leave before an upgrade

Open.

**Found by** reading the limits of the promise on upgrades, and then a test.

**How it showed.** The operator restricted a vault's holder, and the vault's owner announced new code. The holder's calls got `AccountRestricted` throughout the delay, and the new code then had its money.

**Cause.** A restriction barred every call, although a redemption only brings money into the restricted account.

**Tried and taken back.** A restricted account could call a program whose upgrade was announced, if the call paid it. An independent reading found that this undid a freeze: the account's own program could pay it one atom, and a friend the rest. Barring other payments is not enough, since a call can give claims away in the program's storage.

One part stays. A debtor's dry run no longer reverts, so it can read its shares.

Stopping the delay lost: the venue does not know who holds what in a program, and one frozen holder of dust would block every upgrade.

**A pledge.** A holder whose shares are pledged to a paused lender cannot leave either. The pledge is an entry in the vault's storage, which the venue cannot read. It could stop the delay while any program that has called the vault is paused, but anybody's program can call every vault and then get itself paused for good. The vault cannot free the pledge, which would leave the loan without collateral. Neither was built. `known_an_upgrades_delay_runs_on_while_the_lender_of_a_pledge_is_paused` shows it.

**Test.** `known_an_upgrades_delay_runs_on_for_a_restricted_user`.
