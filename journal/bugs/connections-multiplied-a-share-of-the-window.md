# Connections multiplied an account's share of the window

**Found by** listing the gateway's queues with their owners. A test of the gateway's logic then showed it.

**How it showed.** One account overloaded a thread through forty connections. A quiet client's batch of twenty was then refused, although it was within a fifth of the window.

**Cause.** The window was shared equally among connections, and anybody can open more. Only an account's HTTP actions counted as one.

**Fix.** An account has one share, which replaces that special case. Each of the venue's own keys still has one, so that an operator's work gets no price refused.

**Still open.** A logon does not tell of an account's master, so sub-accounts have shares of their own. And connections themselves go to whoever comes first, as `tests/known/guests_use_up_the_connections.py` shows.
A limit for each address would turn away the makers behind one firewall. Making the largest holder give way was not tried.

**Cost.** Three look-ups in a table for each request, which was not measured. A stampede of ten sessions for each account takes 6,735 writes to sockets, so the count that guards that figure went from 6,500 to 6,800. Its limits on waiting are unchanged, and with one session for each account so is the count.

**Test.** `an_account_has_one_share_however_many_connections_it_has`.
