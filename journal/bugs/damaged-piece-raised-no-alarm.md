# A damaged piece of the backup's log raised no alarm

**Found by** an independent test of backups.

**How it showed.** With a bit flipped in a piece, no alarm rose, and a restore ended before that piece although every replica still had its entries.

**Cause.** The search for gaps went by names alone.

**Fix.** The shipper reads the log back, and renames a piece that fails its checksum twice. It is then a gap like any other, which every replica sees and any can fill. If the store refuses to rename it, the shipper remembers it instead. A gap after the newest checkpoint makes the next one due.

Having every replica read would have cost five times as much. A marker beside the piece would have had to be removed after the repair, which some stores refuse.

**Cost.** Up to 16 reads and 2 MiB a second. That is less than the log's rate at peak load, so `verify` is still needed.

**Test.** `a_damaged_piece_is_sent_again_or_named_by_every_replica`.
