# A failed change of a lease stopped its renewal

**Found by** an independent test of the native clients.

**How it showed.** A second `Client::cancel_on_disconnect` was rejected. The first lease ran out, and every later quote of the connected client was pulled.

**Cause.** The call stopped the renewals before it was sent, and began them again only if it saw its own success.

**Fix.** The client's task takes the lease from the request's acknowledgement, however late and whether or not anybody still waits. It renews nothing while such a request is unanswered, since that would undo the change.

**Test.** `quotes_stay_while_their_client_lives_and_go_when_it_does`.

**Cost.** None.
