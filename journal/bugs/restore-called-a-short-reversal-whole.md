# A restore called a short reversal whole

**Found by** an independent test of restores, on processes.

**How it showed.** After a restore, `admin reverse` said that all of a deposit had been recovered, while its account owed 300 of it. Those 300 were in no line of the feed and in no list.

**Cause.** A reversal that ran again counted its rest as recovered, and as a plain debt.

**Fix.** Under rules 6 the rest stays the deposit's, so answers are true. `restore` says to book the whole deposit as taken back.
Showing the rest in the feed was weighed and dropped: the entry does not say how much the first run had shown, which may have been more than the restored account has.

**Cost.** Custody books that rest from the list, and not from the feed. Under rules 7 the first line already has [the whole deposit](feed-lacked-the-rest-of-a-reversal.md).

**Test.** `a_short_reversal_is_still_called_short_after_a_restore`.
