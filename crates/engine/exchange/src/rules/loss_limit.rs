//! A program's limit on what its account may lose against the marks.
//!
//! Resting orders fill and funding is paid between calls, where no program can refuse them. So the
//! exchange keeps the total, and does the refusing. What the program's own orders take is counted
//! too, but is the program's to judge.

use crate::limits::*;
use crate::math;
use crate::state::{
    BookingId, Common, Deal, Market, Meter, Party, Phase, Pool, Samples, ShardMut, Step,
};
use crate::{Engine, Output};
use kestrel_abi::Totals;
use kestrel_types::*;

/// What a fill loses. A gain makes no room for later losses, which others may have to bear.
fn loss(market: &Market, bought: i64, price: Ticks, fee: Atoms) -> Atoms {
    (market.value(bought, price) - market.value(bought, market.mark) + fee).max(Atoms::ZERO)
}

impl Common {
    /// The most that a resting order's fill can count towards a limit.
    pub(super) fn most_counted(&self, maker: &Party, deal: &Deal) -> Atoms {
        let (market, bought) = (self.market_row(deal.market), maker.bought(deal));
        // Whatever the position, no more funding than that of these lots alone can be added, but for rounding.
        let due = |lots| self.funding_due(deal.market, lots, None).0.abs();
        loss(market, bought, deal.price, maker.fee(deal, market))
            + Atoms(due(bought) + due(-bought) + 1)
    }

    /// Funding is unpaid only until the ledger's round is over.
    pub(super) fn may_owe_funding(&self) -> bool {
        self.venue.round.running.is_some() || self.venue.round.due.is_some()
    }
}

impl Engine {
    /// Sets the most that an account's running total of losses may come to, and starts the total if
    /// it has none.
    pub(crate) fn limit_loss(&mut self, account: AccountId, limit: Atoms) {
        let limit = limit.clamp(-LOSS_LIMIT_MAX, LOSS_LIMIT_MAX);
        self.set_meter(
            account,
            Meter { limit, low: None, ..self.meter(account).unwrap_or_default() },
        );
    }

    /// Notes the equity that the limits set in a slow block are meant for, before a mark can move.
    /// Call it when the seal commits, before taking the changes.
    pub(crate) fn anchor_loss_limits(&mut self) {
        let mut changed: Vec<AccountId> =
            self.shards.iter().flat_map(|it| &it.journal.meters).map(|it| it.0).collect();
        changed.dedup();
        for account in changed {
            if let Some(meter @ Meter { low: None, .. }) = self.meter(account) {
                self.set_meter(account, self.following_equity(account, meter));
            }
        }
    }

    fn following_equity(&self, account: AccountId, mut meter: Meter) -> Meter {
        let mut equity = self.standing(Pool::Cross(account)).equity;
        // What is taken from a limit is never given back, so no doubted price may take it.
        if self.rules.doubts_margins() {
            equity += self.doubt_seen(Pool::Cross(account)).gain;
        }
        meter.follow(equity, self.unpaid_funding(account), |left, is, was| {
            left - math::pro_rata(Atoms(left), Atoms(was - is), Atoms(was)).0
        });
        meter
    }

    /// The funding that an account's positions owe, and that has not left its collateral.
    fn unpaid_funding(&self, account: AccountId) -> Atoms {
        self.stake_ids(account).fold(Atoms::ZERO, |sum, stake| {
            let market = self.market_row(self.key_of(stake).1);
            sum - self.position(stake).funding(market).min(Atoms::ZERO)
        })
    }

    /// Cancels a paused program's orders, since nobody can leave it. That takes nothing of the block's
    /// budget, which must stand untouched at a boundary.
    pub fn pull_orders(&mut self, program: AccountId, out: &mut Output) {
        let work = self.block.work.clone();
        self.sweep_account(program, RemoveReason::CancelAll, out);
        self.block.work = work;
    }

    /// Adds up fills that were made at the present marks.
    pub(crate) fn total(&self, fills: &[Fill]) -> Totals {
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
        self.is_metered(account) && self.passes_limit_of(account, &{ *maker }, &{ *deal })
    }

    /// Takes the most that a resting order's fill can cost off a bound on what is left of its account's limit.
    /// False if that does not suffice. The bound holds for as long as that fill is the account's last booking.
    pub(super) fn set_loss_aside(
        &mut self,
        account: AccountId,
        maker: &Party,
        deal: &Deal,
    ) -> bool {
        if !self.unbooked.is_lazy || self.may_owe_funding() {
            return false;
        }
        let known = self.unbooked.loss_rooms.remove(&account);
        let room = match (self.last_booking(account), known) {
            (None, _) => self.shards[account].meters[&account].room(),
            (Some((last, Step::Make { .. })), Some((after, room))) if after == Some(last) => room,
            _ => return false,
        };
        let left = room - self.most_counted(maker, deal);
        let next = BookingId::new(self.unbooked.shards[account].list.len() as u32 + 1);
        self.unbooked.loss_rooms.insert(account, (next, left));
        left >= Atoms::ZERO
    }

