# The TWAP's owner read its users' orders and positions

**Found by** an independent test of programs, on processes.

**How it showed.** The program's receipts showed a user's fill with its position, and that its job was to buy 4,321.

**Cause.** A wake-up's receipt goes to the program's stream. It had the fills made under a grant, and the TWAP returned the job's progress.

**Fix.** From rules 6 a receipt has such fills only if they are its sender's. The TWAP's wake-ups return zeros.

**Cost.** Those trades show in no receipt. Their accounts get them as any fill.

**Tests.** `a_receipt_shows_no_other_accounts_fills_under_a_grant` and `after_a_pause_a_job_goes_on_at_three_slices_an_interval_until_it_is_done`.
