# A restore left a program paused for good

**Found by** an independent test of restores.

**How it showed.** An owner paused a vault, upgraded it, resumed it and gave it up. A restore to the pause repeated only the last step.

**Cause.** Giving a program up is a lost right, and resuming it is a gained one.

**Fix.** Under rules 6 such a program keeps its owner, and `restore` says so. Resuming it instead would have run the old code for good.

**Cost.** The owner must give it up again.

**Test.** `a_program_that_was_resumed_and_given_up_keeps_an_owner_while_it_is_paused`.
