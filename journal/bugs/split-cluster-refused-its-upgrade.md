# A cluster that cancel-alls had split refused its upgrade

**Found by** opening clusters that the real 0.5.0 had broken.

**How it showed.** The majority had the [staged result](owners-sweep-depended-on-threads.md), and no checkpoint had passed that block. Each of its replicas refused the new build.

**Cause.** The new build gives the other result, and its trial took that for a rewrite of history.

**Fix.** If the first boundary that differs has an entry with both kinds of cancel-all under rules 5, the state that the replica saved there becomes its checkpoint. The trial goes on from it. So what clients were told stands.

Making the staged result the only one would have refused the majorities that had one thread.

**Left.** A replica that stopped before that boundary's seal has saved no such state, and must first run on the old build again. One that executes the entry anew, as a rebuild from a young venue's log does, is outvoted. Neither was attempted.

**Test.** `such_a_venue_opens_although_no_checkpoint_has_passed_the_cancel_alls`. `tests/known/cancel_alls_differ_when_executed_anew.py` shows what is left.
