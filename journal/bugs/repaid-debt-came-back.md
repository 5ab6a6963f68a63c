# Debt that had just been repaid came back with a crash

**Found by.** A reading of the waterfall, and then shown in its tests.

**How it showed.** The operator repaid a debt of 400, and a price bankrupted an account in the same block. Nobody was deleveraged, and the venue was 100 in debt again.

**Cause.** The old debt, for which nobody pays, was lowered only in step 3 of the next run. Until then a new loss could pass for it. Liquidation fees
and the fund's sales come after step 3, and had the same gap.

**Fix.** It is lowered after `FundInsurance`, and at the end of each run.

**Test.** `debt_that_has_just_been_repaid_does_not_come_back_with_a_crash`, `nor_does_debt_that_a_liquidations_fee_has_just_repaid`.

**Cost.** None.
