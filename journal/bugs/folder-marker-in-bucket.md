# A folder marker in the bucket aborted every replica

## Found by

A trial of another system's public bug report.

## How it showed

Tools make the empty object `PREFIX/CLUSTER/` to stand for a folder. With it in the bucket, all five replicas aborted at their next start.

## Cause

The listing cut the root's length plus one from each key, and the library strips a key's last slash. Reading on, we found more of the kind:
one key that the library cannot parse, as with `//`, fails its whole page; a bucket refuses any range of an empty object, which passed for
an outage; names with impossible blocks counted as parts; and an index copied over a part reached an `unreachable!`.

## Fix

Keys are matched by their prefix, and empty objects are passed over. A page that fails on a key is halved until that key is alone, and the
listing goes on after it. Listing folder by folder was the other option, but fails the same way within a folder. The rest now counts as damage,
or as no part.

## Test

`folder_markers_and_keys_that_cannot_be_parsed_hide_no_file` and `a_name_that_no_part_could_have_is_no_part`.

## Cost

Up to twenty more requests for each key that cannot be parsed.
