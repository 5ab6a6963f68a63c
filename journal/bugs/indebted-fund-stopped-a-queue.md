# One indebted fund in a vault's queue stopped every redemption

**Found by** a test of 0.7.0 from outside.

**How it showed.** A fund that owed the venue 100 waited in a vault's queue. Every other holder's `redeem` reverted with `OwesWithdrawal`.

**Cause.** The [bar on deposits into such a fund](newcomer-paid-a-funds-debt.md) reverted any call by which it gained money, and a redemption serves the queue first.

**Fix.** Under rules 8 a call reverts only if that fund itself takes money from another account. So it can also fetch its own money out of programs, to pay its debt.

**Test.** `a_fund_that_owes_the_venue_takes_no_deposit_but_can_be_paid_by_another_program`.
