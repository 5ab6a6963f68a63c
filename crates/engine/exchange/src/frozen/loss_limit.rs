//! A program's limit on what its account may lose against the marks.
//!
//! Resting orders fill and funding is paid between calls, where no program can refuse them. So the
//! exchange keeps the total, and does the refusing. What the program's own orders take is counted
//! too, but is the program's to judge.

use super::Frozen;
use super::trade::{Deal, Party};
use crate::Output;
use crate::frozen::limits::*;
use crate::math;
use crate::state::{Market, Meter, Pool};
use kestrel_abi::Totals;
use kestrel_types::*;

/// What a fill loses. A gain makes no room for later losses, which others may have to bear.
fn loss(market: &Market, bought: i64, price: Ticks, fee: Atoms) -> Atoms {
    (market.value(bought, price) - market.value(bought, market.mark) + fee).max(Atoms::ZERO)
}

impl Frozen {
    /// Sets the most that an account's running total of losses may come to, and starts the total if
    /// it has none.
    pub fn limit_loss(&mut self, account: AccountId, limit: Atoms) {
        let limit = limit.clamp(-LOSS_LIMIT_MAX, LOSS_LIMIT_MAX);
        self.0.set_meter(
            account,
            Meter { limit, low: None, ..self.meter(account).unwrap_or_default() },
        );
    }

    /// Notes the equity that the limits set in a slow block are meant for, before a mark can move.
    /// Call it when the seal commits, before taking the changes.
    pub fn anchor_loss_limits(&mut self) {
        let changed: Vec<AccountId> =
            self.shards.iter().flat_map(|it| &it.journal.meters).map(|it| it.0).collect();
        for account in changed {
            if let Some(meter @ Meter { low: None, .. }) = self.meter(account) {
                self.0.set_meter(account, self.following_equity(account, meter));
            }
        }
    }

    fn following_equity(&self, account: AccountId, mut meter: Meter) -> Meter {
        let unpaid = self.stake_ids(account).fold(Atoms::ZERO, |sum, stake| {
            let market = self.market_row(self.key_of(stake).1);
            sum - self.position(stake).funding(market).min(Atoms::ZERO)
        });
        meter.follow(self.standing(Pool::Cross(account)).equity, unpaid, |left, is, was| {
            left.checked_mul(is).map_or_else(|| left / was * is, |it| it / was)
        });
        meter
    }

    /// Adds up fills that were made at the present marks.
    pub fn total(&self, fills: &[Fill]) -> Totals {
        let mut totals = Totals::default();
        for fill in fills {
            let (sign, lots) = (math::sign(fill.side), fill.lots.0);
            let bought = sign * lots as i64;
            totals.lost += loss(self.market_row(fill.market), bought, fill.price, fill.fee).0;
            totals.lots += lots;
            totals.opened += lots.min((sign * fill.position.0).max(0) as u64);
            totals.doubted += if self.is_trusted(fill.market) { 0 } else { lots };
            totals.net += bought;
        }
        totals
    }

    /// Whether a resting order's fill would take its account past its limit.
    #[inline(always)]
    pub(super) fn passes_loss_limit(&self, account: AccountId, maker: &Party, deal: &Deal) -> bool {
        self.meter(account).is_some_and(|meter| {
            let value = self.market_row(deal.market).value(deal.lots.0 as i64, deal.price);
            let (lost, owed) = self.costs(maker, deal, math::share(value, maker.fee));
            lost + owed > meter.room().max(Atoms::ZERO)
        })
    }

    /// Counts a fill. Call it before the position changes.
    #[inline(always)]
    pub(super) fn meter_fill(
        &mut self,
        account: AccountId,
        party: &Party,
        deal: &Deal,
        fee: Atoms,
    ) {
        if let Some(meter) = self.meter(account) {
            let (lost, owed) = self.costs(party, deal, fee);
            self.0.set_meter(
                account,
                Meter { lost: meter.lost + lost, owed: meter.owed + owed, ..meter },
            );
        }
    }

    /// Counts funding that moves out of an account's collateral, when `amount` is negative.
    #[inline(always)]
    pub(super) fn meter_funding(&mut self, account: AccountId, amount: Atoms) {
        if amount < Atoms::ZERO
            && let Some(meter) = self.meter(account)
        {
            let (lost, owed) = (meter.lost - amount, meter.owed + amount);
            self.0.set_meter(account, Meter { lost, owed, ..meter });
        }
    }

