# A lender's gas told whether a credit borrower was short of margin

**Found by** reading the lender, and then a test.

**How it showed.** A stranger's `Enforceable` took more gas if a line was drawn, more again if its borrower's free margin was below the debt, and most if its equity was.

**Cause.** The lender stopped valuing a line at the first check that showed it to be sound.

**Fix.** It no longer checks the free margin first, but always appraises the borrower. So gas shows nothing of a solvent borrower's positions and orders.

**Tried and undone.** Valuing every drawn line in full was built too. A rich borrower and one whose equity was short then took exactly the same gas. But each line then calls the vault,
and a `Supply` to a pool with 64 sound lines ran out of the 2,000,000 gas that clients [then gave it](supply-ran-out-of-gas.md). That was undone. Hiding that a line is drawn would cost as much for every unused one,
and gain little: the program's cash is public, and falls by each loan. An equity below the debt shows in the price of the pool's shares too, unless a pledge covers it.

**The rest of the fix.** Under rules 7 a program can use up gas to a total that it names. The lender looks at its lines within a fixed amount for each, drawn or not. An unused line took 1,766 late gas, a drawn one 4,500 and a short one 83,863, and all now take the same.
Doing the same work for every line would still differ by a few gas for each row that is found, each pledge and each missing viewer, and would change with every compiler. Padding costs no time on the matching thread.
The request is `Context` with a head, which earlier rules pass over, so the same lender runs before they are activated.

**Tests.** `gas_does_not_tell_whether_a_credit_borrower_is_short_of_free_margin`, `no_command_tells_by_its_gas_whether_a_line_is_drawn_watched_or_stands_on_a_pledge`.

**Cost.** 25,000 late gas for each named line, or 80,000 in a pool with collateral. Every call that values a pool with such lines needs the interpreter when it settles. A lender that is deployed keeps its old code.
