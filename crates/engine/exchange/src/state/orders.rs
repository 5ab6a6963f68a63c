//! A shard's half of adding, removing and resizing live orders. The caller sees to their books.

use super::journal::LoggedOrder;
use super::{AccountShard, Common, ShardMut};
use super::{Effect, Engine, OrderChange, OrderStep, StakeId};
use kestrel_book::{Behind, FILLED_MAX, Resting, Slot};
use kestrel_types::*;

pub type ReducingKey = (u32, u8, OrderId);

fn reducing_key(order: &Resting) -> ReducingKey {
    (order.group, order.side as u8, order.id)
}

/// The part of an order's size that counts for margin.
#[inline]
pub fn counted_lots(order: &Resting) -> i64 {
    if order.flags.reduce_only() || order.flags.waiting() { 0 } else { order.lots.0 as i64 }
}

impl Engine {
    /// Each side of a stake that has reduce-only orders.
    pub(crate) fn sides_with_exits(&self) -> Vec<(StakeId, Side)> {
        let side = |(key, &slot): (&ReducingKey, _)| (StakeId(key.0), self.books.get(slot).side);
        let mut sides: Vec<_> = self.shards.iter().flat_map(|it| &it.reducing).map(side).collect();
        sides.dedup();
        sides
    }
}

impl Common {
    #[inline(always)]
    pub(crate) fn filled_after(&self, filled: Lots, more: Lots) -> Lots {
        if self.rules.sums_fills() { (filled + more).min(FILLED_MAX) } else { filled }
    }
}

impl AccountShard {
    pub(crate) fn find_tagged(&self, account: AccountId, tag: OrderTag) -> Option<Slot> {
        self.extras.find(account, tag)
    }

    #[inline(always)]
    pub(crate) fn find_named(&self, account: AccountId, client_id: ClientOrderId) -> Option<Slot> {
        self.orders.find(account, client_id)
    }

    #[inline]
    pub(crate) fn find_order(&self, account: AccountId, order: &OrderRef) -> Option<Slot> {
        match order {
            OrderRef::Id(client_id) => self.find_named(account, *client_id),
            OrderRef::Tag(tag) => self.find_tagged(account, **tag),
        }
    }

    #[inline]
    pub(crate) fn extras_of(&self, slot: Slot) -> OrderExtras {
        if self.orders.get(slot).flags.has_extras() {
            self.extras.get(slot)
        } else {
            OrderExtras::default()
        }
    }

    /// A stake's reduce-only orders on a side, resting or waiting, oldest first.
    pub(crate) fn reducing(&self, stake: StakeId, side: Side) -> impl Iterator<Item = Slot> {
        let key = |id| (stake.0, side as u8, OrderId(id));
        self.reducing.range(key(0)..=key(u64::MAX)).map(|(_, &slot)| slot)
    }

    pub(crate) fn first_reducing(&self, stake: StakeId, side: Side) -> Option<Slot> {
        self.reducing(stake, side).next()
    }

    #[inline(always)]
    pub(crate) fn link_order(
        &mut self,
        order: &Resting,
        extras: &OrderExtras,
        place: Option<Behind>,
    ) -> Slot {
        let stake = StakeId(order.group);
        self.accounts[order.account].open_orders += 1;
        self.watch.quoting.set(order.account, true);
        let slot = self.orders.insert(order, self.stakes.orders_mut(stake), place);
        self.refile(stake);
        self.add_bookmark(order, slot);
        self.file_if_marginless(order, slot);
        if order.flags.has_extras() {
            self.file_extras(slot, extras);
        }
        slot
    }

    #[inline(always)]
    fn count_if_marginless(&mut self, order: &Resting, change: i32) {
        if order.flags.reduce_only() || order.flags.waiting() {
            let count = self.marginless.entry(order.account).or_default();
            *count = count.strict_add_signed(change);
        }
    }

    pub(crate) fn marginless_orders(&self, account: AccountId) -> u32 {
        self.marginless.get(&account).copied().unwrap_or(0)
    }

    #[inline(always)]
    fn file_if_marginless(&mut self, order: &Resting, slot: Slot) {
        self.count_if_marginless(order, 1);
        if order.flags.reduce_only() {
            self.reducing.insert(reducing_key(order), slot);
            self.accounts[order.account].count(0, 1);
        }
    }

