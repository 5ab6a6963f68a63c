# A closing overlooked what others do meanwhile

**Found by** two independent tests of closing an account, against the manual.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An account that had bought shares from a lender was closed, and lost the keys that could redeem them. | Only funds that it had called or deployed counted. | Shares of every fund count, unless the account never chose the fund and the operator has paused it. | `shares_of_a_fund_that_was_never_called_bar_a_closing_unless_the_operator_pauses_it` |
| After a second `close-account`, a void made the closing request the money again. | New terms forgot the request. | They keep it while it is pending. A request that is already void is forgotten, or it would stop the new closing. | `a_void_stops_a_closing_whose_terms_have_changed` |
| A stranger stalled a closing by handing the account a program. | Only money for a closed account was refused. | Transfers and programs are refused from the closing's start. | `no_gift_holds_up_a_closing_or_reaches_a_closed_account` |
| A pending recovery gave a closed account an owner. | Neither looked at the other. | A closed account takes no key, and its recovery is cancelled. | `a_closed_account_gets_no_new_owner` |

**The price of the first fix.** Any program can write a fund's rows, so a stranger can now delay a closing with false shares, or with a gift of real ones. The pause is the operator's way past both. A delay can be seen and undone, whereas stranded shares went unnoticed.
Counting only the funds that a called lender deals in was the other option. The venue cannot read that from a lender, and it would miss shares that were given.

A restore also [forgot a closing](restore-forgot-a-closing.md) that ended after its backup.
