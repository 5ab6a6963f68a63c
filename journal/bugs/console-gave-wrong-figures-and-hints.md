# The console gave wrong figures and hints

**Found by** an independent test of the console in a browser.

**How it showed.** It gave 14% of capacity where `status` gave 56%. In an outage the oldest mark was too young. A queued call stayed "not among the receipts", and a third search in a second failed. A refused token got no message, `/t/TOKEN` without its slash got 404, and the link to another gateway lost the token.

**Cause.** It left out the other gateways' loads, took 2 s off the mark's age for good, and asked for a receipt only once.

**Fix.** It takes the highest load of all gateways, and counts the whole silence. A search waits for its turn and for its call. The page says when its token is refused, and a link that is followed takes the token along.

**Test.** In `browser.test.js`: the searches, the tokens, the outage and the other gateway's load.
