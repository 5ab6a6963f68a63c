# A stranger's program held a closing up

**Found by** a test of 0.7.0 from outside.

**How it showed.** A gift of shares worth 1 stalled a closing that waited for custody. And `close-account` refused every account that had ever called a program which was now paused.

**Cause.** Each turn looked for ties afresh. The command took a paused program, which cannot answer, for a lender.

**Fix.** An account that is being closed can call nothing, so any later tie is a gift. Under rules 8 only the start looks for ties. For a paused program, the command reads the rows of the example lender, if the program has its terms. Letting it answer a question would have run code that the operator has stopped.

A program could also pay the account one atom after each request, without end. Refusing all such payments would strand the refunds of programs that the account has used. So they are refused only from the closing's second request on.

**Tests.** `a_strangers_program_cannot_hold_it_up_with_a_payment_after_each_request`, `shares_that_come_after_its_start_do_not_hold_it_up`, `a_closing_names_a_loan_and_then_pays_out_through_custody`.
