# A steady reader of history was closed as stuck

Found by a test of 0.7.0 from outside.

**How it showed.** A socket resumed a long stream at 400 KB a second, and was closed after 20 s.

**Cause.** Its cursor moves a megabyte at a time. The watchdog took a cursor that stood still for a replica that does not answer.

**Fix.** The watchdog passes over a connection that has much unread.

**Test.** `a_client_whose_history_waits_only_for_its_own_reading_is_not_taken_for_stuck`.
