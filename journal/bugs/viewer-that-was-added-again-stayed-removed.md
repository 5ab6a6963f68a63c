# A viewer that had been added again stayed removed after a restore

## Found by

An independent test of the operator's tools.

## How it showed

A viewer was removed, and added again within the last 15 s before a restore. The records had only the removal. The `--abandoned` folder had the viewer, and the new history did not.

## Cause

A folder told which rights were gone, but only for markets which held.

## Fix

For each right that the records mention, the folder now says that it holds, if it does. Listing every right that holds would put all of a venue's viewers and programs into one entry.

## Test

`a_viewer_that_the_abandoned_folder_has_again_stays_though_the_records_end_without_it`.

## Cost

None. A removal that only another founder's records have still stands.
