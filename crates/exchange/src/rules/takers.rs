//! Which requests would take liquidity in a market that lets cancels and quotes go first.

use crate::Engine;
use kestrel_types::*;

impl Engine {
    /// Whether any of these operations would trade in such a market, as its book stands.
    pub fn would_take(&mut self, account: AccountId, ops: &[Op]) -> bool {
        ops.iter().enumerate().any(|(at, op)| match op {
            Op::Place { order, extras } => self.is_taker(order, extras.as_deref()),
            Op::Replace { order: name, price, .. } => {
                let mut is_moved_across = |order: &Order, extras: Option<&OrderExtras>| {
                    !order.tif.is_immediate() && self.is_taker(&Order { price: *price, ..*order }, extras)
                };
                // A request could otherwise place an order out of the way, and then move it.
                let moves_own = ops[..at].iter().any(|earlier| {
                    matches!(earlier, Op::Place { order, extras }
                        if name.names(order, extras.as_deref()) && is_moved_across(order, extras.as_deref()))
                });
                let live = self.find_order(account, name).map(|slot| self.books.get(slot));
                let live = live.filter(|it| !it.flags.waiting());
                moves_own || live.is_some_and(|it| self.is_taker(&Order { price: *price, ..it.order() }, None))
            }
            _ => false,
        })
    }

    fn is_taker(&mut self, order: &Order, extras: Option<&OrderExtras>) -> bool {
        order.tif != TimeInForce::PostOnly
            && extras.is_none_or(|it| it.trigger.is_none())
            && self.known_market(order.market).is_ok_and(|it| it.risk.holds_takers)
            && self.would_trade(order)
    }
}
