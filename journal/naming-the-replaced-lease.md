# A wallet's lease names the one that it replaces

## The problem

Each lease that a wallet signs is a new session. When an old lease ended, the venue had to guess whether a later one was the same maker on a new socket, or another process.
Rules 5 always took it for a move, and [rules 6](bugs/second-process-kept-a-dead-ones-quotes.md) did unless the old socket had posted an order since. So a process that had rested its quotes and then died left them in the book for as long as the other process lived.

A maker that signs its new lease and then closes its old socket sends exactly the requests of those two processes. So no rule can serve both without being told.

## Options

All were judged by reading, and only the last was built.

| Option | What is wrong with it |
|---|---|
| Count a pong, and not only an order, as a sign of a second process | It compares a nonce with a clock. A process that dies within one ping of the other's lease still keeps its quotes, and a mover's pong on its old socket pulls them by a race |
| Presume a move only when the old lease runs out, and never when its socket closes | It needs new state, and still misses a process that hangs just after the other's lease |
| Let the new gateway give the old lease up, with no change of rules | It is a second request, which can be lost or late, and it leaves the markets that the new lease does not cover without any |
| The new lease names the old one, in the same request | Every bot that moves must add a field |

## The choice

Naming is exact, and its failure is on the safe side: a bot that names nothing loses its quotes once, and is told so, where before a dead bot was filled. Rules 5 had turned it down for the sake of such bots.

The name travels as a `Disconnect` of the old session behind the new lease, so no operation or stored row is new. The old lease is marked as ended by the highest request number. Its gateway can then neither renew it nor pull with it,
even if its first request arrives last. A lease that was rejected replaces nothing.

At first a lease could name only one. An independent test then hung a second gateway in the middle of a move. Naming the lease that had run left the hung one to start late and pull, and naming the hung one left the first.
So `replaces` takes a list. The same test found that an order behind a lease that had been replaced before it arrived was sent under no lease, and stayed. A socket's orders now name its lease even if that is expired or in doubt.

Late actions from the old gateway still expire by their nonces, named or not. That only ever rejects, and so needs no exact answer.

The tests are `a_lease_that_is_replaced_pulls_nothing_whatever_its_gateway_still_sends`, `a_lease_that_is_rejected_replaces_nothing` and `test_a_second_process_of_a_wallet_keeps_no_quotes_of_the_first_up`.
