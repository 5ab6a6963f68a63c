# Makers' protections used up the gas of a program's order

**Found by.** A reading of [the fix for redemptions](protections-used-up-a-redemptions-gas.md).

**How it showed.** With 250 markets, an order that set off about 57 protections for all markets ran out of gas. That undid the pulls, so the next met them again.

**Cause.** Such a pull walks the maker's stakes. A call can be undone and tried again, so it had to pay for the walk.

**Fix.** A program's fill dooms the quotes in its own market, and marks the protection. Later orders of the slow block remove the maker's other quotes as they meet them.
The walk is made once, when the seal commits, where nothing can undo it. That is no more than a request's order may cause. Unwindings no longer count pulls as steps.

**Test.** `a_programs_order_sets_off_any_number_of_protections_and_none_of_their_quotes_fills_after`.

**Cost.** The maker's other quotes hold their margin until the slow block ends.
