# A link between replicas that lost only data was never dialled again

## Found by

Reading the code, after the same fault had been found between a gateway and the leader. An independent test had also
seen no leader for 6 s after a one-way loss between replicas had healed, three times in 40.

## How it showed

With two replicas down, a relay dropped what a third sent on its open links and passed the answers. Nothing committed
for the 60 s watched, although a new connection would have worked.

## Cause

Only the end that accepted a link sent pings, so only loss towards the caller was noticed. A path that drops large
packets does the same as the relay. After a real one-way loss, TCP's doubling wait keeps such a link silent for as long
again as the loss lasted, which fits the 6 s. That case was not reproduced.

## Fix

The caller sends an empty frame whenever it has been idle for 500 ms, and the other end closes a link on which it has
waited 3 s for any byte. It counts bytes and not frames, so that a large frame on a slow link is no silence, and it does
not count the time in which it holds the sender back. Pings that carry a count of bytes received would do the same with
more state.

## Test

`a_link_between_replicas_that_loses_only_data_is_dialled_again`.

## Cost

Two empty frames a second on an idle link, in version 4 of the links. Links with older releases are as they were.
