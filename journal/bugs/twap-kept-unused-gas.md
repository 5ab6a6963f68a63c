# The example TWAP kept the gas money that it did not use

**Found by** an independent trial from the guide, before release.

**How it showed.** A slice was charged 0.031 and used about 0.001. The rest stayed in the program's margin, where nobody could withdraw it.

**Cause.** A wake-up's unused escrow returns to its program, which cannot see how much each call used.

**Fix.** Each slice credits its user with the escrow less a listed price, and a last wake-up pays that out. It puts itself off once if a slice ran in its own slow block, since that escrow is not back yet.
A lower gas limit would have failed slices that meet many orders. Having the venue refund the user would be exact, but needs a payer in every wake-up and receipt.

**Tests.** `a_job_costs_little_more_than_its_gas_whether_it_fills_or_not_or_is_stopped`.
