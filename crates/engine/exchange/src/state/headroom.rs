//! Margin checks in constant time, although every mark moves every second.
//!
//! *Drift* adds up, over all revaluations, the largest relative move of any market that did not
//! tell its own users. An account
//! keeps a lower bound on its cross pool's free margin and an upper bound on the value of its
//! exposure. Its own changes adjust both exactly; drift widens both. A check that the bound passes
//! is right, and one that it fails is made again from scratch. So answers are always exact.

use super::{AccountShard, BookingId, Market, Pool, Reach, Stake, StakeId, market::Valuation};
use super::{Reads, Shard, ShardMut};
use crate::math::{self, MILLION};
use kestrel_types::*;

/// A relative move of prices, in units of 2⁻²⁴, rounded up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Drift(pub u64);

impl Drift {
    pub const BITS: u32 = 24;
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
    pub exact: bool,
    /// The account's last booking that is yet to be done. The bounds allow for what all those cost, but not
    /// for the margin that they free, and must not be measured meanwhile.
    pub unbooked: Option<BookingId>,
    /// What its fills cost depends on this. It is a copy, kept where the matcher looks anyway.
    pub fee_tier: FeeTier,
}

impl Headroom {
    /// The bounds at a later drift, unless too much has happened to tell. Bounds that show no free
    /// margin pass no check, and widening them further would compound without end.
    pub(super) fn widened(self, now: Drift) -> Option<Self> {
        let drift = Drift(now.0 - self.as_of.0);
        if self.exposed_at_most == Atoms::ZERO || drift == Drift::default() {
            return Some(Self { as_of: now, ..self });
        }
        let moved = (drift < Drift::WHOLE).then(|| drift.of(self.exposed_at_most))?;
        // Once for equity, and once for initial margin at a leverage of 1.
        let free_at_least = self.free_at_least - moved - moved;
        let exposed_at_most = self.exposed_at_most + moved;
        let widened = Self { free_at_least, exposed_at_most, as_of: now, exact: false, ..self };
        (free_at_least >= Atoms::ZERO).then_some(widened)
    }
}

/// A change in the size that one side of a stake has open.
#[derive(Clone, Copy)]
pub struct Opening {
    pub lots: i64,
    /// The stake's, afterwards.
    pub exposure: i64,
    /// How much more initial margin and exposed value that is.
    pub margin: Atoms,
    exposed: Atoms,
}

impl Opening {
    #[inline(always)]
    pub fn new(market: &Market, reach: Reach, side: Side, lots: i64) -> Self {
        let (before, exposure) = (reach.exposure(), reach.exposure_with(side, lots));
        let margin = reach.more_initial(market, before, exposure);
        Self { lots, exposure, margin, exposed: market.value(exposure - before, market.mark) }
    }
}

impl AccountShard {
    /// Whether an account's money, positions and orders show all that has been matched.
    #[inline(always)]
    pub(crate) fn is_booked(&self, account: AccountId) -> bool {
        self.accounts[account].headroom.unbooked.is_none()
    }
}

impl<S: Reads> Shard<'_, S> {
    /// Bounds on a cross pool's free margin, were all doubts true, and on its exposed value. None if they
    /// must first be measured.
    pub(crate) fn bounds_at_worst(&self, account: AccountId) -> Option<(Atoms, Atoms)> {
        let (line, markets) = (&self.accounts[account], &self.common.markets);
        let bounds = line.headroom.widened(markets.drift)?;
        let doubt = match markets.doubted.is_empty() {
            true => Atoms::ZERO,
            false => (line.doubt_version == markets.doubt_version).then_some(line.loss_in_doubt)?,
        };
        Some((bounds.free_at_least - doubt - self.common.owed(account), bounds.exposed_at_most))
    }

    pub(super) fn exact_headroom(&self, account: AccountId) -> Headroom {
        let (mut free, mut exposed) = (self.account_row(account).collateral, Atoms::ZERO);
        for (stake, market) in self.cross_stakes(account) {
            free += stake.free(market);
            exposed += market.value(stake.exposure(), market.mark);
        }
        Headroom {
            fee_tier: self.accounts[account].headroom.fee_tier,
            free_at_least: free,
            exposed_at_most: exposed,
            as_of: self.common.markets.drift,
            exact: true,
            unbooked: None,
        }
    }
}

