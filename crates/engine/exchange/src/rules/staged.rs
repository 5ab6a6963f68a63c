//! The first stage: each shard [accepts](super::accepting) its accounts' operations, and leaves commands for the books.
//!
//! The [fences](Fences) tell of most orders whether they cross. Any other post-only order or modify is
//! *unconfirmed* until its book has seen it. Its account goes on meanwhile, as long as each result would be the same
//! either way. At the first that might not be, the account is *parked*: that operation must run on the whole engine
//! before the account can go on.

use super::accepting::{Acceptor, Crosses, Entering, Route, Stop, Stored, decided};
use super::entry::Incoming;
use super::in_shard::{BookSide, InShard};
use super::quote::Quoter;
use crate::limits::QUOTE_LOOKS;
use crate::state::*;
use crate::{LookAhead, Outcome, Output};
use kestrel_book::{Command, Filing, LevelKey, Resting, group_of, prefetch_to_write};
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
    fences: &'a [Fences],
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
    const HOLDS_TAKERS: bool = true;

    #[inline(always)]
    fn crosses(&self, market: MarketId, side: Side, price: Ticks) -> Crosses {
        let fences = self.fences.get(usize::from(market.0)).unwrap_or(&Fences::NONE);
        if fences.surely_rests(side, price) {
            Crosses::No
        } else if fences.surely_crosses(side, price) {
            Crosses::Yes
        } else {
            Crosses::Unknown
        }
    }

    #[inline(always)]
    fn takes(&self, _: &Incoming) -> bool {
        true
    }

    #[inline(always)]
    fn takes_change_of(&self, _: &ShardMut, _: &Resting) -> bool {
        true
    }

    #[inline(always)]
    fn may_have_held_entry(&self, shard: &ShardMut, exit: &Incoming) -> bool {
        shard.may_have_held_entry(exit, [self.terms.unheld, self.terms.filed])
    }

    /// A piece begins only if there is room for all of it.
    #[inline(always)]
    fn has_room_in_table(&self) -> bool {
        true
    }

    #[inline(always)]
    fn reserve(&self, account: AccountId) -> Option<Reserve> {
        self.accepted.unconfirmed.get(&account).copied()
    }

    #[inline(always)]
    fn may_cross_yet(&self, order: &Resting) -> bool {
        order.id > self.terms.filed
            && !order.flags.is_hidden()
            && self.crosses(order.market, order.side, order.price) != Crosses::No
    }

    #[inline(always)]
    fn add(
        &mut self,
        shard: &mut ShardMut,
        (slot, new): Stored,
        &Entering { incoming, old, route, .. }: &Entering,
        result_at: usize,
    ) {
        self.accepted.more_orders += 1;
        match route {
            Route::Book(rule) => self.send((slot, new), new.lots, Filing::Add(rule), result_at),
            Route::Held => self.accepted.held.push(HeldOrder::new(slot, new, incoming.extras.tag)),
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

    fn note_cancel(&mut self, id: OrderId, name: &OrderRef, result_at: usize) {
        self.accepted.cancels.insert(id, (result_at, name.clone()));
    }

    fn shrink(&mut self, (slot, old): Stored, lots: Lots) {
        if !old.flags.is_hidden() {
            self.send((slot, old), old.lots - lots, Filing::Shrink, 0);
        } else if old.flags.is_held() {
            self.accepted.shrunk.push(old.id);
        }
    }
}

/// One shard, for the first stage of a piece.
pub struct Accepting<'a>(InShard<'a, Staged<'a>>);

impl<'a> Accepting<'a> {
    pub(super) fn new(
        shard: ShardMut<'a>,
        (accepted, commands): (&'a mut Accepted, &'a mut Commands),
        (terms, fences): (PieceTerms, &'a [Fences]),
    ) -> Self {
        Self(InShard {
            shard,
            books: Staged { accepted, commands, terms, fences, place: 0 },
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

    /// Counts an operation that will run after this stage and take at most `amount` of an account's margin, if that is
    /// sure to be there. The account then goes on, for as long as no result could depend on it.
    pub fn set_aside(&mut self, account: AccountId, amount: Atoms) -> bool {
        let InShard { shard, books, .. } = &mut self.0;
        let reserve = books.reserve(account).unwrap_or_default();
        let (pool, margin) = (Pool::Cross(account), reserve.margin + amount);
        let is_sure = shard.common.account_ids.has(account)
            && shard.has_ops_left(account)
            && shard.collateral(pool) >= margin
            && shard.surely_has_free(pool, margin);
        if is_sure {
            shard.note_ops(account, 1);
            books.accepted.unconfirmed.insert(account, Reserve { margin, ..reserve });
        }
        is_sure
    }

    /// Runs an operation of one of the shard's accounts, whose rights the caller has checked. Its events must keep
    /// their places until the piece ends. False if the account is parked. The operation has then done nothing, but
    /// that a mass quote may have made its first changes, and goes on from there.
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
            Op::Place { order, extras } => {
                let result = this.run_place(account, order, extras, out);
                this.count(account, result)
            }
            Op::Cancel(name) => this.run_cancel(account, name, out),
            Op::Replace { order, price, lots } => {
                let result = this.run_replace(account, order, (*price, *lots), out);
                this.count(account, result)
            }
            Op::Supersede(modify) if this.shard.superseded_by(account, modify).is_some() => {
                Err(Stop::Undecided)
            }
            Op::Modify(modify) | Op::Supersede(modify) => {
                let result = this.run_modify(account, modify, out);
                this.count(account, result)
            }
            Op::Quote(ladder) => this.run_quote(account, ladder, out),
            Op::CancelAll { market } => this.run_cancel_all(account, *market, out),
            Op::SetDeadMan { at } => {
                let set = this.shard.set_dead_man(account, *at, out);
                set.map(|()| Outcome::Done).map_err(Stop::from)
            }
            _ => Err(Stop::Undecided),
        };
        if let Err(Stop::Rejected(reason)) = result {
            this.shard.reject(account, op, reason, out);
        }
        !matches!(result, Err(Stop::Undecided))
    }
}

impl InShard<'_, Staged<'_>> {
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

    /// Succeeds if the rate limit allows an operation, which may name an order.
    #[inline(always)]
    fn check_rate(&self, account: AccountId, name: Option<&OrderRef>) -> Result<(), Stop> {
        if self.shard.has_ops_left(account) {
            return Ok(());
        }
        // The rejection tells whether the order is live.
        let live = name.and_then(|name| self.shard.find_order(account, name));
        decided(live.is_none_or(|it| !self.is_unconfirmed(&self.shard.orders.get(it))))?;
        Err(Reject::RateLimit.into())
    }

    /// Counts an operation towards that limit, unless it was left undecided.
    #[inline(always)]
    fn count(
        &mut self,
        account: AccountId,
        result: Result<Outcome, Stop>,
    ) -> Result<Outcome, Stop> {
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
    ) -> Result<Outcome, Stop> {
        // Looking for room among doomed exits counts towards the rate limit.
        decided(!order.reduce_only || self.shard.has_room_to_reduce(account, order))?;
        self.check_rate(account, None)?;
        self.place(account, order, extras, out)
    }

    #[inline(never)]
    fn run_cancel(
        &mut self,
        account: AccountId,
        name: &OrderRef,
        out: &mut Output,
    ) -> Result<Outcome, Stop> {
        self.cancel(account, name, out)
    }

    #[inline(never)]
    fn run_replace(
        &mut self,
        account: AccountId,
        name: &OrderRef,
        to: (Ticks, Lots),
        out: &mut Output,
    ) -> Result<Outcome, Stop> {
        self.check_rate(account, Some(name))?;
        self.replace(account, name, to, out)
    }

    #[inline(never)]
    fn run_modify(
        &mut self,
        account: AccountId,
        modify: &Modify,
        out: &mut Output,
    ) -> Result<Outcome, Stop> {
        self.check_rate(account, Some(&modify.name))?;
        self.modify(account, modify, out)
    }

    #[inline(never)]
    fn run_quote(
        &mut self,
        account: AccountId,
        ladder: &Ladder,
        out: &mut Output,
    ) -> Result<Outcome, Stop> {
        // The plan depends on which of the stake's orders are live.
        decided(!self.may_have_unconfirmed(account, ladder.market))?;
        let mut plan = self.shard.begin_ladder(account, ladder, &mut 0, out)?;
        let result = self.follow(account, &mut plan, out);
        if result.is_err() {
            self.books.accepted.begun_ladders.insert(account, (plan, self.last_id));
        }
        result
    }

    fn may_have_unconfirmed(&self, account: AccountId, market: MarketId) -> bool {
        let orders = &self.shard.orders;
        let stake =
            self.books.reserve(account).and_then(|_| self.shard.find_stake(account, market));
        let last = stake.and_then(|stake| self.shard.stakes.orders(stake).last());
        let newest = std::iter::successors(last, |&slot| orders.previous_in_group(slot));
        let unfiled =
            newest.map(|it| orders.get(it)).take_while(|it| it.id > self.books.terms.filed);
        unfiled.enumerate().any(|(looks, it)| looks == QUOTE_LOOKS || self.books.may_cross_yet(&it))
    }

    #[inline(never)]
    fn run_cancel_all(
        &mut self,
        account: AccountId,
        market: Option<MarketId>,
        out: &mut Output,
    ) -> Result<Outcome, Stop> {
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
        Ok(Outcome::Done)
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

impl Quoter for InShard<'_, Staged<'_>> {
    /// An account with doomed orders sends its mass quotes to the whole engine.
    #[inline(always)]
    fn begin_change(&mut self, _: AccountId, _: &Op, _: &mut Output) -> bool {
        true
    }

    #[inline(always)]
    fn last_id(&self) -> OrderId {
        self.last_id
    }

    #[inline(always)]
    fn end_change(&mut self, before: OrderId, ids: u64) {
        self.last_id = OrderId(before.0 + ids);
    }
}
