# Connections that only listened shrank the share under overload

**Found by** reading the code. It was shown on the gateway's logic, not on processes.

**How it showed.** Beside one client's flood and 200 connections that sent nothing, a quiet client had 33 of its 50 orders refused as `Overloaded`. Without those connections it had none refused.

**Cause.** The window was divided by all of a thread's connections. Over HTTP, each subscription and each waiting read is one, and needs no account.

**Fix.** The window, and the bytes in flight, are divided by the connections that have sent a request under a key that may send one.

**Test.** `connections_that_only_listen_take_no_share_of_the_window`.

**Cost.** None. Each HTTP action is still a connection of its own, so this share tells a small request from large ones there, and not one account from another.
