# `--cold-records` moved files away while the venue could still go back

**Found by** reading the code. A test on processes then showed it.

**How it showed.** Under rules 3, old files left each replica's folder for the cheaper store. 0.3.0 knows no such store, so after going back it lacked those records.

**Cause.** Until its rules are active, a build must leave only what the release before it can read. Moving files did not ask for the rules.

**Fix.** The cheaper store takes no file until rules 4 are active.

**Test.** `no_records_move_to_a_cheaper_store_while_the_venue_can_go_back`.

**Cost.** A venue of rules 3 that is short of room must activate before the flag helps.
