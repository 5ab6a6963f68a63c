//! Ending any number of orders in constant time, and keeping them out of everyone's way until the
//! closes have removed them.

use super::matching::open_change;
use crate::limits::*;
use crate::state::{AccountShard, Deal, Doom, Party, StakeId, counted_lots};
use crate::{Engine, Output};
use kestrel_book::{Flags, Resting, Search, Slot};
use kestrel_types::*;

impl Engine {
    /// Dooms all of a stake's orders.
    pub(super) fn doom_all(&mut self, stake: StakeId, reason: RemoveReason) {
        if !self.has_no_orders(stake) {
            self.doom(stake, [Side::Buy, Side::Sell], Doom::all(self.venue.last_order, reason));
        }
    }

    /// Dooms a stake's resting orders that are not reduce-only, if it has any.
    pub(super) fn doom_quotes(&mut self, stake: StakeId, reason: RemoveReason) {
        if self.slot(stake).stake.open != [0; 2] {
            self.doom_quotes_on(stake, &[Side::Buy, Side::Sell], reason);
        }
    }

    pub(super) fn doom_quotes_on(&mut self, stake: StakeId, sides: &[Side], reason: RemoveReason) {
        let old = self.shards[stake].dooms.get(&self.key_of(stake)).copied();
        let mut doom = old.unwrap_or(Doom::all(OrderId(0), reason));
        for &side in sides {
            doom.unfit[side as usize][0] = Some((self.venue.last_order, reason));
        }
        self.doom(stake, sides.iter().copied(), doom);
    }

    /// Runs a fill-or-kill order, whose dooms are not firm until it has ended.
    pub(super) fn while_trying<T>(&mut self, run: impl FnOnce(&mut Self) -> T) -> T {
        self.firm_up();
        self.block.is_trying = true;
        let result = run(self);
        self.block.is_trying = false;
        self.firm_up();
        self.bound_bracket_logs();
        result
    }

    /// Says whether all dooms are firm, as nothing that runs now can be undone.
    fn firm_up(&mut self) -> bool {
        let is_firm = !self.may_be_undone();
        if is_firm {
            self.firm_dooms.clear();
        }
        is_firm
    }

    /// Removes a resting order that cannot have its fill. If that is for want of money, its owner's
    /// others of the kind go too: each would cost a taker a step, and an account may have a million.
    /// Doubt soon passes, and does not hold back those that are nearer the mark. Says whether they went.
    #[cold]
    pub(super) fn remove_unfit(
        &mut self,
        slot: Slot,
        offer: (&Party, &Deal),
        reason: RemoveReason,
        out: &mut Output,
    ) -> bool {
        let resting @ Resting { account, market, side, flags, group, .. } = self.books.get(slot);
        let open = open_change(&resting, offer.1);
        let cause = match reason {
            RemoveReason::MarginShort => self.why_unaffordable(offer.0, offer.1, open),
            other => other,
        };
        self.evict(slot, reason, out);
        let lacks_money = matches!(cause, RemoveReason::MarginShort | RemoveReason::LossLimit);
        if lacks_money {
            let old = self.shards[account].dooms.get(&(account, market)).copied();
            let mut doom = old.unwrap_or(Doom::all(OrderId(0), reason));
            doom.unfit[side as usize][usize::from(flags.reduce_only())] =
                Some((self.venue.last_order, reason));
            self.doom(StakeId(group), (!flags.reduce_only()).then_some(side), doom);
        }
        lacks_money
    }

    /// A taker has met an exit whose position has ended. Its stake may have hundreds more, which
    /// cost their owner nothing, and takers pass over them from now on.
    #[cold]
    pub(super) fn doom_dead_exits(&mut self, met: &Resting) {
        let (stake, key, side) = (StakeId(met.group), (met.account, met.market), met.side);
        if !self.firm_up() || self.first_reducing(stake, side).is_none() {
            return;
        }
        // Those of a later position are alive.
        let ended = self.shards[key].exit_dooms.get(&key).map(|it| it.through[side as usize]);
        let entry =
            self.first_held_entry(key, side).filter(|_| self.rules.holds_exits_behind_entries());
        let through = ended.filter(|it| met.id <= *it).or(entry).unwrap_or(self.venue.last_order);
        let reason = RemoveReason::ReduceOnly;
        let mut doom =
            self.shards[key].dooms.get(&key).copied().unwrap_or(Doom::all(OrderId(0), reason));
        if met.id <= through && doom.reason_for(side, met.flags, met.id).is_none() {
            doom.unfit[side as usize][1] = Some((through, reason));
            self.doom(stake, None, doom);
        }
    }

