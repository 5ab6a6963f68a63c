# One family's resting bids made every close take 300 ms

**Found by** an independent test of the core, on processes.

**How it showed.** A master with 50 empty sub-accounts rested 1,000 small bids through the mark in each of 250 markets. With no further request, each block took about 300 ms of processor time, against 36 ms without the sub-accounts.

**Cause.** A funding sample checks that each order it counts could fill. Under rules 6 that adds up the positions of the order's whole family, and did so for every order. No release had it.

**Fix.** A sample trades nothing, so it adds each family up once. No result changes.

**Test.** `a_funding_sample_adds_a_family_up_once_however_many_orders_it_has`, which counts the sums.
