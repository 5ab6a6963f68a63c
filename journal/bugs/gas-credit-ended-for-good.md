# Gas on credit ended for good

**Found by** reading the change that brought it, and then a test.

**How it showed.** An account without margin left 5 of gas unpaid. It deposited again, paid for other calls, and put all its money into a program. Its call to leave got `MarginShort`, as every later one would have.

**Cause.** Only a call on credit collected unpaid fees, and 5 unpaid stopped those calls.

**Fix.** A call with an escrow collects them at its admission. At the seal would be too late, since the call may by then have put everything into a program.

**Cost.** A call that means to spend all that its sender has reverts if those fees leave too little. No release had the bug.

**Test.** `a_call_with_an_escrow_pays_the_unpaid_fees_and_so_renews_the_credit`.