    /// `sides` are those on which it leaves no order that counts for margin.
    fn doom(&mut self, stake: StakeId, sides: impl IntoIterator<Item = Side>, doom: Doom) {
        let key = self.key_of(stake);
        if self.shards[stake].lazy_ladders.contains_key(&stake.0) {
            self.file_rungs(key.1);
        }
        let (mut lots, open) = (self.doomed_lots(key), self.slot(stake).stake.open);
        sides.into_iter().for_each(|side| lots[side as usize] += open[side as usize]);
        if !self.firm_up() {
            self.firm_dooms.entry(key).or_insert(self.shards[key].dooms.get(&key).copied());
        }
        // To begin again at once would let new dooms keep the closes from ever getting to the end.
        self.set_doom(key, Some(Doom { lots, looks_again: doom.looked > OrderId(0), ..doom }));
        self.vacate(stake);
    }

    /// The order that a taker meets first, or next after one that it has left in the book.
    #[inline(always)]
    pub(super) fn next_alive(
        &mut self,
        market: MarketId,
        incoming: Side,
        limit: Ticks,
        after: Option<Slot>,
    ) -> Option<Slot> {
        let found = self.next_in_book(market, incoming, limit, after);
        let reached = || found.map_or(limit, |slot| self.books.get(slot).price);
        if self.action.is_some()
            && self.lazy.frontiers(market).is_beyond(incoming.opposite(), reached())
        {
            return self.next_among_rungs(market, incoming, limit, after);
        }
        found
    }

    #[cold]
    #[inline(never)]
    fn next_among_rungs(
        &mut self,
        market: MarketId,
        incoming: Side,
        limit: Ticks,
        after: Option<Slot>,
    ) -> Option<Slot> {
        self.file_rungs(market);
        self.next_in_book(market, incoming, limit, after)
    }

    #[inline(always)]
    fn next_in_book(
        &mut self,
        market: MarketId,
        incoming: Side,
        limit: Ticks,
        after: Option<Slot>,
    ) -> Option<Slot> {
        self.books.catch_up(market, incoming);
        let next = match after {
            None => self.books.facing(market, incoming, limit),
            Some(slot) => self.books.behind(slot, limit),
        }?;
        let owner = self.books.owner(next);
        let may_be_doomed = self.shards[owner].dooms.has_any_of(owner);
        if may_be_doomed { self.pass_doomed(next, limit, after) } else { Some(next) }
    }

    /// The book remembers what it has passed over. So a doom that a revert may yet undo does not
    /// count, or each reverted call would walk all its orders again.
    #[inline(never)]
    fn pass_doomed(&mut self, next: Slot, limit: Ticks, after: Option<Slot>) -> Option<Slot> {
        self.firm_up();
        let Resting { account, market, side, id, flags, .. } = self.books.get(next);
        let firm = |account| {
            let key = (account, market);
            self.firm_dooms
                .get(&key)
                .map_or_else(|| self.shards[key].dooms.get(&key), Option::as_ref)
        };
        let mut known = (account, firm(account));
        let mut is_doomed = |account, id, flags: Flags| {
            if known.0 != account {
                known = (account, firm(account));
            }
            known.1.is_some_and(|doom| doom.reason_for(side, flags, id).is_some())
        };
        if !is_doomed(account, id, flags) {
            return Some(next);
        }
        self.books.facing_alive(Search::Takers, (market, side.opposite()), limit, after, is_doomed)
    }

    /// Removes an order that has not been filled.
    #[inline]
    pub(super) fn withdraw_order(&mut self, slot: Slot) {
        let order = self.books.get(slot);
        let stake = StakeId(order.group);
        if !self.shards[order.account].dooms.has_any_of(order.account) {
            self.remove_known(slot, &order);
            self.vacate(stake);
        } else {
            self.withdraw_among_dooms(stake, slot);
        }
    }

    #[inline(never)]
    fn withdraw_among_dooms(&mut self, stake: StakeId, slot: Slot) {
        let key = self.key_of(stake);
        let (old, order) = (self.shards[key].dooms.get(&key).copied(), self.books.get(slot));
        self.remove_known(slot, &order);
        // The cancel-all itself freed its collateral. What is there now is for something else.
        if old.is_none_or(|doom| order.id > doom.through) {
            self.vacate(stake);
        }
        if let Some(mut doom) = old
            && doom.reason_for(order.side, order.flags, order.id).is_some()
            && counted_lots(&order) > 0
        {
            doom.lots[order.side as usize] -= counted_lots(&order);
            self.set_doom(key, Some(doom));
        }
    }

    /// Removes the doomed orders that an operation would otherwise find in its way.
    #[inline(always)]
    pub(crate) fn make_way(&mut self, account: AccountId, op: &Op, out: &mut Output) {
        let is_exit = matches!(op, Op::Place { order, .. } if order.reduce_only);
        let is_exit = is_exit && self.check_account(account).is_ok();
        if is_exit
            || self.shards[account].dooms.has_any_of(account)
            || self.shards[account].exit_dooms.has_any_of(account)
        {
            self.make_way_among_dooms(account, op, out);
        }
    }

