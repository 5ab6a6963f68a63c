//! A group of books plans its turns on a sketch. It reads no money and no position.
//!
//! It knows only takers that trade, rest or end unfilled, self-trades, and pending cancels to pass over. It
//! doubts every other turn, so the rules for those are in the serial matcher alone.

use crate::limits::ORDER_STEPS;
use crate::state::*;
use crate::{Engine, math};
use kestrel_book::{BOOK_GROUPS, Resting, Slot, claim_appends, prefetch_all_of};
use kestrel_types::*;

/// So many turns take each step of loading together.
const BATCH: usize = 8;
/// A sketch remembers nothing, so each run would pass the same pending cancels again. The books remember.
const PASSED_PER_TURN: usize = 8;

/// A turn that the serial matcher must have.
struct Doubted;

fn doubt_if(is_unusual: bool) -> Result<(), Doubted> {
    if is_unusual { Err(Doubted) } else { Ok(()) }
}

struct Planner<'a> {
    engine: &'a Engine,
    plan: &'a mut GroupPlan,
    turn: u32,
    sums: Planned,
    /// All that its turns have traded.
    lots: Lots,
    /// How many more pending cancels it may pass.
    passes: usize,
}

impl Engine {
    /// Gives the first turn in doubt.
    pub(super) fn plan_group(&self, group: usize, plan: &mut GroupPlan) -> Option<u32> {
        let GroupPlan { turns, planned, sketch, moves, rested, trades, traded, .. } = plan;
        planned.clear();
        moves.iter_mut().for_each(Vec::clear);
        rested.clear();
        trades.clear();
        traded.clear();
        traded.resize(self.markets.len().div_ceil(BOOK_GROUPS), 0);
        let (turns, held) = (std::mem::take(turns), |turn: &u32| &self.held.left()[*turn as usize]);
        turns.iter().map(held).for_each(prefetch_all_of);
        let takers = turns.iter().map(|it| held(it).taker());
        sketch.draw((&self.books, group), with_orders_to_list(takers, Phase::Takers).1);

        let passes = PASSED_PER_TURN * turns.len().max(BATCH);
        let planner = &mut Planner {
            engine: self,
            plan,
            turn: 0,
            sums: <_>::default(),
            lots: Lots::ZERO,
            passes,
        };
        let expect = |batch| {
            let batch = turns.chunks(BATCH).nth(batch).unwrap_or_default();
            batch.iter().for_each(|it| self.books.expect_slot(held(it).slot));
        };
        (0..2).for_each(expect);
        let doubt = turns.iter().enumerate().find(|&(at, turn)| {
            if at % BATCH == 0 {
                expect(at / BATCH + 2);
            }
            planner.plan_turn(*turn, held(turn)).is_err()
        });
        let doubt = doubt.map(|it| *it.1);
        plan.turns = turns;
        doubt
    }

    /// Whether no bracket and no family's cap can keep an order from trading all its lots.
    #[inline(always)]
    fn is_unbound(&self, slot: Slot, &Resting { account, market, .. }: &Resting) -> bool {
        // A sketch's copy of an order has no client id.
        let is_in_bracket = self.shards[account].has_brackets(account)
            && self.bound_on_exit((account, market), self.books.get(slot).client_id).is_some();
        !is_in_bracket && self.family_surely_has_room((account, market), Lots::ZERO)
    }
}

