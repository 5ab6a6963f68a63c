# The clients refused a query that gateways answer

**Found by** a test of 0.7.0 from outside.

**How it showed.** The Rust and Python clients said that `LargestTrades` needs newer rules, on a venue that had the newest.

**Cause.** They compared the version of the links between nodes that first had a query with the version of the client protocol. The two once rose together.

**Fix.** The check is gone. A gateway already answers `Unavailable` for a query that its replicas lack.

**Test.** `test_any_query_of_the_protocol_can_be_asked`.
