//! What an isolated stake takes from its account's cross pool, and gives back.

use super::margin::{Stake, signed};
use super::matching::{Deal, Party};
use super::*;

const ORDERS_COSTED: usize = 64;

impl Exchange {
    /// The most that a stake may take, if it is isolated and not below maintenance.
    fn may_take(&self, who: AccountId, market: MarketId, doubt: i128) -> Option<i128> {
        self.stake(who, market).isolated?;
        let own = self.health(who, Pool::Isolated(market));
        let spare = self.health(who, Pool::Cross).withdrawable(doubt);
        (own.equity >= own.maintenance).then_some(spare)
    }

    /// Whether a stake could take what it lacks of `free`, up to `most`, with this loss in doubt for the cross pool.
    pub(super) fn could_take(
        &self,
        (who, id): (AccountId, MarketId),
        free: i128,
        most: i128,
        doubt: i128,
    ) -> bool {
        self.may_take(who, id, doubt).is_some_and(|spare| (-free).min(most) <= spare)
    }

    fn own_margin(&self, who: AccountId, market: MarketId, lots: i128) -> i128 {
        Stake { lots, open: [0; 2], ..self.stake(who, market) }.initial(self.market(market))
    }

    /// The own margin of so many lots, and a fill's loss against the mark and its fee.
    pub(super) fn with_loss_and_fee(&self, lots: i128, party: Party, deal: Deal) -> i128 {
        let loss = self.market(deal.market).overpaid(signed(party.side, deal.lots), deal.price);
        self.own_margin(party.who, deal.market, lots) + loss + self.fee(party, deal)
    }

    fn cost(&self, live: Live) -> i128 {
        let Order { market, side, price, .. } = live.order;
        self.market(market).overpaid(signed(side, live.counted_lots()), price).max(0)
    }

    fn maker_fee_at_mark(&self, market: MarketId, lots: i128) -> i128 {
        let market = self.market(market);
        share(market.value(lots, market.mark), market.spec.terms.maker_fee).max(0)
    }

    fn orders_need(&self, who: AccountId, market: MarketId) -> i128 {
        let stake = self.stake(who, market);
        let margin = stake.initial(self.market(market)) - self.own_margin(who, market, stake.lots);
        let newest = self.orders_in(who, market).into_iter().rev().take(ORDERS_COSTED);
        let costs: i128 = newest.map(|live| self.cost(live)).sum();
        margin + self.maker_fee_at_mark(market, stake.open[0] + stake.open[1]) + costs
    }

    /// Follows a fill, which has `grown` the position unless it only shrank it.
    pub(super) fn follow_fill(&mut self, party: Party, deal: Deal, grown: bool) {
        let (who, id, pool) = (party.who, deal.market, Pool::Isolated(deal.market));
        if self.stake(who, id).isolated.is_none() {
            return;
        }
        let lack = if grown && !party.is_resting() { -self.health(who, pool).free() } else { 0 };
        let taken = lack.min(self.with_loss_and_fee(deal.lots, party, deal)).max(0);
        self.isolate(who, id, taken);

        let stake = self.stake(who, id);
        let unneeded = match party.kind {
            FillKind::Taker => 0,
            _ => stake.borrowed - self.orders_need(who, id),
        };
        let own = self.health(who, pool).equity - stake.borrowed;
        let loss = self.market(id).overpaid(signed(party.side, deal.lots), deal.price);
        let (mut short, cost) =
            (self.own_margin(who, id, stake.lots) - own, loss + self.fee(party, deal));
        if !grown {
            let their_part = pro_rata((own + cost).max(0), deal.lots, stake.lots.abs() + deal.lots);
            short = short.min(cost - their_part);
        }
        let most = self.own_margin(who, id, deal.lots) + loss.max(0) + self.fee(party, deal).max(0);
        let kept = unneeded.max(short).min(most - taken).clamp(0, stake.borrowed);
        self.account_mut(who).wallet.stake_mut(id).borrowed -= kept;
    }

