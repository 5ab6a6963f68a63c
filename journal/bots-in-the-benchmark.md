# Makers on WebSockets in the benchmark

## The problem

Every headline figure used the native protocol, but real makers bring bots written for Hyperliquid. The generator had to send a quarter of `peak` as signed
actions, without getting late, and hold what those sockets tell to the same promises.

## How to check a socket

A socket's messages have no block numbers and no sequence numbers, and its three channels overtake each other.

| Option | Verdict |
|---|---|
| Rebuild orders and positions from the socket alone, and compare them with a reading at the end | After a reconnection a snapshot has only 2,000 rows, which the busiest bot makes in a fraction of a second. Its story then has gaps that are nobody's fault. It also cannot show that an action ran twice |
| Follow each account's native stream during the run, and compare | Exact, but the gateways then write every bot's updates twice, in the moment that is being timed |
| **The same, but read the streams from the archive afterwards** | Exact, and free during the run. The account's native client disconnects after the setup, and resumes from its cursor at the end |

A twentieth of `peak-web` left 25 MB in the archive, so the whole fits a local cluster's 1 GiB. Longer runs fall back to the second option, and the checker does not care which side comes first.

`orderUpdates` does not mark the end of its snapshot. But an action that is posted after the subscription is confirmed runs in a later block, so from there on the rows must match one for one.

Four bugs were planted in the gateway, each in a run of `everything` with half the makers as bots. Without them that run has no violation, and its history replays through the model.

| Planted | Violations |
|---|---|
| `userFills` leaves out every thousandth trade | 6 |
| `orderUpdates` leaves out each account's 777th update | 6 |
| Some answers have the wrong `oid` | Over 20 |
| Each gateway runs an action under a nonce of its own | Over 40 |

## Other choices

**Signing.** 75,000 signatures a second would take about three cores beside the venue. So whole frames are made before time zero, and sending one is a copy. Their nonces
begin as many milliseconds in the past as the bot has operations, since the busiest needs 13 nonces a millisecond, and only 1,024 may lie far ahead.

**Which ranks.** With a skew of 1, every fourth rank from the fourth on sends 22% of the orders, and from the first on 30%. From the second on it is 25%, so each bot takes the middle of its stretch.

**Calls.** A bot's two feeds carry no receipts. Following `kestrelStream` as well would double its messages, and moving its calls to other makers would change who borrows.
So each bot trades on an extra account, and its rank's native account keeps the calls. `peak-web` therefore has 10,000 more connections than `peak`.

**Books.** They are nearly all of the bytes. A thread parses the first copy of each, and knows the others by a hash.

## What it costs, and what is left

With a tenth of `peak-web`'s rates and 1,250 bots, a development build took 0.7 to 0.8 cores. [The whole scenario](peak-on-sockets.md) came later.

An order that trades in part and then rests is answered only with `resting`, so its wait ends without those fills. They are still checked. The sizes in `l2Book` are not compared with anything.
