# The order records stopped after a second restore to a later block

A restore to block 150 made the short file of blocks 101 to 150, and hid the whole one. A second restore, to block 270, kept the short file in sight, since it abandons none of its blocks.
But that timeline's own file is of blocks 101 to 200. The writer looked for that name, took its absence for a changed store, and listed the store again for ever. It wrote no further file, and 38 of 167 orders were on record.

The rule was "hide a file with an abandoned block". It is now "a file of an earlier history is in sight exactly if this timeline would make it", which also brings back the files that the first restore hid. They may be the only copies.

Test: `a_second_restore_to_a_later_block_brings_back_the_files_that_the_first_one_hid`.
