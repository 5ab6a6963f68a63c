//! The fund takes over what is left of a wave's pools. See `journal/waves.md`.
//!
//! No pool's takeovers depend on another's. So shards price and book them side by side, and this thread then only numbers
//! the trades and gives the fund its side. It also has the pools whose fills can do more than move a cross position.

use super::fund::sale_width;
use crate::state::*;
use crate::{Engine, HINT_DISTANCE, Output};
use kestrel_book::{Sharded, claim, prefetch};
use kestrel_types::*;
use smallvec::SmallVec;

/// Pricing and booking one takes about as long as so many operations.
const OPERATIONS_A_TAKEOVER: usize = 2;

/// All that one pool gives to the fund.
struct Priced {
    takeovers: SmallVec<[Takeover; 4]>,
    /// What the fund pays it.
    deficit: Atoms,
}

impl<S: Reads> Shard<'_, S> {
    /// `room` says how many lots the fund can take on a side of a market.
    fn price_takeovers(
        &self,
        pool: Pool,
        sought: Sought,
        room: impl Fn(MarketId, Side) -> Lots,
    ) -> Priced {
        let Case { due, mut judged, holdings } = self.case_of(pool);
        let mut priced = Priced { takeovers: SmallVec::new(), deficit: Atoms::ZERO };
        if due != Some(sought) {
            return priced;
        }
        priced.takeovers.reserve(holdings.len());
        for holding @ &Holding { stake, market, side, lots, .. } in &holdings {
            let (row, lots) =
                (self.common.market_row(market), lots.min(room(market, side.opposite())));
            let deal = Deal { market, price: row.mark, lots, taker_side: side };
            let at_mark = Takeover { stake, deal, fee: Atoms::ZERO, beyond: Atoms::ZERO };
            priced.takeovers.push(match sought {
                Sought::Bankrupts => at_mark,
                Sought::Failing if !judged.is_failing() && self.common.rules.stops_takeovers() => {
                    break;
                }
                Sought::Failing if lots == Lots::ZERO => at_mark,
                Sought::Failing => at_cushion(at_mark, holding, row, &mut judged),
            });
        }
        if sought == Sought::Bankrupts {
            priced.deficit = judged.at_marks.deficit();
        }
        priced
    }
}

/// Prices a failing pool's takeover, and brings the pool's totals up to date.
///
/// A doubted price that has kept a pool from failing also pays for the fund's sale, and for
/// nothing else. If it is wrong, the fund gets that much back as a deficit, at most.
fn at_cushion(
    at_mark: Takeover,
    holding: &Holding,
    market: &Market,
    pool: &mut Judged,
) -> Takeover {
    let (&Holding { side, lots: held, .. }, taken) = (holding, at_mark.deal.lots);
    let cushion = pool.at_marks.cushion(market, held, held);
    let sure = market.ticks_in(cushion, held);
    let at_best = || market.ticks_in(pool.at_best().cushion(market, held, held), held);
    let ticks =
        if pool.is_in_doubt() { sure.max(at_best().min(sale_width(market, side))) } else { sure };
    let [sure, price] = [sure, ticks].map(|it| market.through_mark(side, it));
    let value_at = |price| market.value(taken.0 as i64, price);
    let cushion = if taken == held { cushion } else { pool.at_marks.cushion(market, held, taken) };
    Takeover {
        deal: Deal { price, ..at_mark.deal },
        fee: holding.count_closed(market, &mut pool.at_marks, cushion, (taken, value_at(price))),
        beyond: value_at(Ticks(price.0.abs_diff(sure.0))),
        ..at_mark
    }
}

impl ShardMut<'_> {
    fn take_over_part(&mut self, sought: Sought, part: &mut WavePart, done: &mut Booked) {
        let pools = std::mem::take(&mut part.pools);
        for group in pools.chunks(HINT_DISTANCE) {
            expect_accounts(group.iter().map(|&it| (&*self.own, self.owner(it))));
            for &pool in group {
                let counts = self.take_over_if_plain(pool, sought, part, done);
                part.counts.push(counts);
            }
        }
    }

    /// Books the owner's side of a pool's takeovers. Gives how many there are, and how many events.
    fn take_over_if_plain(
        &mut self,
        pool: Pool,
        sought: Sought,
        WavePart { deals, told, insurance, .. }: &mut WavePart,
        done: &mut Booked,
    ) -> Option<[usize; 2]> {
        let account = self.owner(pool);
        if self.accounts[account].has_isolated_or_exits {
            return None;
        }
        let Priced { takeovers, deficit } =
            self.price_takeovers(pool, sought, |_, _| Lots(u64::MAX));
        let is_sure =
            |it: &Takeover| it.beyond == Atoms::ZERO && self.common.is_trusted(it.deal.market);
        if !takeovers.iter().all(is_sure) {
            return None;
        }
        let (first_event, mut fees) = (told.events.len(), Atoms::ZERO);
        for &Takeover { stake, deal, fee, .. } in &takeovers {
            let party = Party::forced(stake, deal.taker_side, FillKind::TakenOver);
            let loss = party.loss(&deal, self.common.market_row(deal.market));
            self.headroom(account).free_at_least -= loss;
            let leg = Leg { deal, trade: TradeSeq(0), lots_left: Lots::ZERO, event: 0 };
            self.book_fills(party, &[leg], 0, done);
            let before = told.events.len();
            told.events.extend(done.payments.pop().map(|it| it.1));
            told.events.extend(done.fills.pop().map(|it| (account, Event::Filled(it.1))));
            told.transfer(account, -fee, TransferReason::LiquidationFee(deal.market));
            deals.push((deal, (told.events.len() - before) as u8));
            fees += fee;
        }
        self.add_collateral(pool, deficit - fees);
        told.transfer(account, deficit, TransferReason::Insurance);
        *insurance += fees - deficit;
        Some([takeovers.len(), told.events.len() - first_event])
    }
}

