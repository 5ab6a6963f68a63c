//! Matching one incoming order against the book, within a bound on its steps.

use crate::state::{Deal, Party, StakeId, StakeKey};
use crate::{Engine, Output};
use kestrel_book::{Front, Resting, Slot};
use kestrel_types::*;

/// The incoming side of a match.
pub(super) struct Taker {
    pub account: AccountId,
    pub stake: StakeId,
    pub market: MarketId,
    pub side: Side,
    pub limit: Ticks,
    pub lots: Lots,
    /// None for a liquidation, which pays no taker fee and need not afford its fills.
    pub order: Option<TakingOrder>,
    pub reduce_only: bool,
    /// Whether it is a liquidation that reads nothing of its own fills, so that they can be booked later.
    pub may_wait: bool,
}

#[derive(Clone, Copy)]
pub(super) struct TakingOrder {
    pub id: OrderId,
    pub client_id: ClientOrderId,
    pub tag: Option<OrderTag>,
    pub tif: TimeInForce,
    /// How many of its lots it does not trade.
    pub kept: Lots,
}

impl Taker {
    #[inline(always)]
    pub fn kept(&self) -> Lots {
        self.order.map_or(Lots::ZERO, |it| it.kept)
    }
}

#[derive(Default)]
pub(super) struct Matched {
    pub left: Lots,
    /// Why it stopped although the book may have had more.
    pub stop: Option<RemoveReason>,
    pub value: Atoms,
    pub steps: u32,
    /// The orders that it met, with dust and the work of pulls, and those of them that it left as they were.
    pub met: u32,
    pub passed: u32,
    last_passed: Option<Slot>,
}

impl Engine {
    pub(super) fn take_within(
        &mut self,
        taker: &Taker,
        steps_max: u32,
        out: &mut Output,
    ) -> Matched {
        self.scouts.books.note_taken(taker.market, taker.side, taker.lots);
        let mut matched = Matched { left: taker.lots, ..Matched::default() };
        while matched.left > taker.kept() && matched.stop.is_none() {
            if matched.last_passed.is_none() {
                self.take_by_bounds(taker, steps_max, &mut matched, out);
            }
            if matched.left == Lots::ZERO {
                break;
            }
            // An exit may rest before its entry has filled.
            if let Err(why) = self.taker_tradable(taker, matched.left)
                && (why != RemoveReason::Bracket
                    || matched.left < taker.lots
                    || self.next_to_meet(taker, None).is_some())
            {
                matched.stop = Some(why);
                break;
            }
            let Some(slot) = self.next_to_meet(taker, matched.last_passed) else {
                matched.stop = matched.last_passed.map(|_| RemoveReason::StalePrice);
                break;
            };
            if matched.steps == steps_max || !self.spend_work() {
                matched.stop = Some(RemoveReason::WorkLimit);
                break;
            }
            (matched.steps, matched.met) = (matched.steps + 1, matched.met + 1);
            self.expect_fills();
            self.meet(taker, slot, &mut matched, out);
        }
        if let Some(action) = &mut self.action {
            action.steps = action.steps.map(|it| it - u64::from(matched.steps));
            self.file_if_uncovered(taker.market, taker.side.opposite());
        }
        matched
    }

    /// An order that is to rest must cross nothing, so it removes the doomed ones last.
    #[inline(always)]
    fn next_to_meet(&mut self, taker: &Taker, passed: Option<Slot>) -> Option<Slot> {
        let Taker { market, side, limit, order, .. } = *taker;
        let rests = passed.is_none() && order.is_some_and(|it| !it.tif.is_immediate());
        if matches!(
            (self.front(market, side, limit), rests),
            (Front::Empty, _) | (Front::OnlyPassed, false)
        ) {
            return None;
        }
        let next = self.next_alive(market, side, limit, passed);
        if passed.is_some() && self.is_trusted(market) && !self.faces_takeover(taker) {
            // A price that is mistyped in another market must not send it deep into this book.
            return next
                .filter(|&it| self.market_row(market).is_near(side, self.books.get(it).price));
        }
        next.or_else(|| self.books.facing(market, side, limit).filter(|_| rests))
    }

    /// Whether the waterfall closes a failing pool. The fund takes what is left at the taker's
    /// limit, so any order within that is better than stopping.
    #[cold]
    fn faces_takeover(&self, taker: &Taker) -> bool {
        let owner = self.key_of(taker.stake).0;
        taker.order.is_none() && self.action.is_none() && !self.is_fund(owner)
    }

