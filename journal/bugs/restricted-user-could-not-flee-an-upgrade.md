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

**Holders that never called.** Rules 6 did not see one that had bought a pledge, or whose list of 256 programs was full. Rules 7 look at every restricted account's shares in a fund, and take one with a full list for a user of any other program.
A fund's author can so learn whether an account is restricted, by giving it a share and announcing an upgrade. That was accepted, since the holder would otherwise lose its money. The test is `an_upgrade_waits_for_a_restricted_holder_that_never_called_the_vault`.
Four ways to close that leak were thought through, and none was built:

| Way | Why not |
|---|---|
| Count only holders that have called the fund | That is rules 6, under which the buyer of a pledge lost its money |
| Count only shares from before the restriction | The author gives everybody a share first, and then takes them back by halves |
| Show the delay running, and wait only at its end | It misleads every user, and the late upgrade still tells. Many funds can ask at once |
| Wait while any account at all is restricted | Every upgrade would need the operator, who would then waive without looking |
