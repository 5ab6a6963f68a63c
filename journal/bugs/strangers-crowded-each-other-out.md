# One caller without a token shut out all the others

**Found by** reading the code. A test on processes then showed it.

**How it showed.** One address opened 4,096 sockets, and another's first got 429. Reads, actions and subscriptions had the same rule, and made-up tokens could take every place for looking up real ones.

**Cause.** Callers without a token counted as one. With `--public-accounts` they even shared the operator's places.

**Fix.** They are told apart by IPv4 address or IPv6 /64. Addresses are cheap, so each also counts what all of them hold, and together they still get half. A pool of their own lost: with
the accounts' it would exceed the places that the gateway has for queries. `X-Forwarded-For` is not believed, since anybody can send it.

**Tests.** `test_a_stranger_with_all_its_sockets_keeps_no_other_out` and `strangers_leave_room_for_other_networks_and_half_for_accounts`.

**Cost.** One such address gets a third of the places, where it had half. Callers behind one proxy still count as one, and a dozen addresses together can still fill that half.
