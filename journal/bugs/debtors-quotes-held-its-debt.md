# A debtor's quotes kept its debt from being collected

**Found by** a test on real processes.

**How it showed.** A wrong deposit of 50,000 backed a sub-account's quotes, and was reversed. 44,500 stayed owed. The quotes could not fill, but they refused other makers' post-only orders, and no account showed the debt.

**Cause.** A debt stopped new orders and fills. Only a restore removed the orders that were already there.

**Fix.** Under rules 7 each close pulls a debtor's quotes, on every side where they could open a position. Cancelling all its orders lost, since that takes its stops, and the offers with which it would raise the money.
Accounts show the debt through a query of its own, because a new field would have changed the client protocol.

**Test.** `a_debt_pulls_the_quotes_that_hold_it_in_any_account_and_margin_mode`, `a_debtor_keeps_the_orders_that_only_close_and_both_accounts_show_the_debt`.
