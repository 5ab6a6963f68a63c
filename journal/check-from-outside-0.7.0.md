# The promises of 0.7.0, checked from outside

A model that wrote none of the venue's code recorded what clients sent and got while nodes failed, and judged the records against [the guarantees](../docs/guarantees.md).
Unless stated, the runs are of a release build of `fff2ccf0`, after the last fixes, on 32 cores of an EPYC of family 26. Each ran once.

**`chaos` failed, by one rule of its WebSocket clients, and missed every goal of speed.** No verdict that was seen showed a lost order, fill or payment.

## `chaos`

The scenario and `tests/compat/beside.py` were unchanged, and the machine was reserved for them. The host took 2,068 s of processor time, about 5% of the whole.
The generator was late too: at p99 it sent 144 ms late, and read 392 ms late.

| Measure | Result | Goal |
|---|---|---|
| Violations in the native record | None | None |
| Violations in the record of 27,834 HTTP actions | **196, all of the rule `streams`** | None |
| Operations refused, of 360 million | 10.0%: 5.3% for want of a majority, 4.7% as overload | 7% |
| Calls refused, of 18 million | 33.0%: 25.1% because too much gas was queued | 7% |
| Unanswered | None | None |
| Order wait | Median 109 ms, p99 13.5 s | |
| Call wait | Median 50 s, p99 124 s | Median 2.5 s |
| The slowest order | 48.9 s. No planned fault of a replica lasts 3 s, nor one of a gateway 7 s. Some makers are disconnected for up to 14.5 s | 2 s longer than its outage |
| Elections, and the longest gap | 135, and 16.2 s | |

The report does not say when the slowest order fell due. The worst seconds, with a p99 of up to 35.6 s, were at 477 s, when all five replicas were killed for about a second beside a paused gateway.
Loading their checkpoints then took 8 to 9 s, and the next fault came 10 s after the kill. In 161 of the 1,200 seconds, the p99 was more than 2 s above the length of any fault nearby.

### The rule that failed

`beside.py` prints five cases of a rule. In all five, a follower of one market's trades subscribed after item 16,084, was told that its cursor was older than the archive, and kept its socket.
The rule counts any error on a socket that stays open.

- The manual allows both the refusal and the open socket, if the cursor had really aged. A benchmark's archive holds about 100 s of peak load.
- That follower takes only 25 items from each socket, and gives up on one after 2 s, so it may well have fallen that far behind. It would then fail again every 2 s until the end.
- The readers that fetched the same stream over HTTP every 20 s were never told that their cursor was too old.

This is a reading of the code, and no proof. The command saves no record, so the other 191 cases were not seen, and nothing shows the cursor's age or how much of the lag was the venue's.
The test was neither changed nor run again. A run with `beside.py --record` would show the rest.

## The other runs

The three failures at scale ran at full size, with 40,000 makers. Each history was saved, and judged again by `kestrel check`. None had a violation, a refusal or an unanswered request.
The host was disturbed and the generator late in all three, so their waits are no fair figures of speed.

| Run | Operations, calls | Order p99 | Call p99 | Longest gap | The host took |
|---|---|---|---|---|---|
| `peak`. A slow block cost 3.0 s of one core | 9.0 million, 449,967 | 182 ms | 9.1 s | 122 ms | 33 s |
| `backlog`, with 11.5 GB of state | 12.0 million, 599,871 | 3.2 s | 34.8 s | 2.9 s | 268 s |
| The load of `hot-programs` for 50 s, beside 2,908 HTTP actions and 12,914 FIX requests | 15.0 million, 751,033 | 307 ms | 26.6 s | 464 ms | 155 s |

In `backlog`, the order p99 was under 300 ms again 9 s after the kill, and the killed replica caught up after 39 s, replaying at 7.4 times live speed.
In the last run, two leaders were killed and one was paused while settling. A gateway was killed too, and at the end a leader together with a follower.

Six smaller runs then shared the machine, and broke no rule:

