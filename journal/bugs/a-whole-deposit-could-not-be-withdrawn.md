# An account that deposited nearly all its money in a vault could not withdraw it

**Found by.** An independent test of vaults, on processes.

**How it showed.** An account with 100 ran `vault deposit` for 99.9. Then `vault withdraw` was rejected with `not enough margin`. Neither it nor `vaultTransfer` has a setting for gas.

**Cause.** A standard withdrawal's escrow is 1, since it may meet thousands of orders. A deposit's was 0.05.

**Fix.** A deposit's escrow is 1.1. It cannot be deposited and comes back, so it leaves a withdrawal's escrow and the fees of some tens of calls.
An account can still spend that elsewhere, or meet a higher price of gas. It then sends the program's own command with a lower `--gas`.

Fitting a withdrawal's gas to the free margin was weighed. But a retry could then be another operation than the first, and one that ran out of gas would use up the last of the margin.

**Test.** `whoever_deposits_as_much_as_it_can_is_able_to_withdraw`.