    #[inline(never)]
    fn passes_limit_of(&self, account: AccountId, maker: &Party, deal: &Deal) -> bool {
        self.meter(account).is_some_and(|meter| {
            let value = self.market_row(deal.market).value(deal.lots.0 as i64, deal.price);
            let (lost, owed) = self.costs(
                self.position(maker.stake).lots,
                maker.side,
                deal,
                math::share(value, maker.fee),
            );
            // The last review may be long ago.
            let may_owe = lost + owed > Atoms::ZERO && self.may_owe_funding();
            let unpaid = if may_owe { self.unpaid_funding(account) } else { Atoms::ZERO };
            lost + owed > Meter { owed: meter.owed.max(unpaid), ..meter }.room().max(Atoms::ZERO)
        })
    }

    /// Brings the next few limits up to their accounts' equity, and to the funding that is coming.
    pub(super) fn review_loss_limits(&mut self) {
        let cursor = self.venue.for_programs.review_cursor;
        let round: Vec<AccountId> = self.metered_from(cursor).take(CLOSE_REVIEWS).collect();
        for account in round {
            if self.block.work.is_spent(Phase::Reviews) {
                break;
            }
            self.venue.for_programs.review_cursor = AccountId(account.0 + 1);
            let positions = self.review(account);
            self.block.work.spend(Phase::Reviews, positions);
        }
    }

    /// Gives the number of positions.
    fn review(&mut self, account: AccountId) -> u32 {
        let (mut owed, mut count) = (Atoms::ZERO, 0);
        self.prefetch_stakes(self.stake_ids(account));
        for stake in self.stake_ids(account).filter(|&id| self.position(id).lots != 0) {
            let (id, position) = (self.key_of(stake).1, self.position(stake));
            owed += self.owed_after_funding(id, position, self.premium(id));
            count += 1;
        }
        let meter =
            self.following_equity(account, Meter { owed, ..self.shards[account].meters[&account] });
        self.set_meter(account, Meter { is_past: false, ..meter });
        count
    }

    /// A position pays funding only while its book is through the mark in its favour. So one that
    /// cannot afford to is closed into that book, at a gain, before the close samples the premiums.
    /// Gives the markets in which one was left paying, for want of work or steps.
    ///
    /// Only positions that a premium charges take work, and that closes them. So nothing that merely
    /// stands can hide a payer, or keep a market's premium from counting.
    pub(super) fn close_payers_past_limits(&mut self, out: &mut Output) -> Vec<MarketId> {
        if self.shards.iter().all(|it| it.meters.is_empty()) {
            return Vec::new();
        }
        let samples = &Samples(self.market_ids().map(|id| self.premium(id)).collect());
        self.find_payers_past_limits(samples);
        let mut crowded = Vec::new();
        for id in self.market_ids() {
            let mut from = AccountId(0);
            while let Some(account) = self.next_payer(id, from, samples) {
                if !self.block.work.take(Phase::Payers) || self.runs_out_closing(account, id, out) {
                    crowded.push(id);
                    break;
                }
                from = AccountId(account.0 + 1);
            }
        }
        crowded
    }

    /// The next account past its limit that a market's premium would charge.
    fn next_payer(
        &mut self,
        id: MarketId,
        from: AccountId,
        samples: &Samples,
    ) -> Option<AccountId> {
        let sign = samples.of(id).map(i64::signum).filter(|sign| *sign != 0)?;
        self.refile_payers(samples);
        while let Some(account) = self.payers.next_past(id, sign, from)
            && self.premium(id).map(i64::signum) == Some(sign)
        {
            // It may have been found so at an earlier close, when more was due.
            if self.is_past_limit(account, samples) {
                return Some(account);
            }
        }
        None
    }

    /// Closes what the book takes of a position, and says whether that ran out of steps.
    fn runs_out_closing(&mut self, account: AccountId, id: MarketId, out: &mut Output) -> bool {
        let stake = self.stake_id(account, id);
        // The position may have offset them.
        self.sweep_stake(stake, RemoveReason::LossLimit, out);
        let (position, first) = (self.position(stake), out.events.len());
        let better =
            self.market_row(id).mark.0.saturating_add_signed(position.lots.signum() as i32);
        self.close_some(stake, position.size(), Ticks(better), out);
        self.measure_premium_again(id, out);
        out.events[first..].iter().any(|(_, event)| {
            matches!(event, Event::Removed { reason: RemoveReason::WorkLimit, .. })
        })
    }
}

impl Common {
    /// What a fill loses at once, and what it adds to the next funding.
    #[inline(never)]
    pub(super) fn costs(&self, held: i64, side: Side, deal: &Deal, fee: Atoms) -> (Atoms, Atoms) {
        let (market, bought) =
            (self.market_row(deal.market), math::sign(side) * deal.lots.0 as i64);
        let due_on = |lots| self.funding_due(deal.market, lots, None);
        let due = due_on(held + bought) - due_on(held);
        (loss(market, bought, deal.price, fee), due.max(Atoms::ZERO))
    }
}

impl ShardMut<'_> {
    /// Counts some [`Common::costs`].
    #[inline(never)]
    pub(super) fn add_losses(&mut self, account: AccountId, (lost, owed): (Atoms, Atoms)) {
        if let Some(meter) = self.meter(account) {
            self.set_meter(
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
            self.set_meter(account, Meter { lost, owed, ..meter });
        }
    }
}
