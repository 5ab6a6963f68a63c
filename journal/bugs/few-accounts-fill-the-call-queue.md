# A few accounts could shut everybody out of programs

**Found by.** A reading of the bounds on the call queue.

**How it showed.** In a test, 26 accounts filled the queue with calls whose gas limits they never used. Every other sender got `QueueFull`.

**Cause.** Limits count towards the bounds, while only use is paid for, and one sender may fill a twenty-fifth.

**Fix.** Under rules 4 a sender with nothing queued may pass the common bound by a fifth. Filling that takes 200 more accounts. Charging for limits lost: a redemption needs a high one, and seldom uses it.

**Test.** `a_full_queue_still_takes_each_senders_first_call_up_to_a_second_bound`.

**Cost.** The queue may be a fifth longer. Some 225 accounts can still fill it.