    /// Follows an order's coming to rest, or being held.
    pub(super) fn borrow_for(&mut self, live: Live) {
        let (who, id, lots) = (live.owner, live.order.market, live.counted_lots());
        let Some(spare) = self.may_take(who, id, self.doubt(who, Pool::Cross).loss) else { return };
        let (stake, need) = (self.stake(who, id), self.orders_need(who, id));
        let equity = self.health(who, Pool::Isolated(id)).equity;
        let lack = self.own_margin(who, id, stake.lots) + need - equity;
        let own =
            self.own_margin(who, id, lots) + self.maker_fee_at_mark(id, lots) + self.cost(live);
        let (initial, mut without) = (stake.initial(self.market(id)), stake);
        without.open[live.order.side as usize] -= lots;
        let (lack, own, need) = match live.is_held() {
            true => (
                initial - equity,
                initial - without.initial(self.market(id)),
                initial - self.own_margin(who, id, stake.lots),
            ),
            false => (lack, own, need),
        };
        let amount = lack.min(own).min(need - stake.borrowed - stake.absorbed).min(spare).max(0);
        self.account_mut(who).wallet.stake_mut(id).borrowed += amount;
        self.isolate(who, id, amount);
    }

    /// Keeps for good what the orders no longer need.
    pub(super) fn keep_what_is_spare(&mut self, who: AccountId, market: MarketId) {
        if let borrowed @ 1.. = self.stake(who, market).borrowed {
            let still = borrowed.min(self.orders_need(who, market));
            self.account_mut(who).wallet.stake_mut(market).borrowed = still;
        }
    }

    pub(super) fn give_back(&mut self, who: AccountId, id: MarketId) {
        let (stake, pool) = (self.stake(who, id), Pool::Isolated(id));
        let Some(collateral) = stake.isolated.filter(|_| stake.borrowed > 0) else { return };
        let (health, need) = (self.health(who, pool), self.orders_need(who, id));
        let spare = health.equity - self.doubt(who, pool).loss - health.backstop - need;
        let amount = (stake.borrowed - need).min(collateral).min(spare).max(0);
        self.isolate(who, id, -amount);
        if stake.lots != 0 {
            let kept = (stake.borrowed - need - amount).max(0);
            self.account_mut(who).wallet.stake_mut(id).absorbed += kept;
        }
        self.keep_what_is_spare(who, id);
    }

    /// Finds up to `most` that some accounts could withdraw from any pool, and has `take` take each part from
    /// its account's cross pool. Gives the sum.
    pub fn gather(
        &mut self,
        accounts: &[AccountId],
        most: i128,
        take: impl Fn(&mut Self, AccountId, i128),
    ) -> i128 {
        let mut sum = 0;
        for (who, pool) in self.pools_in_turn(accounts) {
            let free = self.health(who, pool).withdrawable(self.doubt(who, pool).loss);
            let amount @ 1.. = free.min(most - sum) else { continue };
            self.move_to_cross(who, pool, amount);
            take(self, who, amount);
            sum += amount;
        }
        sum
    }

    /// The cross pools come first.
    pub(super) fn pools_in_turn(&self, accounts: &[AccountId]) -> Vec<(AccountId, Pool)> {
        let of = |&who: &AccountId| self.pools(who).into_iter().map(move |pool| (who, pool));
        let mut pools = Vec::from_iter(accounts.iter().flat_map(of));
        pools.sort_by_key(|it| it.1 != Pool::Cross);
        pools
    }

    pub(super) fn move_to_cross(&mut self, who: AccountId, pool: Pool, amount: i128) {
        if let Pool::Isolated(id) = pool {
            self.isolate(who, id, -amount);
            let stake = self.account_mut(who).wallet.stake_mut(id);
            (stake.borrowed, stake.absorbed) = ((stake.borrowed - amount).max(0), 0);
            self.keep_what_is_spare(who, id);
        }
    }

    /// Moves collateral from the cross pool, or back if it is negative.
    pub(super) fn isolate(&mut self, who: AccountId, market: MarketId, amount: i128) {
        let wallet = &mut self.account_mut(who).wallet;
        wallet.collateral -= amount;
        *wallet.collateral_mut(Pool::Isolated(market)) += amount;
        self.note(who, Effect::Credit { market: Some(market), amount });
        self.note(who, Effect::Credit { market: None, amount: -amount });
    }
}
