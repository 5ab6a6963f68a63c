# A dry run mixed two boundaries, and replicas were blamed for differing

**Found by.** An independent test of the slow lane and the waterfall.

**How it showed.** One in twenty polls of a vault's `balance` valued shares of 1,000 at up to 2,000, while another account deposited. And plain dry runs
raised the alarm `wrong_replies` against sound replicas.

**Cause.** A run that had computed before a seal finished after it, with the old storage and the new money. Its receipt also had the boundary, call number
and price of gas of the block at which each replica happened to begin it.

**Fix.** After a seal a light run begins again as it finishes, and a heavy one is computed again, once. The number and the fee are those of the block that the
reply names. Answering `Busy` lost, since that would fail one dry run in ten.

**Test.** `a_dry_run_tells_of_the_block_at_which_it_ends_wherever_it_began`, `a_heavy_one_is_computed_again_after_a_seal`.

**Cost.** A heavy dry run that meets a seal takes twice as long.
