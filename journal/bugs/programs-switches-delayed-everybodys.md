# Programs' dead-man switches delayed everybody's

**Found by** an independent test of shared budgets.

**How it showed.** One customer armed a switch for each of 100,000 programs. A maker's own was ten seconds late, and its quote was taken meanwhile.

**Cause.** A close fired 1,000 switches, the earliest first. So a crowd of makers was late too.

**Fix.** Under rules 6 every trader's switch fires at its close, since it does no more than a cancel-all would. Only programs' have the budget, and their customers take turns.

**Cost.** A close takes longer if many makers die at once. It also lists every due switch of a program, however few it fires.

**Test.** `one_deployers_programs_delay_no_other_dead_man_switch`, `every_traders_dead_man_switch_fires_at_its_close`.
