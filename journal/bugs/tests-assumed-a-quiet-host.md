# Tests on processes assumed a quiet host

**Found by** reading them, and by running them on an overloaded host while their processes were paused at random for up to 400 ms.

**How it showed.** Two failed in those runs. The others were found by reading.

| They assumed | Now |
|---|---|
| A replica that has answered once is heard within 5 s, although it is still starting. This failed | The test repeats the release, which must be refused each time, until it has heard that replica |
| A client keeps its connection while no hash is agreed. A trial that kept it to one gateway failed | An order may stay in doubt only if the connection is gone. The next must then be refused |
| No request is refused after a restore. A refusal also passed for a revoked key | They wait out a slow election or an overload. Only the end of its session shows that a key is out |
| All replicas list the same boundaries, although one may have loaded a checkpoint | They are compared at the newest that all have |
| `SIGSTOP` stops every thread at once | `freeze` waits until it has |
| A woken gateway serves at once, and marks are fresh after an outage | `frozen` ends only when both hold |

**Test.** The same tests.
