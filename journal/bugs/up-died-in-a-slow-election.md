# `up` and `demo` died in a slow election

**Found by** running the process tests on an overloaded machine. The demo ended with "refused: no majority of replicas is reachable".

**Cause.** A busy machine can cause an election at any time, and gateways refuse once one has lasted 700 ms. The sandbox sent each of its own requests once. So a refusal ended a first `up` or the demo, or left the URLs without their token. The last two ways were found by reading.

**Fix.** The sandbox sends such a request again for up to a minute, since it has not run, and waits as long for each answer. The demo counts the orders that its own failover refused, says so, and checks that just the others are on the book.

**Test.** `only_a_request_that_an_election_has_refused_is_sent_again`. It covers the rule, and not each place that uses it.
