# A closing lifted a freeze

**Found by** reading the closing for more ways in which it could [pay a thief](closing-freed-a-thiefs-request.md).

**How it showed.** The operator freezes an account because one that can trade can lose money to an accomplice. Closing it made it reduce-only, so the thief could sell its positions to a friend at the edge of the price band, far beyond the closing's slippage.

**Cause.** The closing's orders were the customer's own, so they needed a status that allowed them.

**Fix.** Under rules 8 a frozen account stays frozen, and its closing goes on past that. A freeze after the start still halts the closing and its payment.

**Test.** `a_frozen_account_stays_frozen_while_it_is_closed_and_only_a_later_freeze_halts_that`.
