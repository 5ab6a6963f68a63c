//! The first stage: each shard [accepts](super::accepting) its accounts' operations, and leaves commands for the books.
//!
//! A post-only order or a modify is *unconfirmed* until its book has seen it. Its account goes on meanwhile, as long
//! as each result would be the same either way. At the first that might not be, the account is *parked*: that
//! operation must run on the whole engine before the account can go on.

use super::accepting::{Acceptor, BookSide, Route, Stop, Stored, decided};
use super::entry::Incoming;
use super::quote::Plan;
use crate::limits::check;
use crate::state::*;
use crate::{LookAhead, Output};
use kestrel_book::{Command, Filing, LevelKey, Resting, Slot, group_of, prefetch_to_write};
use kestrel_types::*;
use smallvec::SmallVec;

/// Where an operation stands in its piece.
#[derive(Clone, Copy, Debug, Default)]
pub struct At {
    /// How many operations come before it.
    pub place: u32,
    /// The last order id that those have used up.
    pub last_id: OrderId,
}

impl At {
    /// The place after all operations.
    pub(super) const END: u32 = u32::MAX;
}

struct Staged<'a> {
    accepted: &'a mut Accepted,
    commands: &'a mut Commands,
    terms: PieceTerms,
    place: u32,
}

impl Staged<'_> {
    #[inline(always)]
    fn send(&mut self, (slot, order): Stored, lots: Lots, filing: Filing, result_at: usize) {
        let (key, place, note) = (LevelKey::of(order), self.place, result_at as u32);
        let commands = &mut self.commands.0[group_of(order.market)];
        commands.push(Command { key, lots, slot, place, note, filing });
        // Another core has read these lines last.
        prefetch_to_write(commands.as_ptr_range().end.wrapping_add(4).cast());
    }

    #[cold]
    fn note_trigger(&mut self, shard: &ShardMut, (slot, order): Stored, is_added: bool) {
        let trigger = shard.extras_of(slot).trigger.expect("a waiting order has a trigger");
        self.accepted.triggers.push((*order, trigger, is_added.then_some(slot)));
    }
}

impl BookSide for Staged<'_> {
    const IS_DIRECT: bool = false;

    #[inline(always)]
    fn takes(&self, shard: &ShardMut, incoming: &Incoming) -> bool {
        !incoming.waits_for_entries(shard.common.rules)
            || shard.is_held_in_any_book(incoming)
            || !shard.may_have_held_entry(incoming, [self.terms.unheld, self.terms.filed])
    }

    #[inline(always)]
    fn reserve(&self, account: AccountId) -> Option<Reserve> {
        self.accepted.unconfirmed.get(&account).copied()
    }

    #[inline(always)]
    fn is_unfiled(&self, order: &Resting) -> bool {
        order.id > self.terms.filed && !order.flags.is_hidden()
    }

    #[inline(always)]
    fn add(
        &mut self,
        shard: &mut ShardMut,
        (slot, new): Stored,
        old: Option<Stored>,
        route: Route,
        result_at: usize,
    ) {
        self.accepted.more_orders += 1;
        match route {
            Route::Book(rule) => self.send((slot, new), new.lots, Filing::Add(rule), result_at),
            Route::Held(tag) => self.accepted.held.push(HeldOrder::new(slot, new, tag.copied())),
            Route::Trigger => self.note_trigger(shard, (slot, new), true),
        }
        if !route.may_refuse() {
            return;
        }
        let reserve = self.accepted.unconfirmed.entry(new.account).or_default();
        if let Some((slot, old)) = old {
            if let freed @ 1.. = counted_lots(old) - counted_lots(new) {
                reserve.lots += freed;
                reserve.margin += shard.margin_of(StakeId(old.group), Lots(freed as u64));
            }
            self.accepted.more_orders -= 1;
            self.accepted.originals.push((result_at as u32, Some(Original { slot, order: *old })));
            self.send((slot, old), old.lots, Filing::RemoveOriginal, 0);
        }
    }

    #[inline(always)]
    fn remove(&mut self, shard: &mut ShardMut, (slot, old): Stored) {
        self.accepted.more_orders -= 1;
        self.accepted.removed.push(slot);
        if !old.flags.is_hidden() {
            self.send((slot, old), old.lots, Filing::Remove, 0);
        } else if old.flags.waiting() {
            self.note_trigger(shard, (slot, old), false);
        }
    }

    fn shrink(&mut self, (slot, old): Stored, lots: Lots) {
        if !old.flags.is_hidden() {
            self.send((slot, old), old.lots - lots, Filing::Shrink, 0);
        }
    }
}

