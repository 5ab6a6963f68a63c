# The console said what was not so

## Found by

A trial of the console in a browser, and an independent test of the changes for 0.4.0.

## How it showed

After a failover its header read "Taking orders · 0 of 5 replicas up". A new venue at its address showed its book under the old market's
name. Books ended at eight levels, and a busy gateway's receipts at its own clients', with no word of it.

## Cause

A replica that was over a second behind did not count as up. The menu only ever added markets, and a book was drawn with the units of a list
that was loaded apart.

## Fix

The header counts replicas that answer, and says how many are behind. A book comes with its listing, the menu is rebuilt when a name
changes, and both cuts are stated. Taking the whole feed while somebody looks at the console would load a gateway just when it is busiest.

## Test

Three tests in `browser.test.js`: of replicas that catch up, of another venue, and of a book that goes on.

## Cost

Two more queries for each view of a market.
