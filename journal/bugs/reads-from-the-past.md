# Reads from the past passed for the present

## Found by

Independent tests of the native clients and of the connectors, and a trial of the documents' limits.

## How it showed

A gateway that was cut off with two followers answered 200 with no open order, for as long as it was watched. After a
restart it said `unknownOid` of an order that it had acknowledged itself. One `Client` heard of a fill through one
gateway and then read no position through another. `kestrel trades` exited 0 without the latest trades.

## Cause

A query asked for the newest block that this gateway knew of, and two replicas that agree on the past are enough for an
answer.

## Fix

Before it puts a query, the gateway asks every replica how far its log goes, and waits for a majority of the voters.
Whatever any gateway has shown is in the log of one of them, so the query asks for the furthest of their blocks. Each
link has one such probe under way, which serves all queries that came before it. A gateway without a leader answers no
read.

| Option | Why it lost |
|---|---|
| Only refuse reads once no leader has been heard for 0.7 s | Reads stay stale for that long after a cut, and behind followers that lag |
| Share the last block seen among a client's links | Mends one `Client`, but not HTTP, commands or two processes |
| Wait for a block that closes after the read came | Adds 100 to 200 ms to each read, and a delayed link can still pass off an old block as new |
| Ask the leader alone | It believes that it leads for 300 ms after it was replaced, and under overload its link is not read |

## Test

`two_replicas_that_agree_on_the_past_answer_no_read` and `a_gateway_without_a_majority_answers_no_read`.

## Cost

A round trip to a majority for each read, and a message in version 4 of the links. A read waits for blocks that are
logged but not yet executed, and fails if that takes 2 s. Nothing can be read without a majority. Replicas of the last
release cannot be probed, so until they are upgraded only the rule about the leader holds.
