# A log on a full copy-on-write volume may not be trimmed

**Open.** It is what [the reserve](full-volume-kept-its-archive.md) left.

**Found by** reading. It has not been tried on such a file system.

**How it would show.** Another program fills a replica's volume to the last byte, and dropping the recorded archive frees nothing. The replica waits, although it could do without most of its log. Nothing is lost, and it goes on once it has room.

**Cause.** Segments go only once their trim is on the disk. The trim is written over a file that is kept in reserve, and a file system that copies on each write needs new space even for that.

**Fix.** None was built. Removing segments first would look like damage at the next start. Removing the reserve would hand its space to whichever writer tries first.

**Test.** `known_a_full_volume_that_refuses_the_reserve_is_not_trimmed_until_it_gets_room`. It takes the reserve away, since the simulated disk overwrites in place.
