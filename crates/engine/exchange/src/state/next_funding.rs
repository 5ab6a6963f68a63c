//! What a market's next funding would be, by the samples so far.

use super::Common;
use crate::limits::{HOUR, PREMIUM_PER_RATE};
use crate::math::{self, MILLION};
use kestrel_types::*;

#[derive(Clone, Copy)]
pub struct NextFunding {
    pub rate: Ppm,
    /// What it adds to the funding index.
    pub per_lot: i128,
    /// What rounding the rate leaves for the next, as an hourly rate times milliseconds.
    pub carry: i64,
}

impl Common {
    /// For tests: has every interval pay an hour's funding, so that seconds can stand for hours.
    pub fn fund_an_hour_each_time(&mut self) {
        self.funds_an_hour_each_time = true;
    }

    /// It may count one more sample.
    pub(crate) fn next_funding(&self, id: MarketId, sample: Option<i64>) -> NextFunding {
        let market = self.market_row(id);
        let samples = market.premium_samples + i64::from(sample.is_some());
        let sum = market.premium_sum + sample.unwrap_or(0);
        self.funding_at(id, sum.checked_div(PREMIUM_PER_RATE * samples).unwrap_or(0))
    }

    /// What a market pays if its interval ends now.
    pub(crate) fn funding_now(&self, id: MarketId) -> NextFunding {
        match self.market_row(id).status {
            MarketStatus::Settled => self.funding_at(id, 0),
            _ => self.next_funding(id, None),
        }
    }

    /// What the next funding would cost a position.
    pub(crate) fn funding_due(&self, id: MarketId, lots: i64, sample: Option<i64>) -> Atoms {
        let sum = self.market_row(id).premium_sum + sample.unwrap_or(0);
        if sum.signum() * lots.signum() <= 0 {
            return Atoms::ZERO;
        }
        Atoms(math::ceil(self.next_funding(id, sample).per_lot * i128::from(lots), MILLION))
    }

    fn funding_at(&self, id: MarketId, hourly: i64) -> NextFunding {
        let (market, hour) = (self.market_row(id), HOUR.0 as i64);
        let span = match self.funds_an_hour_each_time {
            true => hour,
            false => self.venue.limits.funding_span(self.rules).0 as i64,
        };
        if !self.rules.pays_the_rate_told() {
            let per_lot = market.value(hourly, market.mark).0 * i128::from(span) / i128::from(hour);
            return NextFunding { rate: Ppm((hourly * span / hour) as i32), per_lot, carry: 0 };
        }
        let exact = hourly * span + self.funding_carry.get(&(AccountId::VENUE, id)).unwrap_or(&0);
        let rounded = (exact + exact.signum() * (hour / 2 - 1)) / hour;
        // A step of up to half the backstop rate costs the insurance fund nothing.
        let most = i64::from(market.terms().backstop.0 / 2);
        let rate = rounded.clamp(-most, most);
        let (per_lot, carry) = (market.value(rate, market.mark).0, exact - rounded * hour);
        NextFunding { rate: Ppm(rate as i32), per_lot, carry }
    }
}
