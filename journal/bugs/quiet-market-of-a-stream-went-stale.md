# A quiet market went stale on a stream that sends only changes

**How it showed.** With the manual's flags for Bybit, a market whose price stood still for 5 s went stale, although its row got a new time every 300 ms. Its traders could not withdraw.

**Cause.** An update without a price was no quote.

**Fix.** On a stream with times, such an update carries the connection's last price over, if that was accepted. It counts as a repeat, and so confirms no jump.
A price that is unreadable, null or too old ends the carrying, since the source's price may have changed unseen. An update does not make the price newer among prices. If it did, a price that came a little out of order would be dropped, and the old one would stay fresh.

**Tests.** `a_streams_update_without_a_price_keeps_the_last_one_fresh` and the two after it.

**Cost.** Before it sends a repeat, the feeder reads the marks. A real jump that then stands still waits for the next change of price.
