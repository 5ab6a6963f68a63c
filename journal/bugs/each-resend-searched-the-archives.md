# After a reconnection, each resend that had run cost a search of the archives

**Found by** a trace of a gateway's queue for the archives, while 12,000 makers came back from an outage.

**How it showed.** One thread's queue grew from 1,600 to 21,000 reads in a second, and stayed there. The reads of lagging streams waited behind them. At 250,000, a thread refuses all requests.

**Cause.** A client resends its unanswered requests when it is welcomed, but its history leaves the gateway with that welcome. So the answers passed before the gateway knew of the requests.
Each resend then went through the log, and its first answer was searched for, although the client had it by then.

**Fix.** A connection keeps the answers that its stream has brought for requests of its session that it has yet to send. Such a resend gets its answer at once.
Dropping it in silence would be cheaper, but a client that has lost its place is owed the answer.

**Test.** `resends_whose_answers_the_stream_has_brought_cost_the_archives_nothing`.

**Cost.** Up to 128 MiB for each thread, until the resends come or for 20 s.
