# Load processes grew until the kernel killed one

**Found by** [the collapse of `scenarios/chaos.toml`](chaos-run-collapses.md).

**How it showed.** Each load process of `kestrel bench` grew to about 20 GB, and the run had no verdict.

**Cause.** The loop is open, and the venue had stopped answering. The session keeps each unanswered request to resend it, and the checker to judge its answer.
In `scenarios/chaos-behind.toml`, 9.6 million of them took 4 GB. That rate gives 20 GB after eight minutes of a third of peak load, so nothing else needs to have grown.
Neither is a leak: both must keep them.

**Fix.** Past `--unanswered-mib`, which is two minutes of peak load, a load process offers no more. That is a violation. The run then waits for its answers and is checked as usual.

**Test.** `a_run_with_too_much_unanswered_offers_no_more_and_fails_with_its_report`.

**Cost.** None for a run that passes.
