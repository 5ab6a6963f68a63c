# The console did not tell an author why its own call had reverted

**Found by** an independent test of the console in a browser.

**How it showed.** With the sender's token, a search for the call showed only "reverted", and the page said that the token was revoked or not the operator's.

**Cause.** The console knew only the operator's tokens, and a receipt does not name its sender. It also had its own reader of tokens, which did not know the new read tokens.

**Fix.** A search with a customer's token looks for the receipt in that account's own stream, and shows the reason if it is there. The list of the latest receipts is shared by all viewers, and stays without reasons.

**Test.** "a receipt is found by its number, and only the operator and its sender are told why it reverted", in the browser.
