# Each repeat of an opening added a live token

**Found by** an independent test of keys and custody, on processes.

**How it showed.** `admin open-account --owner WALLET --reference R` was run three more times after the customer had revoked its token. The account then had three.

**Cause.** The opening was a repeat, but the token was a second request that was always sent.

**Fix.** It is sent only while the account has never had a key beyond its first owners. Sending none for any repeat would leave an opening that was cut short without its token.

**Tests.** `test_a_repeated_opening_makes_no_second_token`.
