# The TWAP went by the time, and not by the slices that had run

**Found by** an independent test of programs, on processes.

**How it showed.** After a pause of 20 s a job traded its whole backlog in one block. A user's next job replaced one whose last slice was still in the queue. After a halt of 3 s, every slice asked for three times its size, met too many orders and reverted.

**Cause.** A wake-up did not know which slice it was, so the job knew of none that was late or had reverted.

**Fix.** Each has its job's start and its number. One an interval trades, and the others are made up for at the end from the unused gas money. A gap in the numbers halves the size, and each slice's fills bound the next. A job runs until its last slice has.

**Cost.** A job prepays 0.002 more, and a slice costs 0.0002 more.

**Tests.** `after_a_pause_a_job_goes_on_at_three_slices_an_interval_until_it_is_done`, `a_job_goes_on_in_a_book_of_small_orders_after_falling_behind` and `the_next_job_cannot_begin_before_the_last_slice_has_run`.