/// One shard, for the first stage of a piece.
pub struct Accepting<'a>(Acceptor<'a, Staged<'a>>);

impl<'a> Accepting<'a> {
    pub(super) fn new(
        shard: ShardMut<'a>,
        (accepted, commands): (&'a mut Accepted, &'a mut Commands),
        terms: PieceTerms,
    ) -> Self {
        Self(Acceptor {
            shard,
            books: Staged { accepted, commands, terms, place: 0 },
            last_id: terms.filed,
        })
    }

    /// Call it before each of the shard's operations.
    #[inline(always)]
    pub fn look_ahead(&self, ahead: &mut LookAhead) {
        ahead.advance_in(&self.0.shard);
    }

    /// As [`crate::Engine::expect_name`].
    #[inline(always)]
    pub fn expect_name(&self, account: AccountId, id: ClientOrderId) {
        self.0.shard.orders.expect_name(kestrel_book::Hash::of_order(account, id));
    }

    /// Whether an account owes the venue anything.
    #[inline(always)]
    pub fn owes(&self, account: AccountId) -> bool {
        self.0.shard.common.owes(account)
    }

    /// An account's master, or else itself.
    pub fn head_of(&self, account: AccountId) -> AccountId {
        self.0.shard.common.controls.head_of(account)
    }

    /// Whether an account has a bracket in any market.
    #[inline(always)]
    pub fn has_brackets(&self, account: AccountId) -> bool {
        self.0.shard.has_brackets(account)
    }

    /// Whether an account exists.
    #[inline(always)]
    pub fn has_account(&self, account: AccountId) -> bool {
        self.0.shard.common.account_ids.has(account)
    }

    /// Runs an operation of one of the shard's accounts, whose rights the caller has checked. Its events must keep
    /// their places until the piece ends. False if it did nothing, and the account is parked.
    #[inline(always)]
    pub fn accept(&mut self, account: AccountId, op: &Op, at: At, out: &mut Output) -> bool {
        let shard = &self.0.shard;
        let has_dooms = shard.dooms.has_any_of(account) || shard.exit_dooms.has_any_of(account);
        if !self.has_account(account) || has_dooms && !self.0.avoids_dooms(account, op) {
            return false;
        }
        let this = &mut self.0;
        (this.books.place, this.last_id) = (at.place, at.last_id);
        let result = match op {
            Op::Place { order, extras } => this.run_place(account, order, extras, out),
            Op::Cancel(name) => this.run_cancel(account, name, out),
            Op::Replace { order, price, lots } => this.counted(account, Some(order), |it| {
                it.run_replace(account, order, (*price, *lots), out)
            }),
            Op::Modify(modify) => {
                this.counted(account, Some(&modify.name), |it| it.run_modify(account, modify, out))
            }
            Op::Supersede(modify) if this.shard.superseded_by(account, modify).is_none() => {
                this.counted(account, Some(&modify.name), |it| it.run_modify(account, modify, out))
            }
            Op::Quote(ladder) => this.run_quote(account, ladder, out),
            Op::CancelAll { market } => this.run_cancel_all(account, *market, out),
            Op::SetDeadMan { at } => this.shard.set_dead_man(account, *at, out).map_err(Stop::from),
            _ => Err(Stop::Undecided),
        };
        if let Err(Stop::Rejected(reason)) = result {
            this.shard.reject(account, op, reason, out);
        }
        !matches!(result, Err(Stop::Undecided))
    }
}

impl Acceptor<'_, Staged<'_>> {
    /// Whether no doomed order is in an operation's way.
    #[inline(never)]
    fn avoids_dooms(&self, account: AccountId, op: &Op) -> bool {
        let shard = &self.shard;
        let is_alive = |slot| shard.doom_of(&shard.orders.get(slot)).is_none();
        let is_clear = |name| shard.find_order(account, name).is_none_or(is_alive);
        let (order, extras) = match op {
            Op::Place { order, extras } => (order, extras),
            Op::Cancel(name) | Op::Replace { order: name, .. } => return is_clear(name),
            Op::Modify(modify) => return is_clear(&modify.name),
            _ => return false,
        };
        let tagged = extras.as_ref().and_then(|it| shard.find_tagged(account, it.tag?));
        !order.reduce_only
            && shard.accounts[account].open_orders < shard.common.limits_of(account).open_orders_max
            && shard.find_named(account, order.client_id).into_iter().chain(tagged).all(is_alive)
    }

