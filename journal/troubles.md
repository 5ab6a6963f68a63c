# Showing trouble

## The problem

The status, the metrics and the console each judged health for themselves, from a few fields. A cut-off replica
was level with its own log, so all three showed a lag of 0. None knew of stale marks as trouble, or of a call's wait.

## One list

One function now turns a gateway's status into troubles, and all three show its result. An alarm is text, so
a new kind needs no change to the console or the rules: the alert matches every name that has no rule of its own.

We considered making stale marks and stuck calls alarms too. But five replicas would each report them, and a
cut-off one would go on reporting what was true when it left. They are facts in the status instead, taken from the
replica that has executed most.

Going through the other gauges found more of the kind:

| Gauge | Its lie |
|---|---|
| The call backlog alert | It needed 100 queued calls, so one that blocked the queue never fired it. It now goes by the oldest call's wait. |
| The oracle's age | It left out halted markets, whose stale marks block their holders, and stood still in an outage. |
| `replica_voting`, `replica_leader` | 1 for a replica that was cut off. |
| A hash's tick | Given to a hash that nobody else had reported. |
| `block_age_seconds` | Absent, and so silent, on a gateway that had never had a block. |
| "5 of 5" | Counted the cluster file, and not the members. |
| Every alert | Silent if nothing was scraped under the job's name. |

## Trading has to be seen

A list of troubles is green for whatever nobody thought of: halted markets, a venue with none, a frozen gateway. We had
taken an empty list for health. Now the header needs evidence as well: a recent answer, through this gateway, that
every market is open on a fresh mark.

That answer comes from two ordinary queries. A new field in the status would have been cheaper, but could not be sent during an
upgrade, and would prove nothing about the gateway's own path. For the same reason gateways log on to each other as clients,
where they could have asked the replicas which links are up. Neither of those was built.

## Pending liquidations

The number was the size of the engine's list of suspects. While closes are full, that list keeps everyone already
liquidated, so it stayed at its peak.

Counting exactly for each query would let anyone put a scan on the matching thread. Counting at each close would
examine every failing account ten times a second. Instead the watch that keeps healthy accounts from being examined
now works both ways: a failing account stays counted until it changes or prices drift far enough to save it.

Our first version missed deposits, which never made a suspect, as they cannot hurt. The reference model, which used
to skip this field and now compares it, found that at once.

The cost is that a crash's first full close examines all suspects, and not only those it reaches.
`cargo bench -p kestrel-exchange --bench engine -- --crash`, with 400,000 holders, on a busy 32-core machine; the
longest close, with bids and without, as the best of three runs:

| Build | With bids | Without |
|---|---|---|
| `ae043ac` | 17.2 ms | 16.9 ms |
| Exact count | 28.2 ms | 33.7 ms |
| Exact count, prefetching the suspects | 19.2 ms | 19.4 ms |
