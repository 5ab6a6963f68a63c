# A paused vault cost a leaver its part of a sound credit line

**Found by.** An independent test of the programs.

**How it showed.** A borrower with no pledge had equity of 130,000 against 40,000, most of it in use as margin. With the vault paused, `Abandon` paid 6,000 for shares worth 10,000. `Enforceable` named the borrower.

**Cause.** Without free margin of its debt, a line asked for the vault's price before it looked at the equity.

**Fix.** Equity comes first, and only what it leaves uncovered depends on the vault. Only dead lines are listed.

**Test.** `a_paused_vault_takes_nothing_from_a_line_that_equity_covers`.

**Cost.** None.
