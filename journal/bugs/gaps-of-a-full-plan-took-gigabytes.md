# One request of calls took gigabytes of each replica

Found by a test of 0.7.0 from outside.

**How it showed.** A light call, 900 calls that park with 8 MB each and the light call again took 3 to 8 GB for a plan that is bounded at 1 GiB.

**Cause.** A full plan still fills its gaps, and only gas ended that. One row took both light calls, which made all the heavy ones a gap. A row's memory also counted only when the row was over, which was 128 MB later on each planner.

**Fix.** Gaps are planned up to 1.25 GiB, and a row ends at 4 MiB. The replica now grows by 1.7 GB.

**Test.** `not_even_a_gap_is_planned_once_memory_is_well_past_its_bound`.

**Cost.** Settling runs the calls that such a plan leaves out.
