# A file of another run was let in while its blocks were in doubt, and never checked

## Found by

An independent test of the operator's tools.

## How it showed

A venue was upgraded, put back to copies of its folders, and upgraded again within seconds of their last block. Up to four replicas kept one file of the abandoned run, and the records showed its deposits in place of the real one.

## Cause

A file whose blocks are in doubt counts at once, and is checked later. What was left to check was one mark, which moved down to each file that had been. So it passed over a file whose blocks were confirmed a moment too late.

## Fix

Every file that is let in stays in a set until it has itself been checked.

## Test

`one_whose_blocks_were_in_doubt_at_the_start_is_checked_once_they_are_confirmed`.

## Cost

None.
