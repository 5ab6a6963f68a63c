# The model revoked a sub-account's key after late amends, and the engine before

**Found by** the differential test of firms' limits, with more seeds.

**How it showed.** The two gave the same events in another order, if late amends came in the block of a restore that had revoked a master's key.

**Cause.** The engine passes waiting changes of keys on to sub-accounts before any amends. The model did that only at a restore and at a close.

**Fix.** The model does it before any amends too. No result of the engine changes.

**Test.** `kill_switches_and_firms_limits`.
