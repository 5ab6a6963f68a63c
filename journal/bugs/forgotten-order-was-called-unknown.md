# An order that had left the archive was called unknown

**Found by** a check of the outage of the records, whose set-up relied on the refusal that 0.3.0 gives.

**How it showed.** `orderStatus` of an old cancelled order gave `unknownOid` with 206. ccxt and the official SDK take a 206 for success, so to them it had never existed.

**Cause.** The answer that lets an old account ask after a `cloid` was given for an `oid` too.

**Fix.** An `oid` that is not found where the archive is not whole gets 400 again. A bot has one only of an order that there was, so it loses nothing.

**Test.** `test_answers_outlive_the_archive`.

**Cost.** None.
