# FIX without state in gateways

## The problem

A trial as a new user found no way in for a firm with a C++ or Java stack. FIX assumes an acceptor with a disk: it keeps sequence numbers, sent messages and the day's
`ClOrdID`s. Our gateways keep nothing, and a client may return at any of them. So each of those three had to come from the venue, or go.

## An order that is sent again

| Option | Why not, or why |
|---|---|
| `MsgSeqNum` as the native request number, kept across connections | It suits what comes in, but no gateway knows how many messages another has sent out. And an application's own resend has a new number |
| Each order a session of its own, from `TransactTime` and `ClOrdID`, as a wallet's nonce is | A key remembers 128 sessions, so bursts in one millisecond would be refused. Leases cover only one session, and order across a failover is lost |
| Look the name up, and give each request an expiry that a resend waits out | A failover would take the whole expiry, and an election would expire good orders |
| **Fence at the logon, then look the name up** | A request never runs after a later one of its session. So one request with a higher number makes the archive's answer final |

The fence needs every logon of a name to find the same native session. A fixed id fails once the key's floor has passed it, which 128 commands do. Ids rounded to powers of
two, probed with `IsSpent`, move when a coarser boundary passes. So there is one new query, which lists a key's sessions. It changes no state.

The request's number is the logon's `SendingTime`. That was meant to make a signed logon good for one use, at all gateways together. It [did not](bugs/fix-logons-shared-a-session.md), and each logon now opens a session of its own.

## Names

An order has 64 bits of client id and 128 of tag. A hash of the `ClOrdID` would find the order, but a drop copy could not give the text back. So the text is packed into both:
27 printable characters, or a UUID. The two halves are mixed, since each must be unique by itself.

A replace brings a new `ClOrdID`, and the venue has no place for it. `Supersede` can change a tag, but loses the order's place and fills, and cannot cross. A marker in the stream
would need a scan of the history at each logon. A rename in the engine would touch every follower of tags. So later names last for one connection, and the manual asks for
`OrderID`. This was the design's weak point, and [rules 8 keep names in the state](fix-names-in-the-state.md).

## A replace's size

FIX states the total, and our `Replace` the open size. If the gateway subtracts what it has seen filled, a fill that it has not seen makes the order larger than the client asked.
An expiry at the last block seen would prevent that, but removes every replace that crosses. A second, correcting replace leaves a block's window. The engine already counts each
order's fills, so under rules 7 a size can be marked as a total. A new operation would have needed a case in eleven files; the mark needs one line where all paths meet.

## The drop copy's cursor

One `ExecID` would do if a family's reports had a total order, but a client cannot tell when a stream that is catching up has become level. One `ExecID` for each account leaves
a gap in an account that had no report yet. So each report carries all accounts' positions, which is 25 bytes for one account and under 1 KB for 51. Heartbeats carry it too, or a
quiet account's cursor would fall out of the archive.

Events do not repeat their order's terms, and the archive tells an order only as of a block's end. So a resume starts at the beginning of the cursor's block, and is silent up to
the cursor.

## The logon

A password that trades would lie in every engine's message log, and neither other protocol has such a secret. So the key signs. Back offices' products
often can send only a password, so a drop copy also takes a read token, which is what reads over HTTP.

## The port

The cluster file refuses unknown fields, so a new one would stop 0.6.0's nodes and clients from reading it. The native port cannot be shared, since there the gateway speaks first,
and HTTP is usually behind a proxy. So FIX has its own port, 50 above the native one. It is off unless asked for, since that port may be taken on an existing host. The service file
asks through the environment, which an older binary ignores.

## The library

| Crate | Finding |
|---|---|
| `hotfix-message` 0.4 | Released in late 2026. It parses by a QuickFIX dictionary, so the file that we ship is the one that we enforce. Chosen |
| `hotfix` | Its engine only initiates |
| `fefix` | No release since 2021 |
| `quickfix` | It wraps the C++ engine, with its threads, sockets and stores |

Reading `hotfix-message`'s source showed what it leaves to its caller. It does arithmetic on a tag's bytes unchecked, panics on a `MsgType` that is not UTF-8, passes a checksum that
is no number, and lets a repeated field replace the first. A second `OrderQty` would have won silently. So messages are screened first, and their fields counted afterwards. It also
brings `smartstring`, whose `Add` for `String` stops `String + &String` from compiling in crates that depend on it.

Tests use Debian's QuickFIX 1.15.1, which has TLS. It needs no compiling, and conda-forge has none.

## What an order costs

The aim is at most twice a native order's processor time, and a wait within 5 ms of it. `crates/serving/fix/examples/fix_cost.rs` sends the same orders both ways to one gateway of
`kestrel up`, without TLS. These runs are of a debug build, on 32 cores with a load of 160 to 350, so trust only the ratios. Times are the whole gateway's for each request, and
include what it takes when idle. Waits are from a run with both protocols at once.

| Writer | Sessions, requests a second | Idle µs | Native µs | FIX µs | Ratio | Median wait, native and FIX, ms |
|---|---|---|---|---|---|---|
| The library's | 500, 5,000 | 23 | 70 | 105 | 1.5 | 223, 271 |
| | 10, 5,000 | 20 | 60 | 101 | 1.7 | 107, 120 |
| | 10, 10,000, under `perf` | 8 | 19 | 41 | 2.1 | 153, 188 |
| Our own | 500, 5,000 | 15 | 57 | 90 | 1.6 | 99, 113 |
| | 10, 10,000 | 9 | 34 | 60 | 1.8 | 76, 78 |
| | 10, 10,000 | 11 | 38 | 52 | 1.4 | 87, 88 |

The profile with the library's writer was led by allocation, copying and hashing. So messages are now written straight into a buffer, and a request that waits keeps only its bytes.
The two changes were not timed apart, and the runs are too noisy to say what they gain. Less the idle time, the last three ratios are 1.8, 2.1 and 1.5. Neither aim is shown until an
optimised build has run on a quiet machine. The parser still allocates for each field, and is the next thing to try.
