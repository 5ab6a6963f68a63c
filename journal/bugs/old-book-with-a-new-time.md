# An old book was sent with a new time

## Found by

An independent check of clients' records under faults.

## How it showed

Up to 1% of `l2Book` messages had the levels from before their block.

## Cause

A quiet book was repeated with the gateway's newest time, whose deltas could still be on their way.

## Fix

A repeat reads the book again, once for all its subscribers. Repeating the old time would look like a dead feed to bots that check it.

## Test

`test_a_repeated_book_is_the_book_of_its_time`. It is a race, so the test does not fail in every run without the fix.

## Cost

Two to ten queries a second for each quiet book that is followed.
