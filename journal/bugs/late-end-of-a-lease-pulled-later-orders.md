# A cut-off gateway pulled orders that were placed after its socket's lease

**Found by** an independent test of gateways that are cut off. It was never released.

**How it showed.** A socket closed while its gateway was cut off, and its lease ran out. The maker then placed an order at another gateway, which went when the first one came back.

**Cause.** A closing socket takes its lease again, so as to end it once more behind its last quotes. It did so if it had lately *tried* to renew, and however late that request ran.

**Fix.** The request that takes the lease again expires with the lease, as the socket's orders do. The second end takes nothing.

A gateway that was frozen still reads its socket's old messages as signs of life, renews the lease, and then ends it. That pulls too much rather than too little, and a new lease of the same wallet prevents it.

**Cost.** None.

**Test.** `test_a_socket_that_closes_after_its_lease_has_run_out_pulls_no_later_order`.
