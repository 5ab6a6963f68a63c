# Refused announcements stalled matching

**Found by.** An independent test of the limits.

**How it showed.** One customer sent a block's worth of announcements past its 32 upgrades, 8 MB in all. Another's order waited 3 to 7 s.

**Cause.** Each announcement counted its sender's upgrades by walking all of the venue's, and a refused one cost nothing.

**Fix.** The count is kept for each customer, under all rules. Under rules 6 a refused announcement also uses up [the allowance](free-settings-filled-the-records.md).

**Test.** `a_family_has_32_places_for_upgrades` checks the count across a restart. `a_family_changes_only_so_many_settings_but_can_always_take_a_right_away` checks that an announcement past the allowance is not looked at.

**Cost.** None.
