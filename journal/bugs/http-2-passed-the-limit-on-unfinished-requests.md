# HTTP/2 passed the limit on unfinished requests

Found by a test of 0.7.0 from outside.

**How it showed.** A caller without a token held 200 MB on each connection, in bodies that it never finished.

**Cause.** A seat takes any write for the answer to its one request. Another dependency had switched HTTP/2 on in the server, which has many requests and writes window updates.

**Fix.** The gateway serves HTTP/1.1 alone. The buffer that a connection keeps is now 32 KiB at most, where one large request had left 400 KB.

**Test.** `http_2_is_not_spoken`.

**Cost.** No page had offered HTTP/2. A request's head may have 32 KiB.
