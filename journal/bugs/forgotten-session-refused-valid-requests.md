# Clients of one key refused each other's requests

**Found by** a trial of the documents' limits.

**How it showed.** Of 300 `kestrel order` commands at once, about 140 failed. An idle feeder lost its next quote after 130
commands had used its key.

**Cause.** A key remembers 128 sessions. The client went on under a new id when its own was forgotten, but handed the
refusal to its caller.

**Fix.** A request that is refused as `Superseded` can never run under its old identity, so the client keeps it for the next
session, in order. It stays refused only if a later request has run. A request whose identity was noted for another process
is not moved: the command line rewrites its note, and sends it from a new client. Remembering more sessions would only move the limit.

**Test.** `clients_that_push_each_other_out_all_get_their_orders_placed_in_order`.

**Cost.** Such a request waits for a new logon, about three blocks.
