//! The manager's trades, held to the fund's markets, leverage cap and loss budget.

use super::{Fund, MARKETS, State, is_set};
use crate::math::{Round, ppm};
use crate::risk::{self, Figures, Prints, Totals};
use crate::{Atoms, MarketId, Order, act, order, require};
use kestrel_abi::kind;

const IN_DOUBT: &str = "a mark is in doubt";
const SPENT: &str = "the loss budget is used up";

/// What the manager does in one call.
#[derive(Clone, Copy, Debug, Default)]
pub struct Batch<'a> {
    /// A market whose orders are cancelled first.
    pub cancel: Option<MarketId>,
    /// Margin to set aside as cash, before the orders.
    pub set_aside: Atoms,
    /// New orders.
    pub orders: &'a [Order],
}

/// A batch that has passed the checks which need no action.
pub struct Plan<'a> {
    batch: Batch<'a>,
    /// Whether it adds risk even if nothing trades.
    adds_risk: bool,
}

impl Fund<'_> {
    /// Does the part of a trade that never makes gas late, so call it before reading the [`State`].
    /// Aborts if a market is not the fund's.
    pub fn plan<'a>(&self, batch: Batch<'a>) -> Plan<'a> {
        let (markets, mut adds_risk) = (MARKETS.get(), batch.set_aside > 0);
        for order in batch.orders {
            require(order.kind <= kind::FILL_OR_KILL, "a batch holds only new orders");
            require(is_set(&markets, order.market), "the fund may not trade in that market");
            adds_risk |= matches!(order.kind, kind::GOOD_TILL_CANCEL | kind::POST_ONLY);
        }
        Plan { batch, adds_risk }
    }

    /// Runs a batch, and gives what it traded. Aborts if it breaks a limit. While the fund cannot be
    /// valued, its manager can still cancel, and get out of the markets that are not in doubt. The
    /// caller checks who sent it.
    pub fn trade(&mut self, state: &mut State, plan: &Plan) -> (Totals, Prints) {
        let Batch { cancel, set_aside, orders } = plan.batch;
        if let Some(market) = cancel {
            risk::trade(&[order::cancel_market(market)]);
        }
        act::take(self.context.program, set_aside);
        let (traded, prints) = risk::trade(orders);
        require(traded.doubted == 0, IN_DOUBT);

        let (now, budget) = (risk::measure_anyway(), &mut state.budget);
        budget.counted += traded.lost;
        self.count_losses(budget, &now);
        let value = now.worst + now.cash;
        if traded.opened > 0 {
            budget.opening.add(traded.lost, value);
        } else if traded.lost > 0 {
            budget.closing.add(traded.lost, value);
            require(budget.closing.total() <= self.allowance, SPENT);
        }
        let room = self.limit_losses(budget, value);
        if plan.adds_risk || traded.opened > 0 {
            self.check_new_risk(state, &now, room);
        }
        self.measured = Some(now);
        (traded, prints)
    }

    fn check_new_risk(&self, state: &State, now: &Figures, room: Atoms) {
        let limits = &self.limits;
        require(now.sure == 1, IN_DOUBT);
        require(state.paused_until <= self.context.time, "redemptions are waiting for the books");
        require(state.budget.opening.total() <= self.allowance, SPENT);
        require(now.funding_due <= room, "funding would pass the loss budget");
        require(now.markets <= limits.markets_held_max, "the fund is in too many markets");
        require(now.orders <= limits.orders_max, "the fund has too many resting orders");
        require(self.is_within_cap(now.exposure, now.equity), "the leverage would pass its cap");
    }

    /// Cash is no part of `equity` here, as it does not keep the account from being liquidated.
    pub(super) fn is_within_cap(&self, exposure: Atoms, equity: Atoms) -> bool {
        exposure <= ppm(equity, self.limits.leverage_ppm, Round::Down)
    }
}
