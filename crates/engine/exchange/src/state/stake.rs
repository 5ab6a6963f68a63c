//! An account's stake in one market, and the arithmetic of margin and fills. Pure functions, shared
//! by the live exchange and the boundary view.

use super::{Counting, Market};
use crate::limits::LIQUIDATION_BAND;
use crate::math::{self, MILLION};
use kestrel_types::*;
use serde::{Deserialize, Serialize};

/// The replicated part of a stake. The default has no record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    pub lots: i64,
    /// Zero until the account chooses.
    pub leverage: u16,
    pub isolated: bool,
    pub cost: Atoms,
    /// The market's funding index at the last fill; zero when flat.
    pub funding_index: i128,
    /// Zero unless isolated.
    pub collateral: Atoms,
    /// These two are stored after the rest, unless both are the default.
    #[serde(skip)]
    pub counting: Counting,
    /// Whether its orders and fills took all its isolated collateral, and its owner has moved none.
    #[serde(skip)]
    pub is_self_funded: bool,
}

impl Position {
    /// How many lots an order on this side can close.
    #[inline]
    pub fn closable(&self, side: Side) -> Lots {
        Lots((-self.lots * math::sign(side)).max(0) as u64)
    }

    /// The side that closes it.
    pub fn closing_side(&self) -> Side {
        if self.lots > 0 { Side::Sell } else { Side::Buy }
    }

    pub fn size(&self) -> Lots {
        Lots(self.lots.unsigned_abs())
    }

    #[inline(always)]
    pub fn funding(&self, market: &Market) -> Atoms {
        // Whether it is flat is a coin toss, and so must not be a branch of its own.
        let is_due = (self.funding_index != market.funding_index) & (self.lots != 0);
        if is_due { self.funding_since(market) } else { Atoms::ZERO }
    }

    #[inline(never)]
    fn funding_since(&self, market: &Market) -> Atoms {
        let per_lot = self.funding_index - market.funding_index;
        Atoms(math::floor(per_lot * i128::from(self.lots), MILLION))
    }

    #[inline]
    pub fn unrealised(&self, market: &Market) -> Atoms {
        market.value(self.lots, market.mark) - self.cost
    }

    /// Trades, and returns the funding and the profit that its pool's collateral is due.
    #[inline(always)]
    pub fn fill(&mut self, market: &Market, side: Side, price: Ticks, lots: Lots) -> Proceeds {
        Proceeds { funding: self.funding(market), realised: self.trade(market, side, price, lots) }
    }

    /// The same, when no funding is due.
    #[inline(always)]
    pub fn trade(&mut self, market: &Market, side: Side, price: Ticks, lots: Lots) -> Atoms {
        let realised = self.trade_at(market.lot_value(price), side, lots);
        self.funding_index = if self.lots == 0 { 0 } else { market.funding_index };
        realised
    }

    /// All of that but the funding index, at what a lot is worth.
    #[inline(always)]
    pub fn trade_at(&mut self, lot_value: u64, side: Side, lots: Lots) -> Atoms {
        let sign = math::sign(side);
        let closed = self.closable(side).min(lots).0 as i64;
        let goes_on =
            if closed == self.lots.abs() { Counting::Neither } else { Counting::SinceOpen };
        self.counting = self.counting.min(goes_on);
        let mut realised = Atoms::ZERO;
        if closed > 0 {
            let released = math::portion(self.cost, closed, self.lots.abs());
            realised = math::value(-sign * closed, lot_value) - released;
            self.cost -= released;
        }
        self.cost += math::value(sign * (lots.0 as i64 - closed), lot_value);
        self.lots += sign * lots.0 as i64;
        realised
    }
}

#[derive(Clone, Copy)]
pub struct Proceeds {
    pub funding: Atoms,
    pub realised: Atoms,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stake {
    /// The open size of its orders that count for margin, by side.
    pub open: [i64; 2],
    pub position: Position,
}

/// All of a stake that its initial margin depends on.
#[derive(Clone, Copy)]
pub struct Reach {
    /// How long it would be if all its bids filled, and how short if all its asks did.
    pub sides: [i64; 2],
    /// As in its [`Position`].
    pub leverage: u16,
}

impl Reach {
    #[inline(always)]
    pub fn exposure(&self) -> i64 {
        self.exposure_with(Side::Buy, 0)
    }

