# A replica that filled holes needed a round trip for each segment

**Found by** the simulator, in [seed 88003547](../twenty-thousand-seeds.md#slow-fetching-from-tiny-segments).

**How it showed.** A replica came back with 126 holes in its archive, and had five left when the 20 s for recovery were over.

**Cause.** A peer's answer ended with the segment in which it began. That seed had segments of 2,000 bytes; with the default of 32 MiB it costs little.

**Fix.** A read of blocks goes on into the next segment until it has its bytes.

**Test.** `one_read_of_blocks_goes_on_through_segments`. The seed itself cannot be run again, since every change of timing reshuffles all seeds.
