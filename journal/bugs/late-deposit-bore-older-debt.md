# A deposit bore debt from before it

**Found by.** A test of the unreleased rules 5.

**How it showed.** A venue held 900,000 and had a debt of 100,000. A newcomer deposited 450,000, and could withdraw about 419,000.

**Cause.** Every withdrawal left the same fraction behind, whenever its money had come.

**Fix.** A deposit gets a credit for the share that it would leave at once. The others' rate does not move, and the deposit shares only newer debt. [The design](../sharing-debt.md#late-deposits) has the options.

**Test.** `a_late_deposit_bears_no_older_debt_whoever_leaves_first`, and those after it.

**Cost.** One row for each account that deposits during a debt, until that is covered. The credit does not follow money to another account.
