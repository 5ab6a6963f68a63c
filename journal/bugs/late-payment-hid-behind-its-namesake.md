# A late payment hid behind a request to another destination

**Found by** an independent test of restores, on processes.

**How it showed.** Two timelines had a request of 300 under one reference, to two destinations. Custody paid both, and the account was debited once.

**Cause.** A payment was known by its reference and amount alone. Its confirmation was then refused, and a late replica listed no refusal.

**Fix.** Two requests differ if their destinations do. A confirmation, a void and a payment follow their own timeline's request. A late movement that the state refuses is listed.

**Test.** `a_late_payment_to_another_destination_counts_beside_its_namesake` and `a_latecomer_lists_a_movement_that_the_state_refuses`.
