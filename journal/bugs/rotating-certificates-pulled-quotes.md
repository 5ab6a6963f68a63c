# Rotating certificates pulled the quotes of connected clients

**Found by** an independent test of the native clients.

**How it showed.** After `kestrel certs renew` and `retire`, a client with cancel on disconnect lost its quotes, and said nothing.

**Cause.** The client closed the connection whose certificate was retired. The gateway took that for its end, before it had logged on again.

**Fix.** It stops using that connection, but keeps it open until its lease is renewed on the next. The gateway's word is then ignored. Having gateways send such clients away lost: a client may read the new cluster file before its gateway does.

**Test.** `test_rotating_certificates_pulls_no_quotes`.

**Cost.** One idle connection for a moment.
