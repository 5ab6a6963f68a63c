# A closing's orders were the customer's own

**Found by** a test of 0.7.0 from outside. That the customer could also stall it with isolated collateral was found by reading the code for more of the kind.

**How it showed.** A kill switch stalled a closing for good. So did a position above the largest order. All of its orders in a market had the `oid` 18446744073709551613.

**Cause.** The closing placed stops as the customer would, under a fixed name. So they had to pass every check that the customer sets or uses up.

**Fix.** Under rules 8 the exchange matches an immediate order for the operator, after the block's held takers. Only the market can refuse it. It is cut to the largest size, and takes its name from the venue's counter, skipping any that the customer has put in a bracket. Before the payment, isolated collateral without a position returns to the cross pool.

Exempting the stops from each check was the other way. That is a list, which the next limit would be missing from.

The first version lost one guard that a stop has: it sold on a stale mark, 9% under the true price. An independent test found that, and the order now needs a trusted mark.

**Tests.** `it_sells_nothing_on_a_stale_mark`, `nothing_that_the_customer_sets_or_uses_up_holds_it_up`, `it_closes_a_position_that_is_larger_than_any_order`, `each_of_its_orders_has_a_name_of_its_own`.
