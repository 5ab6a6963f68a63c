# A statement over lost blocks succeeded

## Found by

An independent test of the operator's tools.

## How it showed

A file that had been given up held a deposit, a withdrawal of the same amount and the day's last mark. The statement exited 0 without those lines, and with a wrong closing equity.

## Cause

Equal balances before and after the gap counted as proof that nothing had happened in it, and the last recorded mark as the last.

## Fix

A gap within the day always fails, and a mark before a gap is no mark. So that a later gap does not fail earlier days, a page that runs backwards tells only of gaps that begin before its start.

## Test

`a_new_accounts_days_join_on_a_venue_that_is_older_than_its_records` and `blocks_that_no_voter_has_cost_no_others_and_every_page_says_so`.

## Cost

A day with lost blocks has no statement that succeeds, for any account that existed before them.
