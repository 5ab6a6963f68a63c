# One key's price in doubt kept the other keys from sending it

It came with [sending a wild price once](retry-confirmed-a-wild-price.md).

**Found by** an independent test of that change.

**How it showed.** Three oracle keys lay in one folder, and one's `admin price` lost its answer in a crash. The same price from the second key failed with "only key 2 can settle it".

**Cause.** What must happen once takes any key's note of an equal command, so that two keys cannot pay twice. But each key's price is a vote of its own.

**Fix.** A price takes only its own key's note, unless `--settle` names another.

**Test.** `one_keys_price_in_doubt_holds_up_no_other_key`.

**Cost.** None.
