# An owner's sweep depended on the number of threads

**Found by** an independent test of replicas with different `--engine-threads`.

**How it showed.** One entry cancelled a vault's 400 orders and a maker's 49,800. Replicas with one thread left 200 to the close, the others left none, and they diverged.

**Cause.** Shards run cancel-alls out of log order only if the block's removals suffice for all of them. The list of sweeping operations had a wildcard, and left out
`Manage::CancelAll` and `Manage::Pause`. Stages rested on two more such lists.

**Fix.** `Op::scope`, which has no wildcard, replaces all three. Stages now give what one thread gives. Under rules 5 that changes a hash only where every replica ran
such an entry in stages.

**Cost.** A transfer now ends a stretch of staged requests.

**Test.** `an_owners_sweep_uses_the_blocks_removals_in_log_order_on_any_threads`.
