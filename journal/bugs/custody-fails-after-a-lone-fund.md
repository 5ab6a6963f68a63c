# The custody feed fails on a venue of 0.1.0 that held only a fund

Open: `tests/known/custody_fails_after_a_lone_fund.py` shows it.

## Found by

An independent test of [the custody feed's sum](unnoted-file-gave-another-runs-money.md).

## How it showed

A venue of rules 1 had money in its fund and no customer when rules 3 were activated. `records custody` printed nothing, and blamed a file of another run.

## Cause

Rules 1 record nothing of that payment, and rules 3 nothing of their activation. So the feed looks as if it began with the venue, and must add up to the net deposits.

## What was tried

Passing a feed that is short, with a remark, if the operator had answers before its first recorded action, as such a payment would leave. Most venues have such answers. That let the trial's
deposit through in `custody_and_statements_fail_on_a_file_of_another_run_that_no_replica_noted`, and was undone.

The replicas know since when their rules hold, but only for the latest. A needless failure is the lesser harm, and `--after` or `--day` reads the feed.
