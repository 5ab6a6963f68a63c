# The custody feed did not say that it begins with rules 3

## Found by

An independent test of the operator's tools.

## How it showed

On a venue that was upgraded from 0.2.0, a withdrawal before the activation was not in the feed, and the command exited 0 without a word.

## Cause

Only rules 3 tell account 0 of movements, and the blocks before them counted as whole.

## Fix

The command fails until the activation. Afterwards it says from when it is whole, which it knows by the balance that the activation gives account 0. Making the earlier lines from every account's own records would
need a search for each account, and cursors of another kind.

## Test

`the_custody_feed_says_that_it_lacks_the_movements_from_before_its_rules`.

## Cost

Up to four more queries at the start.
