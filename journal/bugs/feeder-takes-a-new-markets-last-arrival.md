# The feeder takes a new market's last quote unchecked

Open. No fix has been tried, and it has no script here yet. It came with the fix for [a new market's dropped quote](feeder-dropped-a-new-markets-quote.md).

**Found by.** An independent test of that change, twice of two.

**How it shows.** Within 2 s of a listing, a source gives two prices for one time, or an older quote last. That one becomes the mark.

**Cause.** The ledger keeps only the last arrival for a market that it does not know yet, and so skips its checks of order.
