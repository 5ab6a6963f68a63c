# Python's second wait raised `InDoubt` again

**Found by** a test of 0.7.0 from outside.

**How it showed.** After `result(timeout=1)` had raised `InDoubt`, the wait that should last until the venue is back raised it again after 10 s, from inside the manual's handler.

**Cause.** The caller's timeout and the client's each made a doubt, and neither knew of the other.

**Fix.** A request that has raised `InDoubt` passes over the client's doubt.

**Test.** `test_a_request_that_was_in_doubt_is_not_so_again_while_the_venue_is_away`.
