//! The manager's trades, held to the fund's markets, leverage cap and loss budget.

use super::supply::{is_sure, worst_value};
use super::{Fund, MARKETS, State, is_set, net};
use crate::math::Round;
use crate::order::{self, Side};
use crate::risk::{self, Figures, Traded};
use crate::script::{self, Bool, Bytes, Num, Values, either, require, when};
use crate::{Atoms, Lots, MarketId, Order, Refusal, Ticks};
use alloc::{string::ToString, vec::Vec};
use borsh::{BorshDeserialize, BorshSerialize};
use kestrel_abi::{Op, kind};
use zerocopy::IntoBytes;

const IN_DOUBT: &str = "a mark is in doubt";
const SPENT: &str = "the loss budget is used up";
const NOT_ITS_MARKET: &str = "the fund may not trade in that market";

/// The venue's most.
const LEVELS_MAX: usize = 500;
/// The client id of a quote has these bits, its market from bit 32, and a number below 500.
const QUOTE_IDS: u64 = 3 << 62;
/// The number that a ladder answers for the first of the limits on new risk. No [`Refusal`] is so high.
const FIRST_LIMIT: u32 = 101;

/// One level of a ladder.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, borsh::BorshSchema,
)]
#[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
#[cfg_attr(feature = "serde", serde(deny_unknown_fields))]
pub struct Quote {
    /// Where it rests.
    pub price: Ticks,
    /// Its size.
    pub lots: Lots,
}

/// What the manager does in one call.
#[derive(Clone, Copy, Debug, Default)]
pub struct Batch<'a> {
    /// A market whose orders are cancelled first.
    pub cancel: Option<MarketId>,
    /// Margin to set aside as cash, before the orders.
    pub set_aside: Atoms,
    /// New orders.
    pub orders: &'a [Order],
    /// How many of their fills to keep.
    pub fills_kept: u32,
}

/// A batch that has passed the checks which need no action.
pub struct Plan<'a> {
    batch: Batch<'a>,
    /// Whether it adds risk even if nothing trades.
    adds_risk: bool,
}

/// What a batch did.
#[derive(Clone, Copy)]
pub struct Trade {
    /// Its totals and fills.
    pub traded: Traded,
    /// The fund's account afterwards.
    pub after: Figures,
}

