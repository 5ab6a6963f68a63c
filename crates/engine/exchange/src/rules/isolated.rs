//! An isolated stake takes from its account's cross pool when an order comes in, and never later.
//! What it takes for an order that rests or is held is only borrowed, and goes back if that does not
//! fill. So the cross pool pays for none of its losses.

use super::trade::Doubts;
use crate::limits::BACKED_ORDERS;
use crate::math;
use crate::state::{Effect, Party, Pool, StakeId, counted_lots};
use crate::state::{Reads, Shard, ShardMut};
use kestrel_book::{Books, Resting};
use kestrel_types::*;

impl<S: Reads> Shard<'_, S> {
    /// The initial margin of some lots alone.
    pub(crate) fn margin_of(&self, stake: StakeId, lots: Lots) -> Atoms {
        let market = self.common.market_row(self.stakes.key(stake).1);
        self.stakes.reach(stake).initial(market, lots.0 as i64)
    }

    fn maker_fee_on(&self, market: MarketId, lots: i64) -> Atoms {
        let market = self.common.market_row(market);
        math::share(market.value(lots, market.mark), market.terms().maker_fee.max(Ppm(0)))
    }

    /// What an order that counts for margin would lose against the mark.
    fn cost_of_resting(&self, order: &Resting) -> Atoms {
        let market = self.common.market_row(order.market);
        let bought = math::sign(order.side) * counted_lots(order);
        (market.value(bought, order.price) - market.value(bought, market.mark)).max(Atoms::ZERO)
    }

    /// What a stake's resting orders need, beyond its position's initial margin.
    fn need_of_orders(&self, id: StakeId) -> Atoms {
        let (stake, market) = (self.slot(id).stake, self.stakes.key(id).1);
        let row = self.common.market_row(market);
        let margin = stake.initial(row) - self.margin_of(id, stake.position.size());
        let is_through = |books: &Books, side: Side| {
            let best = books.crossed(market, side.opposite(), row.mark);
            stake.open[side as usize] > 0 && best.is_some_and(|price| price != row.mark)
        };
        let newest = self.stakes.orders(id).last();
        let may_cost =
            self.books.is_none_or(|it| is_through(it, Side::Buy) || is_through(it, Side::Sell));
        let newest = newest.filter(|_| may_cost);
        let orders = std::iter::successors(newest, |&slot| self.orders.previous_in_group(slot));
        let orders = orders.take(BACKED_ORDERS).map(|slot| self.orders.get(slot));
        let alive = orders.filter(|order| self.doom_of(order).is_none());
        let costs: Atoms = alive.map(|order| self.cost_of_resting(&order)).sum();
        margin + self.maker_fee_on(market, stake.open[0] + stake.open[1]) + costs
    }

    /// What a stake has borrowed beyond its orders' need, if anything, and that need.
    fn spare_and_need(&self, stake: StakeId) -> Option<[Atoms; 2]> {
        let borrowed = *self.borrowed.get(&self.stakes.key(stake))?;
        let need = self.need_of_orders(stake);
        (borrowed > need).then(|| [borrowed - need, need])
    }
}

