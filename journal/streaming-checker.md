# Checking a history as a stream

## The problem

Eighty seconds of peak load, with 100 feed readers, is 90 million stream items and 1.6 GB even when
compressed. Twenty minutes would not fit on the disk, and the 8 GB scenarios hold over 100 million
live orders. The load also comes from several threads, processes and machines, and no one of them
sees both sides of a trade.

## Options

| Option | Verdict |
|---|---|
| Record everything, and search for a valid order, as general linearizability checkers do | The search is needless here: answers state their place in the log, so there is one order to verify. |
| Replay everything through the reference model | The strongest, and kept for small runs. It holds the whole history and the whole state. |
| Send all records to one checker | One core checked that 80 s history in 62 s, decoding included, on a busy machine. It could not follow 2,000,000 operations/s. |
| Sum a digest of each side's fills per block, and compare sums | Constant size, but programs and idle holders have no connection. One unseen side spoils the sum, and a mismatch names no trade. |
| **Check each account where its client runs, and merge bounded windows of trades, calls and blocks** | Chosen. |

Only the chosen design and the replay were built; the others were ruled out by the figures above.

## What keeps it bounded

- **Refusals are not remembered.** The obvious design keeps every refused id, in case it runs later,
  and an outage at peak refuses 300,000 a second. Instead a refusal removes the request from those
  that wait, and any answer to a request that is not waiting is a violation.
- **Orders degrade to a digest.** Past two million, an account keeps a count and a sum of hashes of
  its orders' names. Sizes cannot be in that sum, because a replace does not repeat the old size.
- **Outages are judged afterwards.** Clients cannot know when the majority was gone. They keep the
  earliest acknowledgement for each 20 ms of sending time, and whoever caused the fault supplies
  the interval.

That history took 1.1 GB to check in one process. A profile was flat, with no function above 16%, so
it was not tuned further.

## A silent checker looks like a passing one

Nearly every check is skipped when its records are missing. So each verdict says how much every
check had to work on, and the process tests assert on those counts. That is how a benchmark
that recorded no resends was noticed. Each rule also has planted faults, and each is run twice: through
one checker, and split over three that keep only digests and merge after every record.

The first sum of money used each position's funding, as clients read it. That cannot be exact:
funding is rounded against each trader, and the remainder stays with the venue. The venue's totals now
show the funding that is paid and not yet collected, and the sum is exact to the atom.
