# An old lease pulled the quotes of a maker that had moved

**What happened.** A socket had cancel on disconnect, and its gateway died or hung. The bot connected to another gateway, signed a new lease and quoted.
Then the old lease ran out, or the old gateway woke and sent its `Disconnect`, and the new quotes went.

**Cause.** A lease belongs to a session. A native client takes its session along, but each lease that a wallet signs is a new session, and nothing tied the two together.

**Fix.** Under rules 5 a wallet's lease spares the markets that a running lease of that wallet with a higher nonce covers. That is decided when the old lease ends, so it needs no new state.

| Option, judged by reading | Why not |
|---|---|
| A stopping gateway gives its leases up | It does nothing for a crash, and leaves the quotes of a maker that never returns |
| The client names the nonce of the lease that it replaces | Every bot that does not keeps the bug, and one whose last lease is in doubt must name several |
| A new lease deletes the old one | A gateway that wakes renews it, and then pulls. The old socket also has no cover if the new one gives its lease up |

The cost is that the venue cannot tell two processes with one wallet and the same markets from one that has moved. The earlier one's quotes then go only with the later one's lease. Rules 7 [go by name](../naming-the-replaced-lease.md) for that reason.

**Tests.** `only_before_rules_7_does_a_wallets_later_lease_take_over_from_one_that_it_does_not_name`, `under_rules_6_late_word_from_the_gateway_that_a_wallet_has_left_pulls_nothing`,
and on processes `test_a_maker_that_moves_from_a_frozen_gateway_keeps_the_quotes_that_it_covers_again`.
