# A requoting maker's isolated position drained its cross pool

**Found by.** An independent test of the unreleased rules 4.

**How it showed.** A long with 10,000 isolated kept two bids under a mark that slid from 100 to 70. No bid filled, yet
the account lost 30,000, and the position was still open.

**Cause.** What a cancel could not give back was written off, so the next order borrowed its whole margin again. The
other bid kept the stake above maintenance meanwhile. The test had only one order at a time.

**Fix.** It stays borrowed until the position ends or its owner adjusts it, and a fill keeps no more than its own
margin. So orders borrow again only what has come back.

**Test.** `nor_do_quotes_that_follow_the_mark_down_while_others_rest`.

**Cost.** None.
