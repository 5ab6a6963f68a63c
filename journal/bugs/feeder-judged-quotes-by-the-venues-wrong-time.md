# A step of the voters' clocks made timed feeders drop every quote

**Found by** an independent test of the operator's tools.

**How it showed.** The voters' clocks were 20 s off, and their time server set them right. Every feeder with `--time` then dropped every quote for three minutes. The marks went stale, so orders that add risk were rejected and nobody was liquidated. Meanwhile a source that really was 20 s late would have passed for fresh.

**Cause.** The feeder took a quote's age from the venue's time, so that its own clock need not be right. But that time makes up for a step slowly, on purpose, and past a minute it waits for the operator.

**Fix.** Each replica's status now says how far its clock is from the venue's time, and the feeder asks while its own clock differs. If its clock and most voters' agree against the venue's time, each market's first quote that is fresh by only one of the two decides which counts, until the next step.

| Option | Why not |
|---|---|
| Take a quote that is fresh by either the venue's time or the feeder's clock | A feeder whose clock is slow would pass a late source |
| Go by the voters' clocks alone | A wrong jump of theirs, which the venue's time withstands, would stop all prices at once |
| Take the middle one of the venue's time, the voters' clocks and the feeder's | Built first. An independent test showed that it is the row above whenever all hosts share a time server |
| One verdict for all markets, until the clocks and the venue agree | Built second. Another test showed that one late quote stopped all markets, and that the verdict outlived the correction of a wrong step |

A source that is late by just the error of the wrong time, at its first quote after the step, still passes for fresh. Nothing that the feeder can see tells it from a live source after the opposite step.

**Cost.** `ReplicaStatus` has a new field, which 0.7.0 ignores. Behind nodes of 0.7.0 the feeder goes by the venue's time as before.

**Tests.** `a_feeders_timed_quotes_pass_while_the_venue_has_yet_to_follow_clocks_that_were_set_right`, `while_the_clocks_differ_from_the_venues_time_the_source_shows_which_is_right` and `the_venues_time_gives_way_only_as_far_as_this_host_and_most_voters_agree`.
