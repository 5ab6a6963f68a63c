# Steady reads got all of a socket's orders refused

Found by a test from outside of the fix that refuses the orders of a socket's backlog, before release.

**How it showed.** On an idle venue, a bot that kept 36 reads open on its socket had every order refused with 429 after 200 ms.

**Cause.** A socket runs 16 reads at once, so this one never ran dry. Its messages were all dated from when it last had.

**Fix.** After a turn that leaves input, the gateway notes how much the kernel holds. If that is well under a window, nothing waits in the client, so the bytes beyond it are dated from then.

**Test.** `a_socket_that_is_never_dry_but_always_nearly_has_only_the_backlog_of_what_it_holds`.

**Cost.** One system call every 50 ms for such a socket.
