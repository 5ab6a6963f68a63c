# A resent order traded again in its wallet's new account

**Found by** an independent test of clients, on processes.

**How it showed.** Under the operator's token, an order of 5 filled. Its wallet was revoked and got a new account. The same body at another gateway bought 5 more.

**Cause.** An action that names no account went to the best claim of the moment, and a nonce is spent only in one account.

**Fix.** From rules 6 the look-up has the nonce, and gives the account that has used it. Its reply also has the wallet's highest nonce in other accounts, and a gateway trusts its cached account only above that.

**Tests.** `a_wallets_nonce_leads_to_the_account_in_which_it_ran`.
