//! One trade between two accounts: whether a party can afford it, and what it does to both.
//!
//! Whatever the doubt, no fill takes a pool's equity at the worst below its backstop margin, or
//! further below. So no run of fills with a friend adds to what the fund may have to pay.

use crate::math;
use crate::state::{Deal, Effect, Party, Pool, Reach, ShardMut, StakeId};
use crate::{Engine, Output};
use kestrel_book::{append, claim_appends};
use kestrel_types::*;

/// Whether a check takes off the loss in doubt.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Doubts {
    Counted,
    Ignored,
    /// Doubted positions count at the best prices seen, as they do for a liquidation.
    Favoured,
}

impl Engine {
    /// Whether a party can afford a deal, after which its open size differs by `open`.
    #[inline(always)]
    pub(super) fn affords(&mut self, party: &Party, deal: &Deal, open: i64) -> bool {
        self.affords_with(Doubts::Counted, party, deal, open)
    }

    /// Whether the market's limits, and the firm's, would let the deal add to a position.
    #[inline(always)]
    pub(super) fn has_room_to_open(&self, party: &Party, deal: &Deal) -> bool {
        let market = self.market_row(deal.market);
        let size = (self.position(party.stake).lots + party.bought(deal)).abs();
        market.allows(size)
            && self.controls.firm_allows_position(self.key_of(party.stake).0, market, || size)
            // Open interest rises only with a fill that opens for both parties.
            && (party.kind != FillKind::Taker || market.has_room_for(deal.lots))
    }

    #[inline(always)]
    fn more_margin(&self, party: &Party, deal: &Deal, open: i64) -> Atoms {
        let (before, bought) = (self.reach_of(party.stake), party.bought(deal));
        let after = Reach { sides: [before.sides[0] + bought, before.sides[1] - bought], ..before };
        let market = self.market_row(deal.market);
        before.more_initial(market, before.exposure(), after.exposure_with(party.side, open))
    }

    #[cold]
    pub(super) fn why_unaffordable(
        &mut self,
        party: &Party,
        deal: &Deal,
        open: i64,
    ) -> RemoveReason {
        match self.affords_with(Doubts::Favoured, party, deal, open) {
            true => RemoveReason::StalePrice,
            false => RemoveReason::MarginShort,
        }
    }

    fn affords_with(&mut self, doubts: Doubts, party: &Party, deal: &Deal, open: i64) -> bool {
        let shrinks = deal.lots <= self.position(party.stake).closable(party.side);
        if !(shrinks || self.has_room_to_open(party, deal) && self.family_has_room(party, deal)) {
            return false;
        }
        let (market, bought) = (self.market_row(deal.market), party.bought(deal));
        let (loss, fee) = (party.loss(deal, market), party.fee(deal, market));
        let margin = self.more_margin(party, deal, open);
        let pool = self.pool_of(party.stake);
        let doubt = self.shard_mut(pool).doubt_if(doubts, pool);
        if !self.owed.is_empty() && !self.spares_what_is_owed(party, deal, margin, doubt) {
            return false;
        }
        if self.has_free(pool, margin + loss + fee + doubt) {
            return true;
        }
        if !shrinks && party.is_resting() {
            // Near the mark, doubt takes no order from the book while the fund is safe from it.
            return self.stays_isolated_and_sound(party, bought, loss + fee + doubt)
                || doubt > Atoms::ZERO
                    && self.market_row(deal.market).is_near(party.side, deal.price)
                    && self.has_free(pool, margin + loss + fee)
                    && self.keeps_backstop(party, deal, loss + fee + doubt);
        }
        if !shrinks {
            let most = self.margin_of(party.stake, deal.lots + party.lots_left) + loss + fee;
            return self.can_back(party.stake, margin + loss + fee, most, doubts);
        }
        let (held, cost) = (self.position(party.stake).size(), loss + fee);
        if doubt > Atoms::ZERO
            && self.is_held_to_spread(party, deal)
            && self.gives_too_much_away(party, deal, doubt)
        {
            return false;
        }
        let seen = if doubt > Atoms::ZERO { doubt.min(self.loss_seen(pool)) } else { doubt };
        let is_cheap = cost <= self.market_row(deal.market).backstop_freed(held, deal.lots);
        if party.is_resting() && is_cheap && self.has_free(pool, margin + cost + seen) {
            return true;
        }
        let standing = self.solvency(pool);
        // A doubted position may yet save a pool in deficit, but not once it is closed.
        let may_recover = || self.is_trusted(deal.market) && !self.judge(pool).is_bankrupt();
        cost <= standing.allowance([doubt, seen], self.market_row(deal.market), held, deal.lots)
            && (standing.equity >= seen || may_recover())
    }

