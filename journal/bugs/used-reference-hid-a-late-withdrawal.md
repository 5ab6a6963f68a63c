# A used reference hid a late withdrawal

**Found by** reading how sub-accounts meet restores, before release.

**How it showed.** A restore does not know that a customer withdrew under the reference `out`, so it holds withdrawals until the replica that knows has joined. Meanwhile the customer moves one atom
to a sub-account under `out`. The latecomer finds the reference used, and drops the withdrawal without a word. The customer has the money twice. A transfer could be undone in the same way.

**Cause.** A used reference was taken as proof that its movement had run. The hold once stopped all of a customer's movements, but it lets those between a master and its sub-accounts pass.

**Fix.** If another kind of movement has the reference, the latecomer offers its own under a reserved name, made from a hash of the reference. A later restore carries over the original and never that
stand-in, so the money is taken once. No rule of execution changed. Holding sub-accounts' transfers too would have kept their owners from adding margin just after a restore.

A movement of the same kind still counts as the one that was lost, since it may be that one sent anew. Money can leave that way only after the release, when it could leave anyway.

**Tests.** `using_a_reference_up_during_the_hold_keeps_no_money_that_a_latecomer_knows_to_have_left`.
