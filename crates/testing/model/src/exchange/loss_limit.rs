//! What a program's account has lost against the marks, and the limit on that.

use super::matching::{Deal, Party};
use super::{margin::signed, *};
use kestrel_abi::{Figures, Totals};

const REVIEWS_MAX: usize = 64;
const REVIEW_WORK: u64 = 500;
const PAYERS_MAX: usize = 1_000;

#[derive(Clone, Copy, Debug, Default)]
pub struct Meter {
    lost: i128,
    owed: i128,
    limit: i128,
    low: Option<i128>,
}

impl Meter {
    pub fn inherited(row: (i128, i128, i128, Option<i128>, bool)) -> Self {
        let (lost, owed, limit, low, _) = row;
        Self { lost, owed, limit, low }
    }
}

impl Market {
    /// What buying at a price costs against the mark.
    pub(super) fn overpaid(&self, bought: i128, price: Ticks) -> i128 {
        self.value(bought, price) - self.value(bought, self.mark)
    }
}

impl Exchange {
    pub fn limit_loss(&mut self, who: AccountId, limit: i128) {
        let meter = self.account_mut(who).meter.get_or_insert_default();
        (meter.limit, meter.low) = (limit.clamp(-1 << 120, 1 << 120), None);
    }

    pub fn anchor_loss_limits(&mut self) {
        for who in self.account_ids() {
            if let Some(meter @ Meter { low: None, .. }) = self.account(who).meter {
                let low = Some(self.judged(who, Pool::Cross).equity + self.figures(who).lost);
                self.account_mut(who).meter = Some(Meter { low, ..meter });
            }
        }
    }

    pub fn positions_of(&self, who: AccountId) -> Vec<MarketId> {
        self.account(who).wallet.positions(Pool::Cross)
    }

    /// What the next funding would cost so many lots.
    fn funding_due(&self, market: MarketId, lots: i128) -> i128 {
        ceil(lots * self.next_funding(market, None).1, MILLION).max(0)
    }

    fn unpaid_funding(&self, who: AccountId) -> i128 {
        let stakes = self.account(who).wallet.stakes.iter();
        stakes.map(|(id, it)| (-it.funding(self.market(*id))).max(0)).sum()
    }

    /// What an account's positions owe of funding so far and at the next, with these further samples.
    fn owes(&self, who: AccountId, samples: &BTreeMap<MarketId, i128>) -> i128 {
        let owes = |id: MarketId| {
            let (market, stake) = (self.market(id), self.stake(who, id));
            let (sign, (_, next, _)) =
                (stake.lots.signum(), self.next_funding(id, samples.get(&id).copied()));
            let so_far = sign * (market.funding_index - stake.funding_index);
            let next = (sign * next).max(0);
            pro_rata((so_far + next).max(0), stake.lots.abs(), MILLION)
        };
        self.positions_of(who).into_iter().map(owes).sum()
    }

    fn premiums(&self) -> BTreeMap<MarketId, i128> {
        self.market_ids()
            .into_iter()
            .filter_map(|id| Some((id, self.market(id).premium?)))
            .collect()
    }

    pub fn figures(&self, who: AccountId) -> Figures {
        let info = self.account_info(who).expect("a program has an account");
        let worth = self.worth(&info);
        let stakes =
            || self.account(who).wallet.stakes.iter().map(|(id, it)| (self.market(*id), it));
        Figures {
            cash: 0,
            collateral: info.collateral.0,
            equity: info.equity.0,
            initial_margin: info.initial_margin.0,
            withdrawable: info.withdrawable.0,
            worst: worth.worst.0,
            notional: worth.notional.0,
            exposure: stakes().map(|(market, it)| market.value(it.exposure(), market.mark)).sum(),
            lost: self.account(who).meter.map_or(0, |meter| meter.lost + self.unpaid_funding(who)),
            funding_due: self
                .account(who)
                .wallet
                .stakes
                .iter()
                .map(|(id, it)| self.funding_due(*id, it.lots))
                .sum(),
            largest: stakes().map(|(_, it)| it.lots.abs()).max().unwrap_or(0) as u64,
            orders: info.open_orders,
            markets: info.positions.len() as u16,
            sure: self.is_sure(&info).into(),
        }
    }

