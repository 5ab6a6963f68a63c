# A restore with many movements never began

**Found by** an independent test of restores.

**How it showed.** After 100,000 movements all five restores exited 0, and the replicas waited for each other for good.

**Cause.** Both ends of a link wrote their whole claim before either read, so they blocked once a claim exceeded the sockets' buffers. Each exchange also had only 1 s.

**Fix.** The caller speaks first and the other end answers. Founders have ten minutes unless the link falls silent. A running replica sends its findings only to a late founder, and no longer on every link.

**Cost.** A peer that freezes just after its handshake holds a founder up for 30 s. A claim must fit one frame of 256 MiB.

**At distance.** A million withdrawals and transfers were carried over with each founder in a network namespace of its own, at an MTU of 1,500 and a round trip of 70 ms. That was a development build, on one busy host of 32 cores. The five restores took 41 s side by side. The venue served 52 s after the replicas started, with the right balances, and `release` passed 10 s later.

**Test.** `founders_begin_although_their_findings_fill_every_buffer_between_them`.
