# One client's large requests got others' cancels refused

**Found by.** An independent test of the native clients.

**How it showed.** One connection sent 6,000 calls of 64 KiB that named no program, and so cost nothing. Other clients
of that thread had cancels refused as `Overloaded`.

**Cause.** Shares counted operations. The bound on bytes in flight came first, and refused everybody.

**Fix.** Past half of that bound, a connection may hold only an equal share of the other half.

**Test.** `one_clients_large_requests_leave_room_for_the_others`.

**Cost.** One connection alone can hold 64 MiB, where it could hold 128.
