# A late replica undid later decisions

**Found by** an independent test of restores.

**How it showed.** A replica that joined late halted a market that the operator had since opened again. Another revoked the only operator's key, whose successor the restore had dropped.

**Cause.** An abandoned change was compared only with other abandoned ones, and nothing checked for a last key.

**Fix.** Under rules 6 a restored venue notes each right that a request gives. Late amends that would leave no full key change no operator's key, and the replica says so.

**Cost.** One row for each right that is given and held. A revoked operator's key works until another is added.

**Test.** `a_latecomer_undoes_no_later_decision_and_spares_the_last_operator`.
