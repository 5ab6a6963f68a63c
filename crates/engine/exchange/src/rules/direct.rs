//! [Accepting](super::accepting) on the whole engine, which changes the book at once. Programs' quotes take this
//! way, and so do those of requests that do not run in stages.

use super::accepting::{Acceptor, Crosses, Entering, Route, Stop, Stored, decided};
use super::entry::Incoming;
use super::in_shard::{BookSide, InShard};
use crate::state::{Opening, Reserve, Shard, ShardMut, StakeId};
use crate::{Engine, Outcome, Output};
use kestrel_book::{Behind, Books, InShard as _, LevelKey, ORDERS_MAX, Resting, ShardId};
use kestrel_types::*;

pub(super) struct Direct<'a> {
    books: &'a mut Books,
    journal: &'a mut Vec<(ShardId, Behind)>,
    order_count: &'a mut usize,
}

impl BookSide for Direct<'_> {
    const HOLDS_TAKERS: bool = false;

    #[inline(always)]
    fn crosses(&self, market: MarketId, side: Side, price: Ticks) -> Crosses {
        // What it reaches may be doomed.
        self.books.crossed(market, side, price).map_or(Crosses::No, |_| Crosses::Unknown)
    }

    #[inline(always)]
    fn takes(&self, Incoming { order, filled, .. }: &Incoming) -> bool {
        !(order.reduce_only | order.tif.is_immediate())
            && *filled == Lots::ZERO
            && self.has_room_in_table()
            && self.crosses(order.market, order.side, order.price) == Crosses::No
    }

    #[inline(always)]
    fn takes_change_of(&self, shard: &ShardMut, &Resting { flags, group, .. }: &Resting) -> bool {
        let is_special = flags.has_extras() | flags.reduce_only() | flags.is_held();
        !is_special && !shard.stakes.is_isolated(StakeId(group))
    }

    fn may_have_held_entry(&self, _: &ShardMut, _: &Incoming) -> bool {
        true
    }

    #[inline(always)]
    fn has_room_in_table(&self) -> bool {
        *self.order_count < ORDERS_MAX
    }

    #[inline(always)]
    fn reserve(&self, _: AccountId) -> Option<Reserve> {
        None
    }

    #[inline(always)]
    fn may_cross_yet(&self, _: &Resting) -> bool {
        false
    }

    #[inline(always)]
    fn add(&mut self, shard: &mut ShardMut, (slot, new): Stored, _: &Entering, _: usize) {
        self.books.expect_in_queue(shard.orders.coming_slot());
        self.books.file(slot, new, None);
        self.journal.push((new.shard(), Behind::default()));
        *self.order_count += 1;
    }

    #[inline(always)]
    fn remove(&mut self, shard: &mut ShardMut, (slot, old): Stored) {
        self.journal.push((old.shard(), self.books.unfile(slot, old)));
        shard.orders.free(slot);
        *self.order_count -= 1;
    }

    fn shrink(&mut self, (_, old): Stored, lots: Lots) {
        self.books.resize(old, lots);
        self.journal.push((old.shard(), Behind::default()));
    }
}

impl Engine {
    /// Does all that [`Self::apply`] would if that changes only one resting order of a cross stake, without
    /// extras, or else nothing.
    #[inline(always)]
    pub(crate) fn apply_plainly(
        &mut self,
        account: AccountId,
        op: &Op,
        out: &mut Output,
    ) -> Option<Outcome> {
        match *op {
            Op::Place { ref order, extras: None } if !order.tif.is_immediate() => self.directly(
                account,
                1,
                #[inline(always)]
                |it| it.place(account, order, &None, out),
            ),
            Op::Cancel(OrderRef::Id(id)) => self.directly(
                account,
                0,
                #[inline(always)]
                |it| it.cancel(account, &OrderRef::Id(id), out),
            ),
            Op::Replace { order: OrderRef::Id(id), price, lots } => self.directly(
                account,
                1,
                #[inline(always)]
                |it| it.replace(account, &OrderRef::Id(id), (price, lots), out),
            ),
            _ => None,
        }
    }

