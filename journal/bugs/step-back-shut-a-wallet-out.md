# After a step back, a wallet that had kept the venue's time could not cancel

**Found by** an independent check of clients' records under faults.

**How it showed.** The replicas and a bot were an hour fast for 140 actions. Once all clocks were set, every action got `Invalid nonce: too low`, for an hour.

**Cause.** Its forgotten nonces had raised its floor to the wrong time, and a step back leaves the floor.

**Fix.** Each band of forgotten nonces also keeps its lowest, so the key knows the stretch that the jump skipped. While its floor is ahead, a nonce there may run if it is within 10 s of the
venue's time. Lowering the floor lost: the forgotten actions could run again. So did letting cancels through, since a replayed cancel by `cloid` removes a later order.

That did not help where the wallet had used the time to which the venue steps back, as when the clocks were wrong for longer than they were off. Only a list of every nonce could tell a new one from a replay there.
The archive is such a list, and a gateway learns from it that a nonce never ran. It now sends such a cancel again under the nonce plus a day, which the wallet could have signed itself. Every gateway
derives the same number, so the cancel runs once, and a resend finds its answer. An independent test of this found that a revoked wallet's resend did not, and that a woken gateway's old cancel-all
passed its maker's new lease under the higher number. So the answer is now sought first, and an action that names a lease does not go this way.

**Still open** for other actions, for steps of over a day, and once the archive has dropped the time in question. Passing orders in the same way lost: a nonce from the future is never forgotten until its time comes, so a maker would use up
its room for those within seconds, and could not cancel either. Keeping more nonces only moves the edge. The wallet waits out the step, or its owner adds another. `tests/known/long_fast_clocks_shut_a_wallet_out.py` shows it.

**Tests.** `a_signer_that_was_an_hour_fast_with_the_venue_is_served_after_the_step_back`, the model, and `a_wallet_can_cancel_after_a_step_back_into_times_that_it_has_used`.

**Cost.** Eight bytes in each band. A nonce that was refused as too low while the time was wrong could run if it is sent again after the step, within 10 s of its own time.
A restore within a day of such a cancel treats the wallet as one whose clock is a day fast.
