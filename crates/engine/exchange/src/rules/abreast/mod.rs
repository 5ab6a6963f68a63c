//! Markets match side by side, with exactly the results of the serial matcher. See `journal/matching-abreast.md`.
//!
//! A *run* takes some consecutive turns through four stages.
//!
//! 1. Each group of books [plans](plan) its turns as if every party passed its checks. It changes nothing.
//! 2. Each shard [checks](check) what the plans do to its accounts, in the order of the turns.
//! 3. The run ends before the first turn that anybody doubts. Every earlier one is as planned, since the first that
//!    was not would have been doubted. This thread numbers them, and counts their work.
//! 4. The books follow the plans, and the shards [book and tell](tell) those turns.
//!
//! The serial matcher then has the doubted turn, and many more if doubts are frequent.

mod check;
mod plan;
mod tell;

pub use tell::{Listener, Telling};

use crate::Engine;
use crate::limits::ORDER_STEPS_WHEN_BUSY;
use crate::state::*;
use itertools::Either::{Left, Right};
use kestrel_book::{BOOK_GROUPS, BookGroup, HINT_DISTANCE, Resting, group_of};
use kestrel_types::codec::{Strand, encode_trade};
use kestrel_types::*;
use kestrel_workers::{Workers, path::stage};

/// Planning a turn, or booking it, takes about as long as so many operations.
const OPERATIONS_A_TURN: usize = 4;

impl Engine {
    /// Whether the next turns are better given by [`Self::match_abreast`] than by [`Self::match_turns`].
    pub fn is_run_due(&self) -> bool {
        let turns = self.turns_left().min(self.pace.run());
        let may_throttle = !self.block.in_vain.is_empty() && self.is_any_jumping();
        self.rules.tells_turns_apart()
            && turns > 0
            && !self.pace.is_serial()
            && !self.workers_for_turns(turns).is_inline()
            && !self.unbooked.ignores_bounds
            && !may_throttle
    }

    /// How turns have been given so far.
    pub fn turn_counts(&self) -> TurnCounts {
        self.pace.counts
    }

    fn workers_for_turns(&self, turns: usize) -> Workers {
        self.workers.for_operations(OPERATIONS_A_TURN * turns)
    }

    /// Gives some more held orders their turns, or perhaps none, once a run is due. Each shard tells its listener
    /// what they do to its accounts. Gives their trades.
    pub fn match_abreast(
        &mut self,
        listeners: impl Iterator<Item = impl Listener>,
    ) -> Vec<Strand<Trade>> {
        assert!(self.is_run_due());
        self.begin_turns();
        let mut run = self.run.take().unwrap_or_default();
        let wanted = self.turns_left().min(self.pace.run());
        let planned = self.plan_run(&mut run, wanted);
        let checked = self.check_run(&mut run, planned);
        let changes = self.number_run(&mut run, checked);
        self.book_run(&mut run, changes, listeners);

        let turns = run.numbers.len();
        self.held.pass(turns);
        self.end_turns_if_done();
        let pays = |turns| !self.workers.for_operations(OPERATIONS_A_TURN * turns).is_inline();
        self.pace.after_run([turns, wanted], pays);
        let trades = run.plans.iter_mut().map(|it| it.encoded_trades.take()).collect();
        self.run = Some(run);
        trades
    }

    /// Gives how many of the turns come before any doubt.
    fn plan_run(&self, Run { groups, plans, .. }: &mut Run, turns: usize) -> usize {
        let _stage = stage("plan");
        groups.clear();
        plans.iter_mut().for_each(|it| it.turns.clear());
        for (held, turn) in self.held.left()[..turns].iter().zip(0..) {
            groups.push(group_of(held.order.market) as u8);
            plans[group_of(held.order.market)].turns.push(turn);
        }
        let plan = |(group, plan)| self.plan_group(group, plan);
        let doubts = self.workers_for_turns(turns).map(plans.iter_mut().enumerate(), plan);
        doubts.into_iter().flatten().min().map_or(turns, |it| it as usize)
    }

    /// The same.
    fn check_run(&mut self, Run { groups, plans, shards, .. }: &mut Run, turns: usize) -> usize {
        let _stage = stage("check");
        let workers = self.workers_for_turns(turns);
        let tasks = self.shards.all_mut().iter_mut().zip(shards.iter_mut());
        let doubts = workers.map(tasks, |(own, moves)| {
            moves.gather(own.id, plans, &groups[..turns]);
            Shard::new(own, &self.common).check_moves(moves, &self.fee_table)
        });
        doubts.into_iter().flatten().min().map_or(turns, |it| it as usize)
    }

