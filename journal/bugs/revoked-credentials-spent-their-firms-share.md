# Revoked tokens and wallets spent their firm's share for good

Found by a test of 0.7.0 from outside.

**How it showed.** The holder of a revoked read token, or of a revoked wallet, got the firm's orders and kills refused. Nothing that the firm could do ended that.

**Cause.** Both are still recognised, so that a bot can cancel and a resend finds its answer. Both were then charged to the firm.

**Fix.** Only a live token that may trade is charged to the customer. Read tokens have a share apart, and a revoked token is a stranger. Once a gateway has found a wallet revoked, its actions only ask whether their nonces are spent, in a turn of whoever brought them. Those turns are apart from the look-ups of signers: at first they were not, and a flood with a token that was still live held the firm's new wallet up for 10 s.

**Test.** `test_a_revoked_wallets_actions_stay_out_of_the_log`, and for read tokens `test_sockets_are_shared_by_customer_and_among_a_proxys_callers`.

**Cost.** A token's first cancel at a gateway waits up to 300 ms to learn whether it is live.
