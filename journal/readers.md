# Readers and hoarders beside orders

## Pages of history

One thread read all of a gateway's links, decoded two replicas' replies, compared them, and also relayed orders and closes. `cargo run --release -p kestrel-client --example bystander`
times one account's orders for 8 s while ten clients each keep 250 pages under way. One run each, on 32 cores with a load average of 70 to 150:

| | Trades: order p50, p99 in ms; pages served | An account's updates, of up to 1 MB a page |
|---|---|---|
| 0.3.0 | 2,155; 2,871; 1,684 | 959; 8,221; 541 |
| A second uplink with its own thread and links, and a shard passes on one long reply a round | 58; 110; 508 | 55; 104; 334 |
| And only some pages at the replicas at once | 55; 105; 4,913 | 58; 109; 1,449 |
| The same with a hundred clients | 56; 105; 5,609 | 65; 123; 2,806 |

The second row cured the orders and starved the readers. A thousand pages at once queued on the links until one overflowed, and most were decoded
after their deadline. In one run of that row 243 of the bystander's orders also failed, for a reason that was not kept; it has not come back with the bound.

A fixed bound on pages (reasoned) would have to be about 30, which is 300 replies a second even when each is one row, as most are. So the bound follows
the longest replies of late. Decoding on a pool of threads (reasoned) would have left closes behind pages on the wire.

## HTTP connections

| | 0.3.0 | Now |
|---|---|---|
| 220 unfinished frames and 400 unfinished bodies | 1,545 MB more | Under 200 |
| `openOrders` of 100,000, which is 29 MB of text | 419 MB more | 90 |
| A new caller while slow senders hold every place | Reset | Served |

A timeout for slow senders (reasoned) only sets how often they must reconnect. Closing the oldest needs no timeout, and a real request is never the oldest. With 64 MiB
for unfinished bodies the first row was still 274 MB, so it is 16.
