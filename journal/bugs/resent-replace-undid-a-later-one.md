# A resent FIX replace undid a later one

**Found by** a tester of this round's fixes.

**How it showed.** One replace was rejected and the next ran. After a resume the client sent the first again, and the order rested at a price and size that it had taken back.

**Cause.** A rejection is not replayed, and nothing said which of the two was older.

**Fix.** Such a resend is refused, unless it shows that it is the later.

**Test.** `a_resent_replace_is_refused_if_it_may_be_older_than_one_that_the_resume_has_told`.
