# Free changes of settings filled the records, and cut off the custody feed

**Found by.** An independent test of the limits.

**How it showed.** A frozen account with no money added 137 MB to each replica's permanent records in seconds, by giving grants. After 80 s of allowing and denying a permission, `kestrel records custody` timed out for good.

**Cause.** Each such change is a permanent row, costs nothing, and was limited only to 20,000 a block for each account. Most are rows of the venue's account, all of which a page of custody goes through.

**Fix.** Under rules 6 a customer has an allowance of 10,000 such operations, and gets one back each second. It also covers reservations of memory, agents and tiny withdrawals, which had the same fault. What takes a right away is never refused: it leaves a row only once for each right that was given.

Records that were flooded before stay as they are. A search now passes over each row group whose dictionary has none of the kinds that it wants.

A fee would have kept an account without free margin from protecting itself.

**Test.** `a_family_changes_only_so_many_settings_but_can_always_take_a_right_away`, `of_a_flood_only_the_group_that_has_the_wanted_kind_is_worth_decoding`.

**Cost.** A row of state for each customer that has changed a setting. A customer can still add about 30 MB a day.
