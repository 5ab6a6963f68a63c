# Thousands of listed markets locked a lender

**Found by** an independent test of the fix that hides a borrower's markets from gas.

**How it showed.** With 2,600 markets and 64 credit borrowers who used their loans as margin, `Withdraw`, `Enforce` and `Supply` ran out of late gas at the ceiling of 10 million. With 250 markets `Withdraw` took 1.7 million.

**Cause.** A viewer's `Appraise` paid for every listed market, and the pool appraises each such borrower.

**Fix.** The padding ends at 256 markets. An account with more stakes pays for those, in whole 64s, so work is still paid for. `RequireMargin` still pays for every sixth listed market.

**Test.** `hiding_a_borrowers_markets_costs_no_more_with_thousands_listed`.

**Cost.** Gas tells roughly in how many markets a borrower is, from 320 on.
