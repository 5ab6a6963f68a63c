//! Both halves of a change to a live order at once: its [shard's](super::orders), and its market's.

use super::{Engine, Firing, OrderChange, OrderStep, Shard, StakeId, counted_lots};
use kestrel_book::{Behind, InShard, Resting, ShardId, Slot};
use kestrel_types::*;

impl Engine {
    #[inline]
    pub(crate) fn extras_of(&self, slot: Slot) -> OrderExtras {
        self.shards[self.books.owner(slot)].extras_of(slot)
    }

    /// A market's first waiting order in firing order: of those that `mark` fires, or of all.
    pub(crate) fn first_waiting(&self, market: MarketId, mark: Option<Ticks>) -> Option<Slot> {
        let unfinished = self.waiting.first_unfinished((market, OrderId(0)));
        (unfinished.filter(|it| it.0.0 == market).map(|it| it.1))
            .or_else(|| self.waiting.first(market, Firing::START, mark).map(|it| it.1))
    }

    pub(crate) fn add_order(&mut self, order: Resting, extras: &OrderExtras) {
        self.add_open(StakeId(order.group), order.side, counted_lots(&order));
        self.add_counted(order, extras);
    }

    /// Adds an order that its stake's open size already counts.
    #[inline(always)]
    pub(crate) fn add_counted(&mut self, order: Resting, extras: &OrderExtras) {
        let slot = self.shard_mut(&order).add_counted(&order, extras);
        self.file(slot, &order, extras, None);
        self.journal.orders.push((order.account.shard(), Behind::default()));
    }

    /// Adds a plain order at a place among its stake's, and at the end of its queue.
    pub(super) fn add_order_behind(&mut self, order: Resting, in_group: Behind) {
        let (extras, mut shard) = (&OrderExtras::default(), self.shard_mut(&order));
        shard.add_open(StakeId(order.group), order.side, counted_lots(&order));
        shard.log_order(OrderChange { order, step: OrderStep::Added }, None);
        let slot = shard.link_order(&order, extras, Some(in_group));
        self.file(slot, &order, extras, None);
        self.journal.orders.push((order.shard(), Behind::default()));
    }

    /// Adds an order that waits for the close.
    pub(crate) fn add_held(&mut self, order: Resting, extras: &OrderExtras) -> Slot {
        self.add_open(StakeId(order.group), order.side, counted_lots(&order));
        self.order_count += 1;
        self.shards[&order].link_order(&order, extras, None)
    }

    pub(crate) fn remove_order(&mut self, slot: Slot) {
        self.remove_known(slot, &self.books.get(slot));
    }

    /// The same, for an order that has just been read.
    #[inline(always)]
    pub(crate) fn remove_known(&mut self, slot: Slot, order: &Resting) {
        self.add_open(StakeId(order.group), order.side, -counted_lots(order));
        self.remove_uncounted(slot, order);
    }

    /// Removes an order that its stake's open size no longer counts.
    #[inline(always)]
    pub(crate) fn remove_uncounted(&mut self, slot: Slot, order: &Resting) {
        let in_queue = self.unfile(slot, order);
        let mut shard = self.shard_mut(order);
        shard.remove_uncounted(slot, order);
        shard.orders.free(slot);
        if order.flags.waiting() {
            self.forget_stage(order);
        }
        if !order.flags.is_held() {
            self.journal.orders.push((order.shard(), in_queue));
        }
        self.file_if_uncovered(order.market, order.side);
    }

    /// Gives an order a size above zero, and keeps its place.
    #[inline]
    pub(crate) fn resize_order(&mut self, slot: Slot, lots: Lots) {
        self.restate_order(slot, lots, self.books.get(slot).filled);
    }

    /// The same, for what trading has left of it.
    #[inline]
    pub(crate) fn shrink_by_fills(&mut self, slot: Slot, left: Lots) {
        let old = self.books.get(slot);
        self.restate_order(slot, left, self.filled_after(old.filled, old.lots - left));
    }

    /// Sets an order's size and the sum of its fills, and keeps its place.
    #[inline]
    pub(crate) fn restate_order(&mut self, slot: Slot, lots: Lots, filled: Lots) {
        let old = &self.books.get(slot);
        self.shard_mut(old).recount(old, lots);
        self.restate_uncounted(slot, old, lots, filled);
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
        self.books.resize(old, lots);
        self.shard_mut(old).restate_uncounted(slot, old, lots, filled);
        if !old.flags.is_held() {
            self.journal.orders.push((old.shard(), Behind::default()));
        }
    }

    /// The book's half of a fill that leaves a resting order so many lots. The shard's half must follow before
    /// any savepoint is taken or gone back to.
    #[inline(always)]
    pub(crate) fn fill_in_book(&mut self, slot: Slot, order: &Resting, left: Lots) {
        let mut in_queue = Behind::default();
        if left == Lots::ZERO {
            in_queue = self.unfile(slot, order);
        } else {
            self.books.resize(order, left);
            self.books.set_lots(slot, left);
        }
        if !self.unbooked.is_lazy {
            self.journal.orders.push((order.shard(), in_queue));
        }
    }

    /// The same for some lots of the order at the front of a trail, whose taker wants so many more.
    #[inline(always)]
    pub(crate) fn fill_on_trail(&mut self, order: &Resting, [lots, more]: [Lots; 2]) {
        self.unbooked.has_taken_trails = true;
        self.order_count -= usize::from(lots == order.lots);
        let Self { books, shards, common, .. } = self;
        books
            .take_front(order, [lots, more], |it| Shard::new(&shards[it], common).claim_bounds(it));
    }

    #[inline(always)]
    fn file(&mut self, slot: Slot, order: &Resting, extras: &OrderExtras, place: Option<Behind>) {
        self.order_count += 1;
        self.books.file(slot, order, place);
        if let Some(trigger) = extras.trigger {
            self.waiting.insert(order, trigger, slot);
        }
    }

    #[inline(always)]
    fn unfile(&mut self, slot: Slot, order: &Resting) -> Behind {
        self.order_count -= 1;
        if order.flags.waiting()
            && let Some(trigger) = self.extras_of(slot).trigger
        {
            self.waiting.remove(&self.books.get(slot), trigger);
        }
        self.books.unfile(slot, order)
    }

    /// Undoes a shard's last change to an order.
    pub(super) fn undo_order(&mut self, shard: ShardId, in_queue: Behind) {
        let (OrderChange { ref order, step }, ref extras) = self.shards[shard].journal.pop_order();
        let live = || self.find_named(order.account, order.client_id).expect("undoing is in order");
        let stake = StakeId(order.group);
        match step {
            OrderStep::Added => {
                let slot = live();
                self.add_open(stake, order.side, -counted_lots(order));
                self.unfile(slot, order);
                self.shards[shard].unlink_order(slot, order);
                self.shards[shard].orders.free(slot);
            }
            OrderStep::Resized { from, filled } => {
                self.books.restate(live(), from, filled);
                self.books.resize(order, from);
                self.shard_mut(shard).recount(order, from);
            }
            OrderStep::Removed(in_group) => {
                self.add_open(stake, order.side, counted_lots(order));
                let slot = self.shards[shard].link_order(order, extras, Some(in_group));
                self.file(slot, order, extras, Some(in_queue));
            }
        }
    }
}
