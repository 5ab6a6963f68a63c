# The retry of a price in doubt confirmed it

**Found by** a review of what each command's second run does.

**How it showed.** `admin price BTC 6500`, a slip for 65000, lost its answer, and said that running it twice does no harm. After the second run the mark was 6500.
Without the doubt the command says that the price waits, and it never counts.

**Cause.** A price was classed with the commands that only set something. But a second sending is what confirms a jump.

**Fix.** At first the retry showed the first answer, if it found one. An independent test then confirmed a slip in three other ways: with no folder for the note, with the output on a full disk, and after ten minutes.
So that special case is gone. A price that could start or confirm a jump is sent as anything that must happen once, and any other is simply sent again, unless its line has `--settle`.

Treating every price as what must happen once lost: a script that repeats one price would fail for good, beside a note that is over ten minutes old.

**Test.** `a_wild_price_in_doubt_is_not_confirmed_by_its_own_retry`.

**Cost.** After a doubt, a script's next equal price may be skipped, so a real jump can take one sending more.
