# Three frameworks lose fills when their gateway goes away

**Found by** the tests of the real clients. An independent test then read each client's source, and tried changes with a relay that altered the gateway's answers. Nothing was run on Hyperliquid.

| Case | Lost | Cause | On Hyperliquid, by the source |
|---|---|---|---|
| Nautilus; the answer is lost, and the gateway is away for 1 s | 2 of 2 | It seeks a `cloid` only among open orders | Lost too |
| Nautilus; a bid fills in part during a restart | 2 of 2 | Its check takes an order's status, but not its filled size | Lost too |
| Nautilus; the answer is lost, away for 45 s | 1 of 1 | It has rejected the order, and refuses its fill | Lost too |
| Hummingbot; a bid fills, away for 18 s | 4 of 4 | It forgets an order at the first word of its end, before it polls for fills | A race, which Kestrel's quick answer and snapshot make likelier |
| Hummingbot; the answer is lost | 2 of 2 | Any exception fails the order, and fills are matched only by `oid` | Lost too |
| freqtrade; the answer is lost | 1 of 1 | It stores nothing before the answer | Lost too |

**What was tried.**

| Change | Result |
|---|---|
| Nautilus's `position_check_interval_secs` | Mends its position in the second and third cases. The manual and the example now set it |
| Both of its checks every 5 s | Invented a fill in every run. Its check of orders asks about an order only once that has been missing five times, and its check of positions books the difference at once. The real fill then counted again |
| Its check of orders every second with one retry, and that of positions every 300 s | Passed 2 runs of 2, and is now the manual's advice. The race is within Nautilus and remains, for about 2 s in 300 |
| Repeat recent fills on `userEvents` | Mends the first, second and fourth cases. But that feed cannot mark a snapshot, so a bot that sums fills would count them twice after every reconnection |
| Tell a filled order as `open` first, in the snapshot | Mends the first case, but tells every other client something that is no longer so |
| Delay the answer to a late cancel, or drop the snapshot | Neither helps Hummingbot alone |

**Open.** No change mends the third, fifth or sixth case, and those that mend the others make sound clients wrong.

**Test.** `test_known_user_events_repeat_no_missed_fill` shows the gateway's part. It runs none of the frameworks.
