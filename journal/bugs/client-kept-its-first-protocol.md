# The client judged every gateway by its first

**Found by** an independent test of the native clients. The oversized query was found by reading.

**How it showed.** A client that had run through an upgrade was refused the new queries for good. One that failed over to an
older gateway sent it a new query or operation, was told `Malformed`, and ended. A dry run of over 512 KiB ended it too.

**Cause.** `Client` copied the protocol of its first logon, and checked only queries against it, and no query's size.

**Fix.** Each query and request is judged as it is sent, by the present connection. What that gateway does not know gets
`RulesNotActive`, as a newer one would say, since no old gateway serves after an activation.

**Tests.** `a_client_asks_each_gateway_only_what_that_one_knows`, `a_query_that_is_too_large_fails_alone`.

**Cost.** None.
