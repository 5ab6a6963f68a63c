# Slow readers filled a gateway's memory

**Found by** an independent test of what many users do to each other. Reading the code for the same mistake found the rest.

**How it showed.** Forty sockets without a token posted reads of 5,000 trades and read 300 kB a second: the gateway went from 0.13 to 2.2 GB. One account with 60,000 live orders subscribed to `orderUpdates` on 60 such sockets: 3.9 GB.

**Cause.** Nothing counted bytes.

- A socket's queue held 64 messages of any size, and its posts 16 more.
- Each `orderUpdates` subscription keeps a copy of its account's live orders, however fast it is read, and its snapshot kept no turn among the long lists.
- An unread HTTP answer was held whole, on each of 16,384 connections.
- The WebSocket library and the HTTP server each kept a buffer as large as the largest thing that a connection had ever been sent.

**Fix.** Whatever is large comes out of its caller's share, by the rule that already shares the other places. Whatever is small needs no share, so nobody can hold it up.

- A large answer takes its bytes until it is written, or is refused with 429.
- A subscription waits for a turn before it decodes or writes many rows, and has one large message under way at a time. Meanwhile its stream waits in the shard, which already bounds backlogs.
- Copies of live orders are counted. A subscription that finds no room is told so.
- The room travels with the message, so ending a subscription frees nothing that is still queued.
- Sockets write in fragments of 64 KiB, and HTTP bodies are written without a copy.

Dropping the worst reader when the total is too high, as the native side does, lost: the official SDK never reconnects. One pool for everything lost too: copies of orders never drain, so messages that waited for room could wait for ever.
The console has no such fault: it has no sockets, and its answers do not grow with what a caller asks.

**Tests.** `tests/compat/test_slow_readers.py`, and those of `ws/outbox.rs` and `shares.rs`.

**Cost.** One account can follow a million live orders on a gateway, over all its sockets, and less beside other large ones. A caller with 256 MiB unread gets 429 for large reads, and callers without a token behind one proxy are one caller.
Over 32 slow sockets of one caller can delay the large messages of its other sockets.

**Not counted in bytes.** Each socket's small messages, about 0.5 MB at worst; the one update that a subscription holds while it waits for a turn; and the answers to a socket's 1,000 posted actions, which have run and so cannot be refused.
