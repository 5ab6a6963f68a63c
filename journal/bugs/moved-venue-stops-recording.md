# A venue that is moved to new addresses with `--trust-disk` stops recording

## Found by

An independent test of the fixes to restores and to `--trust-disk`.

## How it showed

The venue served, but all five replicas had `records_away` for their own folders. `records custody` failed with "no replica is level with the log". Nothing was lost.

## Cause

[The guard against a drill](drill-took-the-live-bucket.md) takes any new history on new addresses for one.

## Fix

The guard now stands only where another venue could be using the store. None can if the store is in the default place, which goes with the data folder
that this replica has locked. Nor can it if the store is a copy: `_hosts` notes when the file system made the folder, and no tool that copies files keeps that.

A bucket, and a named folder that was not copied, still need the operator's word. Let run A stop the venue, copy its data folders and start those on other addresses for good.
Let run B do the same as a drill, and start the originals again an hour later. Until then every byte is the same in both, and B must leave the store alone.

- Taking a store that has nothing past the fork, and has been still for a while, gives run B the live bucket.
- Noting the data folder's path in the store would pass a drill in a container that has the live paths.

## Test

`a_venue_that_moves_goes_on_recording_beside_its_data_and_in_copies_of_its_stores`. `a_history_on_other_addresses_takes_a_store_over_only_on_the_operators_word`
restored into the default place, and now names the live store with `--records`, as a drill would have to.

## Cost

A drill that is restored into the live replica's own path, while that is moved away, takes its store over, as it always did on the same addresses.
