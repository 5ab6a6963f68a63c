# A wrong clock cuts off a node whose certificate is newer than its peers'

**Found by** an independent test of members and certificates.

**How it showed.** A replica with a fresh certificate and a clock that was a year ahead refused its peers, whose certificates had 300 days left.

**Cause.** A node believes its clock for as long as its own certificate holds by it.

**Open.** The node could judge by the day that its log has reached. But a replica that has been switched off for a year has the same clock, the same log and the same certificate, and it must refuse a certificate that has really expired. Nothing that it can trust tells the two apart before it has a link. Refusing costs one voter until its clock is set, while accepting would let an expired key in.

**Test.** `known_wrong_clock_cuts_off_a_node_whose_own_certificate_is_newer`.
