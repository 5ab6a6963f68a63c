# A few accounts could shut everybody out of programs

**Found by.** A reading of the bounds on the call queue.

**How it showed.** In a test, 26 accounts filled the queue with calls whose gas limits they never used. Every other sender got `QueueFull`.

**Cause.** Limits count towards the bounds, while only use is paid for, and one sender may fill a twenty-fifth.

**Fix.** Under rules 4, others' gas limits do not count against a sender's first eight calls. Only the queue's bytes do, which must really be sent.
A first fix gave first calls a higher bound, and 225 accounts filled that. Charging for limits lost: a redemption needs a high one, and seldom uses it.

**Test.** `no_number_of_senders_can_fill_the_queue_with_gas_limits_for_anothers_first_calls`.

**Cost.** The queue may be eight calls longer for each sender, and hold 1 GB of large calls where it held 300 MB.