    #[inline(always)]
    pub(super) fn unlink_order(&mut self, slot: Slot, order: &Resting) -> Behind {
        let stake = StakeId(order.group);
        self.accounts[order.account].open_orders -= 1;
        self.count_if_marginless(order, -1);
        self.remove_bookmark(order, slot);
        self.review_brackets_later((order.account, order.market));
        if order.flags.reduce_only() {
            self.reducing.remove(&reducing_key(order));
            self.accounts[order.account].count(0, -1);
        }
        if order.flags.has_extras() {
            self.extras.remove(slot);
        }
        let place = self.orders.remove(slot, order, self.stakes.orders_mut(stake));
        self.refile(stake);
        place
    }

    #[inline(never)]
    pub(crate) fn file_extras(&mut self, slot: Slot, extras: &OrderExtras) {
        self.extras.expect_of(self.orders.coming_slot());
        self.extras.insert(self.orders.owner(slot), slot, *extras);
    }
}

impl ShardMut<'_> {
    /// Adds an order that its stake's open size already counts.
    #[inline(always)]
    pub(crate) fn add_counted(&mut self, order: &Resting, extras: &OrderExtras) -> Slot {
        self.log_order(OrderChange { order: *order, step: OrderStep::Added }, Some(extras));
        self.link_order(order, extras, None)
    }

    /// Makes a resting order, and its stake's newest, of one that was held under another id. It keeps its names.
    pub(crate) fn rest_held(&mut self, slot: Slot, held_as: OrderId, order: &Resting) {
        self.remove_bookmark(&Resting { id: held_as, ..*order }, slot);
        self.own.orders.move_to_end(slot, self.own.stakes.orders_mut(StakeId(order.group)));
        self.add_bookmark(order, slot);
        let extras = self.extras_of(slot);
        self.log_order(OrderChange { order: *order, step: OrderStep::Added }, Some(&extras));
    }

    /// Removes an order that its stake's open size no longer counts. The caller frees its slot.
    #[inline(always)]
    pub(crate) fn remove_uncounted(&mut self, slot: Slot, order: &Resting) {
        let extras = order.flags.has_extras().then(|| self.extras_of(slot));
        let step = OrderStep::Removed(self.unlink_order(slot, order));
        if !order.flags.is_held() {
            self.log_order(OrderChange { order: *order, step }, extras.as_ref());
        }
    }

    /// Journals the end of an order that was taken to rest, and that its book has since held.
    pub(crate) fn forget_resting(&mut self, slot: Slot, held: &Resting) {
        let (order, extras) =
            (Resting { flags: held.flags.unheld(), ..*held }, self.extras_of(slot));
        self.log_order(
            OrderChange { order, step: OrderStep::Removed(Behind::default()) },
            Some(&extras),
        );
    }

    /// Takes back the removal of an order that its book still has.
    pub(crate) fn put_back(&mut self, slot: Slot, order: &Resting, extras: &OrderExtras) {
        let stake = StakeId(order.group);
        let place = self.own.orders.place_for(slot, self.own.stakes.orders(stake));
        self.add_open(stake, order.side, counted_lots(order));
        self.log_order(OrderChange { order: *order, step: OrderStep::Added }, Some(extras));
        self.orders.free(slot);
        self.link_order(order, extras, Some(place));
    }

    /// The same, when its stake's open size already allows for that.
    #[inline(always)]
    pub(crate) fn restate_uncounted(
        &mut self,
        slot: Slot,
        old: &Resting,
        lots: Lots,
        filled: Lots,
    ) {
        let order = Resting { lots, filled, ..*old };
        let step = OrderStep::Resized { from: old.lots, filled: old.filled };
        self.orders.restate(slot, lots, filled);
        let extras = order.flags.has_extras().then(|| self.extras_of(slot));
        if !order.flags.is_held() {
            self.log_order(OrderChange { order, step }, extras.as_ref());
        }
    }

    #[inline(always)]
    pub(super) fn log_order(&mut self, change: OrderChange, extras: Option<&OrderExtras>) {
        self.journal.orders.push(LoggedOrder::new(&change));
        if change.order.flags.has_extras() {
            self.journal.extras.extend(extras.map(|extras| (change.order.id, *extras)));
        }
        self.note_effect(change.order.account, || {
            let (Resting { market, side, .. }, (lots, orders)) =
                (change.order, change.open_delta());
            Effect::Open { market, side, lots, orders }
        });
    }

    /// Counts an order at another size in its stake.
    pub(crate) fn recount(&mut self, old: &Resting, lots: Lots) {
        let change = counted_lots(&Resting { lots, ..*old }) - counted_lots(old);
        self.add_open(StakeId(old.group), old.side, change);
    }
}
