# Drop copies took all of an account's FIX sessions

**Found by** a test of 0.7.0 from outside.

**How it showed.** The holder of a read token opened 64, and the firm could not log on to cancel.

**Cause.** Both kinds had one count.

**Fix.** Each has its own.

**Test.** `drop_copies_leave_room_to_trade`.
