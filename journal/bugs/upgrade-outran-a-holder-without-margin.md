# A holder could not leave in kind, and the upgrade's delay ran out

Fixed in part.

**Found by** an independent test of programs, on processes.

**How it showed.** A vault was 2.95 times long in a market that allows 3, and nobody bid. A holder with no other money could not take over her part, in steps of any size, and the new code got all 10,000. A cap on positions below her part did the same.

**Cause.** A leaver in kind is paid at most 90% ahead, and is held to initial margin and the cap like any buyer. The delay stopped only for halts and untrusted marks.

**Fix.** Under rules 6 the delay also stands still while a program's positions need over 7/8 of its equity, or pass a market's limits. That covers vaults that are already deployed.

**Open.** She still waits for a bid, or brings margin. Neither of these was built:

- Paying all but the fees ahead helps only until the price falls by 1%, when her part's equity is below its initial margin.
- Exempting a hand-over from margin and caps would let anybody pass both through a program of its own, at the insurance fund's risk.

**Tests.** `an_upgrade_waits_while_margin_or_a_cap_may_keep_a_holder_from_leaving_in_kind`. `known_leaving_in_kind_needs_outside_money_near_a_markets_highest_leverage` shows what is left.

**Cost.** Such a program must shrink its positions before it is upgraded, unless the operator waives the wait.
