# A FIX duplicate traded again

**Found by** a test of 0.7.0 from outside.

**How it showed.** An order without `PossResend`, whose `ClOrdID` was among the account's last 2,000, ran a second time. It did so after a resume that replayed many orders, and once the archive had dropped the first run.

**Cause.** A session took the names from its cache of ended orders, which a logon filled from the archive. A replay queued the same orders again, and the cache dropped each at its first entry.

**Fix.** The state keeps each account's last 2,000 names. A session holds them in a set of their own, which no replay or look-up can crowd. See [the design](../fix-names-in-the-state.md).

**Cost.** Rules 8. Under rules 7, a name still goes with the archive.

**Test.** `a_name_of_the_last_orders_is_taken_whatever_the_archive_and_the_stream_have`, and the machine's `names` tests.
