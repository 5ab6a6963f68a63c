# Some troubles did not fire the alert that was named for them

**Found by** a test that raises each trouble of the runbook alone.

**How it showed.** Ten troubles fired nothing by themselves. In real use another series mostly fired for them, but not always: blocks that arrive late are `no_blocks`, and left `BlocksStalled` silent.

**Cause.** The general rule left these troubles out, and their own rules worked each condition out again from other series.

**Fix.** Each of those rules now reads the trouble itself.

**Test.** `test_every_trouble_of_the_manual_fires_an_alert`.
