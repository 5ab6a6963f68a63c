# A forked worker kept a dead bot's quotes

**Found by** a test of 0.7.0 from outside.

**How it showed.** A Python maker with a `multiprocessing` pool was killed, or closed its client. Its quotes traded until its lease ran out, although they should go at once.

**Cause.** The workers had copies of the client's socket, so the gateway saw no end of the connection.

**Fix.** A client shuts its socket down when it drops it, which ends the connection whoever has a copy. For a parent that is killed, the client crate lists its sockets, and the Python package points a child's copies at `/dev/null` at the fork. It does not close them, since the child's copies of the clients still own those numbers.

**A first try froze bots.** It held a lock on that list across the fork. Other modules' hooks give the interpreter's lock away meanwhile, so two threads that forked waited for each other for good, while the lease was still renewed. An independent test of the fix found that. The list now has no lock.

A socket is listed once its TCP handshake is over. If a process forks during that handshake and is later killed, its lease still has to run out.

**Tests.** `a_connection_ends_with_its_socket_although_a_copy_lives`, `test_two_threads_can_fork_at_once` and `test_a_forked_process_does_not_keep_a_killed_makers_quotes`.
