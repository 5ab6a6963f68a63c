# A reversal let money leave that came back later

**Found by** reading the operators' manual, and then a test.

**How it showed.** A customer had sent a wrong deposit on when it was reversed. The money came back, and the customer withdrew it.

**Cause.** A reversal took what was withdrawable at its moment, and left no claim.

**Fix.** Under rules 6 the account owes the rest, as it does a withdrawal from before a restore, and the closes collect it from all of the customer's accounts.

The closes write nothing to the custody feed, and the next reversal reports what they took. A line for each collection lost: a restore would collect again and show the line twice, and a trickle of funding would write one at every payment. Only holding the money lost too, since a customer who had paid would stay restricted until the operator acted.

**Cost.** A new table. Such a customer cannot add risk until it has paid.

**Test.** `money_that_is_away_during_a_reversal_is_collected_when_it_comes_back_to_any_account`, `a_restore_collects_the_rest_of_a_reversed_deposit_once`.
