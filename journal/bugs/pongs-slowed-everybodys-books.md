# A flood of pongs slowed everybody's books

## Found by

A trial of the loops, with four sockets that had no token.

## How it showed

Another socket's `l2Book` fell from ten a second to two, although there were only 30 orders a second.

## Cause

Books give way once the loops are 60% busy, and any work counted.

## Fix

A turn that brings no request, or answers none, does not count. That covers pings, empty fragments, bad messages and forged actions alike.
We did not limit each socket's frames, since anybody can open thousands of sockets, and the library does not show empty fragments.

## Test

`only_turns_with_a_request_count_towards_slowing_the_books`.

## Cost

A flood can still use the time that a loop has to spare, 2 ms at a stretch.
