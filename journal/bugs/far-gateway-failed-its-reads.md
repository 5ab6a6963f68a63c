# A far gateway failed its reads

**Found by** an independent test of gateways on slow lines.

**How it showed.** With a round trip of about 1 s to the replicas, most reads got 503, while orders ran.

**Cause.** A read had 2 s wherever the gateway was. It may wait for the probe under way, then for its own, and then for one or two rounds of answers. A second round also asked for a block that had closed by the time the question arrived.

**Fix.** A read gets four round trips more, and a later round allows for the blocks that close on the way. The round trip is the shortest of late to the middle replica, so neither a queue nor one far replica lengthens it.

**Cost.** A far gateway takes up to 6 s longer to say that a read has failed.

**Test.** `a_gateway_that_is_a_second_from_the_replicas_answers_every_read`.
