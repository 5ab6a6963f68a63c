# The feeder took a busy pipe for a backlog

**Found by** an independent test of the operator's tools.

**How it showed.** Messages of 45 kB without times, for 250 markets, came on standard input every 30 ms. After 2 s the feeder dropped them all as `too_old`, and the marks went stale.

**Cause.** A line is as old as the last moment at which the pipe was known to be empty. After a read of half the pipe or more, its writer may have been blocked with older lines, so that read does not count. One such message was over half of the default 64 KiB.

**Fix.** The feeder has the pipe hold 1 MiB, and judges by its real size, or by that of a socket's buffer.

We did not count an empty pipe right after a large read. A blocked writer takes a moment to run again, so its old prices would pass for fresh.

**Tests.** `large_messages_are_no_backlog_unless_they_have_nearly_filled_the_pipe` and `a_large_message_is_no_backlog_on_a_socket_either`.
