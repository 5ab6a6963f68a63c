//! Margin checks in constant time, although every mark moves every second.
//!
//! *Drift* adds up, over all revaluations, the largest relative move of any market that did not
//! tell its own users. An account
//! keeps a lower bound on its cross pool's free margin and an upper bound on the value of its
//! exposure. Its own changes adjust both exactly; drift widens both. A check that the bound passes
//! is right, and one that it fails is made again from scratch. So answers are always exact.

use super::{Exchange, Market, Pool, Stake, StakeId, market::Valuation};
use crate::math::{self, MILLION};
use kestrel_types::*;

/// A relative move of prices, in units of 2⁻²⁴, rounded up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Drift(pub u64);

impl Drift {
    const BITS: u32 = 24;
    /// From here on, no bound is worth keeping.
    const WHOLE: Self = Self(1 << Self::BITS);
    /// The most that an account is trusted to survive without another look.
    pub const HORIZON: Self = Self(Self::WHOLE.0 / 2);

    /// The most that a revaluation changed any stake's equity or its initial or backstop margin, as a share of
    /// the value of its exposure.
    pub fn between(old: &Valuation, new: &Market) -> Self {
        let margins = |it: &MarketTerms| (it.leverage_max, it.backstop);
        if margins(&old.terms) != margins(new.terms()) {
            return Self::WHOLE;
        }
        let funding = math::ceil((new.funding_index - old.funding_index).abs(), MILLION);
        let per_lot = i128::from(old.lot_value.abs_diff(new.lot_value(new.mark))) + funding;
        let share = math::ceil(per_lot << Self::BITS, old.lot_value as i64);
        Self(share.min(Self::WHOLE.0.into()) as u64)
    }

    pub fn then(self, more: Self) -> Self {
        Self(self.0 + more.0)
    }

    /// Roughly what it costs in later looks at so many stakes, in units of telling one. A look
    /// costs about as much, and an account is taken to survive a quarter of a whole.
    pub fn cost(self, stakes: u64) -> u64 {
        (self.0 * stakes * 4).div_ceil(Self::WHOLE.0)
    }

    /// The most that this drift, below a whole, changes a value. Moves compound, and
    /// `e^d − 1 ≤ d + d²` for `d ≤ 1`.
    fn of(self, value: Atoms) -> Atoms {
        let compounded = self.0 + (self.0 * self.0).div_ceil(Self::WHOLE.0);
        Atoms((value.0.saturating_mul(compounded.into()) >> Self::BITS) + 1)
    }

    /// A drift that changes `value` by no more than `buffer`: `d = x / (1 + x)` has `d + d² ≤ x`.
    pub fn within(buffer: Atoms, value: Atoms) -> Self {
        if buffer >= value {
            return Self::HORIZON;
        }
        Self((buffer.0.saturating_mul(Self::WHOLE.0.into()) / (buffer + value).0) as u64)
    }
}

/// Bounds on a cross pool as of some drift.
#[derive(Clone, Copy, Default)]
pub struct Headroom {
    pub free_at_least: Atoms,
    pub exposed_at_most: Atoms,
    as_of: Drift,
    exact: bool,
}

impl Headroom {
    /// The drift that the pool survives, if the bounds show that it has its initial margin.
    pub fn safe_for(&self) -> Option<Drift> {
        let (free, exposed) = (self.free_at_least, self.exposed_at_most);
        (free >= Atoms::ZERO).then(|| Drift::within(free, exposed + exposed))
    }

    /// The bounds at a later drift, unless too much has happened to tell.
    fn widened(self, now: Drift) -> Option<Self> {
        let drift = Drift(now.0 - self.as_of.0);
        if self.exposed_at_most == Atoms::ZERO || drift == Drift::default() {
            return Some(Self { as_of: now, ..self });
        }
        let moved = (drift < Drift::WHOLE).then(|| drift.of(self.exposed_at_most))?;
        // Once for equity, and once for initial margin at a leverage of 1.
        let free_at_least = self.free_at_least - moved - moved;
        let exposed_at_most = self.exposed_at_most + moved;
        Some(Self { free_at_least, exposed_at_most, as_of: now, exact: false })
    }
}

impl Exchange {
    /// The bounds at present marks. Call it before a change, and then adjust them for the change.
    #[inline]
    pub(super) fn headroom(&mut self, account: AccountId) -> &mut Headroom {
        if self.accounts[account.0 as usize].headroom.as_of != self.drift {
            self.widen_headroom(account);
        }
        &mut self.accounts[account.0 as usize].headroom
    }

    #[inline(never)]
    fn widen_headroom(&mut self, account: AccountId) {
        let headroom = &mut self.accounts[account.0 as usize].headroom;
        match headroom.widened(self.drift).filter(|it| it.exact || it.free_at_least >= Atoms::ZERO)
        {
            Some(widened) => *headroom = widened,
            None => self.measure_headroom(account),
        }
    }

    /// Adjusts the bounds for a change in the market of one cross stake. It must not measure them, as
    /// other markets may have changed that are yet to be allowed for.
    pub(super) fn revalue_headroom(
        &mut self,
        account: AccountId,
        stake: &Stake,
        [was, is]: [&Market; 2],
    ) -> Option<Headroom> {
        let headroom = &mut self.accounts[account.0 as usize].headroom;
        *headroom = headroom.widened(self.drift)?;
        let exposed = |market: &Market| market.value(stake.exposure(), market.mark);
        headroom.free_at_least += stake.free(is) - stake.free(was);
        headroom.exposed_at_most += exposed(is) - exposed(was);
        Some(*headroom)
    }

    #[cold]
    fn measure_headroom(&mut self, account: AccountId) {
        let (mut free, mut exposed) = (self.account_row(account).collateral, Atoms::ZERO);
        for (stake, market) in self.cross_stakes(account) {
            free += stake.free(market);
            exposed += market.value(stake.exposure(), market.mark);
        }
        self.accounts[account.0 as usize].headroom = Headroom {
            free_at_least: free,
            exposed_at_most: exposed,
            as_of: self.drift,
            exact: true,
        };
    }

    /// Whether the bounds alone show that a pool's free margin is at least `amount`.
    #[inline(always)]
    pub(crate) fn plainly_has_free(&mut self, pool: Pool, amount: Atoms) -> bool {
        matches!(pool, Pool::Cross(account) if self.headroom(account).free_at_least >= amount)
    }

    /// Whether a pool's free margin is at least `amount`.
    #[inline]
    pub(crate) fn has_free(&mut self, pool: Pool, amount: Atoms) -> bool {
        let account = match pool {
            Pool::Cross(account) => account,
            Pool::Isolated(_) => return self.standing(pool).free() >= amount,
        };
        let headroom = self.headroom(account);
        if headroom.free_at_least < amount && !headroom.exact {
            self.measure_headroom(account);
        }
        self.headroom(account).free_at_least >= amount
    }

    /// Changes the size that one side of a stake has open.
    #[inline(always)]
    pub(super) fn add_open(&mut self, id: StakeId, side: Side, lots: i64) {
        if !self.stakes.is_isolated(id) {
            let ((account, market), reach) = (self.stakes.key(id), self.stakes.reach(id));
            let market = self.market_row(market);
            let (before, after) = (reach.exposure(), reach.exposure_with(side, lots));
            let needed = reach.initial(market, after) - reach.initial(market, before);
            let exposed = market.value(after - before, market.mark);
            let headroom = self.headroom(account);
            headroom.free_at_least -= needed;
            headroom.exposed_at_most += exposed;
        }
        self.stakes.add_open(id, side, lots);
    }
}
