# The SDK could not send an amount under 0.0001

**Found by.** An independent test with Hyperliquid's clients, on real processes.

**How it showed.** `usd_transfer(0.00001, …)` was refused.

**Cause.** The SDK writes that as `1e-05`.

**Fix.** Transfers and withdrawals take an exponent, exactly. That waits for rules 6, so that no older gateway can deny the resend of one that ran.

**Test.** `test_the_sdk_sends_an_amount_that_it_writes_with_an_exponent`.

**Cost.** None.
