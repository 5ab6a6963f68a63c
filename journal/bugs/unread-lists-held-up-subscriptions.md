# One account's unread lists held up everybody's subscriptions

**Found by** an independent test of what many users do to each other.

**How it showed.** An account with 21,000 live orders left four `openOrders` unread, and subscribed to `orderUpdates` on 600 sockets. Another large account got 429 for its list, and an empty account's `userFills` did not begin within 20 s.

**Cause.** The 4 turns for long lists and the 128 places for snapshots went to whoever came first. A subscription kept its place while it waited for a turn.

**Fix.** Both are [shared by caller](one-caller-took-all-of-a-gateways-places.md), as the other places are. Each caller waits in a line of its own, so a crowd of one account's is ahead of nobody else.

**Still open.** An independent test of this fix found that a subscription keeps its place while it waits for its socket's turn to send. So one slow socket that follows over 64 accounts, as an operator's can,
delays its caller's other subscriptions: 38 s in `tests/known/one_slow_socket_holds_up_subscriptions.py`. A limit of places for each socket should mend that, and was not built.

**Tests.** `test_unread_long_lists_hold_up_no_other_account`, and `a_freed_place_goes_to_a_newcomer_before_a_crowd_that_has_some`.

**Cost.** A gateway holds up to 8 long lists in place of 4. One caller reads 64 snapshots at once in place of 128. Four accounts that all leave long lists unread can still take every turn.
