# After a restore, money could leave twice

**Found by.** Reading the rules for restores beside those for custody. The third case came from a record of clients' answers through restores to a time.

**How it showed.**

1. A wrong deposit is requested as a withdrawal, and the operator restores to undo the deposit. The request is pending again, and its account owes the money. After the release, custody confirmed and paid it.
2. A is sent 1,000 and transfers it to B, who withdraws it. The restore abandoned the transfer, since A could not afford it, and advised sending the deposit again. A could then withdraw the same 1,000, and B owed it for good.
3. A wallet resent a `withdraw3` or a `usdSend` that was in doubt, and was told `Invalid nonce`, although the restore had made it again. Signing it anew paid twice.

**Cause.** A confirmation assumed that a pending request's money had left its account, which does not hold for one that a restore makes again. And transfers were tried once, before the operator could send any deposit again. The gateway looked only for the request, which a restore does not keep.

**Fix.** No request is confirmed while its account owes. A transfer that cannot be afforded waits, and each close tries it until withdrawals are released. The gateway looks for the movement's reference before it refuses a nonce.

Two other ways were rejected. Crediting the receiver at once would bring back the wrong deposit that the restore was meant to undo. A lasting debt to the receiver would lock the payer for the operator's mistake.

**Test.** `a_request_that_a_restore_leaves_unfunded_is_not_confirmed` and `a_transfer_waits_for_the_deposit_that_a_restore_took_back_even_past_the_release`. On processes, `test_no_money_leaves_twice_and_a_wallet_learns_what_a_restore_has_moved_again`.

Waiting transfers were not enough, and [debts have replaced them](restore-dropped-transfers.md).
