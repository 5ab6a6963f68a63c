# A wallet's second process kept a dead one's quotes up

**Found by** reading, as the cost of [letting a lease move](old-lease-pulled-a-moved-makers-quotes.md).

**How it showed.** Two processes quoted in one market with one wallet. The earlier one died, and its quotes stayed for as long as the later one lived.

**Cause.** Any later lease of a wallet was taken for the same maker on a new socket.

**Fix.** A maker that moves signs its new lease after its last order on the old socket, and a second process does not. So under rules 6 a lease takes over only if its nonce is above those orders' too.
The gateway numbers a lease's renewals from the nonce of its socket's last order, and the lease's row already keeps that number, so no state is new. Nonces are signed, so a gateway that wakes and sends old orders changes nothing.

An independent test of this fix found that each renewal added one to that nonce, so that the old socket pulled the quotes of a maker who had moved within milliseconds. The numbers now leave 2²⁰ renewals of room
for each nonce, as `test_a_maker_that_moves_with_the_next_nonce_keeps_its_quotes` shows.

Going by renewals that follow the new lease lost. A client's library can go on answering pings on a socket that its bot has left, and the end of that socket would pull the new quotes.

**Rules 7** [replace the guess with a name](../naming-the-replaced-lease.md), because it stayed wrong for a process whose last order is older than the other's lease. The venue then gets exactly the requests of a maker that has moved and closes its old socket late, so no rule can serve both.
The same holds if the gateway dies within a quarter of `withinMs` of the first later order, as no renewal has told of that yet.

**Cost.** A maker that posts orders on its old socket after signing the new lease has its quotes pulled when that socket closes.

**Tests.** `under_rules_6_a_wallets_lease_takes_over_only_from_a_socket_that_has_posted_no_later_order` and `test_a_second_process_of_a_wallet_keeps_no_quotes_of_the_first_up`.
