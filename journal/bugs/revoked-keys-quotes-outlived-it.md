# A revoked key's quotes stayed, although its command said that they were pulled

**Found by** an independent test of the native clients.

**How it showed.** A key was revoked while `kestrel cancel-on-disconnect` ran with it. The command ended with "the quotes are pulled", and one filled 5 s later.

**Cause.** A gateway that ends a connection itself sends no word, and a revoked key could not send one. So the lease had to run out.

**Fix.** `RevokeKey` makes the key's leases end at the next close.

**Test.** `a_revoked_keys_lease_ends_at_the_next_close`, and the model.

**Cost.** None.
