# `orderUpdates` did not say that its first messages had a gap

## Found by

An independent test of the connectors.

## How it showed

A bid was removed while its bot was away, and that block left the archive. The new subscription said nothing.

## Cause

Its messages are bare lists, with no place for `kestrelSince`.

## Fix

The `subscriptionResponse` has that field, also when a full page leaves older endings out.

## Test

`test_answers_outlive_the_archive`, and `test_a_large_block_comes_in_pieces_and_a_cut_snapshot_says_so`.

## Cost

None.
