# A gateway that could answer no read passed for well

**Found by** an independent test of the connectors.

**How it showed.** With links 1.2 s slow, or to only two replicas, blocks arrived but every read failed. A socket kept its old book with no error. Over slow links `/readyz` also stayed 200, and `Client` asked that gateway until its timeout.

**Cause.** All three judged a gateway by its blocks and its leader. A read also needs a majority, and up to three round trips in 2 s.

**Fix.** Each goes by the reads themselves. A socket is told after 10 s in which all reads of books and prices failed. `/readyz` is 503 after 10 s of failed polls. `Client` moves on after 3 s of `Unavailable`.

Counting a slow majority as none lost: under overload every gateway's probes are slow, and all would refuse orders that they can still serve.

**Test.** `a_gateway_whose_reads_all_time_out_says_so_and_its_clients_move_on`.

**Cost.** A client whose read no gateway can answer logs on anew every 3 s until its timeout. Other gateways' verdicts do not show the slow one; its own does.
