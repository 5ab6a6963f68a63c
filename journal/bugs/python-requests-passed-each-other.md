# The Python package's requests passed each other

**Found by** a test of 0.7.0 from outside.

**How it showed.** Twelve calls that one client made in turn got their places in a random order, so a redemption could run before its deposit. A kill switch ran before the call that it was to stop. `submit` denied a market that was listed after the logon, and went on denying it.

**Cause.** A request took its place when it was ready to be sent. A call first reads its program's schema on one of two threads, a lease was sent by a task of its own, and an order in a new market first reads the markets. `submit` could not wait, so it never read them.

**Fix.** Every request takes a place in one line when it is made (`crates/python/src/line.rs`), and reaches the session only after those before it. A request that waits for nothing, in an empty line, is handed over at once as before. All orders now take one path, `Session.start`.

| Option | Why not |
|---|---|
| Keep schemas and markets cached and fresh | An upgrade or a listing just before the request still needs a read |
| Read the markets inside `submit`, blocking | It stops an event loop for up to the timeout, on a misspelt name in an outage |
| Let a kill pass the line | The call that it was to stop would then be sent after it, and after a lift |

An independent test of the fix cancelled the task that reads the markets before its first step, and its place was never given up. That now happens when the task ends, however it does.

**Cost.** Later requests wait for a call's schema, which takes a block or two. Calls that are made together read their schemas together. `AsyncClient.submit` raises `UnknownMarket` from `result()`, since only a read can tell.

**Tests.** `test_calls_keep_their_places_among_other_requests`, `test_a_request_that_is_cancelled_before_it_starts_holds_up_no_other` and `test_a_request_keeps_its_place_while_a_new_market_is_read`.
