//! Closing the same part of every position.

use super::matching::{Deal, Party};
use super::{margin::signed, *};
use kestrel_abi::{CARRIES_MAX, CLOSING_ID, Carry, DEFERRED, Unwind, Unwound, WHOLE, manner};

const ONE: i128 = WHOLE as i128;
const EVENINGS_MAX: usize = 16;

#[derive(Clone, Copy)]
struct Leg {
    market: MarketId,
    held: i128,
    lot_value: i128,
    carried: i128,
    carries: bool,
    is_small: bool,
    band: i128,
}

/// What an attempt did with one position.
#[derive(Clone, Copy, Default)]
struct Tried {
    closed: i128,
    is_crowded: bool,
}

struct Job<'a> {
    who: AccountId,
    heir: AccountId,
    ask: &'a Unwind,
    legs: Vec<Leg>,
    tried: Vec<Tried>,
    /// Its cross equity before.
    equity: i128,
    steps: u64,
    orders: u64,
}

impl Leg {
    fn due(&self, part: i128) -> i128 {
        (self.held * ONE).min(self.held * part + ceil(self.carried * (ONE - part), ONE))
    }

    fn lots(&self, part: i128) -> i128 {
        let due = self.due(part).max(0);
        if self.is_small { floor(due, ONE) } else { ceil(due, ONE) }
    }

    /// The largest part that closes no more than so many lots exactly.
    fn part_for(&self, lots: i128) -> i128 {
        let (all, closed) = (self.held * ONE, (lots * ONE).max(self.carried));
        ONE - pro_rata(ONE, (all - closed).max(0), all - self.carried)
    }

    /// The value of so many lots times [`ONE`], unless they are negative.
    fn value(&self, fraction: i128) -> i128 {
        pro_rata(self.lot_value, fraction.max(0), ONE)
    }
}

impl Job<'_> {
    fn value(&self, part: i128) -> i128 {
        self.legs.iter().map(|leg| leg.lots(part) * leg.lot_value).sum()
    }

    /// Moves a part until no position is rounded up by much: upwards, or else downwards.
    fn even(&self, mut part: i128, raises: bool, work: &mut u64) -> i128 {
        let before = *work;
        for round in 0..=EVENINGS_MAX {
            *work = before + round as u64 * self.legs.len() as u64 / 16;
            let stays = part_of(self.equity.max(0), ONE - part);
            let uneven = self.legs.iter().filter(|leg| {
                let ahead = leg.value(leg.lots(part) * ONE - leg.due(part));
                50 * ahead > stays && leg.part_for(leg.lots(part)) > part
            });
            let parts = uneven.map(|leg| leg.part_for(leg.lots(part) - i128::from(!raises)));
            let Some(next) = (if raises { parts.max() } else { parts.min() }) else { return part };
            part = next;
        }
        if raises { ONE } else { 0 }
    }

    /// The part that all but the specks closed, and the value that those leave open.
    fn judge(&self, part: i128) -> (i128, i128) {
        let (mut reached, mut specks, mut left_open) = (part, 0, 0);
        for (leg, tried) in self.legs.iter().zip(&self.tried) {
            if tried.closed >= leg.lots(part) {
                continue;
            }
            if specks + leg.held * leg.lot_value <= self.ask.specks_max {
                specks += leg.held * leg.lot_value;
                left_open += leg.value(leg.due(part) - tried.closed * ONE);
            } else {
                let halves = self.ask.way() == manner::HALF && !tried.is_crowded;
                let lots = if halves { tried.closed / 2 } else { tried.closed };
                reached = reached.min(leg.part_for(lots));
            }
        }
        (reached, left_open)
    }
}