impl ShardMut<'_> {
    /// Whether a stake could take what it lacks, up to `most`, for something that lowers its free
    /// margin by `cost`.
    #[cold]
    pub(crate) fn can_back(
        &mut self,
        stake: StakeId,
        cost: Atoms,
        most: Atoms,
        doubts: Doubts,
    ) -> bool {
        self.stakes.is_isolated(stake) && {
            let standing = self.standing(Pool::Isolated(stake));
            let amount = (cost - standing.free()).min(most);
            !standing.is_below_maintenance() && self.spared(stake, amount, doubts) >= amount
        }
    }

    /// How much of an amount a stake's cross pool can give.
    fn spared(&mut self, stake: StakeId, amount: Atoms, doubts: Doubts) -> Atoms {
        let account = self.stakes.key(stake).0;
        let cross = Pool::Cross(account);
        let (amount, doubt) = (amount.min(self.collateral(cross)), self.doubt_if(doubts, cross));
        (self.free_up_to(account, amount + doubt) - doubt).max(Atoms::ZERO)
    }

    /// Borrows for an order that has just come to rest, or been held.
    #[cold]
    pub(crate) fn borrow_for(&mut self, order: &Resting) {
        let (stake, key) = (StakeId(order.group), (order.account, order.market));
        let (standing, is_held) = (self.standing(Pool::Isolated(stake)), order.flags.is_held());
        let may_borrow = !is_held || self.common.rules.backs_held_orders();
        if !may_borrow || counted_lots(order) == 0 || standing.is_below_maintenance() {
            return;
        }
        let of_position = self.margin_of(stake, self.position(stake).size());
        let (need, own) = if is_held {
            // Its price is only a limit, and each fill takes what it costs.
            let (reach, market) = (self.stakes.reach(stake), self.common.market_row(order.market));
            let without = reach.exposure_with(order.side, -counted_lots(order));
            (standing.initial - of_position, reach.more_initial(market, without, reach.exposure()))
        } else {
            let fee = self.maker_fee_on(order.market, counted_lots(order));
            let own = self.margin_of(stake, order.lots) + fee + self.cost_of_resting(order);
            (self.need_of_orders(stake), own)
        };
        let lack = of_position + need - standing.equity;
        let borrowed = self.borrowed.get(&key).copied().unwrap_or_default();
        let left = need - borrowed - self.absorbed.get(&key).copied().unwrap_or_default();
        let amount = self.spared(stake, lack.min(own).min(left), Doubts::Counted);
        if amount > Atoms::ZERO {
            self.isolate(stake, amount);
            self.borrowed.set(key, Some(borrowed + amount));
        }
    }

    /// Takes what a stake lacks after an incoming order's fill, up to `own`. Gives how much.
    #[cold]
    pub(crate) fn back_fill(&mut self, stake: StakeId, own: Atoms) -> Atoms {
        let amount = (-self.standing(Pool::Isolated(stake)).free()).min(own).max(Atoms::ZERO);
        if amount > Atoms::ZERO {
            self.isolate(stake, amount);
        }
        amount
    }

    /// Keeps up to `most` of what a stake has borrowed, for a fill: what its orders no longer need,
    /// or what the position does. Others' loans may have passed for free margin. A fill that has only
    /// `closed` some lots, at some cost, may spend their part of the position's own money.
    #[cold]
    pub(crate) fn keep_for_fill(
        &mut self,
        &Party { stake, kind, .. }: &Party,
        most: Atoms,
        closed: Option<(Lots, Atoms)>,
    ) {
        let Some(&borrowed) = self.borrowed.get(&self.stakes.key(stake)) else { return };
        let (held, own) =
            (self.position(stake).size(), self.standing(Pool::Isolated(stake)).equity - borrowed);
        let mut lack = self.margin_of(stake, held) - own;
        if let Some((lots, cost)) = closed {
            let [part, whole] = [lots, held + lots].map(|it| Atoms(it.0.into()));
            lack = lack.min(cost - math::pro_rata((own + cost).max(Atoms::ZERO), part, whole));
        }
        // What is left of a taker's order is not open, but may still need its loan.
        let unneeded = match kind == FillKind::Taker && self.common.rules.backs_held_orders() {
            true => Atoms::ZERO,
            false => borrowed - self.need_of_orders(stake),
        };
        self.write_off(stake, unneeded.max(lack).min(most));
    }

    /// What its owner takes out is the borrowed money first. It has chosen anew what the position
    /// may lose.
    pub(crate) fn note_adjustment(&mut self, stake: StakeId, amount: Atoms) {
        self.write_off(stake, -amount);
        self.write_off(stake, self.spare_and_need(stake).map_or(Atoms::ZERO, |it| it[0]));
        self.forget_absorbed(stake);
    }

    /// Lets a stake's orders borrow all that they need again.
    pub(crate) fn forget_absorbed(&mut self, stake: StakeId) {
        let key = self.stakes.key(stake);
        if self.absorbed.get(&key).is_some() {
            self.absorbed.set(key, None);
        }
    }

    /// Stops counting so much as borrowed.
    fn write_off(&mut self, stake: StakeId, amount: Atoms) {
        let key = self.stakes.key(stake);
        if let Some(&borrowed) = self.borrowed.get(&key).filter(|_| amount > Atoms::ZERO) {
            self.borrowed.set(key, (borrowed > amount).then(|| borrowed - amount));
        }
    }

    /// Gives back what a stake borrowed for orders that have gone. The position may have lived on
    /// that, and must not be left to the fund. Later orders borrow that much less, or each requote
    /// would take more.
    pub(crate) fn release(&mut self, stake: StakeId) {
        let Some([spare, need]) = self.spare_and_need(stake) else { return };
        let pool = Pool::Isolated(stake);
        let standing = self.standing(pool);
        let safe = standing.equity - self.doubt(pool).loss - standing.backstop - need;
        let amount = spare.min(safe).min(self.collateral(pool)).max(Atoms::ZERO);
        if amount > Atoms::ZERO {
            self.isolate(stake, -amount);
        }
        self.write_off(stake, spare);
        if amount < spare && self.position(stake).lots != 0 {
            let key = self.stakes.key(stake);
            let before = self.absorbed.get(&key).copied().unwrap_or_default();
            self.absorbed.set(key, Some(before + spare - amount));
        }
    }

    /// Moves collateral from the cross pool to an isolated stake, or back if it is negative.
    pub(crate) fn isolate(&mut self, stake: StakeId, amount: Atoms) {
        let (account, market) = self.stakes.key(stake);
        self.add_collateral(Pool::Isolated(stake), amount);
        self.add_collateral(Pool::Cross(account), -amount);
        self.note_effect(account, || Effect::Charge { market, amount: -amount });
        self.note_effect(account, || Effect::Cash(-amount));
    }
}
