# Images of different ages elected the newest, which still lacked trades

**Found by** an independent test of the fix that has old images vote only for a log with what their stores show.

**How it showed.** Four older images had records to the end. The fifth was later, with records as old as itself. They elected it, and an acknowledged trade was gone.

**Cause.** A store gave some block after the log's last, from a note or from the next volume. That sufficed to keep a replica from standing, but is too low a bar for a candidate.

**Fix.** It gives its last block. It finds the last volume by doubling and halving, since a list of each would outlast the start's patience.

**Test.** `a_store_tells_its_last_block_however_far_back_it_is_asked`.

**Cost.** A few more lists at a start after a reboot.