impl Exchange {
    /// Also gives what is freed for the program's cash.
    pub fn unwind(
        &mut self,
        who: AccountId,
        heir: AccountId,
        ask: &Unwind,
        carries: Vec<Carry>,
    ) -> ((Unwound, Vec<Carry>), i128) {
        let legs = self.legs(who, ask, &carries);
        let (equity, doubt) = (self.health(who, Pool::Cross).equity, self.doubt(who, Pool::Cross));
        let mut job = Job { who, heir, ask, legs, tried: vec![], equity, steps: 0, orders: 0 };
        let raised = job.even(ask.part.into(), true, &mut self.removals);
        if ask.has(manner::MAY_DEFER) && raised > 2 * i128::from(ask.part) {
            let band_ppm = ask.band_ppm.into();
            return ((Unwound { part: DEFERRED, band_ppm, ..Unwound::default() }, carries), 0);
        }
        let value = job.value(raised);
        for leg in job.legs.iter_mut().filter(|_| value > 0) {
            let fee = i128::from(self.market(leg.market).spec.terms.taker_fee.0);
            let allowed = (ask.cost_max * MILLION / value).min(2 * MILLION);
            leg.band = leg.band.min(floor((allowed - fee) * MILLION, MILLION + fee));
        }
        let (mut part, mut done) = (raised, self.attempt(&mut job, raised));
        if done.is_none() && [manner::MOST, manner::HALF].contains(&ask.way()) {
            // If every book took its part and only the cost was too high, none is tried again.
            let reached = Some(job.judge(raised).0).filter(|it| *it < raised).unwrap_or(0);
            part = job.even(reached, false, &mut self.removals);
            let own = part - i128::from(ask.arrears);
            let exact =
                job.legs.iter().map(|leg| pro_rata(leg.held * leg.lot_value, own.max(0), ONE));
            if part < raised && own > 0 && job.value(part) <= 2 * exact.sum::<i128>() {
                done = self.attempt(&mut job, part);
            }
        }
        let carries = match done {
            Some(_) => job.legs.iter().filter_map(|leg| carry(leg, part)).collect(),
            None => {
                self.clear_crowd(&mut job, raised);
                carries
            }
        };
        self.steps += job.orders;
        let band_ppm =
            job.legs.iter().map(|leg| leg.band).min().unwrap_or(ask.band_ppm.into()) as i64;
        let freed =
            done.filter(|_| ask.has(manner::FREES)).map_or(0, |Unwound { part, cost, .. }| {
                let behind = |(leg, tried): (&Leg, &Tried)| {
                    leg.value(leg.held * i128::from(part) - tried.closed * ONE)
                };
                let behind: i128 = job.legs.iter().zip(&job.tried).map(behind).sum();
                part_of((equity - doubt.loss).max(0), part.into()) - cost - behind
            });
        ((Unwound { band_ppm, steps: job.steps, ..done.unwrap_or_default() }, carries), freed)
    }

    fn legs(&self, who: AccountId, ask: &Unwind, carries: &[Carry]) -> Vec<Leg> {
        let leg = |(place, market): (usize, MarketId)| {
            let lot_value = self.market(market).value(1, self.market(market).mark);
            let carried = carries.iter().find(|it| it.market == market.0);
            let carried = carried.map_or(0, |it| i128::from(it.fraction as i64));
            Leg {
                market,
                held: self.stake(who, market).lots.abs(),
                lot_value,
                carried: if ask.lot_value_max == 0 { carried.max(0) } else { carried },
                carries: place < CARRIES_MAX,
                is_small: place < CARRIES_MAX && lot_value <= ask.lot_value_max,
                band: ask.band_ppm.into(),
            }
        };
        self.positions_of(who).into_iter().enumerate().map(leg).collect()
    }

    /// Goes back to an earlier state, except that the work stays done.
    fn go_back(&mut self, saved: Self) {
        *self = Self {
            steps: self.steps,
            removals: self.removals,
            exits: self.exits,
            dust: self.dust,
            ..saved
        };
    }

