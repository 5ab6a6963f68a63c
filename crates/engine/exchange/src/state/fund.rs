//! What the waterfall keeps between its runs: of the insurance fund, and of each market.

use super::Common;
use super::{ALL_MARKETS, Engine, Pool, Standing};
use crate::limits::POSITION_VALUE_DEFAULT;
use kestrel_types::{node_wire::FundVitals, *};
use serde::{Deserialize, Serialize};

/// The default has no record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fund {
    /// It is opened at the first takeover, so that an upgrade changes nobody's account numbers.
    pub account: Option<AccountId>,
    /// What earlier moves have left unpaid. Nobody is deleveraged for it.
    pub old_debt: Atoms,
    /// What takeovers have had from doubted prices. It is not the fund's own while those may prove wrong.
    pub held: Atoms,
    /// Whether the last run left work for want of budget.
    pub is_behind: bool,
}

/// What the fund owes to accounts, and what it once had. The default has no record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reserves {
    /// The shares of the debt that withdrawals have left behind.
    pub withheld: Atoms,
    /// Its most equity without a position since it was last insured. Only alarms use it.
    pub peak: Atoms,
}

/// What an account has deposited while the venue was in debt, and has not withdrawn since.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LateMoney {
    pub amount: Atoms,
    /// Its share of the debt that was there before it, which it is spared.
    pub credit: Atoms,
}

/// A market's part. It is the default under the frozen rules, and is then not stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Risk {
    /// The last mark that was fresh when the waterfall ran.
    pub last_fresh: Ticks,
    /// The most of [`Fund::held`] that rests on its price, since its mark was last fresh.
    pub held: Atoms,
    /// [`super::Market::long_worth`] when no bankruptcy last waited on a fresh mark.
    pub cleared: i128,
    /// The most that a position may be worth.
    pub position_cap: Atoms,
    /// Whether takers wait for the close.
    pub holds_takers: bool,
    /// If so, and up to rules 4, the last order id at the end of the last close. Later orders have yet to face takers.
    pub exposed: OrderId,
    pub last_funding: LastFunding,
    /// When that fell due, or the funding that waits did.
    pub funding_fell_due: Millis,
}

/// What it takes to undo a market's last funding, should the time step back across it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastFunding {
    /// What it added to the index.
    pub paid: i128,
    pub premium_sum: i64,
    pub premium_samples: i64,
}

impl Risk {
    /// The cap of a market that was listed before there were any.
    pub const UNCAPPED: Atoms = Atoms(i128::MAX);

    pub fn at_listing(market: &super::Market) -> Self {
        let (last_fresh, cleared) = (market.mark, market.long_worth());
        Self {
            last_fresh,
            held: Atoms::ZERO,
            cleared,
            position_cap: POSITION_VALUE_DEFAULT,
            holds_takers: true,
            exposed: OrderId(0),
            last_funding: LastFunding::default(),
            funding_fell_due: Millis(0),
        }
    }
}

impl Engine {
    /// The fund's positions, once it has an account.
    pub(crate) fn fund_pool(&self) -> Option<Pool> {
        self.venue.fund.account.map(Pool::Cross)
    }

    /// The fund's equity at the marks.
    pub(crate) fn insurance(&self) -> Atoms {
        let held = self.fund_pool().map_or(Standing::default(), |pool| self.standing(pool));
        self.venue.insurance + held.equity
    }

    /// The part of that which it may count on.
    pub(crate) fn own_insurance(&self) -> Atoms {
        self.insurance() - self.venue.fund.held - self.venue.reserves.withheld
    }

    /// How much more the accounts own than the venue holds.
    pub(crate) fn debt(&self) -> Atoms {
        (-self.insurance()).max(Atoms::ZERO)
    }

    /// What the fund has withheld from one account's withdrawals, or from all.
    pub fn withheld(&self, account: Option<AccountId>) -> Atoms {
        let of = |id| self.withheld.get(&(id, ALL_MARKETS)).copied().unwrap_or_default();
        account.map_or(self.venue.reserves.withheld, of)
    }

    /// The fund as an operator should see it.
    pub fn fund_vitals(&self) -> FundVitals {
        let Reserves { withheld, peak } = self.venue.reserves;
        let has_been_used = self.venue.fund.account.is_some();
        FundVitals { equity: self.insurance(), withheld, peak, has_been_used }
    }
}

impl Common {
    #[inline]
    /// Whether it is the insurance fund's.
    pub fn is_fund(&self, account: AccountId) -> bool {
        self.venue.fund.account == Some(account)
    }
}
