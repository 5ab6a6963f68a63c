# An account that owed lost its stop in a wide book

**Found by** reading the cost of [an earlier fix](owing-account-traded-its-debt-away.md).

**How it showed.** After a restore an account owed all that it had. Its stop fired while the best bid was 0.3% under the mark, and was removed as `MarginShort`. The position stayed, without a stop.

**Cause.** Such an account may close only within 0.1% of the mark, and a stop ended at the first fill that it could not afford.

**Fix.** Under rules 6 its reduce-only stop waits, as one does for a trusted mark, and tries again at each close. Letting it trade further away would let the owner give the money to a friend.

**Test.** `its_stop_waits_for_a_price_near_the_mark`.
