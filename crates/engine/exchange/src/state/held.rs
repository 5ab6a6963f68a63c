//! The orders that wait for the close, in order of arrival.
//!
//! Each is a live order in the books' storage, where no book shows it. None outlives its block, and
//! none is removed under a savepoint, so they are in no journal and no record.

use foldhash::HashMap;
use kestrel_book::{Resting, Slot};
use kestrel_types::*;
use std::collections::BTreeSet;

/// An order as it arrived, less what it has shrunk by. It may have left its slot since.
#[derive(Clone, Copy)]
pub struct HeldOrder {
    pub id: OrderId,
    pub slot: Slot,
    pub account: AccountId,
    pub order: Order,
    /// An immediate order's. Any other has its own among its extras.
    pub tag: Option<OrderTag>,
}

impl HeldOrder {
    #[inline(always)]
    pub fn new(slot: Slot, order: &Resting, tag: Option<OrderTag>) -> Self {
        Self { id: order.id, slot, account: order.account, order: order.order(), tag }
    }

    /// Its market, side, limit and size.
    #[inline(always)]
    pub fn taker(&self) -> ((MarketId, Side), Ticks, Lots) {
        ((self.order.market, self.order.side), self.order.price, self.order.lots)
    }
}

#[derive(Default)]
pub struct HeldOrders {
    orders: Vec<HeldOrder>,
    /// How many of those have had their turn.
    done: usize,
    has_begun: bool,
    /// Why immediate ones have been removed, which only their answers tell. Most are swept by a cancel-all,
    /// and those have no entry.
    removed: HashMap<OrderId, RemoveReason>,
    /// The places of the first `indexed` that are not reduce-only. Most blocks never need them.
    entries: BTreeSet<((AccountId, MarketId, Side), usize)>,
    indexed: usize,
    /// For each order that has passed its turn on, the last replacement to keep that turn.
    heirs: HashMap<OrderId, HeldOrder>,
    /// For each such replacement, the order whose turn it kept.
    kept: HashMap<OrderId, OrderId>,
    /// The turns at which no order may match, and why.
    bars: HashMap<OrderId, Reject>,
}

