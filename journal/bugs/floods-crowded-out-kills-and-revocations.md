# A flood got the kill or the revocation refused that would end it

Found by a test of 0.7.0 from outside.

**How it showed.** A firm's runaway cancels got its kill switch 429. A stolen key's flood got its revocation refused ten times in a row. A stranger's unknown signers held a first kill up for seconds.

**Cause.** A kill was one more cancel in the firm's line, a revocation was not even urgent, and look-ups of signers had one line for all. Four lists said what a cancel is, and no two agreed.

**Fix.** `Op::precedence` names the stops, and `exchange/class.rs` is the one table for actions, which debug builds check against it. Stops have a lane at the window, the room for actions, the signature checks and the look-ups. In it each key or token has a share of its own.

**Test.** `no_flood_of_a_firms_own_keys_gets_a_kill_a_revocation_or_a_veto_refused`, `a_stop_waits_behind_neither_its_firms_cancels_nor_the_stops_of_another_token` and `a_stop_finds_room_whatever_others_and_its_groups_other_keys_have_taken`.
