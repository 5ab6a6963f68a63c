# An account that owed a withdrawal could give the money to a friend

**Found by.** A restore on real processes. The other ways were found by reading.

**How it showed.** The account could only reduce, but sold its position far under the mark to a friend, so that less was collected. A friend's program could liquidate it likewise, and a program's account could open positions.
Before a close collected money that had become free, the account could also lock it in an isolated stake or behind less leverage, or let a program take it.

**Cause.** Only the machine knew what was owed, and it judged operations by their kind. To the exchange the money was the account's own.

**Fix.** The exchange keeps what is owed, and counts it wherever money could leave by choice. A close has the bound of [a pool that a halt may have bankrupted](lost-account-gave-away-its-margin.md).
Taking it all at once lost, as that liquidates a customer whose deposit is about to be sent again. Forbidding closes lost, as only they free the money.

**Test.** `crates/engine/exchange/tests/rules/owing.rs`, and `an_account_that_owes_closes_near_the_mark_and_not_at_a_friends_price`.

**Cost.** A close can still cost its fee and 0.1%, or no taker could cross a spread. An account that owes all that it has cannot close into a wider book, so [its stop waits](debtor-lost-its-stop.md).
