# A restore panicked on what waited for the close

**Found by** the simulator, at seed 214, before release.

**How it showed.** The replay that plans a restore panicked in the encoder. Its backup ended in an open block with a held order, and with something that only the close delivers, such as a new sub-account's keys.

**Cause.** The [fix for a hidden withdrawal](restore-hid-a-withdrawal-of-the-open-block.md) reads the open block's output. It did so after those deliveries, whose events had no numbers yet.

**Fix.** They are numbered first, as every entry does. Only the machine that plans the restore is touched, so no result changes.

**Test.** `a_restore_ends_a_block_whose_close_has_keys_to_deliver`, and seed 214.

**Cost.** None.
