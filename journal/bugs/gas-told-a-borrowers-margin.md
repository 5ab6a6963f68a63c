# A lender's gas told whether a credit borrower was short of margin

Fixed in part.

**Found by** reading the lender, and then a test.

**How it showed.** A stranger's `Enforceable` took more gas if a line was drawn, more again if its borrower's free margin was below the debt, and most if its equity was.

**Cause.** The lender stopped valuing a line at the first check that showed it to be sound.

**Fix.** It no longer checks the free margin first, but always appraises the borrower. So gas shows nothing of a solvent borrower's positions and orders.

**Open.** Valuing every drawn line in full was built too. A rich borrower and one whose equity was short then took exactly the same gas. But each line then calls the vault,
and a `Supply` to a pool with 64 sound lines ran out of the 2,000,000 gas that clients [then gave it](supply-ran-out-of-gas.md). That was undone. Hiding that a line is drawn would cost as much for every unused one,
and gain little: the program's cash is public, and falls by each loan. An equity below the debt shows in the price of the pool's shares too, unless a pledge covers it.

**Tests.** `gas_does_not_tell_whether_a_credit_borrower_is_short_of_free_margin`. `known_gas_tells_that_a_credit_line_is_drawn_or_above_its_borrowers_equity` shows what is left.

**Cost.** With 250 markets, about 10,000 more late gas for each drawn line of a named account. A call that values such a line now needs the interpreter when it settles.
