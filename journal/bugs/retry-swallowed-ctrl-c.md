# A retry swallowed Ctrl-C, and then sent the money

**Found by** an independent test of the command line.

**How it showed.** A retry waited on a slow link, got SIGINT and SIGTERM, and sent its withdrawal 2 s later. In another run a SIGHUP just after the answer made a script pay twice.

**Cause.** Signals stay caught after a command's first wait, but nobody listened between two waits. SIGHUP was never caught.

**Fix.** One listener lasts for the whole command, and the next wait ends before it sends anything. SIGHUP is ignored once the answer is being shown. Taking it for an interruption lost, since that would defeat `nohup`.

**Test.** `a_signal_between_two_waits_stops_the_second`. SIGHUP has none, as its moment is one sync of a folder.
