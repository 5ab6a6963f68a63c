# The retry of a price confirmed a jump that two quick steps had made

**Found by** an independent test of the fix for [a wild price's retry](retry-confirmed-a-wild-price.md).

**How it showed.** 65000, 54000 and 45000 within a second started a jump. The last command could not print its answer, and its retry made 45000 the mark.

**Cause.** The command compares a price only with the mark, while the engine also compares it with the last two seconds' marks. So the first run took the price for harmless, and removed its note although it failed.
The retry saw the jump, but found no note.

**Fix.** A command whose output fails keeps its note, harmless or not. A retry closes the earlier request before it asks whether the price is wild, so it sees any jump that this has started.
Copying the engine's rule would need more from the venue, and another key's price could still come between the question and the request.

At first a doubt in that closing said that running twice does no harm, as an independent test found. It now gives the `--settle` line, whatever the price, and `a_wild_price_in_doubt_is_not_confirmed_by_its_own_retry` checks that.

**Test.** `a_price_that_looked_tame_is_not_sent_again_once_it_is_wild`. It tightens the guard in place of two quick steps, which would depend on the machine's speed.

**Cost.** One more round trip in a price's retry. And a harmless command whose output fails now leaves a note, until an equal one runs.
Such a note, once over ten minutes old, made the same price fail while any jump waited, although that price would have ended the jump. Now a price that stands against a jump is tame, and an old note holds back only the price of the waiting jump itself.
Confirming jumps only with a flag would need no note at all. But the manual says to send the price again, and a script that repeats `admin price` would then leave its market halted at the first jump. The test is `an_old_note_holds_back_only_the_price_of_the_jump_that_it_may_have_started`.
