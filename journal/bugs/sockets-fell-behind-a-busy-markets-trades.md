# Sockets fell behind a busy market's trades, and were not told

**How it showed.** Twenty sockets followed a market with 17,000 trades a second. After 20 s their trades were 8 s old, and ever older, with no error.

**Cause.** Each subscription decoded every trade, made a JSON message of it, and wrote that by itself: 340,000 messages a second for the API's two threads. What waited lay in the gateway in its native form,
at a few bytes a trade, so the limit of 32 MiB on a slow reader's backlog was minutes away.

**Fix.** One task for each market makes messages of up to 40 trades, and all subscribers share their bytes. The p99 of the trades' age is now 76 ms at that load. A subscriber that leaves a message waiting for 5 s gets an error,
and its socket is closed. `l2Book` shares its text in the same way.

Subscriptions to accounts and `kestrelStream` could fall behind as silently. They may skip nothing, and may rightly wait for a turn, so they are told and not closed. One that had never been current was not told, which was [a bug of its own](subscription-that-began-behind-was-never-told.md).

**Test.** `tests/compat/test_trades.py`. 1,001 trades came in 1,001 messages before the fix, and a slow reader got no error.
