# A lender's gas told in how many markets a credit borrower was

**Found by** reading the lender, and then a test.

**How it showed.** A borrower's free margin was below its credit debt. A stranger's `Enforceable` then took 50 gas more for each market in which the borrower had a position or an order.

**Cause.** The pool is the borrower's viewer, and appraises it. That was priced by the account's stakes, and every command that values the pool does it.

**Fix.** Under rules 4, `Appraise` of an account that is neither a program's nor the sender's costs 50 for each listed market, as it already did for a closed one, [up to 256](many-markets-locked-a-lender.md).
The lender could not pad its own gas: the reply does not say how many stakes were paid for.

Gas still follows the lender's own branches, which the [manual](../../docs/programs/examples.md#credit-lines) says. [Evening them out](gas-told-a-borrowers-margin.md) worked only in part. One gas of difference is enough, and the branches call the vault and divide numbers whose size sets the price. Charging such a call its whole limit hides nothing, since free dry runs find the lowest limit that suffices. It would take a host call that burns gas up to a stated total.

**Test.** `gas_does_not_tell_in_how_many_markets_a_credit_borrower_is`.

**Cost.** With 250 markets, up to 12,500 gas for each credit line whose borrower is that short.
