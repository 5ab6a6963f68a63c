//! How much an account could trade. It states no rule of its own, but asks the checks that an order meets.

use super::entry::Incoming;
use crate::Engine;
use crate::limits::ORDER_LOTS_MAX;
use crate::state::{Deal, Party, StakeId};
use kestrel_types::*;

impl Engine {
    /// The largest purchase and sale that an account could fill as a taker at the mark, each with its initial margin.
    pub fn largest_trades(
        &mut self,
        account: AccountId,
        market: MarketId,
    ) -> Result<[(Lots, Atoms); 2], Reject> {
        self.check_account(account)?;
        self.known_market(market)?;
        let found = self.find_stake(account, market);
        let stake = self.stake_id(account, market);
        let trades = [Side::Buy, Side::Sell].map(|side| {
            // Closing passes on less margin, so each kind of order has its own search.
            let closable = self.position(stake).closable(side).min(ORDER_LOTS_MAX);
            let closing =
                largest(Lots::ZERO, closable, |it| self.could_fill(stake, side, it, true));
            let opening =
                largest(closable, ORDER_LOTS_MAX, |it| self.could_fill(stake, side, it, false));
            let lots = opening.or(closing).unwrap_or_default();
            (lots, self.margin_of(stake, lots))
        });
        if found.is_none() {
            self.shards[account].drop_new_stake_if_unused();
        }
        Ok(trades)
    }

    fn could_fill(&mut self, stake: StakeId, side: Side, lots: Lots, reduce_only: bool) -> bool {
        let (account, market) = self.key_of(stake);
        let (price, tif) = (self.market_row(market).mark, TimeInForce::ImmediateOrCancel);
        let order =
            &Order { client_id: <_>::default(), market, side, price, lots, tif, reduce_only };
        let fee = self.fee_rates(account, market).taker;
        let party = &Party { fee, ..Party::forced(stake, side, FillKind::Taker) };
        self.market_row(market).check_open().is_ok()
            && self.controls.check_order(account, order, self.market_row(market)).is_ok()
            && (reduce_only || !self.owes(account))
            && (self.is_trusted(market) || lots <= self.tradable_in_doubt(stake, side))
            && self.check_entry(&Incoming::new(account, stake, order, &Incoming::NO_EXTRAS)).is_ok()
            && self.affords(party, &Deal { market, price, lots, taker_side: side }, 0)
    }
}

/// The largest size above one, and up to another, that passes a check which all smaller ones pass too.
fn largest(above: Lots, most: Lots, mut passes: impl FnMut(Lots) -> bool) -> Option<Lots> {
    let (mut low, mut high) = (above.0, most.0);
    while low < high {
        let middle = (low + high).div_ceil(2);
        (low, high) = if passes(Lots(middle)) { (middle, high) } else { (low, middle - 1) };
    }
    (low > above.0).then_some(Lots(low))
}
