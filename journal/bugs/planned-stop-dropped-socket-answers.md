# A planned restart dropped the answers to orders that were posted on a socket

**Found by** an independent test of restarts under a bot's load.

**How it showed.** After SIGTERM, the last orders of a socket filled and got no answer.

**Cause.** The stop waited for the HTTP server, which does not count a connection once it has become a WebSocket.

**Fix.** Each socket holds a notice, which the stop gives and then waits for. The socket refuses new posts with 503, answers the others, and closes. It reads on for a moment, since unread input would reset the connection. Its leases are left to run out, as when a gateway dies.

**Cost.** A stop takes up to half a second longer.

**Tests.** `test_a_gateway_that_stops_answers_its_posts_and_leaves_the_quotes`.
