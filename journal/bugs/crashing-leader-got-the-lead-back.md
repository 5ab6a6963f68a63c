# A leader that kept crashing got the lead back each time

**Found by** an independent test of replication under faults.

**How it showed.** The replica nearest to the gateways was killed whenever it led, and led again within seconds.

**Cause.** Only its own process remembered its rest.

**Fix.** Every replica also keeps a rest for each leader that went without handing over, and as leader does not choose that one meanwhile.

**Test.** `a_leader_that_keeps_crashing_rests_ever_longer_although_it_is_willing`.
