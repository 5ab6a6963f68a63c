# A gateway that served was called unready, and sound sockets stuck

It came with [judging a gateway by its reads](gateway-without-reads-passed-for-well.md).

**Found by** an independent test of that change, three times of three and twice of two.

**How it showed.** With replicas' traffic delayed by 0.55 s for 15 s, `/readyz` gave 503 although every client's read succeeded. With three replicas paused for 3 s while another caller's `meta` failed, sound sockets were told that they were stuck, and lost pongs.

**Cause.** The observer waited 1 s for its read, and clients get 2 s. And one failed read counted until some caller happened to make another.

**Fix.** The read that decides readiness gets as long as a client's. After a failed read the gateway itself asks again until it is answered, and a socket is told only if reads failed for its whole 10 s.

**Tests.** `a_gateway_whose_reads_are_slow_but_in_time_is_ready`, `a_failed_read_counts_only_while_reads_still_fail`.

**Cost.** Up to four reads a second for each gateway, while reads fail.
