# A withdrawal named `-h` faked its confirmation

**Found by** an independent test of the back office.

**How it showed.** `admin withdrawals confirm 13 -h` printed help and exited 0. A custody script paid at every round, and the request stayed pending.

**Cause.** A customer's text stood where an option can, and help counts as success.

**Fix.** A command that takes a reference gives help only if nothing else is on its line, and otherwise exits 2. A reference may begin with a dash, and one that spells an option goes after `--`. Refusing such references in the rules would have left the pending ones, and broken clients whose ids are in base64.

**Test.** `a_confirmation_succeeds_only_if_it_confirms_whatever_the_reference_is`.
