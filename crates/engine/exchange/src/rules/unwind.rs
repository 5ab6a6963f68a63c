//! Closing the same part of every position of an account, as a fund does for a leaver.
//!
//! Only matching knows what a book can take. So all of the part is tried, and if a book falls short,
//! that is undone and the part that it did take is closed everywhere. A part is first moved to where
//! whole lots keep the positions in proportion, or rounding could take one leg of a hedge.

use super::accepting::Acceptor;
use crate::limits::*;
use crate::math::{self, MILLION};
use crate::state::{Deal, Party, Pool, StakeId};
use crate::{Engine, OutOfWork, Output};
use kestrel_abi::{CARRIES_MAX, CLOSING_ID, Carry, DEFERRED, Unwind, Unwound, WHOLE, manner};
use kestrel_types::*;

const ONE: i128 = WHOLE as i128;
/// Rounding up may take this fraction of the equity that stays from one position.
const UNEVEN_RATIO: i128 = 50;
/// How often a part is moved, before it goes to all or nothing.
const EVENING_ROUNDS: usize = 16;
/// Looking at this many positions again is a unit of work.
const LEGS_PER_WORK: usize = 16;

/// One position. What is due of it is counted in parts of a lot.
struct Leg {
    stake: StakeId,
    market: MarketId,
    held: i128,
    lot_value: i128,
    /// Negative if earlier unwindings were rounded up.
    carried: i128,
    /// Whether it is rounded down.
    carries: bool,
    limit: Ticks,
    /// What the last attempt closed, and whether it ran out of steps.
    closed: i128,
    is_crowded: bool,
    is_speck: bool,
}

impl Leg {
    /// What was carried, and this part of the rest.
    fn due(&self, part: i128) -> i128 {
        let due = self.held * part + math::ceil(self.carried * (ONE - part), WHOLE as i64);
        due.min(self.held * ONE)
    }

    fn lots(&self, part: i128) -> i128 {
        (self.due(part).max(0) + if self.carries { 0 } else { ONE - 1 }) / ONE
    }

    /// The largest part of which no more than these lots are due.
    fn part_at(&self, lots: i128) -> i128 {
        let (stays, rest) = ((self.held - lots) * ONE, self.held * ONE - self.carried);
        if stays <= 0 {
            ONE
        } else if stays >= rest {
            0
        } else {
            ONE - math::pro_rata(Atoms(ONE), Atoms(stays), Atoms(rest)).0
        }
    }

    fn value(&self, parts: i128) -> Atoms {
        let fraction = math::ceil(parts % ONE * self.lot_value, WHOLE as i64);
        Atoms(parts / ONE * self.lot_value + fraction)
    }
}

/// One request while it runs.
struct Unwinding<'a> {
    ask: &'a Unwind,
    account: AccountId,
    heir: AccountId,
    legs: Vec<Leg>,
    steps: u64,
    /// The account's before, or 0 if that was less.
    equity: Atoms,
}