    /// How many of some lots an order's position and its bracket let it trade, and why it goes if that is none.
    #[inline]
    fn tradable(
        &self,
        (key, stake, id): (StakeKey, StakeId, Option<ClientOrderId>),
        side: Side,
        reduce_only: bool,
        lots: Lots,
    ) -> Result<Lots, RemoveReason> {
        let some = |lots, why_none| if lots == Lots::ZERO { Err(why_none) } else { Ok(lots) };
        let lots = match reduce_only {
            true => some(self.position(stake).closable(side).min(lots), RemoveReason::ReduceOnly)?,
            false => lots,
        };
        let open = id.and_then(|id| self.bound_on_exit(key, id));
        open.map_or(Ok(lots), |open| some(open.min(lots), RemoveReason::Bracket))
    }

    /// The same for a live order.
    #[inline(always)]
    pub(super) fn order_tradable(&self, order: &Resting, lots: Lots) -> Result<Lots, RemoveReason> {
        let name = ((order.account, order.market), StakeId(order.group), Some(order.client_id));
        self.tradable(name, order.side, order.flags.reduce_only(), lots)
    }

    #[inline(always)]
    fn taker_tradable(&self, taker: &Taker, left: Lots) -> Result<Lots, RemoveReason> {
        let name = ((taker.account, taker.market), taker.stake, taker.order.map(|it| it.client_id));
        // A liquidation is for no more than its position, which need not be loaded to tell.
        self.tradable(name, taker.side, taker.reduce_only && !taker.may_wait, left - taker.kept())
    }

    /// What a party may trade without a trusted mark: on a stale one, what shrinks its position.
    #[cold]
    pub(super) fn tradable_in_doubt(&self, stake: StakeId, side: Side) -> Lots {
        match self.trust(self.market_row(self.key_of(stake).1)) {
            Trust::Stale => self.position(stake).closable(side),
            _ => Lots::ZERO,
        }
    }

    /// Why an order that is still in the book is removed when it is met, whoever meets it.
    #[inline(always)]
    pub(super) fn why_dead(&self, order: &Resting) -> Option<RemoveReason> {
        self.doom_of(order).or(self.is_pull_due(order).then_some(RemoveReason::Protection))
    }

    /// One step: trades with a resting order, removes it, passes over it, or stops the taker.
    fn meet(&mut self, taker: &Taker, slot: Slot, matched: &mut Matched, out: &mut Output) {
        self.unbooked.counts.exact += 1;
        self.catch_up(taker.account);
        self.catch_up(self.books.owner(slot));
        let resting = self.books.get(slot);
        self.unbooked.met_exactly.extend(self.unbooked.is_lazy.then_some(resting.account));
        let tradable = self.order_tradable(&resting, resting.lots);
        let (offered, doom) = (tradable.unwrap_or_default(), self.why_dead(&resting));
        let is_dust = doom.is_some() || self.is_dust(taker.market, offered, resting.price);
        if is_dust {
            self.excuse_step(matched);
        }
        let is_own = self.controls.is_among(resting.account, self.controls.kin_of(taker.account));
        if let Some(reason) = doom.or(is_own.then_some(RemoveReason::SelfTrade)).or(tradable.err())
        {
            self.evict(slot, reason, out);
            if reason == RemoveReason::ReduceOnly {
                self.doom_dead_exits(&resting);
            }
            return;
        }
        let mut lots = self.taker_tradable(taker, matched.left).unwrap_or_default().min(offered);
        let is_trusted = self.is_trusted(taker.market);
        if !is_trusted {
            lots = lots.min(self.tradable_in_doubt(taker.stake, taker.side));
            if lots == Lots::ZERO {
                matched.stop = Some(RemoveReason::StalePrice);
                return;
            }
            lots = lots.min(self.tradable_in_doubt(StakeId(resting.group), resting.side));
        }
        let (maker, deal) = self.offer(slot, &resting, lots);
        let maker = Party { fee: self.makers_fee(resting.account, taker), ..maker };
        let fit = self.check_fit(&resting, &maker, &deal);
        let waits = fit == Err(RemoveReason::MarginShort)
            && is_trusted
            && self.waits_for_jump(&maker, &deal, open_change(&resting, &deal));
        match fit {
            Ok(()) => self.deal_with(taker, (slot, &resting), (&maker, &deal), matched, out),
            // A mark that may be wrong is no ground for taking an order from the book.
            Err(_) if !is_trusted || waits => {
                (matched.last_passed, matched.passed) = (Some(slot), matched.passed + 1);
                if !is_dust {
                    self.excuse_step(matched);
                }
            }
            // Such an order is undone at no cost, and passing over a doom's orders anew is not free.
            Err(reason) if taker.order.is_some_and(|it| it.tif == TimeInForce::FillOrKill) => {
                self.evict(slot, reason, out);
            }
            Err(reason) => {
                if self.remove_unfit(slot, (&maker, &deal), reason, out) {
                    self.discredit(&resting);
                }
            }
        }
    }

