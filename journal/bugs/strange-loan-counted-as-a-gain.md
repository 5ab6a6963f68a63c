# A loan from a lender with other messages counted as a gain

**Found by** a test of 0.7.0 from outside.

**How it showed.** A fund borrowed 5,000 from such a lender, and a holder who had put in 20,000 took out more.

**Cause.** The library knows a loan by the example lender's messages. It refused money that left off the books, but not money that arrived so.

**Fix.** A fund's `call` measures the account before and after, and aborts if it was paid anything but a counted loan. `call_off_books` takes income. A deployed fund keeps its code until it is upgraded: the venue cannot tell a loan from income either.

**Cost.** A fund's `call` is now an action, so its gas is late from there on. Other programs pay nothing. A first version read the charter in every `call`, and that pushed the lender past the gas to which it pads its private branches.

**Test.** `a_fund_refuses_a_loan_that_it_cannot_count`.