    /// Runs something that counts as an operation, unless it is left undecided.
    #[inline(always)]
    fn counted(
        &mut self,
        account: AccountId,
        name: Option<&OrderRef>,
        run: impl FnOnce(&mut Self) -> Result<(), Stop>,
    ) -> Result<(), Stop> {
        let result = match check(self.shard.has_ops_left(account), Reject::RateLimit) {
            Ok(()) => run(self),
            // The rejection tells whether the order is live.
            Err(reason) => {
                let live = name.and_then(|name| self.shard.find_order(account, name));
                decided(live.is_none_or(|it| !self.is_unconfirmed(&self.shard.orders.get(it))))
                    .and(Err(reason.into()))
            }
        };
        self.shard.note_ops(account, u32::from(!matches!(result, Err(Stop::Undecided))));
        result
    }

    #[inline(never)]
    fn run_place(
        &mut self,
        account: AccountId,
        order: &Order,
        extras: &Option<Box<OrderExtras>>,
        out: &mut Output,
    ) -> Result<(), Stop> {
        // Looking for room among doomed exits counts towards the rate limit.
        decided(!order.reduce_only || self.shard.has_room_to_reduce(account, order))?;
        self.counted(account, None, |it| it.place(account, order, extras, out))
    }

    #[inline(always)]
    fn find(&self, account: AccountId, name: &OrderRef, out: &mut Output) -> Option<Slot> {
        let found = self.shard.find_order(account, name);
        if found.is_none() {
            out.emit(account, || Event::Gone(name.clone()));
        }
        found
    }

    #[inline(never)]
    fn run_cancel(
        &mut self,
        account: AccountId,
        name: &OrderRef,
        out: &mut Output,
    ) -> Result<(), Stop> {
        let Some(slot) = self.find(account, name, out) else { return Ok(()) };
        let order = &self.shard.orders.get(slot);
        if self.is_unconfirmed(order) {
            // A refused place only makes this cancel `Gone`. After a refused replace it would find another order.
            decided(order.origin == order.id)?;
            self.books.accepted.cancels.insert(order.id, (out.events.len(), name.clone()));
        }
        self.cancel((slot, order), out);
        self.return_if_isolated(StakeId(order.group));
        Ok(())
    }

    #[inline(always)]
    fn return_if_isolated(&mut self, stake: StakeId) {
        if self.shard.stakes.is_isolated(stake) {
            self.shard.return_if_idle(stake);
        }
    }

    #[inline(never)]
    fn run_replace(
        &mut self,
        account: AccountId,
        name: &OrderRef,
        to: (Ticks, Lots),
        out: &mut Output,
    ) -> Result<(), Stop> {
        let Some(slot) = self.find(account, name, out) else { return Ok(()) };
        let old = &self.shard.orders.get(slot);
        self.replace((slot, old), to, false, out)
    }

    #[inline(never)]
    fn run_modify(
        &mut self,
        account: AccountId,
        modify: &Modify,
        out: &mut Output,
    ) -> Result<(), Stop> {
        let Some(slot) = self.find(account, &modify.name, out) else { return Ok(()) };
        let (old, Order { price, lots, .. }) = (&self.shard.orders.get(slot), modify.order);
        decided(!self.is_unconfirmed(old))?;
        check(modify.fits(&old.order(), &self.shard.extras_of(slot)), Reject::SettingOutOfRange)?;
        // Its checks against the book come before all of a replace's.
        self.replace((slot, old), (price, lots), true, out).or(Err(Stop::Undecided))
    }

    #[inline(never)]
    fn run_quote(
        &mut self,
        account: AccountId,
        ladder: &Ladder,
        out: &mut Output,
    ) -> Result<(), Stop> {
        let stake = self.shard.find_stake(account, ladder.market);
        let newest = stake.and_then(|stake| self.shard.stakes.orders(stake).last());
        let is_new = |slot| self.shard.orders.get(slot).id > self.books.terms.filed;
        decided(!newest.is_some_and(is_new) || self.books.reserve(account).is_none())?;
        let ops = self.shard.ops_of(account);
        let plan = self.shard.plan_ladder(account, ladder, &mut 0)?;
        if !self.is_decided(account, ladder.market, stake, &plan) {
            self.shard.accounts[account].ops = ops;
            return Err(Stop::Undecided);
        }
        out.events.push((account, plan.result()));
        for (at, change) in plan.changes.iter().enumerate() {
            let last_id = OrderId(self.last_id.0 + u64::from(at >= plan.additions_from));
            let result = match change {
                Op::Place { order, .. } => self.place(account, order, &None, out),
                Op::Replace { order, price, lots } => {
                    self.run_replace(account, order, (*price, *lots), out)
                }
                Op::Cancel(name) => self.run_cancel(account, name, out),
                _ => unreachable!("a plan has nothing else"),
            };
            match result {
                Ok(()) => {}
                Err(Stop::Rejected(reason)) => {
                    self.shard.reject_in_ladder(account, change, reason, out)
                }
                Err(Stop::Undecided) => unreachable!("the whole plan was found to be decided"),
            }
            self.last_id = last_id;
        }
        Ok(())
    }