    /// The exposure if one side's open size changed by `lots`.
    #[inline(always)]
    pub fn exposure_with(&self, side: Side, lots: i64) -> i64 {
        let on_asks = lots & -(side as i64);
        // Their sum is never negative, so the larger is also the larger in magnitude.
        (self.sides[0] + (lots ^ on_asks)).max(self.sides[1] + on_asks)
    }

    #[inline(always)]
    pub fn leverage(&self, market: &Market) -> u16 {
        // Zero, for no choice, wraps round to the largest value.
        self.leverage.wrapping_sub(1).min(market.terms().leverage_max - 1) + 1
    }

    /// The initial margin of an exposure.
    #[inline(always)]
    pub fn initial(&self, market: &Market, exposure: i64) -> Atoms {
        self.initial_at(market, exposure, market.mark)
    }

    /// The same at another price than the mark.
    #[inline(always)]
    pub fn initial_at(&self, market: &Market, exposure: i64, price: Ticks) -> Atoms {
        let (value, leverage) = (market.value(exposure, price).0, self.leverage(market));
        match u64::try_from(value) {
            Ok(small) => Atoms(small.div_ceil(leverage.into()).into()),
            Err(_) => Atoms(math::ceil_wide(value, leverage.into())),
        }
    }

    /// How much more of it one exposure needs than another.
    #[inline(always)]
    pub fn more_initial(&self, market: &Market, from: i64, to: i64) -> Atoms {
        // Neither is negative, so this cannot overflow.
        Atoms(self.initial(market, to).0.wrapping_sub(self.initial(market, from).0))
    }
}

impl Stake {
    #[inline(always)]
    pub fn reach(&self) -> Reach {
        let Position { lots, leverage, .. } = self.position;
        Reach { sides: [self.open[0] + lots, self.open[1] - lots], leverage }
    }

    #[inline(always)]
    pub fn exposure(&self) -> i64 {
        self.reach().exposure()
    }

    /// Its initial margin.
    #[inline(always)]
    pub fn initial(&self, market: &Market) -> Atoms {
        self.reach().initial(market, self.exposure())
    }

    /// What it adds to its pool's free margin, isolated collateral included.
    #[inline(always)]
    pub fn free(&self, market: &Market) -> Atoms {
        self.equity(market) - self.initial(market)
    }

    #[inline(always)]
    fn equity(&self, market: &Market) -> Atoms {
        let position = &self.position;
        position.collateral + position.unrealised(market) + position.funding(market)
    }

    /// What it adds to its account's cross pool.
    pub fn cross_standing(&self, market: &Market) -> Standing {
        if self.position.isolated { Standing::default() } else { self.standing(market) }
    }

    /// What it adds to its pool, isolated collateral included.
    pub fn standing(&self, market: &Market) -> Standing {
        let solvency = self.solvency(market);
        let maintenance = math::share(solvency.notional, market.terms().maintenance);
        Standing { initial: self.initial(market), maintenance, ..solvency }
    }

    /// As much of that as a liquidation needs. A position in a settled market carries no more risk.
    #[inline]
    pub fn for_liquidation(&self, market: &Market) -> Standing {
        if market.status == MarketStatus::Settled {
            return Standing::of_collateral(self.equity(market));
        }
        let solvency = self.solvency(market);
        let maintenance = math::share(solvency.notional, market.terms().maintenance);
        Standing { maintenance, ..solvency }
    }

    /// As much of that as decides whether the pool is failing.
    #[inline(always)]
    pub fn solvency(&self, market: &Market) -> Standing {
        let notional = market.value(self.position.lots.abs(), market.mark);
        let backstop = math::share(notional, market.terms().backstop);
        Standing { backstop, notional, ..Standing::of_collateral(self.equity(market)) }
    }
}

/// A pool's totals, or one stake's part in them.
#[derive(Clone, Copy, Debug, Default)]
pub struct Standing {
    pub equity: Atoms,
    pub initial: Atoms,
    pub maintenance: Atoms,
    pub backstop: Atoms,
    pub notional: Atoms,
}

impl Standing {
    pub fn of_collateral(equity: Atoms) -> Self {
        Self { equity, ..Self::default() }
    }

