# Held withdrawals showed nowhere

**Found by** an independent test of the console in a browser.

**How it showed.** After `admin withdrawals hold` or a restore, the console was green, and neither `status` nor the metrics had a word of it.

**Cause.** Only an operator's query told of the hold.

**Fix.** Each replica raises the alarm `withdrawals_held`. The headline names it, and it has an alert.

**Test.** "held withdrawals show in the header, the status and the metrics" in `browser.test.js`.
