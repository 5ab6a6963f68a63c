# A halt or a paused vault kept suppliers from idle cash

**Found by.** A trial of the documents' limits and the journal's open items.

**How it showed.** A pool of 200,000 had lent 49,000 on a vault. With its market halted, `Withdraw` and `Balance` were refused. With the vault paused they reverted. The ways past that gave up the leaver's part of the loans.

**Cause.** The pool had no way to pay for part of a share, and a program could not tell that another was paused.

**Fix.** Pledges count as nothing for the time, and the leaver [gets shares back](lenders-leaver-pays-those-who-stay.md) once they have a price. Under rules 4 a call to
a paused program is a refusal that the caller can handle. Counting pledges at the low end of the doubt would pay more at once, but prices on a doubted mark, and does nothing for a pause.

**Test.** `a_halt_or_a_pause_keeps_no_supplier_from_its_cash_and_costs_it_nothing`.

**Cost.** A leaver withdraws twice. Deployed pools keep the fault.

**Since then.** [Stakes](one-borrower-stops-all-lending.md) have replaced the shares that came back, and the tests of that mechanism.
