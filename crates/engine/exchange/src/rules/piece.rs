//! Runs a piece of a block in stages, with exactly the results of running its operations one by one.
//!
//! After the [first stage](super::staged), each group of books files the shards' commands in log order. That finds the
//! few orders that cross, and those are then held or taken back. A parked operation runs once the books have been
//! filed up to its place, if it needs them. Its account then goes on in its shard, since filing a little at a time
//! cannot be shared among threads.

use super::staged::{Accepting, At};
use crate::output::filled_so_far;
use crate::state::*;
use crate::{Foresight, Output};
use kestrel_book::{Command, Crossing, ORDERS_MAX, Resting, SHARDS, ShardId, Sharded, merge};
use kestrel_types::*;
use smallvec::SmallVec;
use std::cmp::Reverse;

/// Filing this many commands takes about as long as an operation does.
const COMMANDS_PER_OPERATION: usize = 2;
const ALL_SHARDS: u32 = (1 << SHARDS) - 1;
const RADIX_SORTED_MIN: usize = 128;

/// One shard's last work for a piece.
#[must_use]
pub struct Finishing<'a> {
    shard: ShardMut<'a>,
    accepted: &'a mut Accepted,
}

impl<'a> Finishing<'a> {
    /// Gives the events that belong right after those at these places of the shard's output: a refused place's
    /// `Declined`, or a confirmed replace's `FilledSoFar`.
    pub fn run(self) -> &'a [(usize, Event)] {
        let Self { mut shard, accepted } = self;
        for group in accepted.crossed.chunks(crate::HINT_DISTANCE) {
            group.iter().for_each(|&slot| shard.orders.expect_slot(slot));
            group.iter().for_each(|&slot| shard.forget_resting(slot, &shard.orders.get(slot)));
        }
        accepted.crossed.clear();
        accepted.removed.drain(..).for_each(|slot| shard.orders.free(slot));
        for (at, original) in accepted.originals.drain(..) {
            let Some(Original { slot, order }) = original else { continue };
            shard.orders.free(slot);
            let filled = filled_so_far(&order.order(), order.filled, None);
            accepted.declined.extend(filled.map(|it| (at as usize, it)));
        }
        debug_assert!(accepted.begun_ladders.is_empty(), "each parked operation has run");
        accepted.unconfirmed.clear();
        accepted.cancels.clear();
        accepted.declined.sort_unstable_by_key(|it| it.0);
        &accepted.declined
    }
}

