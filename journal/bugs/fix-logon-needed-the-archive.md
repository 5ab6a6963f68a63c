# A busy maker could not log on to FIX

**Found by** a test of 0.7.0 from outside.

**How it showed.** With 15,000 live orders placed among millions of quotes, every logon failed, and took each replica's archive thread for 3 s.

**Cause.** A logon read the story of each live order, only to learn what it had traded.

**Fix.** The state has that sum, and a new query gives it. The archive is asked about 1,000 tagged orders at most, and the logon goes on without its answer after 2 s. A resume that finds the archive too slow asks for a quarter as many stories.

**Cost.** Rules 8. Beyond those 1,000, a stop that fired before the logon is reported as the limit order that it now is.

**Test.** `a_logon_needs_no_archive_and_asks_it_little`.