impl Unwinding<'_> {
    /// The nearest part, up or down, at which rounding takes little of any position.
    /// Also gives the work of its rounds after the first.
    fn evened(&self, mut part: i128, is_up: bool) -> (i128, usize) {
        let work = |rounds| rounds * self.legs.len() / LEGS_PER_WORK;
        for round in 0..=EVENING_ROUNDS {
            let stays = self.equity - math::pro_rata(self.equity, Atoms(part), Atoms(ONE));
            let moved = |leg: &Leg| {
                let lots = leg.lots(part);
                let is_uneven = UNEVEN_RATIO * leg.value(lots * ONE - leg.due(part)).0 > stays.0
                    && leg.part_at(lots) > part;
                is_uneven.then(|| leg.part_at(lots - i128::from(!is_up)))
            };
            let large = self.legs.iter().filter(|leg| UNEVEN_RATIO * leg.lot_value > stays.0);
            let moves = large.filter_map(moved);
            match if is_up { moves.max() } else { moves.min() } {
                Some(next) => part = next,
                None => return (part, work(round)),
            }
        }
        (if is_up { ONE } else { 0 }, work(EVENING_ROUNDS))
    }

    fn value_of_lots(&self, part: i128) -> i128 {
        self.legs.iter().map(|leg| leg.lots(part) * leg.lot_value).sum()
    }

    /// A smaller part may cost less, in proportion to what it has beyond the arrears.
    fn cost_max(&self, part: i128) -> Atoms {
        let Unwind { cost_max, part: asked, arrears, .. } = *self.ask;
        let (forgone, own) = ((i128::from(asked) - part).max(0), i128::from(asked - arrears));
        Atoms(cost_max) - math::pro_rata(Atoms(cost_max), Atoms(forgone), Atoms(own))
    }

    /// After an attempt at `part`, the part that every position closed. It marks the specks.
    fn reached(&mut self, part: i128) -> i128 {
        let (mut reached, mut specks_left) = (part, self.ask.specks_max);
        for leg in &mut self.legs {
            let is_short = leg.closed < leg.lots(part);
            leg.is_speck = is_short && leg.held * leg.lot_value <= specks_left;
            if leg.is_speck {
                specks_left -= leg.held * leg.lot_value;
            } else if is_short {
                let shares_book = self.ask.way() == manner::HALF && !leg.is_crowded;
                let lots = leg.closed >> u8::from(shares_book);
                reached = reached.min(leg.part_at(lots));
            }
        }
        reached
    }

    /// Anyone may start a partial closing, so its owner must not pay mostly for rounding or arrears.
    fn is_worth_closing(&self, part: i128) -> bool {
        let own = part - i128::from(self.ask.arrears);
        let exact = || self.legs.iter().map(|leg| leg.value(leg.held * own).0).sum::<i128>();
        own > 0 && self.value_of_lots(part) <= 2 * exact()
    }

    fn carries(&self, part: i128) -> Vec<Carry> {
        let carry = |leg: &Leg| {
            let (lots, market) = (leg.lots(part), leg.market.0);
            let fraction = (leg.due(part) - lots * ONE) as u64;
            (fraction != 0 && lots < leg.held).then_some(Carry {
                fraction,
                market,
                reserved: [0; 3],
            })
        };
        self.legs.iter().take(CARRIES_MAX).filter_map(carry).collect()
    }

    /// The value of this part of the positions, as far as it was not closed.
    fn unclosed(&self, part: i128) -> Atoms {
        self.legs.iter().map(|leg| leg.value((leg.held * part - leg.closed * ONE).max(0))).sum()
    }
}

impl Engine {
    /// Does a checked [`Unwind`] for a program, whose sender is `heir`. It emits consequences only.
    /// Gives the new carries too, and its work as [`Self::act`] does.
    pub(crate) fn unwind(
        &mut self,
        [account, heir]: [AccountId; 2],
        (ask, carries): (&Unwind, &[Carry]),
        work_max: u64,
        out: &mut Output,
    ) -> Result<((Unwound, Vec<Carry>), u64), OutOfWork> {
        self.metered(work_max, out, |this, out| {
            let (legs, pool) = (this.legs(account, ask, carries), Pool::Cross(account));
            let (equity, doubt) =
                (this.standing(pool).equity.max(Atoms::ZERO), this.loss_in_doubt(pool));
            let mut job = Unwinding { ask, account, heir, legs, steps: 0, equity };
            let all = this.even(&job, ask.part.into(), true);
            if ask.has(manner::MAY_DEFER) && all > 2 * i128::from(ask.part) {
                let band_ppm = ask.band_ppm.into();
                return (
                    Unwound { part: DEFERRED, band_ppm, ..Unwound::default() },
                    carries.to_vec(),
                );
            }
            let band_ppm = this.set_limits(&mut job, all);
            let done = this.attempt(&mut job, all, out).or_else(|reached| {
                if !matches!(ask.way(), manner::MOST | manner::HALF) {
                    return Err(());
                }
                let part = this.even(&job, reached, false);
                let again = job.is_worth_closing(part).then(|| this.attempt(&mut job, part, out));
                again.and_then(Result::ok).ok_or(())
            });
            let Ok(done) = done else {
                this.clear_crowds(&mut job, all, out);
                return (
                    Unwound { band_ppm, steps: job.steps, ..Unwound::default() },
                    carries.to_vec(),
                );
            };
            let unwound =
                Unwound { band_ppm, steps: job.steps, part: done.part.min(ask.part), ..done };
            if ask.has(manner::FREES) {
                this.free(&job, (equity - doubt).max(Atoms::ZERO), &unwound, out);
            }
            (unwound, job.carries(done.part.into()))
        })
    }

