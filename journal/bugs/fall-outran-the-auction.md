# A fall outran the lender's auction, beside a deep book

**Found by** an independent test of programs, on processes.

**How it showed.** A gap left a loan of 49,000 barely covered, and the mark fell on. There was always a bid for 30 times the position, 1.2% under the mark. Suppliers kept 61,792 of 100,000, where the lender of 0.4.0 kept 98,589.

**Cause.** The auction needs six minutes to offer 1.2%, and the pool could sell in no other way. [Redeeming had been weighed](../selling-in-a-slide.md), on the wrong guess that a buyer could do the same at any time.

**Fix.** An `Enforce` without money also redeems a short loan's pledge, as far as the books pay its sale value. That is no less than the pool counts it for. Buying in the auction still needs no book.

Hurrying the auction with the fall was weighed. It sells only after the next step down, which in this case had cost 5,800 more.

**Cost.** A defaulter who has the best bid in the books gets up to the pool's discount at once, where it had to wait ten minutes. Such an `Enforce` takes a redemption's gas.

**Tests.** `a_short_loan_goes_to_the_books_at_once_as_far_as_they_pay_its_sale_value`.
