# Cancelled orders showed in the book, and kept others from resting

**Found by.** A trial of the documents' limits and the journal's open items.

**How it showed.** An account cancelled 300,000 bids. After the answer the book still showed 230,000, and another's
offer below them was removed.

**Cause.** A block removed 70,000 such orders at most. The rest were doomed: they cannot trade, but they count in their
levels, and nothing rests across them.

**Fix.** Narrowed, not fixed. A block now removes 500,000, which is all that an account may have by default. Past that
in one block, the rest still show, and go at 50,000 a block. Keeping the higher pace through a backlog lost, since gateways would get
over ten times the peak's events for as long as it lasted. A first fix lowered the default to 100,000 orders, which only refused the maker sooner.

Two whole fixes were worked through and lost. Taking doomed orders out of their levels at once is a walk through all of
them, which is the unbounded work that dooming is there to avoid; sums by stake and price would put that cost on every
order. Hiding only the levels ahead of the best live order takes constant time for each, but hidden levels come back
whenever a better order arrives, and anyone could make a block publish all of them.

A third was built: an order that is to rest removes all the doomed ones in its way, without a step. Behind 4,000,000 it rested, but took 6 s in a test build,
where it had taken 0.14 s, and put 3,950,000 events in one block. Eight accounts could so stop every market, where they now hold up crossing orders in one.

**Test.** `all_the_orders_that_an_account_may_have_by_default_leave_the_book_in_one_block`.

**Cost.** One block may remove seven times as many orders as before, and is that much longer.
