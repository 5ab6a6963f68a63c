# Viewers saw the count of orders and the dead-man time

**Found by.** A reading of the queries against the page on privacy.

**How it showed.** A viewer, who is promised margin and positions, was told when the account's orders would be pulled, and how many there were.

**Cause.** It got the owner's reply. Programs' reads have neither figure.

**Fix.** Under rules 4 both read as none, as in an account's public part. Earlier rules answer as before, so that replicas of two builds agree.

**Test.** `a_viewer_sees_neither_the_count_of_orders_nor_the_dead_man_time`.

**Cost.** `kestrel account` prints a dash for no orders, since it may not have been told.
