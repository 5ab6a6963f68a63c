# A closing let custody pay a thief, or a destination that had been corrected

**Found by** a test of 0.7.0 from outside.

**How it showed.** A thief requested 900, and the operator froze the account and closed it. The thief's request could then be confirmed. In another run the operator corrected `--to`, was told that the money would go there, and the feed had custody pay the mistyped destination.

**Cause.** A closing restricts its account, so it lifted the bar on payments to let its own request pass. It lifted it for the whole account. And new terms kept a request that was made under the old ones.

**Fix.** Under rules 8, only a request to the closing's destination can be confirmed, and the command names the others. A new destination is refused while the closing's own request is pending. Under rules 7 the command refuses in both cases.

The bar goes by the destination and not by the request's reference. A restore stops a closing and leaves its request pending, and the next closing can then still pay that.

**Tests.** `it_lets_no_request_to_another_destination_be_paid`, `a_new_destination_is_refused_while_the_money_is_requested_for_the_old`.
