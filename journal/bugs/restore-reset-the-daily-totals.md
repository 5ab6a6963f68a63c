# A restore reset the daily totals of operators' keys

**Found by** reading the manual's caveats.

**How it showed.** Under a daily cap of 1,000, a key reversed 900. A restore carried that over, and the key then credited 900 more alone.

**Cause.** The totals were the backup's, although the movements stood.

**Fix.** Under rules 6 each confirmation, reversal or withdrawal of fees that is carried over counts for every key that could have made it, on the day of the restore. Logged movements name neither their key nor their day, and earlier releases' notes could not be given them. Abandoned deposits are undone, and count when they are sent again.

**Cost.** For the rest of that day, a key may need approval sooner than it would have.

**Test.** `what_a_restore_carries_over_counts_towards_the_daily_cap`.
