# Voided withdrawals and reversed deposits still counted in ccxt

**Found by.** An independent test with Hyperliquid's clients, on real processes.

**How it showed.** Deposits less withdrawals came to 1,200 for an account of 1,000.

**Cause.** What undid them had types that clients pass over.

**Fix.** Each is a negative amount of the type that it undoes. A status on the first row would not do: a reversal can be partial, and a poller never reads that row again.

**Test.** `test_ccxt_funds_a_sub_account_and_custody_pays_what_it_withdraws`.

**Cost.** `kestrelWithdrawalVoided` and `kestrelDepositReversed` are gone.