impl Engine {
    /// Every fill must be booked.
    pub(super) fn take_over_wave(&mut self, wave: &Wave, out: &mut Output) {
        let &Wave { sought, ref pools, .. } = wave;
        if pools.is_empty() {
            return;
        }
        let _stage = kestrel_workers::path::stage("takeovers");
        let has_room = self.markets.iter().all(|it| it.has_room_for(Lots::ZERO));
        if !has_room || self.unbooked.ignores_bounds {
            return pools.iter().for_each(|&pool| self.take_over_pool(sought, pool, out));
        }
        let mut room = self.wave_room.take().unwrap_or_default();
        let WaveRoom { shards, fund } = &mut *room;
        self.take_over_in_shards(wave, shards, out);
        let _stage = kestrel_workers::path::stage("numbering");
        out.trades.reserve(shards.iter().map(|it| it.deals.len()).sum());
        out.events.reserve(shards.iter().map(|it| it.deals.len() + it.told.events.len()).sum());
        let mut parts = Sharded(
            shards
                .0
                .each_mut()
                .map(|it| (it.counts.drain(..), it.deals.drain(..), it.told.events.drain(..))),
        );
        for &pool in pools {
            let (counts, deals, events) = &mut parts[pool];
            let Some([takeovers, mut left]) = counts.next().expect("its shard has had it") else {
                self.book_funds_side(fund);
                self.take_over_pool(sought, pool, out);
                continue;
            };
            for (deal, count) in deals.take(takeovers) {
                let trade = self.note_trade(&deal, out);
                let party =
                    |stake| Party::forced(stake, deal.taker_side.opposite(), FillKind::Takeover);
                self.fill_fund(&deal, party, fund, out);
                left -= usize::from(count);
                (0..count).for_each(|_| out.events.push(numbered(events, trade)));
            }
            out.events.extend(events.take(left));
        }
        self.book_funds_side(fund);
        self.clear_exits(out);
        drop(parts);
        self.wave_room = Some(room);
    }

    fn take_over_in_shards(
        &mut self,
        wave: &Wave,
        parts: &mut Sharded<WavePart>,
        out: &mut Output,
    ) {
        wave.pools.iter().for_each(|&pool| parts[pool].pools.push(pool));
        let done_by = &mut self.unbooked.done_by;
        for (done, &fills) in done_by.iter_mut().zip(wave.positions.iter()) {
            done.boxes.stock(fills, &mut out.boxes);
        }
        let positions: usize = wave.positions.iter().sum();
        let tasks = self.shards.all_mut().iter_mut().zip(parts.iter_mut().zip(done_by.iter_mut()));
        self.workers.for_operations(OPERATIONS_A_TAKEOVER * positions).each(
            tasks,
            |(own, (part, done))| {
                Shard::new(own, &self.common).take_over_part(wave.sought, part, done)
            },
        );
        for (part, done) in parts.iter_mut().zip(done_by.iter_mut()) {
            done.count_in(&mut self.common);
            self.common.venue.funding -= std::mem::take(&mut done.funding);
            self.common.venue.insurance += std::mem::take(&mut part.insurance);
        }
    }

    /// Has the fund take over what is left of any one pool.
    pub(super) fn take_over_pool(&mut self, sought: Sought, pool: Pool, out: &mut Output) {
        let account = self.owner(pool);
        self.catch_up(account);
        let room = |market, side| self.room_in_fund(market, side);
        let Priced { takeovers, deficit } = self.shard(pool).price_takeovers(pool, sought, room);
        let is_told_apart = self.rules.tells_true_outcomes();
        let kind = if is_told_apart { FillKind::TakenOver } else { FillKind::Liquidated };
        for Takeover { stake, deal, fee, beyond } in takeovers {
            self.waterfall_counts.taken_over += 1;
            let own = self.fund_stake(deal.market);
            if deal.lots > Lots::ZERO {
                self.offset([(own, FillKind::Takeover), (stake, kind)], &deal, out);
            }
            self.hold(pool, beyond);
            self.add_collateral(pool, -fee);
            out.transfer(account, -fee, TransferReason::LiquidationFee(deal.market));
            self.venue.insurance += fee;
        }
        self.insure(pool, deficit, out);
        self.clear_exits(out);
    }
}

/// Takes a shard's next event, and gives it this trade if it is a fill.
#[inline(always)]
fn numbered(
    events: &mut std::vec::Drain<(AccountId, Event)>,
    trade: TradeSeq,
) -> (AccountId, Event) {
    events.as_slice().get(HINT_DISTANCE / 2).inspect(|it| prefetch(*it));
    if let Some((_, Event::Filled(later))) = events.as_slice().get(HINT_DISTANCE / 4) {
        claim(&later.trade);
    }
    let mut next = events.next().expect("it was counted");
    if let Event::Filled(fill) = &mut next.1 {
        fill.trade = trade;
    }
    next
}
