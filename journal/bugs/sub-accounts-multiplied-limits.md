# Sub-accounts multiplied the cap on a position, and the orders without margin

**Found by.** An independent test of shared limits, on real processes.

**How it showed.** One customer held four times a market's cap in four accounts. Another, with no money, could keep 25,500,000 stops in every replica.

**Cause.** Both limits counted by account, and a customer can open 50 more.

**Fix.** Under rules 6 each fill checks the cap on the family's sum. Orders are accepted in shards side by side, so no count across a family is known then. Each sub-account therefore has a fixed 10,000 orders without margin, and a family at most twice one account's limit.

**Test.** `a_cap_binds_a_master_and_its_sub_accounts_together_as_makers_and_as_takers` and `a_sub_account_has_room_for_few_orders_without_margin`.

**Cost.** A family's fill looks at each member's stake. An order past the family's cap is accepted, and removed only when it would fill.