    fn even(&mut self, job: &Unwinding, part: i128, is_up: bool) -> i128 {
        let (part, work) = job.evened(part, is_up);
        (0..work).for_each(|_| _ = self.spend_work());
        part
    }

    /// Takes the closed part of `equity` from collateral, for the caller to add to the program's cash. It
    /// needs no free margin, since what stays is backed as well as it was before.
    fn free(&mut self, job: &Unwinding, equity: Atoms, done: &Unwound, out: &mut Output) {
        let part = i128::from(done.part);
        let stays = math::pro_rata(equity, Atoms(ONE - part), Atoms(ONE));
        let freed = equity - stays - Atoms(done.cost) - job.unclosed(part);
        if freed > Atoms::ZERO {
            self.add_collateral(Pool::Cross(job.account), -freed);
            self.report_cash(job.account, -freed, TransferReason::Program(job.account), out);
        }
    }

    fn legs(&self, account: AccountId, ask: &Unwind, carries: &[Carry]) -> Vec<Leg> {
        let held = self.stake_ids(account).filter(|&id| self.position(id).lots != 0);
        let leg = |(place, stake): (usize, StakeId)| {
            let id = self.key_of(stake).1;
            let market = self.market_row(id);
            let lot_value = market.lot_value(market.mark).into();
            let found = carries.binary_search_by_key(&id.0, |carry| carry.market);
            let carried = found.map_or(0, |at| carries[at].fraction as i64);
            Leg {
                stake,
                market: id,
                held: self.position(stake).size().0.into(),
                lot_value,
                // An account without margin to spare must close its part in full.
                carried: if ask.lot_value_max == 0 { carried.max(0) } else { carried }.into(),
                carries: lot_value <= ask.lot_value_max && place < CARRIES_MAX,
                limit: market.mark,
                closed: 0,
                is_crowded: false,
                is_speck: false,
            }
        };
        held.enumerate().map(leg).collect()
    }

    /// Narrows the band to what the cost allows, and gives the narrowest.
    fn set_limits(&self, job: &mut Unwinding, part: i128) -> i64 {
        let (value, asked) = (job.value_of_lots(part), job.ask.band_ppm.into());
        if value == 0 {
            return asked;
        }
        let allowed = (job.ask.cost_max.min(2 * value) * i128::from(MILLION) / value) as i64;
        let mut narrowest = asked;
        for leg in &mut job.legs {
            let market = self.market_row(leg.market);
            // The fee is on the price paid, which the band raises.
            let fee = i64::from(market.terms().taker_fee.0);
            let band = asked.min(((allowed - fee) * MILLION).div_euclid(MILLION + fee));
            let ticks = (i64::from(market.mark.0) * band).div_euclid(MILLION);
            let side = self.position(leg.stake).closing_side();
            let limit = i64::from(market.mark.0) + math::sign(side) * ticks;
            leg.limit = Ticks(limit.clamp(1, market.price_max().0.into()) as u32);
            narrowest = narrowest.min(band);
        }
        narrowest
    }

    /// Closes `part` of every position. Otherwise it closes nothing, and gives the part to try next.
    fn attempt(
        &mut self,
        job: &mut Unwinding,
        part: i128,
        out: &mut Output,
    ) -> Result<Unwound, i128> {
        self.all_or_nothing(out, |this, out| {
            let (first, count) = (out.events.len(), job.legs.len());
            // Half are for the second attempt, if there may be one.
            let halved = u8::from(job.ask.way() != manner::ALL);
            let last_step = job.steps + u64::from(job.ask.steps_max >> halved);
            for at in 0..count {
                // One crowded book must not starve the others.
                let kept = UNWIND_STEPS_KEPT.min(u64::from(job.ask.steps_max / 4) / count as u64);
                let (left, later) = (last_step - job.steps, (count - 1 - at) as u64);
                let steps = left.saturating_sub(kept * later).min(left >> u8::from(later > 0));
                this.close_leg(job, at, part, steps, out);
            }
            let reached = job.reached(part);
            let fills = out.fills_of(job.account, first);
            let cost: Atoms = fills.iter().map(|fill| this.cost_of(fill)).sum();
            if reached < part || cost > job.cost_max(part) {
                return Err(if reached < part { reached } else { 0 });
            }
            let specks = job.legs.iter().filter(|leg| leg.is_speck);
            let left_open = specks.map(|leg| leg.value(leg.due(part) - leg.closed * ONE).0).sum();
            let (totals, part) = (this.total(&fills), part as u64);
            let done = Unwound { cost: cost.0, left_open, part, ..Unwound::default() };
            Ok(Unwound { lost: totals.lost, lots: totals.lots, ..done })
        })
    }

