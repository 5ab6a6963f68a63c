# Where a request's first answer is kept

## The problem

A resend must run at most once and return its first result, on any gateway and across failover.
Whatever decides that is replicated state: it is hashed at every boundary, checkpointed, and touched
by each of 300,000 requests a second.

## Options

These were weighed by arithmetic before any code existed. Only the last was built.

| Option | Replicated state at peak | Why not |
|---|---|---|
| Keep each result until its request expires | 9 million records for a 30 s lifetime, with 300,000 added and 300,000 removed a second | It would outweigh a million resting orders, and make expiry compulsory and short. |
| Keep the last result of each session | 40,000 records | It allows one request in flight. With 100 ms blocks that is 10 requests a second, and the busiest maker sends 27,000. |
| Keep a window of results for each session | 5,000 or more for the busiest | The window has to fit the largest maker through the longest outage, and results with fills have no fixed size. |
| Keep only each session's highest number, and find the result in the archive | 40,000 small records | Chosen. |

The archive had to exist anyway, since fills outlive the log. Making an acknowledgement *be* the
numbered update in the account's stream removed the second copy of a result, and with it any way for
the two to disagree. A client that reconnects with its cursor gets its missing answers as part of
its stream, and most resends need no look-up at all.

## What it costs

- A request runs only if its number is above every one that has run in its session. So a late
  resend is refused rather than run out of order, which is also what a maker wants.
- Once the archive's retention has passed, a resend cannot be told its result. It still does not run,
  and its answer is "in doubt", never "refused".
- Each request carries a session id of about 9 bytes.

## What fell out of it

Sessions are bounded as Hyperliquid bounds nonces: the most recent are remembered, with a floor
under the rest. So that API's nonce is simply a session of one request, and needed no state of its own.

Each answer also carries its place in its block. That costs 2 or 3 bytes, and lets the checker
rebuild the log's order from what clients were told and replay it through the reference model.