    /// A resting order's side of a fill of some lots.
    pub(super) fn offer(&self, slot: Slot, resting: &Resting, lots: Lots) -> (Party, Deal) {
        let fee = self.fee_rates(resting.account, resting.market).maker;
        (Party::maker(resting, self.extras_of(slot).tag, fee, lots), Deal::with(resting, lots))
    }

    /// Makers get no rebate where nobody pays a taker's fee.
    #[inline(always)]
    pub(super) fn makers_fee(&self, maker: AccountId, taker: &Taker) -> Ppm {
        let fee = self.fee_rates(maker, taker.market).maker;
        if taker.order.is_some() { fee } else { fee.max(Ppm(0)) }
    }

    /// Why a resting order cannot have a fill, if it cannot.
    #[inline(always)]
    pub(super) fn check_fit(
        &mut self,
        resting: &Resting,
        maker: &Party,
        deal: &Deal,
    ) -> Result<(), RemoveReason> {
        if deal.lots == Lots::ZERO {
            Err(RemoveReason::StalePrice)
        } else if !self.affords(maker, deal, open_change(resting, deal)) {
            Err(RemoveReason::MarginShort)
        } else if self.passes_loss_limit(resting.account, maker, deal) {
            Err(RemoveReason::LossLimit)
        } else if self.within_band(&resting.order()) != resting.price {
            Err(RemoveReason::PriceBand)
        } else {
            Ok(())
        }
    }

    /// A taker's side of a fill that leaves it so many lots.
    #[inline(always)]
    pub(super) fn party_of(&self, taker: &Taker, lots_left: Lots) -> Party {
        let (kind, fee) = match taker.order {
            Some(_) => (FillKind::Taker, self.fee_rates(taker.account, taker.market).taker),
            None => (FillKind::Liquidated, Ppm(0)),
        };
        Party {
            stake: taker.stake,
            side: taker.side,
            kind,
            fee,
            client_id: taker.order.map(|it| it.client_id),
            order_id: taker.order.map(|it| it.id),
            tag: taker.order.and_then(|it| it.tag),
            lots_left,
        }
    }

    /// Trades with a fit order, unless the taker cannot afford to.
    #[inline(always)]
    fn deal_with(
        &mut self,
        taker: &Taker,
        (slot, resting): (Slot, &Resting),
        (maker, deal): (&Party, &Deal),
        matched: &mut Matched,
        out: &mut Output,
    ) {
        let incoming = self.party_of(taker, matched.left - deal.lots);
        let still_open = if taker.reduce_only { 0 } else { incoming.lots_left.0 as i64 };
        if incoming.kind == FillKind::Taker && !self.affords(&incoming, deal, still_open) {
            matched.stop = Some(self.why_unaffordable(&incoming, deal, still_open));
            return;
        }
        match maker.lots_left {
            Lots::ZERO => self.remove_order(slot),
            left => self.shrink_by_fills(slot, left),
        }
        matched.value += self.trade(deal, maker, &incoming, out);
        matched.left = incoming.lots_left;
        if self.is_protected(resting.account) {
            matched.met += self.count_quote_fill(resting, deal, out);
        }
        if maker.lots_left > Lots::ZERO
            && let Err(why) = self.order_tradable(resting, maker.lots_left)
        {
            self.evict(slot, why, out);
        }
    }

    /// Dust does get into books: a scrap of a filled order, or the exits of a tiny position, which need
    /// no margin. It costs the taker no step, or enough of it would keep everyone from what is behind.
    #[cold]
    pub(super) fn excuse_step(&mut self, matched: &mut Matched) {
        if self.action.is_none() && self.common.block.work.take(self.common.block.work.dust) {
            matched.steps -= 1;
        }
    }

    /// Removes an order that no cancel named, and tells its owner why.
    pub(super) fn evict(&mut self, slot: Slot, reason: RemoveReason, out: &mut Output) {
        let order = &self.books.get(slot);
        match order.flags.is_nameless() {
            true => self.held.note_removed(order.id, reason),
            false => out.removed_live(order, reason),
        }
        self.withdraw_order(slot);
    }
}

/// What a resting order's fill does to its stake's open size.
#[inline(always)]
pub(super) fn open_change(resting: &Resting, deal: &Deal) -> i64 {
    if resting.flags.reduce_only() { 0 } else { -(deal.lots.0 as i64) }
}