    #[inline(always)]
    pub fn free(&self) -> Atoms {
        self.equity - self.initial
    }

    pub fn above_maintenance(&self) -> Atoms {
        self.equity - self.maintenance
    }

    pub fn is_below_maintenance(&self) -> bool {
        self.equity < self.maintenance
    }

    /// The most that closing some lots of one of its positions may cost a pool that is short of
    /// margin: their share of its equity, by backstop margin. What stays open is then backed as well
    /// as before, and the fund gets each position with as much room as its sale may take.
    pub fn cushion(&self, market: &Market, held: Lots, closed: Lots) -> Atoms {
        self.cushion_by((self.backstop, market.terms().backstop), market, held, closed)
    }

    /// The same by maintenance margin. It is all that the frozen rules have.
    pub fn cushion_3(&self, market: &Market, held: Lots, closed: Lots) -> Atoms {
        self.cushion_by((self.maintenance, market.terms().maintenance), market, held, closed)
    }

    /// The most that closing some lots may cost, for whoever picks them: the owner, or a program.
    /// What stays must be backed as well as before by either margin, with the loss in doubt taken off.
    /// But a close within the backstop margin that it frees brings the pool no nearer a takeover at
    /// any price, so only the loss at a price that was `seen` counts for that.
    pub fn allowance(
        &self,
        [doubt, seen]: [Atoms; 2],
        market: &Market,
        held: Lots,
        closed: Lots,
    ) -> Atoms {
        let cushion = |loss| {
            let sure = *self - Self::of_collateral(loss);
            sure.cushion(market, held, closed).min(sure.cushion_3(market, held, closed))
        };
        match seen < doubt {
            true => cushion(doubt).max(cushion(seen).min(market.backstop_freed(held, closed))),
            false => cushion(doubt),
        }
    }

    fn cushion_by(
        &self,
        (margin, rate): (Atoms, Ppm),
        market: &Market,
        held: Lots,
        closed: Lots,
    ) -> Atoms {
        let share = |lots: Lots, rate| math::share(market.value(lots.0 as i64, market.mark), rate);
        let [before, after] = [held, held - closed].map(|it| share(it, rate));
        let equity = self.equity.max(Atoms::ZERO);
        let kept = math::pro_rata(equity, margin - before + after, margin);
        (equity - kept).min(share(closed, LIQUIDATION_BAND))
    }

    /// The totals after a liquidation has closed some lots of a position, at this cost.
    pub fn after_closing(self, market: &Market, held: Lots, closed: Lots, cost: Atoms) -> Self {
        let margins = |lots: Lots| {
            let notional = market.value(lots.0 as i64, market.mark);
            let MarketTerms { maintenance, backstop, .. } = *market.terms();
            let [maintenance, backstop] =
                [maintenance, backstop].map(|it| math::share(notional, it));
            Self { maintenance, backstop, notional, ..Self::default() }
        };
        self - margins(held) + margins(held - closed) - Self::of_collateral(cost)
    }

    /// What it lacks to be solvent.
    pub fn deficit(&self) -> Atoms {
        (-self.equity).max(Atoms::ZERO)
    }

    pub fn is_failing(&self) -> bool {
        self.equity < self.backstop
    }

    fn zip(self, other: Self, with: impl Fn(Atoms, Atoms) -> Atoms) -> Self {
        Self {
            equity: with(self.equity, other.equity),
            initial: with(self.initial, other.initial),
            maintenance: with(self.maintenance, other.maintenance),
            backstop: with(self.backstop, other.backstop),
            notional: with(self.notional, other.notional),
        }
    }
}

impl std::ops::Add for Standing {
    type Output = Self;
    fn add(self, other: Self) -> Self {
        self.zip(other, |a, b| a + b)
    }
}

impl std::ops::Sub for Standing {
    type Output = Self;
    fn sub(self, other: Self) -> Self {
        self.zip(other, |a, b| a - b)
    }
}
