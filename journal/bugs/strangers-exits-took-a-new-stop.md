# A stranger's exits left a new position without its stop

**Found by** an independent test of the core, on processes.

**How it showed.** A trader sent a closing order, a new entry and its stop, and all were accepted. Another customer closed ten positions with 256 exits each in that block. The trader ended with the new position and no stop.

**Cause.** A block removes 2,500 exits at once, for whoever comes first. Later positions have all their exits doomed, and a doom cannot spare the one behind a held entry.

**Fix.** Under rules 6 a position that has an exit to spare draws on a second budget, of which each customer can use 1,000. Giving that to every position lost: a crash with many small customers would use it up. Removing such exits without any bound would let one customer put half a million removals into one block.

**Cost.** A block can remove 50,000 more exits. Fifty customers together could still use those up, so under rules 7 [a doom spares those exits](../delaying-stops.md#exits), and the second budget is gone.

**Test.** `a_strangers_exits_do_not_take_the_stop_behind_a_held_entry`.
