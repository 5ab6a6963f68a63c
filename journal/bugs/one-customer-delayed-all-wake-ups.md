# One customer delayed everybody's wake-ups

**Found by.** The journal's own note on owners and upgrades, which an independent test confirmed.

**How it showed.** Fifty sub-accounts each had 100 empty wake-ups due, at the largest gas limits. Another customer's 40 small ones had not all run 30 s later.

**Cause.** Each deploying account had a turn, a turn was one wake-up of any size, and each boundary began again with the oldest. Twenty accounts with an older backlog thus took all the room.

**Fix.** Under rules 6 customers take the turns, and the one that has had the least room goes next. The differences are carried over to the next boundary. Without that memory, a crowd with small wake-ups would starve a customer with large ones.

**Test.** `customers_share_the_room_for_wake_ups_equally_whatever_their_backlogs_and_limits`.

**Cost.** A row of state for each customer that is ahead, while there is a backlog. Unused gas is still free, so n customers with backlogs leave another 1 / (n + 1) of the room.
