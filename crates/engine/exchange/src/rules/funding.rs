//! Funding: a sample of each book's premium at every close, and a payment at each interval's end.

use crate::limits::*;
use crate::math::MILLION;
use crate::state::LastFunding;
use crate::{Engine, Output};
use kestrel_types::*;

const SIDES: [Side; 2] = [Side::Buy, Side::Sell];

/// A sample, from the prices at which both sides have their depth.
fn premium(mark: Ticks, [bid, ask]: [Option<Ticks>; 2]) -> Option<i64> {
    let through = |price: Ticks| i64::from(price.0) - i64::from(mark.0);
    let premium = (through(bid?) + through(ask?)) * MILLION / i64::from(mark.0);
    Some(premium.clamp((-PREMIUM_MAX.0).into(), PREMIUM_MAX.0.into()))
}

impl Engine {
    /// A `crowded` book shows no premium, as the orders that make it may be unable to trade.
    pub(super) fn sample_premiums(&mut self, crowded: &[MarketId]) {
        for id in self.market_ids() {
            let Some(premium) = self.premium(id) else { continue };
            let market = self.market_mut(id);
            market.premium_sum += if crowded.contains(&id) { 0 } else { premium };
            market.premium_samples += 1;
        }
    }

    /// The sample that a market gives at this close, in parts per million.
    pub(super) fn premium(&self, id: MarketId) -> Option<i64> {
        self.block.premiums[usize::from(id.0)]
    }

    pub(super) fn measure_premiums(&mut self, out: &mut Output) {
        self.end_discredits();
        self.block.premiums = self.market_ids().map(|id| self.live_mark(id).map(|_| 0)).collect();
        let sides =
            Vec::from_iter(self.sides_through_marks().filter(|it| self.premium(it.0).is_some()));
        let found = Vec::from_iter(self.depths_by_bounds(&sides).into_iter().zip(sides));
        // Removing an unfit order only frees margin, so whatever the bounds have shown stays true.
        for of_market in found.chunk_by(|one, next| one.1.0 == next.1.0) {
            let id = of_market[0].1.0;
            let mark = self.market_row(id).mark;
            let mut prices = [Some(mark); 2];
            of_market.iter().for_each(|&(price, (_, side))| prices[side as usize] = price);
            self.block.premiums[usize::from(id.0)] =
                premium(mark, prices).or_else(|| self.measure_premium(id, out));
        }
    }

    /// Call it when the close has traded in a market since.
    pub(super) fn measure_premium_again(&mut self, id: MarketId, out: &mut Output) {
        self.block.premiums[usize::from(id.0)] = self.measure_premium(id, out);
    }

    /// It removes the orders that would make a premium, but could not trade.
    fn measure_premium(&mut self, id: MarketId, out: &mut Output) -> Option<i64> {
        let mark = self.live_mark(id)?;
        let prices = SIDES.map(|side| self.depth_price(id, side, out));
        self.return_vacated();
        premium(mark, prices)
    }

    /// Moves each market's index, which pays every position without touching one. The amount is
    /// priced on the mark, so it waits out a halt or a jump. A stale mark is the one that was sampled.
    /// Returns the markets that paid.
    pub(super) fn pay_funding(&mut self, interval_ended: bool) -> Vec<MarketId> {
        let mut paying = Vec::new();
        for id in self.market_ids() {
            if interval_ended || self.market_row(id).feed.funding_due {
                let trust = self.trust(self.market_row(id));
                let waits = matches!(trust, Trust::Halted | Trust::Jumping);
                let (now, market) = (self.venue.time, self.market_mut(id));
                if !std::mem::replace(&mut market.feed.funding_due, waits) {
                    market.risk.funding_fell_due = now;
                }
                paying.extend((!waits).then_some(id));
            }
        }
        let fundings = Vec::from_iter(paying.iter().map(|&id| (id, self.funding_now(id))));
        for &(id, funding) in &fundings {
            let (key, carry) = ((AccountId::VENUE, id), Some(funding.carry).filter(|it| *it != 0));
            if self.funding_carry.get(&key) != carry.as_ref() {
                self.funding_carry.set(key, carry);
            }
        }
        self.revalue(|markets| {
            for (id, funding) in fundings {
                let (market, paid) = (markets.market(id), funding.per_lot);
                market.funding_rate = funding.rate;
                market.risk.last_funding = LastFunding {
                    paid,
                    premium_sum: std::mem::take(&mut market.premium_sum),
                    premium_samples: std::mem::take(&mut market.premium_samples),
                };
                market.funding_index += market.risk.last_funding.paid;
            }
        });
        paying
    }

    /// The time has stepped back across a funding, which will now fall due again. Skipping it then
    /// would spare the positions that are opened meanwhile. Returns the markets that gave money back.
    pub(super) fn take_funding_back(&mut self) -> Vec<MarketId> {
        let interval = |time: Millis| time.0 / self.venue.limits.funding_interval.0;
        // One that a halt has held up may have been due all along.
        let was_early = |id: &MarketId| {
            interval(self.market_row(*id).risk.funding_fell_due) > interval(self.venue.time)
        };
        let (ids, mut repaying) = (Vec::from_iter(self.market_ids().filter(was_early)), Vec::new());
        self.revalue(|markets| {
            for id in ids {
                let market = markets.market(id);
                let last = std::mem::take(&mut market.risk.last_funding);
                let has_waited = std::mem::take(&mut market.feed.funding_due);
                if has_waited || market.status == MarketStatus::Settled {
                    continue;
                }
                market.premium_sum += last.premium_sum;
                market.premium_samples += last.premium_samples;
                if last.paid != 0 {
                    market.funding_index -= last.paid;
                    market.funding_rate = Ppm(-market.funding_rate.0);
                    repaying.push(id);
                }
            }
        });
        repaying
    }
}
