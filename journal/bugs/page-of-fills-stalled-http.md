# One account's page of fills held up other HTTP clients

## Found by

An independent test of the changes for 0.4.0.

## How it showed

Eight readers of a block of 90,000 fills made a bystander's order wait 2 s, and took 1.1 GB.

## Cause

The page was built as one JSON tree, on a thread that also takes orders.

## Fix

Rows are made as they are sent, 200 at a time, and a list of over 20,000 takes a turn, as orders do. Sockets make one message at a time.

## Test

No test asserts the delay, which depends on the machine. `test_a_large_block_comes_in_pieces_and_a_cut_snapshot_says_so` and the tests of
history cover the rows.

## Cost

Four such lists are sent at once.
