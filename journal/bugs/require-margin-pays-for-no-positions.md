# `RequireMargin` paid for no positions

**Found by** the `large_accounts` example, which times host calls.

**How it showed.** On accounts that are in 250 halted markets, with nothing to spare, a gas bought 2.7 to 4.9 ns, and not the 2 that it is meant to. No result was wrong.

**Cause.** The check adds up an account's positions once after each change of a mark, and its price was fixed at about 1,200.

**Fix.** Under rules 4 it pays 50 more for every six markets that the boundary lists. With 250 that makes about 3,250, for the 5,900 ns at worst.
Two runs at a load average of 200 then gave 2.1 and 2.4 ns a gas, when the slowest other look gave 2.1 and 2.9. It has not been timed on an idle machine.

A price for each position lost. It is known only at settling, so plans would fail, and a lender's gas would tell of its borrowers' positions.

**Test.** `require_margin_pays_for_the_listed_markets_under_rules_4`.

**Cost.** Small accounts pay it too: 2,050 of late gas with 250 markets.