    #[inline(never)]
    fn make_way_among_dooms(&mut self, account: AccountId, op: &Op, out: &mut Output) {
        let all = (account, MarketId(0))..=(account, MarketId(u16::MAX));
        if let Op::Place { order, extras } = op {
            if order.reduce_only && self.action.is_some() {
                self.pay_for_exits(account, order);
            }
            self.free_names(account, order.client_id, extras.as_ref().and_then(|it| it.tag), out);
            // One for one, so that doomed orders take no more memory than the limits allow.
            if self.has_ops_left(account)
                && self.shards[account].accounts[account].open_orders
                    == self.limits_of(account).open_orders_max
            {
                let stakes = self.shards[account]
                    .dooms
                    .range(all)
                    .map(|(it, _)| self.find_stake(it.0, it.1));
                let oldest = stakes.map(|stake| self.orders_of(stake?).first());
                let found = search(oldest, |slot| self.shards[account].is_cancelled(slot));
                self.remove_found(account, found, out);
            }
            if order.reduce_only
                && self.has_ops_left(account)
                && !self.shards[account].has_room_to_reduce(account, order)
            {
                let stake = self.stake_id(account, order.market);
                let exits = self.reducing(stake, order.side).map(Some);
                let found = search(exits, |slot| self.doom_of(&self.books.get(slot)).is_some());
                self.remove_found(account, found, out);
            }
        } else {
            self.remove_if_doomed(op.target().and_then(|name| self.find_order(account, name)), out);
            if let Op::Supersede(new) = op {
                self.free_names(account, new.order.client_id, new.extras.tag, out);
            }
        }
        self.return_vacated();
    }

    fn free_names(
        &mut self,
        account: AccountId,
        id: ClientOrderId,
        tag: Option<OrderTag>,
        out: &mut Output,
    ) {
        self.remove_if_doomed(self.find_named(account, id), out);
        let tagged = tag.and_then(|it| self.shards[account].find_tagged(account, it));
        self.remove_if_doomed(tagged, out);
    }

    /// No rate limit binds a program, so its work counts the look at its other exits.
    fn pay_for_exits(&mut self, account: AccountId, order: &Order) {
        let stake = self.find_stake(account, order.market);
        let exits = stake.map_or(0, |stake| self.reducing(stake, order.side).count());
        (0..exits as u32 / STAKES_PER_OP).for_each(|_| _ = self.spend_work());
    }

    /// The search counts, or an account could have it made for every order that is then rejected.
    fn remove_found(
        &mut self,
        account: AccountId,
        (passed, found): (u32, Option<Slot>),
        out: &mut Output,
    ) {
        self.note_ops(account, passed / STAKES_PER_OP);
        self.remove_if_doomed(found, out);
    }

    fn remove_if_doomed(&mut self, slot: Option<Slot>, out: &mut Output) {
        if let Some(slot) = slot
            && let Some(reason) = self.doom_of(&self.books.get(slot))
        {
            self.evict(slot, reason, out);
        }
    }

    /// Under the frozen rules, doomed orders held margin.
    pub(crate) fn inherit_dooms(&mut self) {
        for key in Vec::from_iter(self.shards.in_order(|it| it.dooms.keys().copied())) {
            let mut doom = self.shards[key].dooms[&key];
            let stake = self.stake_id(key.0, key.1);
            doom.lots = self.slot(stake).stake.open;
            let first = self.first_order_after(stake, doom.through);
            for slot in std::iter::successors(first, |&slot| self.books.next_in_group(slot)) {
                let order = self.books.get(slot);
                doom.lots[order.side as usize] -= counted_lots(&order);
            }
            self.set_doom(key, Some(doom));
        }
    }
}

/// How many places come before the first order that is wanted, and that order.
fn search(
    places: impl Iterator<Item = Option<Slot>>,
    is_wanted: impl Fn(Slot) -> bool,
) -> (u32, Option<Slot>) {
    let mut passed = 0;
    let found = places.inspect(|_| passed += 1).flatten().find(|&slot| is_wanted(slot));
    (passed - u32::from(found.is_some()), found)
}

impl AccountShard {
    /// Whether a stake has no order, or only those that a cancel-all has doomed.
    pub(crate) fn has_no_orders(&self, stake: StakeId) -> bool {
        self.stakes.orders(stake).last().is_none_or(|slot| self.is_cancelled(slot))
            && !self.lazy_ladders.contains_key(&stake.0)
    }

    fn is_cancelled(&self, slot: Slot) -> bool {
        let Resting { account, market, id, .. } = self.orders.get(slot);
        self.dooms.get(&(account, market)).is_some_and(|doom| id <= doom.through)
    }
}
