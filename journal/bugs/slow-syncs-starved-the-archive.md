# Slow syncs starved the archive, and then the venue

## Found by

A measurement of orders and reads while every sync took 300 ms or more.

## How it showed

Execution fell 20 s behind on every replica, and no order was answered. With only the log's syncs slow, all were.

## Cause

The archivist notes its confirmations once a second, counted from the start of the last write, and takes one block in each step. That write has five syncs. Once it took a second, it was due in every step.
The executor pauses when 80 blocks wait for the archive.

## Fix

The second counts from the write's end, and a slow write lets waiting blocks in between its steps. [The decision](../narrow-links-and-slow-disks.md#slow-disks) has the figures.

## Test

`a_slow_write_goes_in_steps_and_never_names_a_block_that_was_withdrawn_between_them`.
