# One replica that did not answer failed reads

## Found by

An independent check of clients' records under faults.

## How it showed

With one follower deaf to a gateway, 14 of 14 reads got 503 after 2 s. With a disk that took 3 s a read, 10 to 22% of
history reads did. Killing that follower failed none.

## Cause

A query went to two replicas, and to a third only if one refused or stopped pulsing. The silent one was chosen again for
the next query.

## Fix

A replica is late once it has had the block for 200 ms more than twice as long as the first answer took, or for 800 ms
if there is none yet. Another is then asked too, and later queries pass the late one over. A fixed short patience was
rejected, since it would triple the work of dry runs and large pages just when replicas are busy.

## Test

`a_replica_that_answers_no_query_fails_no_read`.

## Cost

While a replica is silent, about one read a second waits 0.3 s more.
