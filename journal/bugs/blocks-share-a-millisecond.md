# A polling bot lost fills while the venue's time stood still

## Found by

An independent check of clients' records under faults.

## How it showed

Three clocks were 0.4 s ahead, and two of those replicas crashed. A maker that polled `userFillsByTime` from the
millisecond after its last row missed about three fills at each crash, with every answer a 200.

## Cause

The median fell, so several blocks got the same time. A page had ended with one of them, and later ones added rows to a
millisecond that the bot had left behind.

## Fix

Each fast block is at least a millisecond later than the last, except at a step back. That is the leader's choice, so it
holds under all rules.

## Test

`no_two_blocks_share_a_millisecond_while_the_clocks_catch_up`.

## Cost

A time that is ahead takes 1% longer to be caught up with.
