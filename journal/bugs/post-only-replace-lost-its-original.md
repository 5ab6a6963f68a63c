# A refused post-only replace lost its original

**Found by.** An independent test of makers' tools, on real processes.

**How it showed.** A bid was moved up to the price of asks that had just been pulled. It was acknowledged, and then removed.

**Cause.** It was held, since it reached pending cancels. A later ask came to rest meanwhile, and the bid would have crossed that at its turn.

**Fix.** Under rules 6 it gets `WouldCross` on arrival, as a modify does, and the original stays. Letting it rest at once would take unbounded work, to remove the pending cancels first.

**Test.** `a_post_only_replace_that_reaches_only_pending_cancels_keeps_its_original`.

**Cost.** The maker must send it again once those have gone.
