# A debtor could give its vault away, but not redeem from one

**Found by** an independent test of restores.

**How it showed.** Ann redeemed from a vault and withdrew. After a restore she had the shares again, and owed. As the vault's owner she handed it to a friend, who upgraded it and took the money. As a plain depositor she could not redeem, so she could neither pay nor leave.

**Cause.** An account that owed could manage programs, but make no call, and had nothing free for gas.

**Fix.** Under rules 6 it can neither hand a program over nor announce an upgrade. It may make a call, with gas on credit, which reverts unless it pays the account.

**Cost.** One check for each settled call. A debtor cannot join a vault's queue. Nobody can make it redeem, and a program that was written to pay a friend still can.

**Test.** `an_account_that_owes_can_fetch_money_out_of_its_program_but_not_give_that_away`.
