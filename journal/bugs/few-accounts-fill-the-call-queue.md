# A few accounts could shut everybody out of programs

**Found by.** A reading of the bounds on the call queue.

**How it showed.** In a test, 26 accounts filled the queue with calls whose gas limits they never used. Every other sender got `QueueFull`.

**Cause.** Limits count towards the bounds, while only use is paid for, and one sender may fill a twenty-fifth.

**Fix.** Under rules 4 a sender with nothing queued may pass the common bound by a fifth. Filling that took only 200 more accounts, so a first call with the default gas and a small input now has room beside 50,000 others. Charging for limits lost: a redemption needs a high one, and seldom uses it.

**Test.** `a_full_queue_still_takes_each_senders_first_call_up_to_a_second_bound`.

**Cost.** The queue may be a call longer for each sender. Some 225 accounts can still keep out second calls, deployments and calls of over 50,000,000 gas.
