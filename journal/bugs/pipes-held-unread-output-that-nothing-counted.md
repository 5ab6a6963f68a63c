# Subscriptions held unread output that nothing counted

Found by a test of 0.7.0 from outside.

**How it showed.** 500 sockets followed four books from their start and read nothing. Each subscription held about 1 MB beyond the limit on unread output.

**Cause.** The channel from a shard to a reader within the process counted writes, and the shard took what it had written there for read.

**Fix.** Bytes stay in the pipe until they are decoded, count as unread, and are thrown away with their reader. The party that has most unread gives way, and no longer the largest connection, which many small ones could push out. The gateway now grows by 460 MiB.

**Test.** `bytes_in_pipes_count_as_unread_and_go_with_the_party_that_has_most`.

**Cost.** A write of over 4 KiB is copied once more.
