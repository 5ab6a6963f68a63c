# An older client ended on a reason that it could not decode

**Found by** an independent test of the native clients. The other cases were found by reading.

**How it showed.** A 0.2.0 client that followed a vault's account ended with `malformed message` at the first order that the loss limit
removed, and at every later try. A receipt's reason for a refusal, its fills' kinds, and a query's rejection had the same gap for 0.3.0 clients.

**Cause.** Each version had its own list of what to rewrite, and whatever was not on it passed.

**Fix.** Each type is rewritten in one place, for any version, wherever it appears. Events, removals, reverts and kinds of fill are matched by name with no
wildcard, and an unnamed rejection counts as the newest.

**Test.** `no_client_meets_a_reason_or_a_kind_of_fill_that_its_release_lacks`.

**Cost.** None for clients of this release.