    /// Whether no change of a plan will be left undecided. Margin is tightest after the last.
    fn is_decided(
        &mut self,
        account: AccountId,
        market: MarketId,
        stake: Option<StakeId>,
        plan: &Plan,
    ) -> bool {
        let (shard, common) = (&self.shard, self.shard.common);
        let before =
            stake.map_or(Reach { sides: [0; 2], leverage: 0 }, |it| shard.stakes.reach(it));
        let (mut after, mut orders) = (before, shard.accounts[account].open_orders);
        let named = |id| shard.find_named(account, id).map(|slot| shard.orders.get(slot));
        let is_each_decided = plan.changes.iter().all(|change| {
            let (old, new) = match *change {
                Op::Place { order, .. }
                    if named(order.client_id).is_some_and(|it| self.books.is_unfiled(&it)) =>
                {
                    return false;
                }
                Op::Place { order, .. } => (None, Some(order)),
                Op::Replace { order: OrderRef::Id(id), lots, .. } => {
                    named(id).map(|it| (it, Order { lots, ..it.order() })).unzip()
                }
                Op::Cancel(OrderRef::Id(id)) => (named(id), None),
                _ => unreachable!("a plan has nothing else"),
            };
            let is_valid = |new: Order| {
                shard.check_replace(account, &new).is_ok() && common.within_band(&new) == new.price
            };
            if !new.is_none_or(is_valid) || old.is_some_and(|old| old.flags.is_held()) {
                return false;
            }
            orders = orders + u32::from(new.is_some()) - u32::from(old.is_some());
            old.inspect(|old| after.sides[old.side as usize] -= old.lots.0 as i64);
            new.inspect(|new| after.sides[new.side as usize] += new.lots.0 as i64);
            true
        });
        if !is_each_decided {
            return false;
        }
        let margin =
            before.more_initial(common.market_row(market), before.exposure(), after.exposure());
        stake.is_none_or(|it| !shard.stakes.is_isolated(it))
            && orders <= common.limits_of(account).open_orders_max
            && self.has_room((account, market), after.exposure(), margin)
    }

    #[inline(never)]
    fn run_cancel_all(
        &mut self,
        account: AccountId,
        market: Option<MarketId>,
        out: &mut Output,
    ) -> Result<(), Stop> {
        let common = self.shard.common;
        let is_plain =
            self.books.reserve(account).is_none() && !common.block.swept.contains_key(&account);
        decided(self.books.terms.may_sweep && is_plain)?;
        market.map(|market| common.known_market(market)).transpose()?;
        out.done(account);
        let stakes: SmallVec<[_; 16]> = match market {
            Some(market) => self.shard.find_stake(account, market).into_iter().collect(),
            None => {
                self.shard.note_ops(account, self.shard.ops_to_walk(account));
                self.shard.stakes_with_orders(account)
            }
        };
        for group in stakes.chunks(crate::HINT_DISTANCE) {
            self.shard.expect_sweeps(group, None);
            group.iter().for_each(|&stake| self.sweep(stake, out));
        }
        Ok(())
    }

    fn sweep(&mut self, stake: StakeId, out: &mut Output) {
        let (mut scout, before) = (self.shard.scout_sweep(stake, None), self.books.accepted.swept);
        while let Some(slot) = self.shard.stakes.orders(stake).first() {
            scout.advance(&self.shard, None);
            let order = &self.shard.orders.get(slot);
            if !order.flags.is_nameless() {
                out.removed_live(order, RemoveReason::CancelAll);
            }
            self.books.accepted.swept += 1;
            self.remove((slot, order));
        }
        if self.books.accepted.swept > before {
            self.return_if_isolated(stake);
        }
    }
}
