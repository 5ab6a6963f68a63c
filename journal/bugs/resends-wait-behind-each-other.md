# A crowd of resends gets no answers

**Found by** a test of 0.7.0 from outside. It is open.

**How it shows.** Eight bots each resend 5,000 orders that have run. Most get 504 again and again for about a minute, and a ninth customer's one resend waits 10 s.

**Cause.** Each resend is a search of two archives, in one first-come queue of its gateway's thread. A search is given up with its place after 10 s.

**What is done.** Customers now take turns at the archives, which did not cure it, since the queue is in the gateway. One search should find all of an account's waiting answers, and customers should take turns there too.

**Test.** `known_a_resend_waits_behind_all_of_another_customers`, which is expected to fail.
