# Two tables in the wrong order spoilt every checkpoint

**Found by** the simulator, in 12 of the first 64 seeds in which its clients sent the operations of rules 5. It was never released.

**Effect.** If roles, safeguards or proposals changed within the same second as a withdrawal request, an agent or a sub-account, every replica could write a checkpoint that failed its own hash.
Nothing showed until a replica restarted. It then waited for ever for a peer's checkpoint, which was as bad, and no backup verified.

**Cause.** A boundary's changes must be in key order, and table `0x08` was listed before `0x07`. The state hash is a sum, so it is the same in any order, and the engine loads these rows in any order too.
Only the checkpoint's merge depends on it.

**Fix.** The order is right, and a debug build asserts it of every boundary's changes and every full list of records. So all tests of the engine now check it.

**Test.** `the_promises_hold_through_every_storm`.