    fn attempt(&mut self, job: &mut Job, part: i128) -> Option<Unwound> {
        let (saved, steps_before) = (self.clone(), job.steps);
        let (count, steps_max) = (job.legs.len() as u64, u64::from(job.ask.steps_max));
        job.tried.clear();
        for (later, leg) in (0..count).rev().zip(job.legs.clone()) {
            let all = if job.ask.way() == manner::ALL { steps_max } else { steps_max / 2 };
            let left = all - (job.steps - steps_before);
            let kept = later * (steps_max / 4 / count).min(64);
            let steps = if later == 0 { left } else { left.saturating_sub(kept).min(left / 2) };
            let tried = self.close_leg(job, leg, part, steps);
            job.tried.push(tried);
        }
        let (reached, left_open) = job.judge(part);
        let [before, after] = [&saved, self].map(|it| it.figures(job.who));
        let own = self.events[saved.events.len()..].iter().filter_map(|event| match event {
            (who, Event::Filled(fill)) if *who == job.who => Some(**fill),
            _ => None,
        });
        let totals = self.total(&own.collect::<Vec<_>>());
        let cost = before.equity - after.equity;
        let Unwind { cost_max, part: asked, arrears, .. } = *job.ask;
        let answered = part.min(asked.into());
        let forgone = pro_rata(cost_max, i128::from(asked) - answered, (asked - arrears).into());
        if reached < part || cost > cost_max - forgone {
            self.go_back(saved);
            return None;
        }
        let done = Unwound { cost, left_open, part: answered as u64, ..Unwound::default() };
        Some(Unwound { lost: totals.lost, lots: totals.lots, ..done })
    }

    fn close_leg(&mut self, job: &mut Job, leg: Leg, part: i128, steps: u64) -> Tried {
        let (market, lots) = (leg.market, leg.lots(part));
        if lots == 0 || !self.is_live(market) {
            return Tried::default();
        }
        job.orders += 1;
        let (side, mark) = (self.closing_side(job.who, market), self.market(market).mark);
        let before = self.steps;
        if job.ask.way() == manner::IN_KIND {
            let maker =
                Party { who: job.heir, side: side.opposite(), kind: FillKind::Maker, order: None };
            let taker = Party { who: job.who, side, kind: FillKind::Taker, order: None };
            let deal = Deal { market, price: mark, lots };
            let may_hold = self.status(job.heir) < AccountStatus::ReduceOnly
                && self.check_may_open(job.heir, market).is_ok();
            if may_hold && self.can_afford(maker, deal) && self.can_afford(taker, deal) {
                self.trade(maker, taker, deal);
                self.clear_leftovers();
            }
        } else {
            let ticks = floor(i128::from(mark.0) * leg.band, MILLION);
            let limit = self.market(market).off_the_mark(signed(side, ticks));
            self.steps_allowed = Some(steps);
            self.close_some(job.who, market, lots, limit);
            self.steps_allowed = None;
        }
        job.steps += self.steps - before;
        let is_crowded = job.ask.way() != manner::IN_KIND && self.steps - before == steps;
        Tried { closed: leg.held - self.stake(job.who, market).lots.abs(), is_crowded }
    }

    fn clear_crowd(&mut self, job: &mut Job, part: i128) {
        if let Some(at) = job.tried.iter().position(|it| it.is_crowded && it.closed == 0) {
            let (saved, steps) = (self.clone(), u64::from(job.ask.steps_max) - job.steps);
            if self.close_leg(job, job.legs[at], part, steps).closed > 0 {
                self.go_back(saved);
            }
        }
    }

    pub(super) fn close_some(
        &mut self,
        who: AccountId,
        market: MarketId,
        lots: i128,
        price: Ticks,
    ) {
        if let Some(namesake) = self.find(who, &OrderRef::Id(ClientOrderId(CLOSING_ID))) {
            self.remove(namesake, RemoveReason::CancelAll);
        }
        let order = Order {
            client_id: ClientOrderId(CLOSING_ID),
            market,
            side: self.closing_side(who, market),
            price,
            lots: Lots(lots.min((1 << 36) - 1) as u64),
            tif: TimeInForce::ImmediateOrCancel,
            reduce_only: true,
        };
        _ = self.place(who, order, None);
    }
}

/// Rounded down.
fn part_of(amount: i128, part: i128) -> i128 {
    amount - pro_rata(amount, ONE - part, ONE)
}

fn carry(leg: &Leg, part: i128) -> Option<Carry> {
    let fraction = (leg.due(part) - leg.lots(part) * ONE) as u64;
    (leg.carries && leg.lots(part) < leg.held && fraction != 0).then_some(Carry {
        fraction,
        market: leg.market.0,
        reserved: [0; 3],
    })
}
