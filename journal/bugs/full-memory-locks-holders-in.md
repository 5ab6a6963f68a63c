# Filling a deployer's memory kept a vault's holders in

**Found by.** An independent test of the slow lane and the waterfall.

**How it showed.** The manager stored 16 MiB in another program of its own, for 8.59. Every way out of the vault then reverted with `MemoryFull`.
A holder could do the same with crumbs of pledges.

**Cause.** Memory is counted by deployer, and leaving can store a few bytes.

**Fix.** Up to 8 KiB that do not fit count as the sender's own, within half of its limit. So the total stays bounded, and nobody can use up another's way out.
Having the vault store its values at full size lost, since it would help no other program, nor a queue. Without the two bounds, a hostile program could use up its callers' memory.

**Test.** `a_deployer_whose_memory_is_full_keeps_no_other_sender_from_storing_a_little`.

**Cost.** A sender does not get such bytes back when they are freed.
