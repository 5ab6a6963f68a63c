# A price in a halted market paid for sales in others

**Found by.** A reading of the uses of a halted mark.

**How it showed.** In tests, a wrong high price gave a failing pool a cushion that it sold away, let an empty fund sell under the mark, and let the operator
withdraw fees that backed the fund's positions.

**Cause.** All three took equity at the marks.

**Fix.** A liquidation's cushion leaves out gains since the last fresh mark. The fund sells on its least favourable prices seen, and fees leave as any
withdrawal does, less the loss in doubt. Cushions at the least favourable prices lost, since one wild price would then take the fund's margin out of every takeover.

**Test.** `a_price_in_a_halted_market_lets_no_liquidation_give_away_more`, `nor_the_fund_nor_the_operator`.

**Cost.** While a mark is in doubt, a thin fund's positions hold back more of the fees.
