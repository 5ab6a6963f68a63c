# A new account's statements did not join

## Found by

An independent test of the operator's tools.

## How it showed

On a venue that is older than its records, an account's first day closed at 100,000 and its second opened at 99,675.50. The funding at midnight was on neither.

## Cause

With no earlier balance and some blocks unrecorded, the statement began at the day's own balance, which comes after that funding.

## Fix

If the records are whole from before the day, and lead from zero to the account's first balance, the statement counts from zero. Looking for an earlier round that passed the account by
would go wrong when that round runs over midnight.

## Test

`a_new_accounts_days_join_on_a_venue_that_is_older_than_its_records`.

## Cost

Such a statement reads the account's first day twice.
