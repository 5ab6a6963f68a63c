# An order that expired during an outage ran after it

## Found by

An independent check of clients' records under faults.

## How it showed

Three followers were killed, and a bid that expired in 2 s was sent at once. It rested when they returned 8 s later.

## Cause

The leader went on logging requests and closes for 600 ms. Its log was then the longest, so those entries committed
after the outage, and expiry goes by the logged closes.

## Fix

This is narrowed, not fixed. A leader logs no request once the links of its majority have closed, or have been silent
for 150 ms. Requests that only wait are dropped with the term, and judged by the new time when they are resent.

What is logged within that window can still run late, and no rule can prevent it. Take a request and its close that
reached the leader and one follower, and a later majority made of those two and a third. Either a fourth replica also
had them, and the client was told of the fill in time, or none did. The three cannot tell which, so they must commit the
entries as they are. The only other choice is to wait for more than a majority after every outage.

## Test

`a_request_that_comes_after_the_majority_is_gone_does_not_run_at_its_return`. `tests/known` shows what is left.

## Cost

None: such requests could not have committed yet.
