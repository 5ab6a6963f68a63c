# Two statements of one day disagreed after a step back of the time

**Found by** a test of 0.7.0 from outside.

**How it showed.** The clocks were days ahead overnight, and were put right in the morning. A fill after that was in its owner's statement of that day, and in the operator's statement of the day before.

**Cause.** A day begins at its earliest record of the first market or of the account that asks. A midnight leaves a record in both, and a step back left none.

**Fix.** Under rules 8 a step back marks every market and begins a round of balances, as a midnight does. Days with a step back under earlier rules can still be cut differently.

**Test.** `a_step_back_leaves_a_record_of_every_market_and_account`.
