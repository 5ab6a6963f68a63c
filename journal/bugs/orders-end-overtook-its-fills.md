# An order's end overtook its fills on a socket

**Found by** an independent test of the real clients.

**How it showed.** With no fault, NautilusTrader lost 10 and 11 of 12 fills of partly filled immediate orders. It held 0.1 where the venue had 1.2.

**Cause.** Each subscription is a task, and nothing ordered their messages. Nautilus takes `canceled` as final, and drops a later fill.

**Fix.** A socket's `orderUpdates` takes an account's update only after that socket's feeds of fills have told it. A test of that fix found the same race in a new subscription's snapshot, on 19 of 25 sockets, so that now waits too.

**Cost.** `orderUpdates` waits while a feed of fills on the same socket sends its snapshot.

**Test.** `test_a_socket_tells_an_orders_fills_before_its_end`.