    fn cost_of(&self, fill: &Fill) -> Atoms {
        let (market, bought) =
            (self.market_row(fill.market), math::sign(fill.side) * fill.lots.0 as i64);
        market.value(bought, fill.price) - market.value(bought, market.mark) + fill.fee
    }

    fn close_leg(
        &mut self,
        job: &mut Unwinding,
        at: usize,
        part: i128,
        steps: u64,
        out: &mut Output,
    ) {
        let leg = &mut job.legs[at];
        let lots = Lots(leg.lots(part) as u64);
        (leg.closed, leg.is_crowded) = (0, false);
        if lots == Lots::ZERO || self.live_mark(leg.market).is_none() || !self.spend_work() {
            return;
        }
        if job.ask.way() == manner::IN_KIND {
            self.hand_over(leg.stake, job.heir, lots, out);
        } else {
            let left =
                self.with_steps(steps, |this| this.close_some(leg.stake, lots, leg.limit, out));
            job.steps += steps - left;
            leg.is_crowded = left == 0;
        }
        leg.closed = leg.held - i128::from(self.position(leg.stake).size().0);
    }

    /// Orders that cannot trade leave a book when they are met. Undoing that would let enough of them
    /// block every later attempt.
    fn clear_crowds(&mut self, job: &mut Unwinding, part: i128, out: &mut Output) {
        let Some(at) = job.legs.iter().position(|leg| leg.is_crowded && leg.closed == 0) else {
            return;
        };
        let steps = u64::from(job.ask.steps_max) - job.steps;
        _ = self.all_or_nothing(out, |this, out| {
            this.close_leg(job, at, part, steps, out);
            if job.legs[at].closed == 0 { Ok(()) } else { Err(()) }
        });
    }

    /// Sends an immediate order that shrinks a position. One that is refused has closed nothing.
    pub(super) fn close_some(
        &mut self,
        stake: StakeId,
        lots: Lots,
        price: Ticks,
        out: &mut Output,
    ) {
        let (account, market) = self.key_of(stake);
        // The id is the venue's. An order of the program's that has it would get this one refused.
        if let Some(slot) = self.find_named(account, ClientOrderId(CLOSING_ID)) {
            self.evict(slot, RemoveReason::CancelAll, out);
        }
        let order = Order {
            client_id: ClientOrderId(CLOSING_ID),
            market,
            side: self.position(stake).closing_side(),
            price,
            lots: lots.min(ORDER_LOTS_MAX),
            tif: TimeInForce::ImmediateOrCancel,
            reduce_only: true,
        };
        _ = self.at_once().place(account, &order, &None, out);
    }

    /// Trades lots to another account at the mark, with the usual fees, if both can afford it.
    fn hand_over(&mut self, stake: StakeId, heir: AccountId, lots: Lots, out: &mut Output) {
        let (market, side) = (self.key_of(stake).1, self.position(stake).closing_side());
        let [its, heirs] = [self.key_of(stake).0, heir].map(|it| self.fee_rates(it, market));
        let deal = Deal { market, price: self.market_row(market).mark, lots, taker_side: side };
        let party = |stake, side, kind, fee| Party {
            stake,
            side,
            kind,
            fee,
            client_id: None,
            order_id: None,
            tag: None,
            lots_left: Lots::ZERO,
        };
        let maker =
            party(self.stake_id(heir, market), side.opposite(), FillKind::Maker, heirs.maker);
        let taker = party(stake, side, FillKind::Taker, its.taker);
        let may_inherit = self.controls.status(heir) < AccountStatus::ReduceOnly
            && self.controls.firm_allows_market(heir, market);
        if may_inherit && self.affords(&maker, &deal, 0) && self.affords(&taker, &deal, 0) {
            self.trade(&deal, &maker, &taker, out);
            self.clear_leftovers(out);
        }
    }
}