impl ShardMut<'_> {
    /// The bounds at present marks. Call it before a change, and then adjust them for the change.
    #[inline(always)]
    pub(crate) fn headroom(&mut self, account: AccountId) -> &mut Headroom {
        if self.accounts[account].headroom.as_of != self.common.markets.drift {
            self.widen_headroom(account);
        }
        &mut self.accounts[account].headroom
    }

    #[inline(never)]
    fn widen_headroom(&mut self, account: AccountId) {
        let headroom = &mut self.own.accounts[account].headroom;
        match headroom
            .widened(self.common.markets.drift)
            .filter(|it| it.exact || it.free_at_least >= Atoms::ZERO)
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
        let headroom = &mut self.own.accounts[account].headroom;
        *headroom = headroom.widened(self.common.markets.drift)?;
        let exposed = |market: &Market| market.value(stake.exposure(), market.mark);
        headroom.free_at_least += stake.free(is) - stake.free(was);
        headroom.exposed_at_most += exposed(is) - exposed(was);
        Some(*headroom)
    }

    #[cold]
    fn measure_headroom(&mut self, account: AccountId) {
        self.accounts[account].headroom = self.exact_headroom(account);
    }

    /// Whether the bounds alone show that a pool's free margin is at least `amount`.
    #[inline(always)]
    pub(crate) fn plainly_has_free(&mut self, pool: Pool, amount: Atoms) -> bool {
        matches!(pool, Pool::Cross(account) if self.headroom(account).free_at_least >= amount)
    }

    /// Whether a pool's free margin is at least `amount`.
    #[inline]
    pub(crate) fn has_free(&mut self, pool: Pool, amount: Atoms) -> bool {
        match pool {
            Pool::Cross(account) => self.free_up_to(account, amount) == amount,
            Pool::Isolated(_) => self.standing(pool).free() >= amount,
        }
    }

    /// The lower of a cross pool's free margin and `amount`.
    #[inline(always)]
    pub(crate) fn free_up_to(&mut self, account: AccountId, amount: Atoms) -> Atoms {
        let headroom = self.headroom(account);
        if headroom.free_at_least < amount && !headroom.exact {
            self.measure_headroom(account);
        }
        self.headroom(account).free_at_least.min(amount)
    }

    /// Adjusts the bounds for a change in a stake's position.
    #[inline(always)]
    pub(super) fn move_headroom(&mut self, account: AccountId, id: MarketId, stakes: [&Stake; 2]) {
        #[inline(always)]
        fn in_cross(stake: &Stake, market: &Market) -> (Atoms, i64) {
            if stake.position.isolated {
                (Atoms::ZERO, 0)
            } else {
                (stake.free(market), stake.exposure())
            }
        }
        let market = self.common.market_row(id);
        let (was, is) = (in_cross(stakes[0], market), in_cross(stakes[1], market));
        let exposed = market.value(is.1 - was.1, market.mark);
        let headroom = self.headroom(account);
        headroom.free_at_least += is.0 - was.0;
        headroom.exposed_at_most += exposed;
    }

    /// A lower bound on a cross pool's free margin, were all doubts true.
    #[inline(always)]
    pub(crate) fn free_at_worst(&mut self, account: AccountId) -> Atoms {
        let doubt = self.loss_in_doubt(Pool::Cross(account));
        self.headroom(account).free_at_least - doubt - self.common.owed(account)
    }

    /// Changes the size that one side of a stake has open.
    #[inline(always)]
    pub(crate) fn add_open(&mut self, id: StakeId, side: Side, lots: i64) {
        let lots = self.stakes.storable(id, side, lots);
        if self.stakes.is_isolated(id) {
            return self.stakes.add_open(id, side, lots);
        }
        let (account, market) = self.stakes.key(id);
        let opening =
            Opening::new(self.common.market_row(market), self.stakes.reach(id), side, lots);
        self.open(account, id, side, opening);
    }

    /// The same for a cross stake, once what that takes is known.
    #[inline(always)]
    pub(crate) fn open(&mut self, account: AccountId, id: StakeId, side: Side, opening: Opening) {
        let Opening { lots, margin, exposed, .. } = opening;
        let headroom = self.headroom(account);
        headroom.free_at_least -= margin;
        headroom.exposed_at_most += exposed;
        self.stakes.add_open(id, side, lots);
    }
}
