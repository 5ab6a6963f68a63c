# Damage to the archive cost the intact block after it

## Found by

A trial of the documents' limits.

## How it showed

The pages of three empty blocks read as zeros in all five archives. The fill in the next block, which was intact, was then too old to read.

## Cause

A page did not say that it was its block's first. Where the damage hid how many pages were lost, the next block had to count as damaged.

## Fix

A block's first page is marked. Release 0.3.0 must be able to read it, and refuses any trailing field. But the size before the LZ4 bytes need only be large enough,
so the mark is a size that is one too large. An empty page before each block would also be readable, at about 40 bytes a block. Reasoning from the size of the gap
needs no mark, but fails for any gap that could hide a full page, and a sector can.

## Test

`zeros_over_some_blocks_do_not_cost_the_one_after_them`.

## Cost

None. Pages that earlier releases wrote keep the old limit until they age out.
