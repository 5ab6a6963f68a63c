# After a restore, money that an account lacked could be paid out

**Found by.** Reading the rules for restores beside those for custody. A load of requests and transfers through restores to a time then showed both cases.

**How it showed.**

1. A wrong deposit is requested as a withdrawal, and the operator restores to undo the deposit. The request is pending again, and its account owes the money. After the release, custody confirmed and paid it.
2. A is sent 1,000 and transfers it to B, who withdraws it. The restore abandoned the transfer, since A could not afford it, and advised sending the deposit again. A could then withdraw the same 1,000, and B owed it for good.

**Cause.** A confirmation assumed that a pending request's money had left its account, which does not hold for one that a restore makes again. And transfers were tried once, before the operator could send any deposit again.

**Fix.** No request is confirmed while its account owes. A transfer that cannot be afforded waits, and each close tries it until withdrawals are released.

Two other ways were rejected. Crediting the receiver at once would bring back the wrong deposit that the restore was meant to undo. A lasting debt to the receiver would lock the payer for the operator's mistake.

**Test.** `a_request_that_a_restore_leaves_unfunded_is_not_confirmed` and `a_transfer_waits_for_the_deposit_that_a_restore_took_back_but_not_past_the_release`.

## What is left

A transfer runs whole or not at all, and only after its payer has given up what it owes. So one is still abandoned if its money came from trades that the restore took back, or if some of it came back to the payer and was withdrawn.
Its receiver then owes what it has withdrawn of it. Netting the waiting transfers would mend the second case.
