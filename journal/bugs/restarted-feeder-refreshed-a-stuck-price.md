# A restarted feeder made a stuck source's price fresh

**Found by** an independent test of the feeder.

**How it showed.** A source without times was stuck, and the mark went stale. The feeder was restarted, as the runbook says, and for 5 s the old price counted as fresh.

**Cause.** A new feeder [read its key's votes](restarted-feeder-confirmed-its-wild-quote.md) only where a jump waited.

**First fix.** It read them all, and a first quote without a time that equalled the vote counted as sent. An independent test then got the stuck price through in two ways.
If other symbols moved, it passed for a quiet market's, for another `--quiet-max`. And if the key had sent another price by hand, it passed for new.

**Fix.** A price's 60 s begin when the feeder sees it change, and not when it first sees it. In a market where the key has a vote, a server's quotes without a time are only watched for 300 ms, which also covers a stream's replay.

Standard input keeps the comparison with the vote. A script may start a feeder for each message, and would otherwise never send anything. A key's very first price in a market is believed too, so that a new venue starts.

**Cost.** After a restart, a quiet market gets no price from that feeder until its price moves. With a sole feeder, its mark can be stale for that long.
A script that starts a feeder for each JSON message restarts it every time, so it never refreshes a price that stands still. An independent test found that, and the changelog lists it.

**Tests.** `a_restart_does_not_send_a_stuck_sources_quote_again` and `a_restarted_feeder_believes_a_servers_price_without_a_time_once_it_has_moved`.
