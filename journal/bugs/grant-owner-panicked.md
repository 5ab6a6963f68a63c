# `admin grant-owner` always panicked

## Found by

An independent test of what a restore does to keys.

## How it showed

The command ended with a panic, whatever its arguments.

## Cause

Its argument had the name of the global `--key`. Its only test sent the operation natively.

## Fix

The argument is named `owner`.

## Test

`the_new_owner_of_an_account_is_not_taken_for_the_key_that_signs`.

## Cost

None.
