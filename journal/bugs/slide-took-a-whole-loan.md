# A slide took the whole of a loan that no buyer wanted at 2%

**Found by.** The comparison of discounts for [enforcing by purchase](../enforcing-by-purchase.md#the-discount).

**How it showed.** The only buyer needed 3% of the positions. Every bid was refused while the mark fell from 820 to 660, and suppliers lost all 49,000.

**Cause.** The discount had a fixed limit, whatever the borrower could spare and however far the pledge fell unsold.

**Fix.** The [auction goes on](../selling-in-a-slide.md) through the borrower's spare collateral, and below the sale value by half of any further fall.

**Test.** `a_slide_sells_the_pledge_to_a_buyer_who_wants_more_than_the_discount`, and the others in `lending/slides.rs`.

**Cost.** A defaulter whom nobody outbids gets that half too. Lenders that are deployed keep their code.
