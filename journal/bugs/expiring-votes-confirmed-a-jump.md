# A jump confirmed itself as its votes expired

**Found by** an independent test of the feeder, on processes.

**How it showed.** Three keys each sent 6,500 for 65,000 once, a block apart. Five seconds later that was the mark.

**Cause.** The second vote began the jump, and the third confirmed it, as one of three. Each close counted the votes that were still live, and so it became one of one.

**Fix.** Under rules 6 the majority is of the votes that were live when the newest was cast.

**Test.** `the_expiry_of_other_votes_confirms_no_jump`, which shows the fault under rules 5.

**Cost.** None. A key that is left alone and votes again ends the jump, as before.