| Clients and faults | Size |
|---|---|
| Native, HTTP and FIX clients through kills, pauses, cuts and wipes, with three outages | 239,423 operations, 4,393 actions, and 15,692 FIX requests with 751 resends |
| Native clients and bots on sockets through the same kinds of fault, replayed in the model | 319,821 operations, and 160,890 answers on sockets |
| `chaos-replay`, replayed in the model | 148,266 operations, 4,498 calls |
| `tests/checker`, with overlapping faults | 11,584 requests, 3,261 actions, 233 rules |
| `tests/checker`, with leaders that fail at boundaries, hand-overs and old disks | 10,552 requests, 2,091 actions, 222 rules |
| `tests/checker`, with wipes, damage, a change of members and a restore on a failing network | 8,469 requests, 2,095 actions, 239 rules |

Five more had used a build from before the last fixes, and broke no rule:

| Clients and faults | Size |
|---|---|
| `tests/checker`, with overlapping faults | 21,807 requests, 5,693 actions, 236 rules |
| `tests/checker`, with wipes, damage, new members and two restores on a failing network | 19,581 requests, 5,478 actions, 243 rules |
| Native, HTTP and FIX clients through kills, pauses, cuts and wipes, twice | 275,929 operations, 11,513 actions, 38,814 FIX requests |
| Native clients and bots on sockets through the same kinds of fault, replayed in the model | 165,725 operations |

### The FIX clients

These were written for this check from [the manual](../docs/traders/fix.md), and are not in this repository. Six traders each keep up to 60 orders, cancels and replaces unanswered, beside a drop copy.
Every session moves to a random gateway about every 8 s and at any failure, resumes from its cursor, and resends. Half of the old connections are left open, so that only the venue can stop them.

Each request must be answered, each order must run at most once and as it was sent, and a rejected one never. A session and its drop copy must get the same reports once each, in order, as must a later reader if the archive still has them.
Fills, fees, positions and open orders must equal those over HTTP. The rules caught all six forged records: a lost, repeated, swapped or resized report, a false rejection, and a fill missing over HTTP.

## Each promise

| Promise | How it was checked | Not checked |
|---|---|---|
| 1. Acknowledged means durable | Every acknowledgement against the streams, through kills of up to five replicas and wiped disks | A real loss of power, since unsynced writes survived here. Three lost disks |
| 2. Replicas agree | Each boundary's hashes, and the streams of different gateways | A replica that computes wrong results |
| 3. A call is all or nothing | Receipts against both lanes while leaders died in settling. Small runs were replayed in the model | The model at full size |
| 4. Fills are in order | Numbers and cursors over native, HTTP, WebSocket and FIX. **Unsettled for WebSocket in `chaos`** | |
| 4. Reads are of one boundary | The readings of `probe`, and the model, in small runs | At full size |
| 5. No majority, no orders | The 39 outages of `chaos`, and real partitions in `tests/checker` | |
| 5. Calls keep their order | The 12 million settled calls of `chaos`, and the hot market's run | The limit of three boundaries for the queue's head |
| Matching goes on beside a slow block | The longest gap in `peak` | |
| Replay gains on live traffic | `backlog` | A second failure with 8 GB of state |
| A request runs once, and a refused one never | Resends over all four interfaces | Resends after the archive has dropped the answer |
| An old or empty disk catches up first | Wipes in `chaos`, and old disks in `tests/checker` | A machine that is put back with its memory |
| Money equals deposits less withdrawals | The accounts at the end of each benchmark, and the ledger of `tests/checker` | |
| Liquidation, funding, stops and leases follow the rules | `tests/checker`, and the model in `chaos-replay` | Shares of debt, several oracle keys, the lender's defaults |
| A restore pays nothing twice | `tests/checker` | Buckets, continuous backup, drills, `--trust-disk` |
| Records are complete | Statements in `tests/checker`, and fills over HTTP against FIX | The files themselves, cold stores, full disks |
| Overload is refused promptly, and cancels go first | Only that every request of `chaos` got an answer | How soon, and in what order |
| Upgrades are rolling, and old data opens | Not checked | |
| Rights, privacy, TLS and malformed input | Not checked | |
| FIX's cancel on disconnect, mass quotes and stops | Not checked | |
