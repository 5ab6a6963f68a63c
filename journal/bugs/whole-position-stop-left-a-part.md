# A stop for the whole position left a part

**Found by** an independent test of cheap assets with extreme sizes.

**How it showed.** A trader was long 10¹¹ lots. Its stop closed 2³⁶ − 1 of them, and the rest had no stop.

**Cause.** Such a stop is an order of the largest size, and a position may be 16 times that.

**Fix.** Under rules 6 it closes one part at each close, as an unfinished trigger, and is raised again with `Replaced`. It keeps its last lot meanwhile, since a fill that
leaves nothing tells every client that the order has ended. Capping positions at the largest order would have been simpler, but leaves existing ones unprotected.

**Cost.** The largest position takes 17 closes.

**Test.** `a_stop_for_the_whole_position_closes_one_that_is_larger_than_any_order`.
