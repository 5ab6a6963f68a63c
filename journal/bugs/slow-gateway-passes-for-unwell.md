# A gateway that serves is called unready, and sound sockets stuck

Open. No fix has been tried, and it has no script here yet. It came with [judging a gateway by its reads](gateway-without-reads-passed-for-well.md).

**Found by.** An independent test of that change, three times of three and twice of two.

**How it shows.** With replicas' traffic delayed by 0.55 s for 15 s, `/readyz` gives 503 although every client's read succeeds. With three replicas paused for 3 s while another caller's `meta` fails, sound sockets are told that they are stuck, and lose pongs.

**Cause.** The observer waits only 1 s for its read. And one failed read of the markets counts against every socket.
