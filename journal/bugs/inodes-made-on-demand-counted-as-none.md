# A volume that makes inodes on demand counted as full

**Found by** an independent test of the fix that counts inodes as room.

**How it showed.** With `statfs` made to report 400 GB free, some inodes in use and none free, every order was refused. No real volume of that kind was tried.

**Cause.** A count of 0 was believed whenever the total was not 0.

**Fix.** At 0, a nameless file is made and dropped. The count is believed only if that is refused for lack of space. Ignoring 0 outright would have hidden the volume that is truly full.

**Test.** `a_volume_is_out_of_inodes_only_if_it_refuses_a_file`.

**Cost.** On such a volume each look at the room makes a file.
