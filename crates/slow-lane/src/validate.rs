//! The rival design in which programs trade against the boundary, and are validated at settling.
//!
//! The test is as lenient as it can be while a program still acts on true replies: each order
//! must trade the same size at each price as against the boundary's book, with whichever makers,
//! and an account that is asked for must have the same equity as the snapshot shows.

use crate::host::Host;
use kestrel_types::*;
use kestrel_vm::{HostCall, Reply};
use std::collections::BTreeMap;

impl Host<'_> {
    /// Whether the snapshot would have given the program the same reply.
    pub fn snapshot_agrees(&mut self, program: AccountId, call: &HostCall, real: &Reply) -> bool {
        match (call, real) {
            (HostCall::Orders { ops, .. }, Reply::Traded(traded)) => {
                let mut real = BTreeMap::new();
                for fill in &traded.fills {
                    *real.entry((fill.market, fill.side, fill.price)).or_default() += fill.lots;
                }
                real == self.trades_at_boundary(ops)
            }
            (HostCall::CurrentAccount(id), Reply::Account(real)) => {
                let Some(Reply::Account(read)) =
                    self.answer(program, HostCall::Account(*id), 0).map(|it| it.reply)
                else {
                    return false;
                };
                read.map(|it| it.equity) == real.as_ref().map(|it| it.equity)
            }
            _ => true,
        }
    }

    fn trades_at_boundary(&self, ops: &[Op]) -> BTreeMap<(MarketId, Side, Ticks), Lots> {
        let view = self.snapshot.views.view(self.snapshot.boundary, true).expect("it waited");
        let mut taken = BTreeMap::<_, Lots>::new();
        for op in ops {
            let Op::Place { order, .. } = op else { continue };
            let Some(book) = view.book(order.market) else { continue };
            let buys = order.side == Side::Buy;
            let mut left = order.lots;
            for level in if buys { &book.asks } else { &book.bids } {
                if left == Lots::ZERO
                    || if buys { level.price > order.price } else { level.price < order.price }
                {
                    break;
                }
                let used = taken.entry((order.market, order.side, level.price)).or_default();
                let lots = left.min(level.lots - *used);
                *used += lots;
                left -= lots;
            }
        }
        taken
    }
}
