# A vault transfer had a wild receipt, and was missing from the ledger

**Found by.** An independent test with Hyperliquid's clients, on real processes.

**How it showed.** The receipt of a transfer of 1,000 had an amount of 29 digits. ccxt's lists of a vault's deposits and withdrawals stayed empty.

**Cause.** A fund's standard answer has the length of one of the vault's own outputs, and was decoded as that. Every payment to or from a program was a `kestrelProgram`.

**Fix.** No schema decodes a standard answer. Payments to and from a fund are `vaultDeposit` and `vaultWithdraw`.

**Test.** `test_a_vault_transfer_is_listed_as_one_and_its_receipt_tells_no_other_amount`.

**Cost.** One query for each program on a page of the ledger. Clients that read those rows as `kestrelProgram` must change.