    /// Whether a close costs more than a small spread, and more than its pool has beyond what may be
    /// `others`' money. The owner may know that the pool is lost, and be trading with a friend.
    #[cold]
    pub(super) fn gives_too_much_away(
        &mut self,
        party: &Party,
        deal: &Deal,
        others: Atoms,
    ) -> bool {
        let market = self.market_row(deal.market);
        let (loss, fee) = (party.loss(deal, market), party.fee(deal, market));
        loss + fee > (fee + market.spread_in_doubt(deal.lots)).max(Atoms::ZERO)
            && loss + fee > self.solvency(self.pool_of(party.stake)).equity - others
    }

    /// Whether that counts against a pool in doubt. Nobody chose the moment at which an older trigger fires.
    #[cold]
    fn is_held_to_spread(&self, party: &Party, deal: &Deal) -> bool {
        let is_exempt = self.block.is_firing_older && party.kind == FillKind::Taker;
        self.rules.shares_debt() && !is_exempt && self.is_trusted(deal.market)
    }

    /// Whether a fill that needs so much more margin neither risks nor gives away what its account owes.
    #[cold]
    fn spares_what_is_owed(
        &mut self,
        party: &Party,
        deal: &Deal,
        margin: Atoms,
        doubt: Atoms,
    ) -> bool {
        let owed = self.owed(self.key_of(party.stake).0);
        if owed == Atoms::ZERO {
            return true;
        }
        if deal.lots <= self.position(party.stake).closable(party.side) {
            return !self.gives_too_much_away(party, deal, doubt + owed);
        }
        let market = self.market_row(deal.market);
        let cost = party.loss(deal, market) + party.fee(deal, market);
        self.has_free(self.pool_of(party.stake), margin + cost + doubt + owed)
    }

    /// Whether a resting order lacks margin only for a doubt that may be a mistyped price.
    #[cold]
    pub(super) fn waits_for_jump(&mut self, maker: &Party, deal: &Deal, open: i64) -> bool {
        let rule = self.trust_rule();
        self.is_any_jumping()
            && self.doubted_positions(self.pool_of(maker.stake)).any(|it| rule.is_brief(it.1))
            && self.affords_with(Doubts::Favoured, maker, deal, open)
    }

    /// Whether a fill that costs so much leaves a pool its backstop margin.
    fn keeps_backstop(&mut self, party: &Party, deal: &Deal, cost: Atoms) -> bool {
        let pool = self.solvency(self.pool_of(party.stake));
        let (market, held) = (self.market_row(deal.market), self.position(party.stake).lots);
        let [before, after] =
            [held, held + party.bought(deal)].map(|it| market.backstop_of(Lots(it.unsigned_abs())));
        pool.equity - cost >= pool.backstop - before + after
    }

    /// A resting order's fill takes nothing from the cross pool, so maintenance margin is enough.
    fn stays_isolated_and_sound(&self, party: &Party, bought: i64, cost: Atoms) -> bool {
        self.is_isolated(party.stake) && {
            let market = self.market_row(self.key_of(party.stake).1);
            let value = market.value((self.position(party.stake).lots + bought).abs(), market.mark);
            let equity = self.standing(Pool::Isolated(party.stake)).equity;
            equity - cost >= math::share(value, market.terms().maintenance)
        }
    }

    /// Settles a deal, and returns its value.
    pub(super) fn trade(
        &mut self,
        deal: &Deal,
        maker: &Party,
        taker: &Party,
        out: &mut Output,
    ) -> Atoms {
        self.note_trade(deal, out);
        self.fill(deal, maker, out);
        self.fill(deal, taker, out);
        self.market_row(deal.market).value(deal.lots.0 as i64, deal.price)
    }