    /// What a fill loses at once, and what it adds to the next funding.
    fn costs(&self, party: &Party, deal: &Deal, fee: Atoms) -> (Atoms, Atoms) {
        let (market, held) = (self.market_row(deal.market), self.position(party.stake).lots);
        let bought = math::sign(party.side) * deal.lots.0 as i64;
        let due = self.funding_due(deal.market, held + bought, None)
            - self.funding_due(deal.market, held, None);
        (loss(market, bought, deal.price, fee), due.max(Atoms::ZERO))
    }

    /// Finds which of the next few accounts are past their limit.
    pub(super) fn review_loss_limits(&mut self) {
        let (cursor, mut work) = (self.venue.for_programs.review_cursor, 0);
        let round: Vec<AccountId> = self.metered_from(cursor).take(CLOSE_REVIEWS).collect();
        for account in round {
            if work >= CLOSE_REVIEW_WORK {
                break;
            }
            self.venue.for_programs.review_cursor = AccountId(account.0 + 1);
            work += self.review(account);
        }
    }

    /// Gives the number of positions.
    fn review(&mut self, account: AccountId) -> u64 {
        let (mut owed, mut count) = (Atoms::ZERO, 0);
        for stake in self.stake_ids(account).filter(|&id| self.position(id).lots != 0) {
            let (id, position) = (self.key_of(stake).1, self.position(stake));
            let market = self.market_row(id);
            owed += self.funding_due(id, position.lots, self.premium(id))
                - position.funding(market).min(Atoms::ZERO);
            count += 1;
        }
        let meter =
            self.following_equity(account, Meter { owed, ..self.shards[account].meters[&account] });
        self.0.set_meter(account, Meter { is_past: meter.room() < Atoms::ZERO, ..meter });
        count
    }

    /// A position pays funding only while its book is through the mark in its favour. So one that
    /// cannot afford to is closed into that book, at a gain, before the close samples the premiums.
    /// Gives the markets in which one was left paying, for want of work or steps.
    ///
    /// Only positions that a premium charges take work, and that closes them. So nothing that merely
    /// stands can hide a payer, or keep a market's premium from counting.
    pub(super) fn close_payers_past_limits(&mut self, out: &mut Output) -> Vec<MarketId> {
        let (mut work, mut crowded) = (0, Vec::new());
        for id in self.market_ids() {
            let mut from = AccountId(0);
            while let Some(account) = self.next_payer(id, from) {
                work += 1;
                if work > CLOSE_PAYERS || self.runs_out_closing(account, id, out) {
                    crowded.push(id);
                    break;
                }
                from = AccountId(account.0 + 1);
            }
        }
        crowded
    }

    /// The next account past its limit that a market's premium would charge.
    fn next_payer(&self, id: MarketId, from: AccountId) -> Option<AccountId> {
        let first = self.shards.least(|it| it.past_limits.range((id, -1, AccountId(0))..).next());
        first.filter(|it| it.0 == id)?;
        let sign = self.premium(id)?.signum();
        let payers = (id, sign, from)..=(id, sign, AccountId(u32::MAX));
        self.shards.least(|it| it.past_limits.range(payers.clone()).next()).map(|it| it.2)
    }

    /// Closes what the book takes of a position, and says whether that ran out of steps.
    fn runs_out_closing(&mut self, account: AccountId, id: MarketId, out: &mut Output) -> bool {
        let (meter, stake) = (self.shards[account].meters[&account], self.stake_id(account, id));
        if meter.room() >= Atoms::ZERO {
            // The limit has risen since the review.
            self.0.set_meter(account, Meter { is_past: false, ..meter });
            return false;
        }
        // The position may have offset them.
        self.sweep_stake(stake, RemoveReason::LossLimit, out);
        let (position, first) = (self.position(stake), out.events.len());
        let better =
            self.market_row(id).mark.0.saturating_add_signed(position.lots.signum() as i32);
        self.close_some(stake, position.size(), Ticks(better), out);
        out.events[first..].iter().any(|(_, event)| {
            matches!(event, Event::Removed { reason: RemoveReason::WorkLimit, .. })
        })
    }
}
