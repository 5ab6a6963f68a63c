# A read token is unknown to 0.5.0

**Found by** an independent test of upgrades.

**How it showed.** `token new` made a token before the activation. Gateways of 0.5.0 answered it with 401, during the roll and after going back.

**Cause.** A token that only reads is a new kind, with its own spelling and key.

**Fix.** None is possible. Apart from an owner token, 0.5.0 has one kind, which [lets in what a wallet has signed elsewhere](read-token-let-foreign-actions-in.md). So any token that it takes can do more than read. Making that kind until the activation would hand an auditor a right to trade that lasts. Refusing `token new` until then would leave users with no read token at all, where now only old gateways refuse it.

**Test.** `tests/known/read_token_is_lost_by_going_back.py`, which is expected to fail.

**Cost.** None.

**Since 0.7.0** no venue serves under those rules or beside that release, so its script is gone. See [one release back](../one-release-back.md).