    /// Numbers as many of the turns as the block's work allows, and gives each group's changes up to there.
    fn number_run(
        &mut self,
        Run { groups, plans, numbers, .. }: &mut Run,
        turns: usize,
    ) -> [[u32; 2]; BOOK_GROUPS] {
        let mut planned = plans.each_ref().map(|it| it.planned.iter());
        let (mut changes, mut place) = ([[0; 2]; BOOK_GROUPS], 0);
        numbers.clear();
        for (turn, group) in groups[..turns].iter().map(|&it| usize::from(it)).enumerate() {
            let next = planned[group].next().expect("it comes before any doubt");
            if !self.spend_on_turn(turn, next) {
                break;
            }
            self.venue.last_order.0 += u64::from(next.takes_id);
            self.order_count -= next.ended as usize;
            numbers
                .push(Numbered { place, new_id: next.takes_id.then_some(self.venue.last_order) });
            (changes[group], place) = (next.changes, place + 1 + next.others);
        }
        for (plan, [_, rested]) in plans.iter().zip(changes) {
            for group in plan.rested[..rested as usize].chunks(HINT_DISTANCE) {
                group.iter().for_each(|it| self.books.claim_slot(it.1));
                for &(turn, slot, order) in group {
                    let id = numbers[turn as usize].new_id.expect("it is not immediate");
                    let origin = if order.origin == order.id { id } else { order.origin };
                    self.books.rewrite(slot, &Resting { id, origin, ..order });
                }
            }
        }
        changes
    }

    /// Counts a turn's steps, unless the block is too busy to be sure that it may have them all.
    #[inline(always)]
    fn spend_on_turn(&mut self, turn: usize, &Planned { met, dust, .. }: &Planned) -> bool {
        let Common { block: BlockUse { work, .. }, controls, .. } = &mut self.common;
        if met > ORDER_STEPS_WHEN_BUSY && work.is_spent(Phase::Takers) {
            return false;
        }
        let excused = dust.min(work.left(work.dust));
        let steps = met - excused;
        work.spend(work.dust, excused);
        work.spend(Phase::Takers, steps);
        if steps > ORDER_STEPS_WHEN_BUSY {
            work.ascribe(
                Phase::Takers,
                controls.customer_of(self.held.left()[turn].account),
                steps,
            );
        }
        true
    }

    fn book_run(
        &mut self,
        Run { plans, shards, numbers, groups }: &mut Run,
        changes: [[u32; 2]; BOOK_GROUPS],
        listeners: impl Iterator<Item = impl Listener>,
    ) {
        let _stage = stage("book");
        let workers = self.workers_for_turns(groups.len());
        let of_books = self.books.groups_mut().iter_mut().zip(plans.iter_mut().zip(changes));
        let of_shards = self.shards.all_mut().iter_mut().zip(shards.iter_mut().zip(listeners));
        let tasks = of_books.zip(of_shards).flat_map(|(books, shard)| [Left(books), Right(shard)]);
        workers.each(tasks, |task| match task {
            Left((books, (plan, changes))) => plan.carry_out(books, changes, numbers.len()),
            Right((own, (moves, listener))) => {
                Shard::new(own, &self.common).book_moves(moves, (&self.held, numbers), listener)
            }
        });
        for Moves { done, fees, interest, .. } in shards.iter_mut() {
            interest.drain(..).zip(&mut self.markets).for_each(|(it, market)| it.count_in(market));
            self.venue.funding -= std::mem::take(&mut done.funding);
            self.venue.fees += std::mem::take(fees);
        }
        for (group, plan) in plans.iter().enumerate() {
            for (at, &trades) in plan.traded.iter().enumerate().filter(|it| *it.1 > 0) {
                let market = MarketId((at * BOOK_GROUPS + group) as u16);
                self.market_mut(market).last_trade.0 += u64::from(trades);
            }
        }
    }
}

impl GroupPlan {
    /// Has the books follow the first so many turns, and encodes and counts their trades.
    fn carry_out(&mut self, books: &mut BookGroup, changes: [u32; 2], turns: usize) {
        books.follow(&self.sketch, changes);
        self.traded.fill(0);
        for (turn, trade) in self.trades.iter().take_while(|it| (it.0 as usize) < turns) {
            self.traded[usize::from(trade.market.0) / BOOK_GROUPS] += 1;
            self.encoded_trades.push_with(*turn, |out| encode_trade(trade, out));
        }
    }
}
