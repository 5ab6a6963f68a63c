# A short loan on less than a lot is not sold

**Found by.** A trial of the lender.

**How it showed.** A pledge was a tenth of a vault with three lots. With bids 1.9% under the mark, `Enforce` recovered nothing of 49,000.

**Cause.** It pays for closing a whole lot, which takes it below the value at which the pool counts it.

**Open.** Either suppliers or the vault's other holders must bear that, and [each way](../forced-sales.md#left) breaks a promise to them. Refusing
such a loan when it is made does not help, since the manager can buy the large lots afterwards.

**Test.** `tests/known/short_loan_on_less_than_a_lot.py` shows it.
