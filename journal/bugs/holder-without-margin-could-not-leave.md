# A holder with no free margin could not leave a vault

**Found by** an independent test of programs, on processes.

**How it showed.** A customer put 900 into a vault and withdrew the rest of her account. Every redemption was then rejected with `MarginShort`.

**Cause.** A call's escrow came only from free margin. [The earlier fix](a-whole-deposit-could-not-be-withdrawn.md) only left some behind at the deposit.

**Fix.** From rules 6 such a call goes without an escrow, and pays at the seal. It must spend nothing, and go to a program that its sender has called before. A family has one at a time, and none once 5 is unpaid.

Letting the collateral go below zero would have had the account liquidated, at the fund's cost.

**Cost.** Each customer can leave 5 and one more call's fee unpaid for good. Two new tables.

**Tests.** `an_account_without_margin_leaves_a_program_and_then_pays_for_all_its_tries` and `no_credit_is_given_to_spend_or_for_a_new_program_or_without_end`.
