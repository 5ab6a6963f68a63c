# A mass quote passed the rate limit and overload control as one operation

**Found by** independent tests of an owner's ceilings, and of makers under load.

**How it showed.** An account with a ceiling of 5 operations placed 500 orders in a block. Thirty makers' ladders were never refused, and a quiet maker's cancel waited 9 to 20 s.

**Cause.** The engine asked only whether anything was left of the limit. The gateway's window counted operations, whatever their size.

**Fix.** Both use one weight, which is 1 plus the levels. Under rules 6 a mass quote must fit in the rate limit whole.

That alone left waits of 6 to 10 s. The overloaded leader made way, each change of leader made the window four times as wide, and so the next leader made way too. The window now stays as it is if the old leader was overloaded.

**Cost.** A ladder that is larger than its account's limit never runs.

**Tests.** `a_mass_quote_must_fit_in_what_is_left_of_the_rate_limit`, `a_mass_quote_counts_by_its_levels` and `a_leader_that_makes_way_under_overload_does_not_widen_the_window`.
