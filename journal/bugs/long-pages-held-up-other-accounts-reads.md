# Long pages of one account held up other accounts' reads

An account could have 32 reads of its past under way, whatever their size. A page of live orders has up to 20,000 rows, and comes from two replicas. So 300 subscriptions of one
large account kept 1.3 million rows ahead of everybody else's reads. On a crowded machine those then passed their 2 s, and got 503.

A test of unread lists met it once. With a whole cluster on two cores, 7 of 9 reads of another account failed, also before sockets moved to the poll loops.

Such a page now takes one place for each 1,250 rows that the account's last one had. With one for each 2,500, one read of six still failed there. Now none of nine did, and they took 0.5 to 1.5 s. The size is known only after a first page, so a first burst
still has 32 under way.
