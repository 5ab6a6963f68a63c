# Python could not modify a stop that had fired

**Found by** a test of 0.7.0 from outside.

**How it showed.** `modify` was rejected with `setting_out_of_range` for a stop-limit that had fired, if it was given the order that placing it gave. Reading the order first did not help, since it could fire meanwhile.

**Cause.** A `Modify` must repeat the order's trigger, and an order loses that by firing.

**Fix.** After that rejection, `modify` sends the change without the trigger. An order never gets its trigger back, so one of the two fits.

| Option | Why not |
|---|---|
| Let the engine ignore the trigger of a modify whose order has none | The engine does not remember that an order was a stop. A client that tried to make a limit order a stop would be told `ok`, and keep a limit order |
| Send both forms in one request | Every modify of a stop would leave a rejection in the account's stream |

**Cost.** The second try takes another block, and a later place among the client's requests.

**Test.** `test_a_stop_can_be_modified_after_it_has_fired`.
