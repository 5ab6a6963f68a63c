//! Closing the same part of every position.

use super::matching::{Deal, Party};
use super::{margin::signed, *};
use kestrel_abi::{CARRIES_MAX, CLOSING_ID, Carry, Unwind, Unwound, WHOLE, manner};

const ONE: i128 = WHOLE as i128;

#[derive(Clone, Copy)]
struct Leg {
    market: MarketId,
    held: i128,
    lot_value: i128,
    carried: i128,
    carries: bool,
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
    steps: u64,
    orders: u64,
}

impl Leg {
    fn due(&self, part: i128) -> i128 {
        (self.held * ONE).min(self.held * part + self.carried)
    }

    fn lots(&self, part: i128) -> i128 {
        if self.carries { floor(self.due(part), ONE) } else { ceil(self.due(part), ONE) }
    }
}

impl Job<'_> {
    fn value(&self, part: i128) -> i128 {
        self.legs.iter().map(|leg| leg.lots(part) * leg.lot_value).sum()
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
                left_open += pro_rata(leg.lot_value, leg.due(part) - tried.closed * ONE, ONE);
            } else {
                let halves = self.ask.manner == manner::HALF && !tried.is_crowded;
                let lots = if halves { tried.closed / 2 } else { tried.closed };
                reached = reached.min(floor(lots * ONE - leg.carried, leg.held).max(0));
            }
        }
        (reached, left_open)
    }
}

impl Exchange {
    pub fn unwind(
        &mut self,
        who: AccountId,
        heir: AccountId,
        ask: &Unwind,
        carries: Vec<Carry>,
    ) -> (Unwound, Vec<Carry>) {
        let legs = self.legs(who, ask, &carries);
        let mut job = Job { who, heir, ask, legs, tried: vec![], steps: 0, orders: 0 };
        let value = job.value(ask.part.into());
        for leg in job.legs.iter_mut().filter(|_| value > 0) {
            let fee = i128::from(self.market(leg.market).spec.terms.taker_fee.0);
            let allowed = (ask.cost_max * MILLION / value).min(2 * MILLION);
            leg.band = leg.band.min(floor((allowed - fee) * MILLION, MILLION + fee));
        }
        let mut done = self.attempt(&mut job, ask.part.into());
        if done.is_none() && [manner::MOST, manner::HALF].contains(&ask.manner) {
            let part = job.judge(ask.part.into()).0;
            let own = part - i128::from(ask.arrears);
            let exact =
                job.legs.iter().map(|leg| pro_rata(leg.held * leg.lot_value, own.max(0), ONE));
            if part < ask.part.into() && own > 0 && job.value(part) <= 2 * exact.sum::<i128>() {
                done = self.attempt(&mut job, part);
            }
        }
        let carries = match done {
            Some(done) => job.legs.iter().filter_map(|leg| carry(leg, done.part.into())).collect(),
            None => {
                self.clear_crowd(&mut job);
                carries
            }
        };
        self.steps += job.orders;
        let band_ppm =
            job.legs.iter().map(|leg| leg.band).min().unwrap_or(ask.band_ppm.into()) as i64;
        (Unwound { band_ppm, steps: job.steps, ..done.unwrap_or_default() }, carries)
    }

    fn legs(&self, who: AccountId, ask: &Unwind, carries: &[Carry]) -> Vec<Leg> {
        let leg = |(place, market): (usize, MarketId)| {
            let lot_value = self.market(market).value(1, self.market(market).mark);
            let carried = carries.iter().find(|it| it.market == market.0);
            Leg {
                market,
                held: self.stake(who, market).lots.abs(),
                lot_value,
                carried: carried.map_or(0, |it| it.fraction.into()),
                carries: place < CARRIES_MAX && lot_value <= ask.lot_value_max,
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
            let all = if job.ask.manner == manner::ALL { steps_max } else { steps_max / 2 };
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
        let forgone = pro_rata(cost_max, i128::from(asked) - part, (asked - arrears).into());
        if reached < part || cost > cost_max - forgone {
            self.go_back(saved);
            return None;
        }
        let done = Unwound { cost, left_open, part: part as u64, ..Unwound::default() };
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
        if job.ask.manner == manner::IN_KIND {
            let maker =
                Party { who: job.heir, side: side.opposite(), kind: FillKind::Maker, order: None };
            let taker = Party { who: job.who, side, kind: FillKind::Taker, order: None };
            let deal = Deal { market, price: mark, lots };
            if self.can_afford(maker, deal) && self.can_afford(taker, deal) {
                self.trade(maker, taker, deal);
                self.clear_leftovers();
            }
        } else {
            let mark = i128::from(mark.0);
            let limit = mark + signed(side, floor(mark * leg.band, MILLION));
            let limit = limit.clamp(1, price_max(&self.market(market).spec));
            self.steps_allowed = Some(steps);
            self.close_some(job.who, market, lots, Ticks(limit as u32));
            self.steps_allowed = None;
        }
        job.steps += self.steps - before;
        let is_crowded = job.ask.manner != manner::IN_KIND && self.steps - before == steps;
        Tried { closed: leg.held - self.stake(job.who, market).lots.abs(), is_crowded }
    }

    fn clear_crowd(&mut self, job: &mut Job) {
        if let Some(at) = job.tried.iter().position(|it| it.is_crowded && it.closed == 0) {
            let (saved, steps) = (self.clone(), u64::from(job.ask.steps_max) - job.steps);
            if self.close_leg(job, job.legs[at], job.ask.part.into(), steps).closed > 0 {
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

fn carry(leg: &Leg, part: i128) -> Option<Carry> {
    let fraction = (leg.due(part) % ONE) as u64;
    (leg.carries && fraction > 0).then_some(Carry {
        fraction,
        market: leg.market.0,
        reserved: [0; 3],
    })
}
