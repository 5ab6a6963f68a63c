# Folders of an earlier restore stopped the voters of a later one

## Found by

An independent test of the operator's tools.

## How it showed

One backup was restored twice. Three folders of the first restore were put back, and the two voters that were left of the second stopped.

## Cause

Neither history comes from the other, so the majority decided.

## Fix

A restore's amends name the last history that it knew of, from the records or `--abandoned`. That one gives way to it, as an ancestor does. Comparing ids would let a clock decide.

## Test

`a_majority_of_an_earlier_restores_folders_gives_way_to_a_restore_that_knew_of_them`, in `crates/kestrel/tests/promises/backups/replicas.rs`.

## Cost

None. Where nothing told of the earlier one, the majority still decides.
