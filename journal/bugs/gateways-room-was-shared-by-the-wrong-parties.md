# A gateway's room was shared by account, and by proxy

**Found by** listing the gateway's queues with their owners. A test on processes then showed it.

**How it showed.** Each sub-account's token could take half of the sockets that were left, so ten of them took all. And one caller without a token took all the room of the others behind its proxy, which is the usual deployment.
Reads, actions and subscriptions have the same rule.

**Cause.** A share belonged to a token's account, or to a connection's address.

**Fix.** A sub-account's token draws on its master's share. The last address of `X-Forwarded-For` divides its peer's share, so making addresses up gains nothing, and no list of trusted proxies is needed.
An address with a port, as some proxies write it, was ignored at first, and now counts too.

**Since then,** a proxy's callers take turns at their proxy's turns: see [one type for what parties share](../one-type-for-what-parties-share.md). A dozen addresses can still fill the half that strangers have of sockets and subscriptions. A token avoids that.

**Cost.** One look-up for each account that a gateway first sees. A customer's accounts have one turn at a busy gateway between them.

**Tests.** `test_sockets_are_shared_by_customer_and_among_a_proxys_callers` and `callers_behind_a_proxy_leave_each_other_room_within_its_part`.
