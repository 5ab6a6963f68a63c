# A key that may only trade gave away its account's vault holding

**Found by.** An independent test of the engine and programs.

**How it showed.** With a trader's key and a grant of nothing, a bot pledged its owner's 90,000 of shares to its own
account, seized them and withdrew.

**Cause.** A trader may send any call that spends nothing, and a program could not see the key's role.

**Fix.** The queue remembers which calls came with such a key, and the new host call `Owner` tells the program. The
library's `Fund::debit`, the vault's commands for lenders, and the lender's `Borrow` and `Withdraw` ask. Requiring a
grant to spend lost, as every owner's pledge would have to offer money that it does not take. A field in the context
lost, as deployed programs know its layout. Refusing traders all calls lost, as managing a vault is what such keys are
for.

Reading every command of both programs again showed that the lender's `Claim` did not ask. It pays only the account itself, but it
sells that account's stakes to the pool, and so changes a holding. It now asks. The other commands that do not ask need a grant to spend, only read, may be sent by anyone, or are a manager's trading.

**Test.** `a_key_that_may_only_trade_cannot_cash_a_stake`,
`a_key_that_may_only_trade_can_manage_a_vault_but_dispose_of_no_holding`,
`a_key_that_may_only_trade_can_neither_borrow_nor_give_up_a_supply`,
`a_replica_that_loads_a_traders_queued_call_still_knows_whose_key_sent_it`.

**Cost.** A row for each queued call of a trader. Programs that are deployed keep the fault, and a dry run does not show
the refusal.
