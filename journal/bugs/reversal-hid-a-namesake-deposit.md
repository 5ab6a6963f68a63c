# A reversal hid another history's deposit

**Found by** an independent test of restores.

**How it showed.** One history reversed `wire-1` to Ann, and the next credited `wire-1` to Bob. A third did not list Bob's.

**Cause.** Deposits were matched with reversals by reference alone.

**Fix.** A reversal means the latest deposit before it. The other is listed, to be sent under a new reference.

**Cost.** None.

**Test.** `a_reversal_hides_no_other_historys_deposit_under_the_same_reference`.
