# An action that never ran stayed in doubt, seconds after it was signed

**Found by** a trial of the documents' limits.

**How it showed.** An HTTP action was lost, and its signer used 130 later nonces. Every resend got 504, because the account's first update had left the archive.

**Cause.** Of a forgotten session the state knew nothing, so its answer was looked for back to the account's first update.

**Fix.** Under rules 4 each key keeps its forgotten ids in bands that double in width with age, each with its earliest answer. The search ends there.

Ending the search at the nonce's own time lost: a nonce may run up to a day early, and would then be reported as never run. One mark for each key lost too, since it is
either too old to help or too new for a resend of a minute ago. Merging by the logarithm of the age alone drags an old answer along for ever, so the width decides.

**Test.** `the_search_for_a_forgotten_nonce_covers_its_answer_and_goes_back_about_twice_as_far`, and the model.

**Cost.** A new table, with some tens of rows for a key that has forgotten sessions, and a pass over them for each HTTP action.
