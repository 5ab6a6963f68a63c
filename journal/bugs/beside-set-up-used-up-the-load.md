# On a starved machine, the HTTP clients' set-up outlasted the load

**Found by** CI, rarely: `test_chaos.py[record_beside_load]` had too little to judge.

**Cause.** The benchmark's 30 s and its faults began when `beside.py` was started, which then opened thirteen accounts in turn.

**Fix.** With `--beside-ready`, time zero waits until the command says that it is ready. The load, the faults and the rules are as they were.

**Test.** That one.

**Cost.** The test is longer by its set-up.
