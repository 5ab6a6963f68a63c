# After a step back, a wallet that had kept the venue's time could not cancel

**Found by** an independent check of clients' records under faults.

**How it showed.** The replicas and a bot were an hour fast for 140 actions. Once all clocks were set, every action got `Invalid nonce: too low`, for an hour.

**Cause.** Its forgotten nonces had raised its floor to the wrong time, and a step back leaves the floor.

**Fix.** Each band of forgotten nonces also keeps its lowest, so the key knows the stretch that the jump skipped. While its floor is ahead, a nonce there may run if it is within 10 s of the
venue's time. Lowering the floor lost: the forgotten actions could run again. So did letting cancels through, since a replayed cancel by `cloid` removes a later order.

**Still open** where the wallet used the time to which the venue steps back, as when the clocks were wrong for longer than they were off. Only a list of every nonce could tell a new
one from a replay there. The wallet waits out the step, or its owner adds another. `tests/known/long_fast_clocks_shut_a_wallet_out.py` shows it.

The archive is such a list, and a gateway does learn from it that the nonce never ran. But no result may depend on an archive, so the state would have to run a forgotten nonce on a
gateway's word, and at most once would then rest on every gateway. Keeping more nonces only moves the edge. A cancel by the venue's `oid` is safe to repeat, but under another session its resend would lose its first answer.
These were only reasoned.

**Test.** `a_signer_that_was_an_hour_fast_with_the_venue_is_served_after_the_step_back`, and the model.

**Cost.** Eight bytes in each band. A nonce that was refused as too low while the time was wrong could run if it is sent again after the step, within 10 s of its own time.
