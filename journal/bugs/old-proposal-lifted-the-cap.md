# An older proposal undid an emergency cap of 0

**Found by** an independent test of keys and custody, on processes.

**How it showed.** A change of `--approval-above` waited. The daily cap was set to 0 for a stolen key. The approval put the old cap back, and that key credited 1,000,000.

**Cause.** A proposal holds both amounts, as they were when it was made.

**Fix.** From rules 6 a change of the safeguards ends the proposals to change their amounts. One to turn them off says what it does, and stays.

**Tests.** `a_waiting_change_of_the_safeguards_cannot_undo_a_later_one`.
