# Commands that ran side by side drew the same order id

**Found by** reading the code, in an independent test of the native clients.

**How it showed.** Two `kestrel order` commands of one millisecond had one chance in 1,000 of the same id, and the second was
rejected as a duplicate. Two `kestrel quote` commands of one millisecond always began at the same id.

**Cause.** The id was the time in milliseconds and three random digits.

**Fix.** It is random, from 2^50 to 2^52. Retrying on a duplicate lost: an order that has already filled hides the clash.

**Test.** `made_up_ids_do_not_clash`.

**Cost.** Ids no longer rise with time.
