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

**Once the archive has dropped anything,** the gateway cannot prove that such a request never ran, and says `InDoubt: TooOld`. The client can: it follows
its account without a gap, or (with an oracle's key) has sent the request on one connection only. It then treats that as `Superseded`. Having the gateway
trust the missing resend mark lost, since a client that forgets the mark would be told "never ran" of what ran. The test is
`a_request_whose_answer_would_have_been_seen_is_no_doubt_when_the_archive_cannot_tell`.
