# One large block cut ccxt off from its fills

## Found by

An independent test of the connectors.

## How it showed

39,960 fills came as one message of 11.8 MB, over ccxt's 10 MiB. Each new socket's snapshot had them again.

## Cause

Only `orderUpdates` was cut into pieces.

## Fix

No message has over 2,000 rows, and each piece of a snapshot is marked as one. Cutting the snapshot itself would lose fills within one
millisecond. A posted read of over 8 MiB is refused.

## Test

`test_a_large_block_comes_in_pieces_and_a_cut_snapshot_says_so`.

## Cost

A snapshot may be several messages.