impl Fund<'_> {
    /// Does the part of a trade that never makes gas late, so call it before the call's ending.
    /// Aborts if a market is not the fund's.
    pub fn plan<'a>(&self, batch: Batch<'a>) -> Plan<'a> {
        let (markets, mut adds_risk) = (MARKETS.get(), batch.set_aside > 0);
        for order in batch.orders {
            crate::require(order.kind <= kind::FILL_OR_KILL, "a batch holds only new orders");
            crate::require(is_set(&markets, order.market), NOT_ITS_MARKET);
            adds_risk |= matches!(order.kind, kind::GOOD_TILL_CANCEL | kind::POST_ONLY);
        }
        Plan { batch, adds_risk }
    }

    /// Runs a batch. Aborts if it breaks a limit. While the fund cannot be valued, its manager can
    /// still cancel, and get out of the markets that are not in doubt. The caller checks who sent it.
    pub fn trade(&self, state: &mut State, plan: &Plan) -> Trade {
        let Batch { cancel, set_aside, orders, fills_kept } = plan.batch;
        if cancel.is_some() {
            risk::cancel(cancel);
        }
        if set_aside != 0 {
            script::take(self.context.program, set_aside);
        }
        self.hold_to_limits(state, risk::trade(orders, fills_kept), plan.adds_risk)
    }

    /// Makes these the fund's post-only orders in one market, each side best first. A level that is
    /// unchanged, or only smaller, keeps its place in the queue.
    ///
    /// It gives 0 if all of them rest. A level that is refused, as one that would cross is, is left out, and it
    /// gives the number of the first [`Refusal`]. If what rests would break one of the fund's limits, it cancels
    /// the market's orders and gives a number from 101 on. Only a malformed ladder aborts, which leaves the old
    /// quotes up. The caller checks who sent it.
    pub fn quote(
        &self,
        state: &mut State,
        market: MarketId,
        bids: &[Quote],
        asks: &[Quote],
    ) -> Num {
        let levels = bids.len() + asks.len();
        require(is_set(&MARKETS.get(), market).into(), NOT_ITS_MARKET);
        require((levels <= LEVELS_MAX).into(), "a ladder has at most 500 levels");
        let is_sorted =
            bids.iter().rev().chain(asks).is_sorted_by(|low, high| low.price < high.price);
        require(
            is_sorted.into(),
            "a ladder's sides go best first, and its prices neither repeat nor cross",
        );

        let mut orders = Vec::with_capacity(1 + levels);
        orders.push(order::ladder(QUOTE_IDS | u64::from(market) << 32, market, levels));
        for (side, quotes) in [(Side::Buy, bids), (Side::Sell, asks)] {
            orders.extend(
                quotes.iter().map(|it| order::post_only(0, market, side, it.lots, it.price)),
            );
        }
        let refusal = self.send_ladder(&orders);
        let (now, room) = self.count_trade(state, Num::ZERO, false.into());
        let limits = self.limits_on_new_risk(state, now, room).into_iter().enumerate();
        let broken = limits.rfold(Num::ZERO, |later, (place, (is_kept, _))| {
            (is_kept | (levels == 0)).select(later, FIRST_LIMIT + place as u32)
        });
        // These can refuse a ladder as a whole, before it has cancelled anything.
        let is = |reason: Refusal| refusal.equals(reason as u32);
        let is_refused = is(Refusal::RateLimit) | is(Refusal::OpenOrderLimit);
        when(is_refused | broken.above(0), || risk::cancel(Some(market)));
        broken.above(0).select(broken, refusal)
    }

    /// Gives the ladder's status. Totals would not show that the owner's pause or protection kept it out.
    fn send_ladder(&self, orders: &[Order]) -> Num {
        // Post-only orders have no fills, so their statuses follow the head.
        let head = size_of::<kestrel_abi::Traded>();
        let reply = Bytes::zeroed(head + orders.len());
        let (account, orders) =
            ([self.context.program.into()].into(), Bytes::known(orders.as_bytes()));
        script::try_ask(Op::Orders, account, orders, reply);
        reply.unsigned_at(head, 1)
    }

    fn hold_to_limits(&self, state: &mut State, traded: Traded, adds_risk: bool) -> Trade {
        require(traded.doubted().equals(0), IN_DOUBT);
        let opens = traded.opened().above(0);
        let (now, room) = self.count_trade(state, traded.lost(), opens);
        // A position that has shrunk no longer offsets the orders on its other side.
        let shrunk =
            || when(!self.is_within_cap(now.exposure(), now.equity()), || risk::cancel(None));
        let has_traded = || when(traded.lots().above(0), shrunk);
        either(opens | adds_risk, || self.check_new_risk(state, now, room), has_traded);
        Trade { traded, after: now }
    }

    /// Counts what a trade lost. Gives the account afterwards, and what its resting orders may still lose.
    fn count_trade(&self, state: &mut State, lost: Num, opens: Bool) -> (Figures, Num) {
        let now = risk::measure_anyway();
        let budget = &mut state.budget;
        budget.counted += lost;
        self.count_losses(budget, now, net(now.assets()));
        let (value, closing_loss) = (worst_value(now), opens.select(0, lost));
        budget.opening.add(lost - closing_loss, value);
        budget.closing.add(closing_loss, value);
        require(closing_loss.equals(0) | budget.closing.total.at_most(self.allowance), SPENT);
        (now, self.limit_losses(budget, value))
    }

    fn check_new_risk(&self, state: &State, now: Figures, room: Num) {
        for (is_kept, message) in self.limits_on_new_risk(state, now, room) {
            require(is_kept, message);
        }
    }

    /// Whether each is kept. `programs/vault/README.md` numbers them in this order.
    fn limits_on_new_risk(&self, state: &State, now: Figures, room: Num) -> [(Bool, &str); 8] {
        let (limits, time) = (&self.limits, self.context.time);
        let doubt = if crate::loans::debts().are_known { IN_DOUBT } else { crate::loans::UNKNOWN };
        [
            (is_sure(now), doubt),
            (state.paused_until.at_most(time), "redemptions are waiting for the books"),
            (state.budget.opening.total.at_most(self.allowance), SPENT),
            (now.funding_due().at_most(room), "funding would pass the loss budget"),
            (now.markets().at_most(limits.markets_held_max), "the fund is in too many markets"),
            (now.orders().at_most(limits.orders_max), "the fund has too many resting orders"),
            (self.is_within_cap(now.exposure(), now.equity()), "the leverage would pass its cap"),
            // Doubt is judged against the equity alone.
            (now.cash().at_most(now.equity()), "at most half of the fund may be cash"),
        ]
    }

    /// Cash is no part of `equity` here, as it does not keep the account from being liquidated. Loans are taken off it.
    pub(super) fn is_within_cap(&self, exposure: Num, equity: Num) -> Bool {
        exposure.at_most(net(equity).ppm(self.limits.leverage_ppm, Round::Down))
    }
}
