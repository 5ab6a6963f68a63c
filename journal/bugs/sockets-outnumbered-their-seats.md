# With few open files, one caller's sockets pushed out others'

**Found by** a second reading of the tests. The test of this was skipped below 16,384 files.

**How it showed.** With 1,024 files, a stranger opened thousands of sockets and never got 429. Each new one closed the oldest, whoever had it.

**Cause.** Callers shared 8,192 places for sockets, however few connections the gateway could hold.

**Fix.** The places are at most seven eighths of the connections.

**Test.** `test_a_stranger_with_all_its_sockets_keeps_no_other_out`, now also with 1,024 files, and with a socket from before.

**Cost.** Below 37,500 files, callers get 429 sooner.
