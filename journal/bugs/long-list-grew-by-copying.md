# A long list of orders took more memory than its test allows

## Found by

`test_a_long_list_of_orders_is_not_held_as_a_tree`, once, on a crowded machine: 149 MB for an answer of 29 MB.

## How it showed

Reading 100,000 orders raised a gateway's peak by 52 to 99 MB, differently in each run.

## Cause

The list doubled as its pages came, and the allocator kept the smaller copies. The rest of the spread is probably the replies of further
rounds, which a query keeps until two replicas have answered for one block. The run of 149 MB was not reproduced.

## Fix

A list of over a page is given its size at once, from the account's count of orders. In debug builds, ten runs of twelve then took 50 to 59 MB, and two 88 MB.
Two replies that are equal are also no longer copied to find what they share. With that, six runs took 50 to 57 MB.

A query also kept every reply of every round, and a crowded machine needs more rounds. Of those with over 5,000 rows it now keeps only the last when a round ends.

Ten more runs on a crowded machine took 52 to 56 MB, and one 98. With every replica paused at random, to force rounds, six took 54 to 102 MB. Eight reads in a row then reached 197 MB, after some had used up their
time and failed. The allocator gives nothing back, and has up to a third of the process's size ready in advance, so the peak counts more than the query holds. So the test's 144 MB is no bound for a series of failed reads.

It is for what the test does, which is one read, as far as measuring shows. Fourteen first reads of a new gateway took 49 to 84 MB, on an overloaded machine, and nine of them with every replica paused at random.
With pauses of up to 0.5 s, 40 reads in a row all succeeded, and the peak stayed at 92 MB from the second on.

## Test

The one that found it, unchanged, and `large_replies_do_not_pile_up_with_the_rounds`.

## Cost

One small query for a list of over 20,000 orders.
