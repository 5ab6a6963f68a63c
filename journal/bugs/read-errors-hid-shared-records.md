# One host's read errors took sound files out of the shared cheaper store

## Found by

An independent test of the operator's tools.

## How it showed

For four seconds one replica got `EIO` for the files of a shared cheaper folder. All five then lacked those records for good, and the alarm advised giving them up. The files were sound, under other names.

## Cause

What cannot be read counts as damage. A damaged file was renamed at once, also where it was the only copy, and nothing looked at it again.

## Fix

A replica renames nothing in the cheaper store for being damaged. It only stops counting that file, until it has read it whole or moved a replacement over it. A file that it set aside in its own
folder or bucket gets its name back if nobody can replace it and it then passes its checksums. An intact file that was replaced for having other rows gets another ending, so that it never comes back.

## Test

`a_file_that_cannot_be_read_for_a_while_keeps_its_name_in_the_cheaper_store_and_comes_back`.

## Cost

A file that is really damaged stays in sight in the cheaper store, where a query of the whole folder fails on it. After a start it counts until it is next read.
