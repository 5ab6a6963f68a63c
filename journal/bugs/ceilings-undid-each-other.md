# Two ceilings that were set at once undid each other

**Found by** an independent test of the command line.

**How it showed.** `admin limits --account N --open-orders 5` and the same with `--ops-per-block 5` ran side by side. Both exited 0, and one ceiling was gone.

**Cause.** The command read both ceilings, changed one and sent both back. [That had been fixed](changes-of-settings-undid-each-other.md) for every setting that rules 4 had, and ceilings came later.

**Fix.** Under rules 6 it sends `Amendment::Ceilings`, which names only what changes. Rules 5 have no such action. `admin safeguards` also sends both of its settings, but one that would undo another loosens them, and so only becomes a proposal.

**Test.** `a_ceiling_that_is_held_up_undoes_no_other`.

**Cost.** A new action in rules 6.
