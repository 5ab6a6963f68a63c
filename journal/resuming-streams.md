# Resuming a stream without a gap or a repeat

## The problem

A client comes back with a cursor. What it missed is in the past, the feed goes on, and a block may be
half staged when it joins. Its acknowledgements are items of the same stream, so they wait behind
whatever it missed.

## The rule

A follower is sent an item only if it is the one after its cursor, wherever the item comes from. History
and the feed may then overlap freely, and there is no moment of switching to get right. A gap in the feed
just starts another read of history. One case has no later item to show the gap: something passed in the
open block before the client joined. So the first read waits for that block to close.

An acknowledgement could jump the queue, but the client would then see a fill before earlier fills.
It jumps only if the client's cursor is already past it, or the client follows nothing.

## Where history comes from

1. **The archive alone** (until 58473d8). This passed every small test. Then the 10,000 busiest makers
   were disconnected for a second or two at peak, with a leader kill. Accounts with 13,000 to 26,000
   updates a second shared the archive's one reader with thousands of others, 2,000 items to a turn, and
   read their history no faster than it grew. They caught up 44 s after the load had stopped.
2. **The gateway's memory first.** It keeps the last 30 s of pieces, up to 128 MiB, which shards share. A
   block is indexed only when somebody resumes, a millisecond or two of work at a time. With those makers
   away for 2 s and a leader killed, at 300,000 operations a second without calls, p99 was back to 112 ms
   in the second after the one in which they returned.

Keeping live items for each follower while it catches up would also have made it converge. But it costs
memory for each client, and leaves 10,000 reads on the replicas at the worst moment.

A client that has been away for longer than the gateway's memory still reads the archive until it reaches
that memory, and its answers wait meanwhile.

## A gateway that is behind the client

The simulator found that a client which moved to a lagging gateway was told that its cursor was beyond the
stream's end, and gave up. Treating that error as passing would have hidden a truly wrong cursor for ever. The
logon now carries the last block that the client has heard of, and nothing is judged as of an earlier one.
That was half of it: a page of history can come from a replica that is ahead of the gateway itself, so the
floor also rises with every block that the connection is sent.

## A stall that is not explained

In a ten-minute run on separate machines with power losses, one connection of 40,000 got no update for its
last 170 s, while its requests went on running. The cause was not found. At that commit a failed read of
history always went back to the same replica, which fits, but is not proved. Failed reads now go to another.

The gateway had a guard against lost requests, and it did not fire: it watched only requests that the log had not
shown, and every election reset it. Its successor looks only at outcomes. A connection whose oldest request
and lagging cursors have not moved for 110 blocks is told to go, and resumes elsewhere.
