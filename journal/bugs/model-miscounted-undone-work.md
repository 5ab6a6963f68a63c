# The reference model miscounted work that was undone

**Found by.** Running the comparison of the engine and the model on 700 more seeds.

**How it showed.** Six of its histories gave a call other gas than the engine did.

**Cause.** The model was wrong twice. It forgot the work of a protection's pull when a program's fill-or-kill order failed. And it let an `Unwind` that ran out of
gas make later reads of the program's cash late.

**Fix.** It follows the engine and the documents in both, and in the rounds after an unwinding that only cost too much.

**Test.** `a_programs_failed_fill_or_kill_order_undoes_the_protection_that_it_set_off`, and `deep_books` with `KESTREL_SEEDS=5043..5044`.

**Cost.** None.