    /// Runs something that counts as so many operations, unless it is rejected or undecided.
    #[inline(never)]
    pub(super) fn directly<T>(
        &mut self,
        account: AccountId,
        ops: u32,
        run: impl FnOnce(&mut InShard<Direct>) -> Result<T, Stop>,
    ) -> Option<T> {
        let Self { common, shards, books, journal, order_count, .. } = self;
        let shard = Shard::new(&mut shards[account], common).with_effects(&mut journal.effects);
        let may_run = common.rules.has_fast_paths()
            && common.account_ids.has(account)
            && !shard.dooms.has_any_of(account)
            && (ops == 0 || shard.has_ops_left(account));
        let books = Direct { books, journal: &mut journal.orders, order_count };
        let mut acceptor = InShard { shard, books, last_id: common.venue.last_order };
        let done = decided(may_run).and_then(|()| run(&mut acceptor)).ok()?;
        acceptor.shard.note_ops(account, ops);
        common.venue.last_order = acceptor.last_id;
        Some(done)
    }
}

impl InShard<'_, Direct<'_>> {
    /// Checks, numbers and counts the first of a stake's plain orders as places do, and leaves them to the caller to
    /// keep.
    ///
    /// No order frees margin. So if the last has enough, all have. And if each side's best does not cross, none does.
    #[inline(always)]
    pub(super) fn place_unstored<'o>(
        &mut self,
        (account, stake): (AccountId, StakeId),
        orders: impl Iterator<Item = &'o Order>,
        placed: &mut Vec<(OrderId, Order)>,
        out: &mut Output,
    ) -> Result<(), Stop> {
        let (first, had_open) = (placed.len(), self.shard.accounts[account].open_orders);
        let (mut id, mut lots, mut best) = (self.last_id, [0; 2], [None; 2]);
        for order in orders.take(ORDERS_MAX.saturating_sub(*self.books.order_count)) {
            let is_sound = self.shard.check_place(account, order, &Incoming::NO_EXTRAS).is_ok();
            if !is_sound || self.shard.common.within_band(order) != order.price {
                break;
            }
            id.0 += 1;
            let best = best[order.side as usize].get_or_insert(order);
            *best = std::cmp::min_by_key(*best, order, |it| {
                LevelKey::new(it.market, it.side, it.price)
            });
            lots[order.side as usize] += order.lots.0 as i64;
            self.shard.accounts[account].open_orders += 1;
            placed.push((id, *order));
            kestrel_book::prefetch_line(placed.as_ptr_range().end.wrapping_add(16).cast());
        }
        if let Err(stop) = self.check_ladder((account, stake), best, lots) {
            placed.truncate(first);
            self.shard.accounts[account].open_orders = had_open;
            return Err(stop);
        }
        self.shard.hold_for_rungs(stake);
        for side in [Side::Buy, Side::Sell] {
            self.shard.add_open(stake, side, lots[side as usize]);
        }
        out.events.extend(
            placed[first..].iter().map(|&(order_id, order)| {
                (account, Event::Placed { order, order_id, extras: None })
            }),
        );
        *self.books.order_count += placed.len() - first;
        self.last_id = id;
        Ok(())
    }

    /// The checks of entry for some orders, given the best and the lots on each side.
    #[inline(always)]
    fn check_ladder(
        &mut self,
        (account, stake): (AccountId, StakeId),
        best: [Option<&Order>; 2],
        lots: [i64; 2],
    ) -> Result<(), Stop> {
        let best = best
            .into_iter()
            .flatten()
            .map(|it| Incoming::new(account, stake, it, &Incoming::NO_EXTRAS));
        decided(best.clone().all(|it| self.books.takes(&it)))?;
        let any = &{ best }.next().ok_or(Stop::Undecided)?;
        let (market, reach) =
            (self.shard.common.market_row(any.order.market), self.shard.stakes.reach(stake));
        let [bids, asks] =
            [Side::Buy, Side::Sell].map(|it| Opening::new(market, reach, it, lots[it as usize]));
        let opening = std::cmp::max_by_key(bids, asks, |it| it.exposure);
        let whole = &Entering { incoming: any, old: None, route: Route::STRAIGHT, opening };
        // A closer look at margin would be of one order alone.
        decided(self.has_room(whole))?;
        self.check_entry(whole)
    }
}
