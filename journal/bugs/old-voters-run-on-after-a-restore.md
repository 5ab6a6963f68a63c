# Old voters run on after a restore

**Found by.** Reading the documents' limits.

**How it shows.** Five voters are restored on other addresses while three old ones run on. An old gateway acknowledges an order, which the restored venue never sees.

**Cause.** A replica hears that its history was given up only from a peer. The old voters are a majority, and reach no restored one.

**Why it is open.** To them it looks just like two voters being down, which they must ride out, or like a [drill](restore-drill-stops-live-voters.md), which must not
stop them. No rule among the replicas can tell these apart. A lease from a service outside the venue could, and was not built: all trading would then depend on that
service. So the runbook's first step is to stop every replica.

**Test.** `tests/known/old_voters_run_on_after_a_restore.py`. It passes if two restored voters keep their addresses.
