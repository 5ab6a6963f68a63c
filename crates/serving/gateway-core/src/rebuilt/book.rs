//! One market's orders, followed by their events and checked against the venue's own levels at every block.

use kestrel_types::*;
use std::collections::{BTreeMap, BTreeSet, HashMap, hash_map::Entry};

/// Traders choose these, so their table has the standard library's keyed hash.
type Name = (AccountId, ClientOrderId);
type Price = (Side, Ticks);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    Resting,
    /// A trigger that may come to rest.
    Waiting,
    /// One that has just fired. No event tells whether it rests, or was cut short and waits again.
    Fired,
}

/// An order that can rest. Immediate ones never show, and are left out.
#[derive(Clone, Copy, Debug)]
struct Live {
    order: BookOrder,
    state: State,
}

impl Live {
    fn new(order: &Order, id: OrderId, trigger: Option<Trigger>) -> Option<Self> {
        let Order { side, price, lots, tif, .. } = *order;
        let state = if trigger.is_some() { State::Waiting } else { State::Resting };
        (!tif.is_immediate()).then_some(Self { order: BookOrder { id, side, price, lots }, state })
    }

    fn shown(self) -> Option<BookOrder> {
        (self.state != State::Waiting).then_some(self.order)
    }

    /// None if the event ends it.
    fn after(self, event: &Event) -> Option<Self> {
        let Self { order, state } = self;
        let (order, state) = match *event {
            Event::Replaced { order_id: id, price, lots, .. } => {
                (BookOrder { id, price, lots, ..order }, state)
            }
            Event::Triggered { order_id: id, .. } => (BookOrder { id, ..order }, State::Fired),
            // The turn of an order that has gone leaves alone a later one of its name.
            Event::Turn(ref turn) => {
                (BookOrder { id: turn.order_id.max(order.id), ..order }, state)
            }
            Event::Filled(ref fill) => (BookOrder { lots: fill.lots_left, ..order }, state),
            _ => return None,
        };
        (order.lots > Lots::ZERO).then_some(Self { order, state })
    }
}

#[derive(Debug, Default)]
pub(super) struct Book {
    orders: HashMap<Name, Live>,
    /// The size at each price. It is known once the book is whole.
    levels: Option<BTreeMap<Price, u64>>,
    /// Each change of the open block to what shows, with the size before it.
    changes: Vec<(BookOrder, Lots)>,
    /// The orders that may be [`State::Fired`].
    fired: BTreeSet<Name>,
    /// The levels that the venue says the open block has changed.
    expected: BTreeMap<Price, u64>,
}

impl Book {
    /// Takes an order from a page.
    pub fn learn(&mut self, account: AccountId, OrderInfo { order, order_id, extras }: &OrderInfo) {
        if let Some(live) = Live::new(order, *order_id, extras.trigger) {
            self.orders.insert((account, order.client_id), live);
        }
    }

    /// The orders of which only a page can tell whether they rest, while the book is not whole.
    pub fn doubts(&self) -> impl Iterator<Item = Name> {
        let is_fired =
            |name: &&Name| self.orders.get(name).is_some_and(|it| it.state == State::Fired);
        self.fired.iter().filter(is_fired).copied()
    }

    pub fn make_whole(&mut self) {
        let mut levels = BTreeMap::new();
        for order in self.orders.values().filter_map(|it| it.shown()) {
            *levels.entry((order.side, order.price)).or_default() += order.lots.0;
        }
        self.levels = Some(levels);
        self.fired.clear();
    }

    /// Those that rest, in the order of their ids.
    pub fn orders(&self) -> Vec<BookOrder> {
        let mut all = Vec::from_iter(self.orders.values().filter_map(|it| it.shown()));
        all.sort_unstable_by_key(|it| it.id);
        all
    }

    pub fn take(&mut self, name: Name, event: &Event) {
        if let Event::Placed { order, order_id, extras } = event {
            let trigger = extras.as_ref().and_then(|it| it.trigger);
            if let Some(live) = Live::new(order, *order_id, trigger) {
                let old = self.orders.insert(name, live);
                self.note(old, Some(live));
            }
            return;
        }
        if let Event::Triggered { .. } = event {
            self.fired.insert(name);
        }
        self.change(name, |it| it.after(event));
    }

    fn change(&mut self, name: Name, change: impl FnOnce(Live) -> Option<Live>) {
        let Entry::Occupied(mut entry) = self.orders.entry(name) else { return };
        let new = change(*entry.get());
        let old = match new {
            Some(new) => entry.insert(new),
            None => entry.remove(),
        };
        self.note(Some(old), new);
    }

    fn note(&mut self, old: Option<Live>, new: Option<Live>) {
        let [old, new] = [old, new].map(|it| it?.shown());
        self.changes.extend(old.map(|it| (BookOrder { lots: Lots::ZERO, ..it }, it.lots)));
        self.changes.extend(new.map(|it| (it, Lots::ZERO)));
    }

    pub fn expect(&mut self, BookLevels { bids, asks, .. }: BookLevels) {
        for (side, levels) in [(Side::Buy, bids), (Side::Sell, asks)] {
            self.expected.extend(levels.iter().map(|it| ((side, it.price), it.lots.0)));
        }
    }

    /// Gives the orders that the block has changed, if the book is whole. None if they do not make the venue's levels.
    pub fn close(&mut self) -> Option<Vec<BookOrder>> {
        if self.levels.is_none() {
            self.changes.clear();
            self.expected.clear();
            return Some(Vec::new());
        }
        self.net_changes();
        let mut wrong = self.wrong_levels();
        for name in std::mem::take(&mut self.fired) {
            let is_left_out = |it: Live| wrong.contains(&(it.order.side, it.order.price));
            self.change(name, |it| match it.state {
                State::Fired if is_left_out(it) => Some(Live { state: State::Waiting, ..it }),
                State::Fired => Some(Live { state: State::Resting, ..it }),
                _ => Some(it),
            });
        }
        self.net_changes();
        if !wrong.is_empty() {
            wrong = self.wrong_levels();
        }
        let levels = self.levels.as_mut().filter(|_| wrong.is_empty())?;
        for (price, lots) in std::mem::take(&mut self.expected) {
            _ = if lots == 0 { levels.remove(&price) } else { levels.insert(price, lots) };
        }
        Some(self.changes.drain(..).map(|it| it.0).collect())
    }

    /// Leaves one change for each order that differs from what it was, in the order of their ids.
    fn net_changes(&mut self) {
        self.changes.sort_by_key(|it| it.0.id);
        self.changes.dedup_by(|(later, _), (first, _)| {
            let is_same = later.id == first.id;
            first.lots = if is_same { later.lots } else { first.lots };
            is_same
        });
        self.changes.retain(|(order, before)| order.lots != *before);
    }

    /// Those at which the changes would not give what the venue has.
    fn wrong_levels(&self) -> BTreeSet<Price> {
        let before = |price| self.levels.as_ref().and_then(|it| it.get(price)).map_or(0, |it| *it);
        let mut lacking = BTreeMap::from_iter(
            self.expected
                .iter()
                .map(|(price, lots)| (*price, i128::from(*lots) - i128::from(before(price)))),
        );
        for (order, before) in &self.changes {
            *lacking.entry((order.side, order.price)).or_default() -=
                i128::from(order.lots.0) - i128::from(before.0);
        }
        lacking.into_iter().filter(|it| it.1 != 0).map(|it| it.0).collect()
    }
}
