# Copies of one action passed all overload control

Found by a test of 0.7.0 from outside.

**How it showed.** A caller without a key posted one large signed batch 200 times a second. The gateway's link filled, and other customers' orders were left in doubt.

**Cause.** Every copy was forwarded, but the first word of any copy answered all. So the venue seemed prompt, however long the queue was.

**Fix.** A copy waits while another is on its way. Waiting alone would not do: two threads that share a link would each send a new copy at the other's word, and so double the queue. So a thread also remembers for 10 to 20 s which identities were spent, and only looks their first answers up. That also covers one native session that sends each request on many connections.

**Test.** `copies_of_one_request_reach_the_log_twice_however_many_come` and `one_sessions_request_on_many_connections_reaches_the_log_twice`.
