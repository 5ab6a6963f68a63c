# A damaged checkpoint on the shipper held the backup up

**Found by** the simulator, in [seed 88002100](../twenty-thousand-seeds.md#a-damaged-checkpoint-on-the-shipper).

**How it showed.** The continuous backup got no checkpoint for three minutes, and a new one could not be restored meanwhile.

**Cause.** The other replicas could not tell a shipper that had failed from one that was sending a large checkpoint.

**Fix.** A replica that cannot read its checkpoint says so in the backup's file `relief`. The others take turns of 2 s to clear that and ship theirs. So a slow upload is still not doubled, and the log stays with its shipper.

**Cost.** One more small file, which 0.5.0 ignores. Each replica reads it once a second while a checkpoint is due.

**Test.** `a_shipper_with_a_damaged_checkpoint_has_another_replica_ship_one`.