    #[inline(always)]
    pub(super) fn note_trade(&mut self, deal: &Deal, out: &mut Output) -> TradeSeq {
        let Deal { market, price, lots, taker_side } = *deal;
        if !self.unbooked.is_lazy {
            self.journal.trades.push(market);
        }
        claim_appends(&out.trades, 1);
        let row = self.market_mut(market);
        row.last_trade.0 += 1;
        out.trades.push(Trade { market, seq: row.last_trade, price, lots, taker_side });
        row.last_trade
    }

    /// `closable` is how much of its position the party could close before the deal.
    #[inline(always)]
    pub(super) fn note_if_ending(&mut self, party: &Party, deal: &Deal, closable: Lots) {
        if (Lots(1)..=deal.lots).contains(&closable) {
            self.ended.push((party.stake, party.side));
        }
    }

    /// Notes a fill for the reads of later calls.
    #[inline(always)]
    pub(super) fn note_fill(&mut self, account: AccountId, party: &Party, deal: &Deal, fee: Atoms) {
        if self.action.is_some() {
            let (Deal { market, price, lots, .. }, side) = (*deal, party.side);
            append(
                &mut self.journal.effects,
                (account, Effect::Fill { market, side, price, lots, fee }),
            );
        }
    }

    pub(super) fn fill(&mut self, deal: &Deal, party: &Party, out: &mut Output) {
        let fee = party.fee(deal, self.market_row(deal.market));
        let Deal { market, price, lots, .. } = *deal;
        let Party { stake, side, .. } = *party;
        self.shard_mut(stake).count_due_funding(stake);
        let (account, mut position) = (self.key_of(stake).0, *self.position(stake));
        let grows = lots > position.closable(side);
        let ends = (Lots(1)..=lots).contains(&position.closable(side));
        self.note_if_ending(party, deal, position.closable(side));
        let proceeds = position.fill(self.market_row(market), side, price, lots);
        let held = self.position(stake).lots;
        if self.is_metered(account) {
            let costs = self.costs(held, side, deal, fee);
            self.shard_mut(account).add_losses(account, costs);
        }
        self.shard_mut(account).count_in_brackets((account, market), party, lots, &position);
        self.set_position(stake, position);
        let pool = self.pool_of(stake);
        self.add_collateral(pool, proceeds.funding + proceeds.realised - fee);
        self.venue.funding -= proceeds.funding;
        self.venue.fees += fee;
        self.note_fill(account, party, deal, fee);
        if position.isolated {
            let (margin, loss) =
                (self.margin_of(stake, lots), party.loss(deal, self.market_row(market)));
            let mut most = margin + loss.max(Atoms::ZERO) + fee.max(Atoms::ZERO);
            if grows && !party.is_resting() {
                most -= self.back_fill(stake, margin + loss + fee);
            }
            self.shard_mut(stake).keep_for_fill(
                party,
                most,
                (!grows).then_some((lots, loss + fee)),
            );
            if ends {
                self.forget_absorbed(stake);
            }
        }
        if proceeds.funding != Atoms::ZERO {
            out.transfer(account, proceeds.funding, self.funding_paid(market, held));
        }
        let trade = self.market_row(market).last_trade;
        out.filled(account, party.fill(deal, trade, [fee, proceeds.realised], position.lots));
    }

    /// Closes two opposite positions against each other, without fees.
    pub(super) fn offset(
        &mut self,
        [first, second]: [(StakeId, FillKind); 2],
        deal: &Deal,
        out: &mut Output,
    ) {
        let lots = deal.lots;
        let party = |(stake, kind): (StakeId, FillKind)| {
            let position = self.position(stake);
            let lots_left = if kind.is_liquidation() { position.size() - lots } else { Lots::ZERO };
            Party { lots_left, ..Party::forced(stake, position.closing_side(), kind) }
        };
        let (first, second) = (party(first), party(second));
        // In a takeover the first party has no position to close.
        let first = Party { side: second.side.opposite(), ..first };
        self.trade(deal, &first, &second, out);
    }
}

impl ShardMut<'_> {
    #[inline(always)]
    pub(super) fn doubt_if(&mut self, doubts: Doubts, pool: Pool) -> Atoms {
        match doubts {
            Doubts::Counted => self.loss_in_doubt(pool),
            Doubts::Favoured if self.common.has_rival_prices() => -self.free_in_doubt(pool),
            Doubts::Ignored | Doubts::Favoured => Atoms::ZERO,
        }
    }
}
