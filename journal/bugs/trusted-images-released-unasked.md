# Trusted disk images released withdrawals unasked

**Found by** an independent test of restores.

**How it showed.** Old images of all five disks were started with `--trust-disk`. The records showed later blocks, but `release` asked nothing, and a withdrawal of the last seconds was paid again.

**Cause.** A majority of whole logs was taken as proof that nothing was lost.

**Fix.** The end is unknown if the records go further than the log. The release asks after every `--trust-disk`, since the records may have gone back with the images.

**Cost.** One more flag after a loss of power that needs `--trust-disk`.

**Test.** `five_whole_logs_do_not_tell_how_the_venue_ended_if_the_records_go_further`.
