# One funding payment exceeded a position's margin

**Found by.** An independent test of margin, funding and liquidation, on real processes.

**How it showed.** With daily funding and a premium of 3%, two friends with 92,000 traded with each other just before midnight, and took 59,300 from the insurance fund.

**Cause.** Nothing bounded a payment by the market's margins, and this one was 9%.

**Fix.** Under rules 6 the rate is at most half the backstop rate, which is the step of the mark that costs the fund nothing. Paying in instalments would not do, since the fund would take the position over and pay the rest.

**Test.** `a_days_funding_takes_nothing_from_the_fund`.

**Cost.** At a high premium, a long interval pays less in a day than a short one.
