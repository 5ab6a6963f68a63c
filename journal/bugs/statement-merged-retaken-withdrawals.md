# A statement merged the withdrawals that a restore took again

**Found by** a test of 0.7.0 from outside.

**How it showed.** A customer requested 200 and then 300, and a restore made both requests again. The statement had one request of 500, which nobody had made, and no reference to explain it.

**Cause.** A restore books each withdrawal as a debt, and collects an account's debt in one sum. A statement had a line for each sum, and did not read references.

**Fix.** The statement reads the references too, and splits a sum among the withdrawals that its block has named before it. That also mends statements of earlier restores, which telling each sum apart in the engine would not have. What an account can pay only later is still one line for each payment.

**Test.** `each_withdrawal_that_a_restore_takes_again_has_its_line`.
