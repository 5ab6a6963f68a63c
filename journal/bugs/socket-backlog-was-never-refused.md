# A socket's backlog waited, and was never refused

## Found by

A test of 0.7.0 from outside.

## How it showed

Makers with logon tokens wrote orders faster than the gateway's loop could act. The last ones ran many seconds after they were sent, and up to 40 s at peak load.

## Cause

The queue stood in the kernel's buffers, and both clocks of overload began when a message was read.

## Fix

An action's wait counts from when its socket was last empty. After a second, all but cancels get 429 without being checked, until the socket is empty again.

That alone did not cure it. The gateway's kernel held 128 KiB, and the other megabytes waited in the client's. So the socket ran dry every 80 to 170 ms, for 1 to 7 ms.
After a whole window, a break now counts only if it lasts a quarter as long as that window took. Leases go by the same time, so such a backlog no longer passes for a sign of life either.

## Test

`test_an_order_that_has_waited_in_its_socket_is_refused_but_not_a_cancel`, and `window_after_window_is_one_backlog_but_bursts_and_a_slow_loops_few_messages_are_none`.

## Cost

A socket that is never empty for a whole second has its backlog refused, even if that is short. A tester met that with 36 reads kept open, so a read's brief wait for its place now starts the clock anew.
