# A restricted user could not leave before an upgrade

**Found by** reading the limits of the promise on upgrades, and then a test.

**How it showed.** The operator restricted a vault's holder, and the vault's owner announced new code. The holder's calls got `AccountRestricted` throughout the delay, and the new code then had its money.

**Cause.** A restriction barred every call, although a redemption only brings money into the restricted account.

**Tried and taken back.** A restricted account could call a program whose upgrade was announced, if the call paid it. An independent reading found that this undid a freeze: the account's own program could pay it one atom, and a friend the rest. Barring other payments is not enough, since a call can give claims away in the program's storage.

One part stays. A debtor's dry run no longer reverts, so it can read its shares.

A holder whose shares were pledged to a paused lender could not leave either.

**Fix.** Under rules 6 the delay stands still for both. That had first been rejected, since the venue does not know who holds what in a program, and one frozen holder of dust would block every upgrade.
But it does know which programs each account has called, and it already reads a `Fund`'s rows of shares. A pledge is taken to be any shares that are set aside by a caller of a paused program.
Reading the vault's own rows would be more exact, but anybody can pledge dust to a program that is paused for good. So the operator, who caused the wait, can end it with `waive-exits`.

**Tests.** `an_upgrades_delay_stands_still_for_a_restricted_user_but_for_no_stranger`, `an_upgrade_waits_for_a_restricted_holder_but_not_for_one_who_has_left`,
`an_upgrades_delay_stands_still_while_the_lender_of_a_pledge_is_paused`, `the_operator_can_waive_that_wait_for_one_announcement`.

**Cost.** An upgrade may need the operator. While any is announced, each seal goes through the accounts that have called a program. A delay that stands still shows that some user may be restricted, though not which.

**Limit.** The venue does not see a holder that never called the program, such as one that bought a pledge.
