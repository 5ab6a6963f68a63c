# The way back left new gateways with old replicas

**Found by** an independent test of upgrades, whose script still failed between 0.2.0 and this release.

**How it showed.** Going back "in the same way", replicas first, every HTTP read got 503 from the fourth replica on, until the gateways went back too.

**Cause.** A new gateway asks queries that 0.2.0 lacks, and needs two replicas to answer. The upgrade takes replicas first for that reason, and
the same order backwards passes through states that the upgrade never does. The script passes with 0.3.0 in either order.

**Fix.** The procedure is now the upgrade in reverse, so each of its states is one of the upgrade's. No code changed: an old replica cannot answer what it does not know.

**Test.** The script, with the gateways first, reads through both gateways after each step. It is not in the repository.

**Cost.** None.

**Between 0.3.0 and this build either order works.** After each restart there and back, 16 kinds of read, an order and a resend over HTTP, and 14 commands of both builds, were tried through each gateway.
`replicas_back_first` in `scripts/upgrade/run` holds that. Only replicas of 0.2.0 lack queries that a newer gateway needs, and with the gateways first every read worked on the way back to it too.
