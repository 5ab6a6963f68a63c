# A restricted user could not leave before an upgrade

**Found by** reading the limits of the promise on upgrades, and then a test.

**How it showed.** The operator restricted a vault's holder, and the vault's owner announced new code. The holder's calls got `AccountRestricted` throughout the delay, and the new code then had its money.

**Cause.** A restriction barred every call, although a redemption only brings money into the restricted account.

**Fix.** Under rules 6 a restricted account may call a program whose upgrade is announced. As for an account that owes, the call reverts unless it pays its sender. Dry runs are exempt from both checks. A debtor's had reverted, so that it could not read its shares.

Stopping the delay lost: the venue does not know who holds what in a program, and one frozen holder of dust would block every upgrade.

**Open.** A holder whose shares are pledged to a paused lender cannot leave either. The pledge is an entry in the vault's storage, which the venue cannot read. It could stop the delay while any program that has called the vault is paused, but anybody's program can call every vault and then get itself paused for good. The vault cannot free the pledge, which would leave the loan without collateral. Neither was built. `known_an_upgrades_delay_runs_on_while_the_lender_of_a_pledge_is_paused` shows it.

**Cost.** Its gas is on credit until the restriction ends.

**Test.** `a_restricted_user_can_leave_during_an_upgrades_delay_and_do_nothing_else`.
