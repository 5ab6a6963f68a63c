# What a client's input can reach in the gateway

A panic ends a gateway, and release builds check for overflow. The liquidation price of one customer's position had [already stopped one](bugs/gateway-had-its-own-margin-formulas.md). So `gateway-core`'s shard, the `gateway` crate's threads and the `http` crate were read for arithmetic, indexing
and assertions that a client's input reaches. No further panic was found. The same reading found [a queue that one client could fill](bugs/one-client-filled-a-threads-reads.md).

## Connections by id

A `ConnId` has a version, so an old one never names a new connection, but indexing by it panics. Only `Shard::disconnect` removes a connection. Its owner calls that between inputs, and `drop_stand_ins` as its last step for each.
`shut` only marks one as closing. So an id that was good when a call into the shard began is good until that returns, and only ids that are kept between calls matter.

| Kept in | Why its use is safe |
|---|---|
| Followers, singles, requests in flight, parked resends, block watchers | `detach` takes the connection out of each before it is removed |
| Reads, whether waiting, sent, early or large | `send_reads` and `take_reply` ask `is_live` first. `tell` uses `get_mut` |
| Pages, checks of last blocks, stand-ins | They ask `is_closing` first, which is true of a removed one |
| Greetings, welcomes, backlogs, and the lists of what to write | They use `get` |
| A pass's portions | `give` first finds the follower, in the same round |
| The turns of parked resends | They find the connection's line first |
| The threads' sockets and outputs | `receive`, `output`, `wrote` and `disconnect` take any id |

Using `get` everywhere lost. It would turn a broken invariant into a request that is silently never answered.

## Numbers

| Input | Why it is in bounds |
|---|---|
| A logon's last block and time, a query's `at_least` | They are only compared, or widened to 128 bits. Later rounds count from the replicas' blocks |
| A cursor | It is advanced only to a real item's number, after `follows`. The recent blocks and the archive subtract it with a check |
| `seq`, a session's id | They are compared and used as keys. A stand-in's session saturates |
| A request's weight | A frame has 512 KiB, so under 2¹⁹ levels |
| A nonce, `expiresAfter` | A nonce is refused from a day ahead, before any use. Ids wrap on purpose. The expiry is only compared |
| Prices, sizes and money as text | `Scale::parse` checks each step and the target's type. A stop's slippage saturates |
| Numbers on their way out, a vault's answers too | `Scale::text` saturates, and takes any `i128`. Sums are of what the engine has bounded |
| Times of a page | They are compared. The next page counts from a real row's time |
| `nSigFigs`, `mantissa`, an asset, hex digits | They are matched against their values, or looked up with `get`, or their length is checked first |
| Nested JSON | `serde_json` refuses a depth over 128, which bounds the packer's recursion too |

The remaining `expect`s are about bytes that the gateway wrote itself, or that two replicas vouch for.

## Checks

`no_message_and_no_end_of_a_connection_stops_the_gateway_or_leaves_anything_behind` sends extreme messages through faults, and ends connections at random. `test_no_extreme_number_stops_a_node` sets each number of the HTTP reads and trading actions to each extreme, on real processes.

Not read: the curve arithmetic in `signing/multiples.rs`, programs' schemas, the console's routes, and the uplink's handling of feeds, which only replicas reach.