impl HeldOrders {
    /// Those that have yet to have their turn.
    pub fn left(&self) -> &[HeldOrder] {
        &self.orders[self.done..]
    }

    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.orders.is_empty()
    }

    /// Call it before any has its turn. True only the first time.
    pub fn begin(&mut self) -> bool {
        !std::mem::replace(&mut self.has_begun, true)
    }

    pub fn push(&mut self, order: HeldOrder) {
        self.orders.push(order);
    }

    pub fn append(&mut self, orders: &mut Vec<HeldOrder>) {
        self.orders.append(orders);
    }

    pub fn find_mut(&mut self, id: OrderId) -> Option<&mut HeldOrder> {
        let at = self.orders.binary_search_by_key(&id, |it| it.id).ok()?;
        Some(&mut self.orders[at])
    }

    /// Under rules 6, gives the turn of the order that it replaces to the one that has just been pushed.
    pub fn pass_turn_on(&mut self, replaced: OrderId) {
        let (first, heir) = (self.turn_of(replaced), *self.orders.last().expect("it was pushed"));
        self.kept.insert(heir.id, first);
        self.heirs.insert(first, heir);
    }

    /// The id by which an order's turn goes.
    pub fn turn_of(&self, id: OrderId) -> OrderId {
        self.kept.get(&id).copied().unwrap_or(id)
    }

    /// The order that matches at a place, unless that has an earlier turn.
    #[inline(always)]
    fn matched_at(&self, at: usize) -> Option<&HeldOrder> {
        let order = &self.orders[at];
        (!self.kept.contains_key(&order.id)).then(|| self.heirs.get(&order.id).unwrap_or(order))
    }

    /// The next order as it arrived, and the one that matches in its turn.
    #[inline(always)]
    pub fn pop(&mut self) -> Option<(HeldOrder, Option<HeldOrder>)> {
        let next = (*self.orders.get(self.done)?, self.matched_at(self.done).copied());
        self.pass(1);
        Some(next)
    }

    /// Notes that so many more have had their turns.
    #[inline(always)]
    pub fn pass(&mut self, turns: usize) {
        self.done += turns;
        if self.done == self.orders.len() {
            self.orders.clear();
            self.entries.clear();
            self.heirs.clear();
            self.kept.clear();
            (self.done, self.indexed, self.has_begun) = (0, 0, false);
        }
    }

    #[inline(always)]
    pub fn is_barred(&self, turn: OrderId) -> bool {
        self.bars.contains_key(&turn)
    }

    /// The first turn that is left to a live one on a side of a stake that is not reduce-only.
    pub fn first_entry(
        &mut self,
        key: (AccountId, MarketId, Side),
        is_live: impl Fn(&HeldOrder) -> bool,
    ) -> Option<OrderId> {
        let from = self.indexed.max(self.done);
        let new = self.orders[from..].iter().zip(from..);
        let new = new.filter(|(it, _)| !it.order.reduce_only);
        self.entries.extend(new.map(|(it, at)| ((it.account, it.order.market, it.order.side), at)));
        self.indexed = self.orders.len();
        while let Some(&(_, at)) = self.entries.range((key, self.done)..(key, usize::MAX)).next() {
            if self.matched_at(at).is_some_and(&is_live) {
                return Some(self.orders[at].id);
            }
            self.entries.remove(&(key, at));
        }
        None
    }

    /// Bars an order's turn, unless that is barred already.
    pub fn bar(&mut self, id: OrderId, reason: Reject) {
        self.bars.entry(self.turn_of(id)).or_insert(reason);
    }

    /// Call it at each turn.
    #[inline(always)]
    pub fn take_bar(&mut self, turn: OrderId) -> Option<Reject> {
        if self.bars.is_empty() { None } else { self.bars.remove(&turn) }
    }

    pub fn note_removed(&mut self, id: OrderId, reason: RemoveReason) {
        if reason != RemoveReason::CancelAll {
            self.removed.insert(id, reason);
        }
    }

    /// What the turn of an order that has left its slot is to tell.
    pub fn removal_of(&self, held: &HeldOrder) -> Option<RemoveReason> {
        let reason = || self.removed.get(&held.id).copied().unwrap_or(RemoveReason::CancelAll);
        held.order.tif.is_immediate().then(reason)
    }

    /// Call it after the last turn.
    pub fn forget_removals(&mut self) {
        self.removed.clear();
    }
}

#[cfg(test)]
mod tests {
    use crate::{Exchange, Output};
    use kestrel_types::*;

    #[test]
    fn takers_that_a_cancel_all_sweeps_need_no_entry() {
        let (mut exchange, out) = (Exchange::new(Millis(0)), &mut Output::default());
        let spec = MarketSpec {
            name: "A".into(),
            tick_value: 1_000_000,
            lot_decimals: 0,
            terms: <_>::default(),
        };
        let listing = Admin::ListMarket { spec, mark: Ticks(100) };
        exchange.apply(AccountId::VENUE, &Op::Admin(listing.into()), out);
        let account = exchange.open_account().unwrap();
        exchange.credit(account, Atoms(1 << 40), TransferReason::Deposit, out).unwrap();
        let (client_id, market, side) = (ClientOrderId(1), MarketId(0), Side::Buy);
        let (price, lots, tif) = (Ticks(100), Lots(1), TimeInForce::ImmediateOrCancel);
        let order = Order { client_id, market, side, price, lots, tif, reduce_only: false };
        for op in [Op::place(order), Op::CancelAll { market: None }] {
            exchange.apply_in_full(account, &op, out);
        }
        assert_eq!(
            (exchange.turns_left(), exchange.order_count, exchange.held.removed.len()),
            (1, 0, 0)
        );
    }
}
