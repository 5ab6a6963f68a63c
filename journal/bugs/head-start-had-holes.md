# Takers passed the head start after an outage

**Found by** an independent test of makers that die during outages.

**How it showed.** A dead maker's quotes filled in three ways. The taker's gateway had been frozen or restarted with the replicas. The first price set off a liquidation. Or a wallet's `Disconnect` was held behind an order of its account's other process.

**Cause.** Each gateway held its own takers back, and only after it had itself gone from "no majority" to a leader. It let pass all that is urgent under overload, which includes prices, and knew only its native farewells for what they were.

**Fix.** The leader gives the head start, and the gateways' code for it is gone. Every request passes the leader, including those that lay unread while it was frozen, and the leader knows how long no block has committed. Only cancels pass. A `Disconnect` or a lone renewal also passes its account's other sessions.

An independent test of this fix showed that a dead maker's own last quote was held with the takers, and filled before the next close where takers are not held. Under rules 6 such a quote of a native session is now rejected as expired.
For wallets, the leader ends the head start with the accounts that lost a connection, so the quote and the lease's second end go before the takers.

A rule in the replicated state would need no timing, but neither candidate was good. Ending every lease at an outage pulls the quotes of live makers, and leaves the first liquidations an empty book. Holding takers until each lease is confirmed lets one silent maker stop a market.

**Cost.** The first 250 ms of a newly started venue take no orders. A maker whose gateway dies too, or finds the leader later than that, is still protected only by its lease's time.

**Tests.** `every_kind_of_outage_gives_a_head_start_and_a_change_of_leader_gives_none`, `in_a_head_start_only_cancels_pass_and_a_disconnect_passes_its_accounts_other_sessions` and `test_no_taker_hits_a_maker_that_died_during_an_outage`.