impl Planner<'_> {
    #[inline(always)]
    fn plan_turn(&mut self, turn: u32, held: &HeldOrder) -> Result<(), Doubted> {
        let HeldOrder { id, slot, account, order: Order { market, side, price, .. }, .. } = *held;
        doubt_if(self.engine.held.is_barred(id))?;
        (self.turn, self.sums) = (turn, Planned::default());
        self.plan.own.clear();
        let deal = Deal { market, price, lots: Lots::ZERO, taker_side: side };
        let leg = Leg { deal, trade: TradeSeq(0), lots_left: Lots::ZERO, event: 0 };
        let mut first =
            Move { turn, account, stake: StakeId(0), slot, kind: MoveKind::Gone, fee: Ppm(0), leg };
        if self.engine.books.is_at(slot, id) {
            let live = &self.engine.books.get(slot);
            let kind = MoveKind::Turn { reduce_only: live.flags.reduce_only() };
            (first.kind, first.stake) = (kind, StakeId(live.group));
            (first.leg.deal.lots, first.leg.lots_left) = (live.lots, self.plan_order(slot, live)?);
        }
        let GroupPlan { moves, own, planned, sketch, .. } = self.plan;
        moves[account].push(first);
        moves[account].extend_from_slice(own);
        claim_appends(&moves[account], 1 + own.len());
        planned.push(Planned { changes: sketch.changes(), ..self.sums });
        Ok(())
    }

    /// Gives what matching leaves of it.
    #[inline(always)]
    fn plan_order(&mut self, slot: Slot, taker: &Resting) -> Result<Lots, Doubted> {
        let (engine, order @ Order { market, side, price, lots, tif, .. }) =
            (self.engine, taker.order());
        let row = engine.market_row(market);
        let must_fill = tif == TimeInForce::FillOrKill;
        doubt_if(tif == TimeInForce::PostOnly)?;
        doubt_if(must_fill && engine.block.in_vain.contains_key(&taker.account))?;
        doubt_if(row.check_open().is_err() || !engine.is_trusted(market))?;
        doubt_if(!row.has_room_for(self.lots + lots))?;
        doubt_if(!engine.is_unbound(slot, taker) || engine.shards[taker].doom_of(taker).is_some())?;

        let limit = engine.within_band(&order);
        let left = self.take((slot, taker), limit)?;
        let rests = left > Lots::ZERO && !tif.is_immediate();
        doubt_if(left > Lots::ZERO && must_fill)?;
        doubt_if(rests && order.reduce_only)?;
        // What the band has stopped may be removed for that.
        doubt_if(left > Lots::ZERO && limit != price)?;
        // An order that is to rest first removes the pending cancels that it crosses.
        doubt_if(rests && self.plan.sketch.has_passed(market, side))?;
        self.sums.takes_id = !tif.is_immediate();
        self.sums.ended += u32::from(!rests);
        if rests {
            let filled = engine.filled_after(taker.filled, lots - left);
            let order = Resting { lots: left, filled, flags: taker.flags.unheld(), ..*taker };
            self.plan.rested.push((self.turn, slot, order));
            let stand_in = OrderId(engine.venue.last_order.0 + 1 + u64::from(self.turn));
            self.plan.sketch.rest(slot, &Resting { id: stand_in, ..order });
        }
        Ok(left)
    }

    /// Gives the lots that are left.
    #[inline(always)]
    fn take(
        &mut self,
        taker @ (_, order): (Slot, &Resting),
        limit: Ticks,
    ) -> Result<Lots, Doubted> {
        let (engine, Resting { market, side, account, lots: mut left, .. }) = (self.engine, *order);
        let (band, kin) = (engine.band(market, side.opposite()), engine.controls.kin_of(account));
        while left > Lots::ZERO
            && let Some((slot, ref resting)) =
                self.plan.sketch.front(&engine.books, market, side, limit)
        {
            if engine.is_passed_over(resting) {
                self.passes = self.passes.checked_sub(1).ok_or(Doubted)?;
                self.plan.sketch.pass(resting);
                continue;
            }
            doubt_if(self.sums.met == ORDER_STEPS)?;
            doubt_if(math::less_eager(resting.side, resting.price, band) != resting.price)?;
            doubt_if(!engine.is_unbound(slot, resting))?;
            self.sums.met += 1;
            self.sums.dust += u32::from(engine.is_dust(market, resting.lots, resting.price));
            if engine.controls.is_among(resting.account, kin) {
                // Whether an exit is dust depends on its position.
                doubt_if(resting.flags.reduce_only())?;
                let deal = Deal::with(resting, resting.lots);
                self.meet((slot, resting), account, MoveKind::SelfTrade, (deal, TradeSeq(0)));
            } else {
                left = self.trade(taker, left, (slot, resting));
            }
        }
        Ok(left)
    }

    /// Gives the taker's lots that are left afterwards.
    #[inline(always)]
    fn trade(
        &mut self,
        (slot, taker): (Slot, &Resting),
        wanted: Lots,
        maker: (Slot, &Resting),
    ) -> Lots {
        let deal @ Deal { market, price, lots, taker_side } =
            Deal::with(maker.1, maker.1.lots.min(wanted));
        let traded = &mut self.plan.traded[usize::from(market.0) / BOOK_GROUPS];
        *traded += 1;
        let seq = TradeSeq(self.engine.market_row(market).last_trade.0 + u64::from(*traded));
        self.plan.trades.push((self.turn, Trade { market, seq, price, lots, taker_side }));
        self.lots += lots;
        let kind = if maker.1.flags.reduce_only() { MoveKind::MakeExit } else { MoveKind::Make };
        self.meet(maker, taker.account, kind, (deal, seq));
        let leg = Leg { deal, trade: seq, lots_left: wanted - lots, event: 0 };
        self.plan.own.push(self.move_of((slot, taker), MoveKind::Take, leg));
        leg.lots_left
    }

    /// Takes some lots of a resting order.
    #[inline(always)]
    fn meet(
        &mut self,
        (slot, resting): (Slot, &Resting),
        taker: AccountId,
        kind: MoveKind,
        (deal, trade): (Deal, TradeSeq),
    ) {
        let (is_own, lots_left) = (resting.account == taker, resting.lots - deal.lots);
        self.plan.sketch.take(resting, deal.lots);
        self.sums.ended += u32::from(lots_left == Lots::ZERO);
        self.sums.others += u32::from(!is_own);
        let event = if is_own { 0 } else { self.sums.others };
        let next = self.move_of((slot, resting), kind, Leg { deal, trade, lots_left, event });
        let list = if is_own { &mut self.plan.own } else { &mut self.plan.moves[resting] };
        list.push(next);
        claim_appends(list, 1);
    }

    #[inline(always)]
    fn move_of(&self, (slot, order): (Slot, &Resting), kind: MoveKind, leg: Leg) -> Move {
        let (turn, account, stake) = (self.turn, order.account, StakeId(order.group));
        Move { turn, account, stake, slot, kind, fee: Ppm(0), leg }
    }
}