impl Engine {
    /// Begins a piece of requests that use up so many order ids, unless it must run on the whole engine. None of its
    /// operations may trade, or change what another account's checks see. Each shard has one foresight, in their order.
    pub fn begin_piece<'a>(
        &mut self,
        ids: u64,
        foresights: impl Iterator<Item = &'a Foresight>,
    ) -> bool {
        let may_trade = |it: &Market| it.status == MarketStatus::Open && !it.risk.holds_takers;
        if !self.rules.has_fast_paths()
            || self.block.is_waterfall_due
            || !self.block.in_vain.is_empty()
            || self.order_count as u64 + ids >= ORDERS_MAX as u64
            || *self
                .common
                .block
                .trades_on_arrival
                .get_or_insert_with(|| self.common.markets.iter().any(may_trade))
        {
            return false;
        }
        let foresights = SmallVec::<[_; SHARDS]>::from_iter(foresights);
        self.set_fences(&foresights);
        let sweepers = foresights.iter().flat_map(|it| it.sweepers());
        let sweepers = sweepers.filter(|it| self.account_ids.has(**it));
        let sweepers: std::collections::BTreeSet<_> = sweepers.copied().collect();
        let open =
            sweepers.into_iter().map(|it| u64::from(self.shards[it].accounts[it].open_orders));
        let may_sweep = open.sum::<u64>() + ids <= self.block.work.left(Phase::Removals).into();
        let start = self.venue.last_order;
        let unheld = self.held.left().first().map_or(start, |it| OrderId(it.id.0 - 1));
        (self.piece.terms, self.piece.end) =
            (PieceTerms { filed: start, unheld, may_sweep }, OrderId(start.0 + ids));
        self.piece.shards.iter_mut().for_each(|it| it.declined.clear());
        (self.piece.ungathered, self.piece.has_filed) = (ALL_SHARDS, false);
        true
    }

    /// The tasks of the first stage, by shard.
    pub fn acceptors(&mut self) -> impl Iterator<Item = Accepting<'_>> {
        let (common, terms) = (&self.common, self.piece.terms);
        let Piece { shards: accepted, commands, fences, .. } = &mut *self.piece;
        let shards =
            self.shards.all_mut().iter_mut().zip(accepted.iter_mut().zip(commands.iter_mut()));
        let known = (terms, &fences[..]);
        shards.map(move |(own, left)| Accepting::new(Shard::new(own, common), left, known))
    }

    /// An account's shard again, for what follows a parked operation. All that must run in log order.
    #[inline(always)]
    pub fn resume(&mut self, account: AccountId) -> Accepting<'_> {
        let Piece { shards, resumed, terms, fences, ungathered, .. } = &mut *self.piece;
        *ungathered |= 1 << ShardId::of(account).index();
        let shard = Shard::new(&mut self.shards[account], &self.common);
        Accepting::new(shard, (&mut shards[account], resumed), (*terms, fences))
    }

    /// How often a parked operation has had the books filed before its piece's end. It differs between replicas.
    pub fn early_filings(&self) -> u64 {
        self.piece.early_filings
    }

    /// Call it before each parked operation, in log order. `outs` have the first stage's events. `debit` is
    /// the most margin that it takes, if that is known.
    pub fn prepare_for(
        &mut self,
        account: AccountId,
        (op, debit): (&Op, Option<Atoms>),
        at: At,
        outs: &mut Sharded<Output>,
    ) {
        let reserve = self.piece.shards[account].unconfirmed.get(&account).copied();
        let mut is_ample =
            |amount| self.shard_mut(account).surely_has_free(Pool::Cross(account), amount);
        if op.scope() != Scope::Account
            || reserve.is_some_and(|it| !debit.is_some_and(|debit| is_ample(debit + it.margin)))
        {
            // A mass quote may have made its first changes.
            let last_id = OrderId(at.last_id.0 + op.order_ids());
            self.file_before(At { place: at.place + 1, last_id }, outs);
            self.piece.early_filings += 1;
            self.piece.terms.filed = last_id;
            self.piece.shards[account].unconfirmed.remove(&account);
        }
        self.venue.last_order = at.last_id;
    }

    /// Files all that is left, and makes the first stage's events final.
    pub fn file_piece(&mut self, outs: &mut Sharded<Output>) {
        let _stage = kestrel_workers::path::stage("file");
        self.file_before(At { place: At::END, last_id: self.piece.end }, outs);
        for shard in ShardId::all() {
            while let Some(id) = self.piece.shards[shard].shrunk.pop() {
                self.note_shrunk(id);
            }
        }
        let Piece { shards, had_refusable, commands, groups, end, .. } = &mut *self.piece;
        *had_refusable |= shards.iter().any(|it| !it.unconfirmed.is_empty());
        commands.iter_mut().flat_map(|it| &mut it.0).for_each(Vec::clear);
        groups.iter_mut().for_each(|it| it.done = None);
        self.common.venue.last_order = *end;
    }

    /// The tasks that end a piece once it is filed, by shard.
    pub fn finishers(&mut self) -> impl Iterator<Item = Finishing<'_>> {
        let shards = self.shards.all_mut().iter_mut().zip(self.piece.shards.iter_mut());
        shards.map(|(own, accepted)| Finishing { shard: Shard::new(own, &self.common), accepted })
    }

    /// The orders that have yet to have their turn, in log order, but for the first so many.
    pub fn held_orders(
        &self,
        skipped: usize,
    ) -> impl ExactSizeIterator<Item = (AccountId, OrderId)> {
        self.held.left()[skipped..].iter().map(|it| (it.account, it.id))
    }

    /// Takes in what the shards have left that no operation of the piece reads.
    fn gather(&mut self) {
        let ungathered = std::mem::take(&mut self.piece.ungathered);
        for id in ShardId::all().filter(|it| ungathered >> it.index() & 1 == 1) {
            let Piece { shards, due, .. } = &mut *self.piece;
            let accepted = &mut shards[id];
            due.append(&mut accepted.held);
            self.order_count =
                self.order_count.strict_add_signed(std::mem::take(&mut accepted.more_orders));
            self.common.block.work.spend(Phase::Removals, std::mem::take(&mut accepted.swept));
            for (order, trigger, slot) in std::mem::take(&mut accepted.triggers) {
                if let Some(slot) = slot {
                    self.waiting.insert(&order, trigger, slot);
                } else {
                    self.waiting.remove(&order, trigger);
                    self.forget_stage(&order);
                }
            }
        }
    }

    /// The second stage, for the operations before a place.
    fn file_before(&mut self, at: At, outs: &mut Sharded<Output>) {
        self.gather();
        self.run_commands(at.place);
        let Piece { held, has_filed, due, .. } = &mut *self.piece;
        if at.place != At::END && !std::mem::replace(has_filed, true) {
            std::mem::swap(held, due);
            held.sort_unstable_by_key(|it| Reverse(it.id));
        }
        due.extend(std::iter::from_fn(|| held.pop_if(|it| it.id <= at.last_id)));
        for group in (0..self.piece.groups.len()).rev() {
            // Originals find their places soonest if the last that went is the first to come back.
            while let Some(crossing) = self.piece.groups[group].crossings.pop() {
                let earlier = self.piece.groups[group].crossings.iter().nth_back(8);
                earlier.inspect(|it| crate::prefetch_all_of(*it));
                self.settle_crossing(&crossing, at.place == At::END, outs);
            }
        }
        let Piece { due, end, .. } = &mut *self.piece;
        match due.len() < RADIX_SORTED_MIN {
            true => due.sort_unstable_by_key(|it| it.id),
            false => radsort::sort_by_cached_key(due, |it| !((end.0 - it.id.0) as u32)),
        }
        self.held.append(due);
    }

    fn run_commands(&mut self, before: u32) {
        let (Piece { commands: sent, resumed, groups, .. }, shards) =
            (&mut *self.piece, &self.shards);
        let lists = |at: usize| sent.iter().map(move |it| &it.0[at][..]);
        let work = |at, queue: &GroupQueue| match queue.done.map(|done| &queue.commands[done..]) {
            None => lists(at).map(<[_]>::len).sum(),
            Some([next, ..]) if next.place >= before => 0,
            Some(left) => left.partition_point(|it| it.place < before),
        };
        let tasks = groups.iter_mut().zip(&mut resumed.0).zip(self.books.groups_mut()).enumerate();
        let tasks = tasks.map(|(at, ((queue, resumed), books))| {
            (work(at, queue) + resumed.len(), at, queue, resumed, books)
        });
        let mut tasks: SmallVec<[_; 16]> = tasks.filter(|it| it.0 > 0).collect();
        tasks.sort_unstable_by_key(|it| Reverse(it.0));
        // The lead has the largest, and other threads are worth only what is left.
        let others: usize = tasks.iter().skip(1).map(|it| it.0).sum();
        let is_doomed = |order: &Resting| {
            let doom = shards[order].dooms.get(&(order.account, order.market));
            doom.is_some_and(|it| it.reason_for(order.side, order.flags, order.id).is_some())
        };
        self.workers.for_operations(2 * others / COMMANDS_PER_OPERATION).each(
            tasks,
            |(_, at, GroupQueue { commands, done, crossings }, resumed, books)| {
                let done = done.get_or_insert_with(|| {
                    let all = sent.iter().map(|it| &it.0[at]).chain([&*resumed]);
                    commands.clear();
                    merge(
                        &SmallVec::<[_; SHARDS + 1]>::from_iter(all.map(Vec::as_slice)),
                        commands,
                    );

                    resumed.clear();
                    0
                });
                let left = &commands[*done..];
                if resumed.is_empty() {
                    *done += books.run(left, before, is_doomed, crossings);
                } else {
                    let due = left.partition_point(|it| it.place < before);
                    resumed.extend_from_slice(&left[..due]);
                    resumed.sort_by_key(|it| it.place);
                    books.run(resumed, before, is_doomed, crossings);
                    resumed.clear();
                    *done += due;
                }
            },
        );
    }

    /// Corrects a shard that took an order to rest. After the last filing, it journals a held one itself.
    #[inline(always)]
    fn settle_crossing(&mut self, crossing: &Crossing, is_last: bool, outs: &mut Sharded<Output>) {
        let Crossing { command, order: now, is_refused } = crossing;
        let lots = if now.lots == Lots::ZERO { command.lots } else { now.lots };
        let (slot, order) = (command.slot, &Resting { lots, ..*now });
        match now.lots {
            Lots::ZERO => {}
            _ if is_last && !is_refused => self.piece.shards[order].crossed.push(slot),
            _ => self.shard_mut(order).forget_resting(slot, order),
        }
        match is_refused {
            true => self.undo_refused(command, order, outs),
            false => self.piece.due.push(HeldOrder::new(slot, order, None)),
        }
    }

    #[inline(never)]
    fn undo_refused(&mut self, command: &Command, order: &Resting, outs: &mut Sharded<Output>) {
        let slot = command.slot;
        let (result_at, reason) = (command.note as usize, Reject::WouldCross);
        let rejected = Event::Rejected { client_id: Some(order.client_id), reason };
        let (events, accepted) = (&mut outs[order].events, &mut self.piece.shards[order]);
        if let Event::Placed { order: placed, extras, .. } =
            std::mem::replace(&mut events[result_at].1, rejected)
        {
            accepted.declined.push((result_at, Event::Declined { order: placed, extras, reason }));
            match accepted.cancels.remove(&order.id) {
                Some((at, name)) => events[at].1 = Event::Gone(name),
                None => self.remove_known(slot, order),
            }
        } else {
            let at = accepted.originals.partition_point(|it| it.0 < command.note);
            let original = accepted.originals[at].1.take().expect("a replace keeps its original");
            let extras = self.extras_of(slot);
            self.remove_known(slot, order);
            self.shard_mut(order).put_back(original.slot, &original.order, &extras);
            self.order_count += 1;
        }
    }
}