    pub fn total(&self, fills: &[Fill]) -> Totals {
        let mut totals = Totals::default();
        for fill in fills {
            let (bought, after) =
                (signed(fill.side, fill.lots.0.into()), i128::from(fill.position.0));
            let before = after - bought;
            let closed = if before * bought < 0 { before.abs().min(bought.abs()) } else { 0 };
            totals.lost +=
                (self.market(fill.market).overpaid(bought, fill.price) + fill.fee.0).max(0);
            totals.lots += fill.lots.0;
            totals.opened += fill.lots.0 - closed as u64;
            totals.doubted += fill.lots.0 * u64::from(!self.is_trusted(fill.market));
            totals.net += bought as i64;
        }
        totals
    }

    /// A party's meter as a deal would leave it.
    fn meter_after(&self, party: Party, deal: Deal) -> Option<Meter> {
        let mut meter = self.account(party.who).meter?;
        let (market, held) = (self.market(deal.market), self.stake(party.who, deal.market).lots);
        let bought = signed(party.side, deal.lots);
        meter.lost += (market.overpaid(bought, deal.price) + self.fee(party, deal)).max(0);
        let [before, after] = [held, held + bought].map(|lots| self.funding_due(deal.market, lots));
        meter.owed += (after - before).max(0);
        Some(meter)
    }

    pub(super) fn passes_loss_limit(&self, maker: Party, deal: Deal) -> bool {
        let meters = self.account(maker.who).meter.zip(self.meter_after(maker, deal));
        meters.is_some_and(|(was, is)| {
            let room = was.limit - was.lost - was.owed.max(self.unpaid_funding(maker.who));
            is.lost + is.owed - was.lost - was.owed > room.max(0)
        })
    }

    pub(super) fn meter_fill(&mut self, party: Party, deal: Deal) {
        self.account_mut(party.who).meter = self.meter_after(party, deal);
    }

    pub(super) fn meter_funding(&mut self, who: AccountId, collected: i128) {
        if let Some(meter) = &mut self.account_mut(who).meter {
            meter.lost -= collected.min(0);
            meter.owed += collected.min(0);
        }
    }

    pub(super) fn review_loss_limits(&mut self) {
        let mut round = self.account_ids();
        round.retain(|who| self.account(*who).meter.is_some());
        round.sort_by_key(|who| *who < self.review_cursor);
        let mut work = 0;
        for who in round.into_iter().take(REVIEWS_MAX) {
            if work < self.budget(REVIEW_WORK) {
                self.review_cursor = AccountId(who.0 + 1);
                work += self.positions_of(who).len() as u64;
                self.review(who);
            }
        }
    }

    fn review(&mut self, who: AccountId) {
        let owed = self.owes(who, &self.premiums());
        let (lost, equity) = (self.figures(who).lost, self.judged(who, Pool::Cross).equity);
        let meter = self.account_mut(who).meter.get_or_insert_default();
        if let Some(low) = meter.low.filter(|low| equity + lost < *low && lost < meter.limit) {
            let (left, is, was) = (meter.limit - lost, equity.max(0), (low - lost).max(1));
            meter.limit = lost + left - pro_rata(left, was - is, was);
        }
        meter.low = Some(meter.low.unwrap_or(i128::MAX).min(equity + lost));
        meter.owed = owed;
    }

    /// Gives the markets in which a position was left paying, for want of work or steps.
    pub(super) fn close_payers_past_limits(&mut self) -> Vec<MarketId> {
        let (mut work, mut crowded, taken) = (0, Vec::new(), self.premiums());
        for (&id, premium) in taken.iter().filter(|(_, premium)| **premium != 0) {
            for who in self.account_ids() {
                let is_past = |meter: Meter| meter.lost + self.owes(who, &taken) > meter.limit;
                if premium * self.stake(who, id).lots <= 0
                    || !self.account(who).meter.is_some_and(is_past)
                {
                    continue;
                }
                if self.market(id).premium.unwrap_or(0) * premium <= 0 {
                    break;
                }
                work += 1;
                if work > self.budget(PAYERS_MAX) || self.runs_out_closing(who, id) {
                    crowded.push(id);
                    break;
                }
            }
        }
        crowded
    }

    fn runs_out_closing(&mut self, who: AccountId, id: MarketId) -> bool {
        self.cancel_all(who, RemoveReason::LossLimit, |market| market == id);
        let (lots, first) = (self.stake(who, id).lots, self.events.len());
        let better = i128::from(self.market(id).mark.0) + lots.signum();
        self.close_some(who, id, lots.abs(), Ticks(better as u32));
        self.measure_premium(id);
        self.events[first..].iter().any(|(_, event)| {
            matches!(event, Event::Removed { reason: RemoveReason::WorkLimit, .. })
        })
    }
}
