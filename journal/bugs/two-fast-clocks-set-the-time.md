# Two fast clocks of five set the venue's time

## Found by

A trial of the documents' limits.

## How it showed

All five stopped, and three started, two of them 3 h fast. The venue took their time, and a dead-man switch that was
armed for an hour fired.

## Cause

With no time to go on from, a replica took the median of those that answered after 500 ms.

## Fix

Two fast clocks and a right one look exactly like two right ones and a slow one, so no choice is right in both. If a
reading lies between the last block's time and a minute before the median, the replica now says that it cannot tell, and
waits for another voter. A reading from before the last block cannot be right, so such a clock delays nothing.

Going on from the earliest reading was rejected. A host without a battery resumes its clock from its shutdown, and that
one clock would then let expired requests run.

## Test

`two_fast_clocks_of_the_three_that_start_set_no_time`.

## Cost

After a cold start with two voters down, one clock that is slow by over a minute, but by less than the outage, keeps the
venue waiting, with an alarm.
