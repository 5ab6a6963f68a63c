# Pollers lost fills after the venue's time stepped back

**Found by** an independent test of the connectors.

**How it showed.** A maker polled `userFillsByTime` from the time of its newest fill, and the clocks were set back
by 10 s. Every page was a 200, and 87 of 127 fills were in none. Read from the start, the history had later fills first.

**Cause.** Pages were chosen and sorted by time. New fills had times below the poller's cursor.

**Fix.** Rows come in block order and keep their blocks' times. A start that is a row's time, or the next millisecond,
is taken for that row's place, and the page has whatever follows. Any other start selects by time. A page that
resumes leaves no gap: rows past its end are included if a row within the range follows them, or a poller that passes
its own clock as `endTime` would step over the fills that were stamped ahead. A full page goes on until the time is
new again, so that paging cannot go round in a circle. `types/src/activity/paging.rs` has the rule, for the archive and the records.
It needs nothing stored, so it holds for every release's history.

| Option | Why it lost |
|---|---|
| A row's time never falls: it is at least a millisecond after the last block's | After a year ahead for three seconds, every row is stamped in the future for a year, and no bot with a right `endTime` sees one |
| At a step back, earlier rows move back | Clocks that are a day behind for a moment collapse a day of rows into one millisecond |
| Every start means the first block that reached that time | After a jump ahead, every start means that jump |
| Every start means the last block that crossed that time | After a jump back, a day of starts means the return from it |

**Still open** for a client whose cursor is the greatest time that it has seen. Let a fill have the time T, and the next a lower one. The client asks from T + 1 before and after it has
had the second, in the same words, so it gets that fill never or twice. Only a false time on the fill could move its cursor. ccxt also drops rows below `since` by itself, so it misses such fills.
Giving a false time only in a page that resumes lost too: one fill would have two times, and pagers that are right today would get wrong dates for as long as the clocks had been ahead.
`tests/known/step_back_repeats_fills_to_pollers.py` shows the repeat.

**Tests.** `a_poller_gets_every_fill_once_whatever_the_clocks_did` and
`paging_by_time_gives_every_fill_once_in_block_order_whatever_the_clocks_did` in the archive, and
`fills_and_receipts_from_wrong_times_are_paged_by_block_and_outlive_the_archive` on real processes.

**Cost.** A page from the records takes one more query, and two with an end. After a step back a page may have rows from outside
its range, and up to 20,000 more than its limit. A client that keeps the greatest time as its cursor, and not the last row's,
gets rows again until the time has passed that, and sees no more than 22,000 beyond it. While releases are mixed, old and
new replicas disagree on a page that spans a step. No format changed.
