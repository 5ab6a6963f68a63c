# A requoting maker's isolated position drained its cross pool

**Found by.** An independent test of the unreleased rules 4.

**How it showed.** A long with 10,000 isolated kept two bids under a mark that slid from 100 to 70. No bid filled, yet
the account lost 30,000, and the position was still open.

**Cause.** What a cancel could not give back was written off, so the next order borrowed its whole margin again. The
other bid kept the stake above maintenance meanwhile. The test had only one order at a time.

**Fix.** The stake notes what its position has absorbed, until that ends or its owner adjusts it, and orders borrow that
much less. The first fix left the amount counted as borrowed. A second test broke that: a later cancel repaid it from the
fresh margin of a position that had grown or turned round, down to the backstop.

**Test.** `nor_do_quotes_that_follow_the_mark_down_while_others_rest`,
`what_an_old_position_has_lived_on_is_not_taken_from_a_new_ones_margin`.

**Cost.** One more table.
