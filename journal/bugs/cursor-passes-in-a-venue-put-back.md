# A cursor passes in a venue that was put back from copies, or founded again

Fixed for copies of files, and for images of whole volumes and a second founding wherever the reader names a time. A bare number still passes there.

## Found by

A trial of the documents' limits.

## How it showed

Every folder was put back from a copy, on rebooted hosts. A reader's cursor was accepted, and it missed the updates that had taken the lost ones' numbers.

## Cause

No replica knows that it has gone back, so no history begins. A cursor is a bare number.

## Fix

A data folder has a file, `birth`, that holds the time at which the file system made that very file. It is made anew at each start. No tool that copies files keeps
that time, so a copy gives itself away on any host and after any reboot. A copy that no witness vouches for counts as an old disk. One or two of them rejoin as before. A majority waits for
`--trust-disk`, which begins a history, and so refuses the lost cursors and keeps revoked keys revoked. `kestrel up` gives that flag itself to a copy of its folder.

The file is only ever evidence against a folder. Where it is missing or damaged, or the file system keeps no such time, nothing changes.

- An inode's number is given out again, and is not stable on every file system. A file's time of change also moves with `chown`, which some hosts run at each mount.

## Images beside a store that went on

A bucket or a continuous backup is not rolled back with the hosts. So a replica that starts in doubt asks them for a block after its log's last. If there is one, it [neither stands nor backs a log without that block](old-images-pass-after-one-more-restart.md) until it has heard a leader.
A rightful leader has every committed block, so this never delays a sound cluster. Counting the disk as lost would: two voters that were merely behind and one empty disk would then need an operator.

A store that is away for 5 s says nothing. If only a minority's stores went on, the others can still elect one of themselves.
The tests are `images_whose_records_show_later_blocks_go_on_only_in_a_new_history` and `images_whose_backup_shows_later_blocks_elect_nobody`.

## Images, and a second founding

Let run A take images of all five volumes, go on, and be rolled back on rebooted hosts. Let run B lose power at the time of the images. Every byte that a replica can read is the same in both, so they
do the same. B is promised numbers without gaps, and sessions that go on. So A gives its next numbers out again, and a cursor that is a bare number cannot show which of the two it has seen.

The reader cannot help either. Let both runs go on with deposits of 3 and 4. In A it has read the lost deposit of 7 as update N, and in B the deposit of 3 as update N. Both ask for what comes after N, in the same bytes. B must
be answered, so A is. A second founding is the same case, with empty volumes for the images and the first founding for B.

- Beginning a history after every loss of power would end every session, and break the promise of gapless streams, for an ordinary fault.
- Beginning one at every founding would tell two foundings apart, but streams are promised to begin at 1, and the first release's clients need that.
- A digest in each cursor would do, but every reader would have to compute it.

The time of a block does as well, and readers have always been given it: the items that take the lost numbers are made later than the lost ones.

- A saved cursor is `NUMBER@TIME`, or `after` with `afterTime`. It is refused if the item of that number is later than its time. The test is not equality, so that a book's snapshot, which comes with a later block than its last delta, is a cursor too.
- A logon of protocol 5 gives the time of the last block that the client has heard of, so `Client` and `Session` need no help. Asking the archives at every logon would put a query for each client into every gateway's crash.
  So the gateway first compares the time that has passed with the blocks that have. Only if those differ by 2 s, as after an outage of the whole venue, does it ask.
  Resuming each stream one item early, to compare that item, was the first idea. It would read the archive for every quiet stream at every reconnection.

Starting the images with `--trust-disk` begins a history, which refuses bare numbers too.

## Test

`a_cursor_that_names_its_time_is_refused_if_a_rollback_has_lost_its_item`, `copies_that_are_put_back_on_rebooted_hosts_go_on_only_in_a_new_history` and `a_copy_of_a_local_venue_goes_on_in_a_history_of_its_own`.

## Cost

Two syncs at each start. Moving most replicas of a stopped venue by copying now takes `--trust-disk`, unless the operator deletes `birth` in each copy first.
