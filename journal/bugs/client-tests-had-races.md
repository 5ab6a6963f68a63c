# Tests of clients, the browser and upgrades had races

**Found by** reading every test in `tests/compat` and `tests/known`, the browser's tests and the upgrade scripts.

**How it showed.** The first had failed once, and was blamed on a token. The second repeats with a pause of 300 ms. The others were only read.

| They assumed | Now |
|---|---|
| The newest aborted call on the console is the test's own. The traffic's calls abort too, and their sender is another | The call is the one with the test's own words |
| A lease that is sent just after its majority was paused is left in doubt. After 200 ms or so it is rightly refused | The outage is made again until a lease is in doubt. Only then does the test begin |
| The console shows a failover within 5 s of `up` being paused, which stops the oracle | Marks last from before that |
| A port that the kernel chose is still free when MinIO or a node starts, or starts again. Another test opens 16,000 connections meanwhile | Ports come from a lease below that range, as a local cluster's do |
| No file vanishes while a running replica's folder is read or copied | The replica is paused for the copy, and a file that has gone holds no secret |
| The test kills a backup before that has finished | Its replica is paused, so it cannot finish |
| A gateway or the venue serves as soon as it is woken or started | They wait for it |
| The venue's time is the host's | It waits for the venue's |
| Of 200 nonces from 32 threads, none is overtaken by 128 | They are sent in rounds of 20 |
| The oracle does not put back a mark that was set by hand | That venue has no oracle |
| A socket's buffers fill within 4 s | They have 7 s |
| A poll sees three calls queued together, or `kill.sh` waits for ever | It stops once they have settled, and the upgrade makes its venue again |
| A busy venue takes each of 900,000 orders, and keeps a connection while it has one core | The missing orders are sent, and a lost connection counts as a wait |

**Test.** The same tests, on an overloaded host with their processes paused at random for up to 400 ms.
