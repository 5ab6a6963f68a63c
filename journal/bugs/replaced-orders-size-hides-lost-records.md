# A replaced order's short size passes for whole after records were lost

Open. No fix has been tried, and it has no script here yet. It came with the fix for [a replaced order's old fills](replaced-native-orders-size-passed-for-whole.md).

**Found by.** An independent test of that change, twice of two.

**How it shows.** A native bid of 10 trades 4, and the archives age out. All records are deleted, and the venue starts with `--records-lost-before`. The bid is replaced with 6. `openOrders` gives an `origSz` of 6 with status 200.

**Cause.** `past/aged.rs` compares the start of the whole history with the last replace, not with the first place.
