# Custody's steps were counted as results

**Found by** reading, and then by the simulator in 9 of 64 seeds. It was never released.

**Effect.** `Update::per_op` splits an answer into one part for each operation. A confirmation or a void gave two parts, and a reversal three. A custody system that sent several steps in one request
would have matched the later ones with the wrong results, and could have taken a rejected confirmation for one that ran.

**Cause.** `Event::is_result` lists the consequences, and `CustodyStep` and `Unrecovered` were missing.

**Test.** `each_of_custodys_steps_has_one_result`.
