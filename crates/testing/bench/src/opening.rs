//! What the operator gives a run to begin with.

use crate::roster::{AMPLE, Roster, flaky_floor, flaky_swing};
use crate::workload::{START_PRICE, TICK_VALUE, Workload};
use kestrel_types::*;

const AMOUNT_MAX: Atoms = Atoms(10i128.pow(24));

impl Workload {
    /// The markets, and the venue's settings.
    pub fn openings(&self, rules: Rules) -> impl Iterator<Item = Admin> + use<> {
        let terms = self.terms();
        let list = move |market| {
            let name = format!("M{market}");
            let spec = MarketSpec { name, tick_value: TICK_VALUE, lot_decimals: 0, terms };
            Admin::ListMarket { spec, mark: START_PRICE }
        };
        // The largest makers need the limits of earlier releases, which are above a new venue's.
        // The load keeps to its schedule through an outage, and cannot wait for the next prices.
        let mut limits = Limits::default();
        if self.scenario.quiet_markets == 0 {
            limits.price_age_max = Millis(u64::MAX);
        }
        let listings = (0..self.scenario.markets).map(list);
        let lift = |market| Admin::SetPositionCap { market: MarketId(market), value: AMOUNT_MAX };
        let caps = (0..self.scenario.markets).map(lift).filter(move |_| rules.caps_positions());
        let holds = self.scenario.hold_takers;
        let order = move |market| Admin::HoldTakers { market: MarketId(market), holds };
        let orders = (0..self.scenario.markets).map(order).filter(move |_| rules.serves_makers());
        listings.chain([Admin::SetLimits(limits)]).chain(caps).chain(orders)
    }

    /// With `own_terms`: eight fee tiers, half with a rebate, and ceilings just under the venue's.
    pub fn own_terms(&self, roster: &Roster) -> Vec<Admin> {
        if !self.scenario.own_terms {
            return Vec::new();
        }
        let rates = |tier| FeeRates { maker: Ppm(100 - 25 * tier), taker: Ppm(400 - 25 * tier) };
        let ceilings = SomeAccountLimits {
            open_orders_max: Some(Limits::default().open_orders_max - 1),
            ops_per_block_max: Some(Limits::default().ops_per_block_max - 1),
        };
        let terms = (0..self.senders()).flat_map(|sender| {
            let (account, tier) = (roster.sender(sender), FeeTier(1 + (sender % 8) as u8));
            [Admin::SetFeeTier { account, tier }, Admin::SetAccountCeilings { account, ceilings }]
        });
        [Admin::SetFeeTiers((1..=8).map(rates).collect())].into_iter().chain(terms).collect()
    }

    /// What a maker, a bot or a flaky account starts with.
    pub fn funds_of(&self, sender: u32) -> Atoms {
        let sender = self.rank_if_bot(sender).unwrap_or(sender);
        if sender >= self.scenario.makers {
            return flaky_floor() + flaky_swing();
        }
        self.thin_funds().map_or(AMPLE, |funds| funds[sender as usize])
    }
}
