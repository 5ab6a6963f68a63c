# A control that was never sent was said to be in doubt

**Found by** running the process tests while their processes were frozen at random. An activation by a key that every replica refuses ended with "The command may have run".

**Cause.** A client first asks a replica for a challenge, and then sends the signed control. A gateway without a leader fails either with the words for a lost answer. The client passed on the challenge's failure as the control's. We inferred that this is what the run met, since a signed control names its replica and needs no leader.

**Fix.** Without a challenge, the client says that nothing was done.

**Test.** `a_control_that_was_never_signed_is_not_in_doubt`.
