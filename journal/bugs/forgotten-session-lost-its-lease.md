# Quotes were pulled because their key forgot a connected session

**Found by** an independent test of the native clients.

**How it showed.** `kestrel cancel-on-disconnect` ran beside 140 other commands of its key. Its quotes were removed as `disconnected`, and it said nothing.

**Cause.** A key forgets its least recently used session. The renewal was refused, the client went on in a new session, and the old one's lease ended.

**Fix.** A session is not forgotten while its lease runs. An account has at most 64 leases, so there is always another to forget. Letting a new session take a lease over lost: it needs a new operation, and races with the gateway's word of the old one.

**Test.** `a_session_with_a_lease_is_not_forgotten`, and the model.

**Cost.** A look-up for each candidate when a key forgets a session.
