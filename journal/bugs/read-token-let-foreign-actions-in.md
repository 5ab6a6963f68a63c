# A read token let in what a wallet had signed for another venue

**Found by** an independent test of keys and custody, on processes.

**How it showed.** The holder of an account's read token posted an order and a call that the account's wallet had signed for a staging venue. The order cost the account 3,500, and the call 900 of 1,000.

**Cause.** Hyperliquid's clients sign no venue's name, so a token has to vouch for their actions. One kind of token served both bots and dashboards.

**Fix.** There are three kinds, and one comparison decides. A read token lets nothing in, a trade token lets in what moves no money, and an owner token all. Every call of an owner's wallet needs an owner token, which closes [the earlier gap](read-token-let-a-call-spend.md).

A bot's first order and a replay look the same, so `token new` could not both stay safe and go on making bots' tokens. It now makes the safe kind. Tokens that exist already are trade tokens, since an upgrade must not leave running bots unable to cancel.

**Cost.** A script that makes a bot's token must add `--trade`. An owner's wallet that sends calls needs an owner token or a `vaultAddress`. The operator's tokens still vouch for every account.

**Tests.** `test_a_read_token_lets_no_action_in_and_finds_the_answers_of_resends` and `test_a_trade_token_lets_no_owners_call_in`.
