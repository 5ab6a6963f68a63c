# Connections multiplied an account's share of the window

**Found by** listing the gateway's queues with their owners. A test of the gateway's logic then showed it.

**How it showed.** One account overloaded a thread through forty connections. A quiet client's batch of twenty was then refused, although it was within a fifth of the window.

**Cause.** The window was shared equally among connections, and anybody can open more. Only an account's HTTP actions counted as one.

**Fix.** An account has one share, which replaces that special case. Each of the venue's own keys still has one, so that an operator's work gets no price refused.

Sub-accounts then still had shares of their own, as a logon did not tell of a master. Under rules 6 it does, and the HTTP side passes on what it looks up.

**Cost.** Three look-ups in a table for each request, which was not measured. A stampede of ten sessions for each account took 6,735 writes to sockets, above the 6,500 that its test allows.
So 32 refusals in 50 ms now get a write of their own on each thread, where it was 64. The others wait up to 250 ms for one to share.

**Tests.** `an_account_has_one_share_however_many_connections_it_has` and `a_customer_has_one_share_however_many_sub_accounts_it_has`.
