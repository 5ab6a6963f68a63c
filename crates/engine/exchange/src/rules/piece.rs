//! Runs a piece of a block in stages, with exactly the results of running its operations one by one.
//!
//! After the [first stage](super::staged), each group of books files the shards' commands in log order. That finds the
//! few orders that cross, and those are then held or taken back. A parked operation runs once the books have been
//! filed up to its place.

use super::staged::{Accepting, At};
use crate::output::filled_so_far;
use crate::state::*;
use crate::{Foresight, Output};
use kestrel_book::{Crossing, ORDERS_MAX, Resting, ShardId, Sharded, merge};
use kestrel_types::*;
use std::cmp::Reverse;

/// Filing this many commands takes about as long as an operation does.
const COMMANDS_PER_OPERATION: usize = 8;

impl Engine {
    /// Begins a piece of requests that use up so many order ids, unless it must run on the whole engine. None of its
    /// operations may trade, or change what another account's checks see.
    pub fn begin_piece<'a>(
        &mut self,
        ids: u64,
        foresights: impl Iterator<Item = &'a Foresight>,
    ) -> bool {
        let may_trade = |it: &Market| it.status == MarketStatus::Open && !it.risk.holds_takers;
        if !self.rules.numbers_by_place()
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
        let sweepers =
            foresights.flat_map(Foresight::sweepers).filter(|it| self.account_ids.has(**it));
        let sweepers: std::collections::BTreeSet<_> = sweepers.copied().collect();
        let open =
            sweepers.into_iter().map(|it| u64::from(self.shards[it].accounts[it].open_orders));
        let may_sweep = open.sum::<u64>() + ids <= self.block.work.left(Phase::Removals).into();
        let start = self.venue.last_order;
        (self.piece.terms, self.piece.end) =
            (PieceTerms { start, may_sweep }, OrderId(start.0 + ids));
        self.piece.shards.iter_mut().for_each(|it| it.declined.clear());
        true
    }

    /// The tasks of the first stage, by shard.
    pub fn acceptors(&mut self) -> impl Iterator<Item = Accepting<'_>> {
        let (common, terms) = (&self.common, self.piece.terms);
        let shards = self.shards.all_mut().iter_mut().zip(self.piece.shards.iter_mut());
        shards.map(move |(own, accepted)| Accepting::new(Shard::new(own, common), accepted, terms))
    }

    /// Call it before each parked operation, in log order. `outs` have the first stage's events.
    pub fn prepare_for(&mut self, account: AccountId, op: &Op, at: At, outs: &mut Sharded<Output>) {
        let needs_no_book = matches!(
            op,
            Op::Call(_)
                | Op::ExpireCall { .. }
                | Op::Grant { .. }
                | Op::AddKey(_)
                | Op::SetViewer { .. }
                | Op::Permit { .. }
                | Op::Protect { .. }
                | Op::SetDeadMan { .. }
                | Op::Withdraw(_)
        ) || matches!(op, Op::Manage { action, .. } if matches!(**action, Manage::SetDeadMan { .. }));
        if !needs_no_book || self.piece.shards[account].unconfirmed.contains_key(&account) {
            self.file_before(at, outs);
        }
        self.venue.last_order = at.last_id;
    }

    /// Files all that is left, and makes the first stage's events final.
    pub fn finish_piece(&mut self, outs: &mut Sharded<Output>) {
        self.file_before(At { place: u32::MAX, last_id: self.piece.end }, outs);
        let piece = &mut *self.piece;
        for (shard, accepted) in self.shards.all_mut().iter_mut().zip(piece.shards.iter_mut()) {
            accepted.removed.drain(..).for_each(|slot| shard.orders.free(slot));
            for (at, original) in accepted.originals.drain(..) {
                let Some(Original { slot, order }) = original else { continue };
                shard.orders.free(slot);
                accepted.declined.extend(
                    filled_so_far(&order.order(), order.filled, None).map(|it| (at as usize, it)),
                );
            }
            for id in accepted.swept_nameless.drain(..) {
                self.held.note_removed(id, RemoveReason::CancelAll);
            }
            accepted.commands.iter_mut().for_each(Vec::clear);
            accepted.unconfirmed.clear();
            accepted.cancels.clear();
            accepted.declined.sort_unstable_by_key(|it| it.0);
        }
        piece.groups.iter_mut().for_each(|it| it.commands.clear());
        (piece.is_gathered, self.common.venue.last_order) = (false, piece.end);
    }

    /// The events that belong right after those at these places of a shard's output, in the piece that has just ended:
    /// a refused place's `Declined`, or a confirmed replace's `FilledSoFar`.
    pub fn declined(&self, shard: ShardId) -> &[(usize, Event)] {
        &self.piece.shards[shard].declined
    }

    /// The orders that have yet to have their turn, in log order.
    pub fn held_orders(&self) -> impl ExactSizeIterator<Item = (AccountId, OrderId)> {
        self.held.left().iter().map(|it| (it.account, it.id))
    }

    /// Takes in what the shards have left that no operation of the piece reads.
    fn gather(&mut self) {
        for id in ShardId::all() {
            let Piece { shards, held, .. } = &mut *self.piece;
            let accepted = &mut shards[id];
            held.append(&mut accepted.held);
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
        let Piece { shards, groups, held, .. } = &mut *self.piece;
        held.sort_unstable_by_key(|it| Reverse(it.id));
        for (at, queue) in groups.iter_mut().enumerate() {
            (queue.done, queue.count) = (0, shards.iter().map(|it| it.commands[at].len()).sum());
        }
    }

    /// The second stage, for the operations before a place.
    fn file_before(&mut self, at: At, outs: &mut Sharded<Output>) {
        if !std::mem::replace(&mut self.piece.is_gathered, true) {
            self.gather();
        }
        self.run_commands(at.place);
        let mut held =
            Vec::from_iter(std::iter::from_fn(|| self.piece.held.pop_if(|it| it.id <= at.last_id)));
        let crossings = self.piece.groups.iter_mut().flat_map(|it| it.crossings.drain(..));
        // Originals find their places soonest if the last that went is the first to come back.
        for crossing in Vec::from_iter(crossings).into_iter().rev() {
            held.extend(self.settle_crossing(crossing, outs));
        }
        held.sort_by_key(|it| it.id);
        held.into_iter().for_each(|order| self.held.push(order));
    }

    fn run_commands(&mut self, before: u32) {
        let (Piece { shards: accepted, groups, .. }, shards) = (&mut *self.piece, &self.shards);
        let work = |queue: &GroupQueue| match queue.commands.is_empty() {
            true => queue.count,
            false => queue.commands[queue.done..].partition_point(|it| it.place < before),
        };
        let is_due = |queue: &GroupQueue| {
            queue.done < queue.count
                && queue.commands.get(queue.done).is_none_or(|it| it.place < before)
        };
        let tasks =
            groups.iter_mut().zip(self.books.groups_mut()).enumerate().filter(|it| is_due(it.1.0));
        let mut tasks: smallvec::SmallVec<[_; 16]> = tasks.map(|it| (work(it.1.0), it)).collect();
        tasks.sort_unstable_by_key(|it| Reverse(it.0));
        // The lead has the largest, and other threads are worth only what is left.
        let others: usize = tasks.iter().skip(1).map(|it| it.0).sum();
        let is_doomed = |order: &Resting| {
            let doom = shards[order].dooms.get(&(order.account, order.market));
            doom.is_some_and(|it| it.reason_for(order.side, order.flags, order.id).is_some())
        };
        self.workers.for_operations(2 * others / COMMANDS_PER_OPERATION).each(
            tasks,
            |(_, (at, (queue, books)))| {
                let GroupQueue { commands, done, crossings, .. } = queue;
                if commands.is_empty() {
                    merge(accepted.each_ref().map(|it| &it.commands[at][..]), commands);
                }
                *done += books.run(&commands[*done..], before, is_doomed, crossings);
            },
        );
    }

    /// Corrects a shard that took an order to rest. Gives the order if it is held.
    fn settle_crossing(
        &mut self,
        Crossing { command, is_refused }: Crossing,
        outs: &mut Sharded<Output>,
    ) -> Option<HeldOrder> {
        let (slot, now) = (command.slot, self.books.get(command.slot));
        // A later operation of the piece may have removed it.
        let (order, is_live) = (&Resting { lots: command.lots, ..now }, now.lots > Lots::ZERO);
        if is_live {
            self.shard_mut(order).forget_resting(slot, order);
        }
        if !is_refused {
            return Some(HeldOrder::new(slot, order, None));
        }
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
        None
    }
}
