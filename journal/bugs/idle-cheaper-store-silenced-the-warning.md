# Under rules 3, `--cold-records` moved nothing but silenced `records_filling`

**Found by** an independent test of the fix that holds moves back until rules 4.

**How it showed.** An operator who followed the alarm's advice saw it clear for good, while the records went on filling the volume.

**Cause.** The records counted as not growing whenever there was a cheaper store that had not failed.

**Fix.** The rules must also let files move. The alarm's advice names rules 4.

**Test.** `records_count_as_growing_until_the_rules_let_them_move`.

**Cost.** None.
