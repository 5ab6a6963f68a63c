//! A sale that is forced on a holder, who may be the manager, and so may have put things in its way.
//!
//! A try that the books refuse changes nothing. So this makes several, the cheapest first, and holds
//! each to the same cost.

use super::supply::FINE_LOT_RATIO;
use super::{Exit, Fund, State};
use crate::math::{MILLION, Round, mul_div, ppm};
use crate::script::Num;
use crate::shares::Price;
use crate::{AccountId, Atoms, act, read, risk};
use alloc::vec::Vec;

/// The exchange raises a part to whole lots where what stays is worth fewer than this many.
const LARGE_LOT_RATIO: i128 = 50;
/// How many sets of positions it tries to leave open.
const OPEN_SETS_MAX: usize = 4;
/// How much of its shares the holder keeps in each try. Those get their part of what it leaves behind,
/// which is nearly all if others hold little.
const KEPT_PPM: [u32; 3] = [0, 30_000, 250_000];
/// The least that is held back for closing later what returns to the holder: the band of a liquidation.
const LATER_COST_PPM: u32 = 50_000;
/// The marks may have risen by one part in this many since the boundary.
const DRIFT_RATIO: i128 = 32;

/// What [`Fund::force_sale`] is to sell.
#[derive(Clone, Copy)]
pub struct ForcedSale {
    /// Who is paid.
    pub to: AccountId,
    /// The shares that may be sold, which the caller has taken from their holder.
    pub shares: i128,
    /// The value that it would be enough to sell.
    pub wanted: Atoms,
    /// As in [`Exit::Part`].
    pub shared: bool,
    /// The most that the holder may lose, as a share of the value that it gives up. Below a million.
    pub cost_ppm: u32,
}

/// What it did.
#[derive(Clone, Copy, Default)]
pub struct Sold {
    /// The shares destroyed.
    pub shares: i128,
    /// The money paid.
    pub amount: Atoms,
    /// What the other shares are now worth.
    pub left: Atoms,
}

/// One position, at the boundary's mark.
struct Leg {
    lots: i128,
    lot_value: Atoms,
}

struct Selling<'a> {
    fund: &'a Fund<'a>,
    state: &'a mut State,
    sale: ForcedSale,
    sold: Sold,
}

impl Fund<'_> {
    /// Redeems shares in whichever way the books allow. It is for plain code, not for a script.
    pub fn force_sale(&self, state: &mut State, sale: ForcedSale) -> Sold {
        let wanted = self.price(state).shares_worth(sale.wanted, Round::Up).get().min(sale.shares);
        let mut selling = Selling { fund: self, state, sale, sold: Sold::default() };
        if !selling.sell(wanted, 0, sale.cost_ppm) {
            selling.work_around(wanted);
        }
        Sold { left: selling.price().value(selling.unsold()).get(), ..selling.sold }
    }
}

impl Selling<'_> {
    fn unsold(&self) -> i128 {
        self.sale.shares - self.sold.shares
    }

    fn price(&self) -> Price {
        Price::new(risk::measure_anyway().assets(), self.state.shares)
    }

    /// One try. Says whether it sold all of these shares.
    fn sell(&mut self, shares: i128, open_max: Atoms, cost_ppm: u32) -> bool {
        let exit = Exit::Part { shared: self.sale.shared.into(), cost_ppm };
        let whose = (self.sale.to.into(), Num::from(shares));
        let paid = self.fund.redeem_leaving_open(self.state, whose, exit, None, open_max);
        self.sold.shares += paid.shares.get();
        self.sold.amount += paid.amount.get();
        paid.shares.get() == shares
    }

    fn work_around(&mut self, wanted: i128) {
        let (program, cost_ppm) = (self.fund.context.program, self.sale.cost_ppm);
        // The exchange lets a closing order lose only what the margin bears, and does not count cash.
        let cash = read::cash();
        act::pay(program, cash);
        if cash > 0 && self.sell(wanted - self.sold.shares, 0, cost_ppm) {
            return;
        }
        let legs = legs(program);
        let Some(coarsest) = legs.iter().max_by_key(|leg| leg.lot_value) else { return };
        if self.sold.shares == 0 && self.sell_whole_lots(wanted, coarsest) {
            return;
        }
        for open in self.open_sets(&legs, coarsest) {
            if KEPT_PPM.iter().any(|&kept| self.leave_open(open, coarsest, kept)) {
                return;
            }
        }
    }

    fn is_rounded_up(&self, shares: i128, coarsest: &Leg) -> bool {
        let stays = self.price().value(self.state.shares.get() - shares).get();
        LARGE_LOT_RATIO * coarsest.lot_value > stays
    }

    /// A lot costs the same however few shares close it. So all of them try, and then as many as
    /// own whole lots.
    fn sell_whole_lots(&mut self, wanted: i128, coarsest: &Leg) -> bool {
        let (all, cost_ppm) = (self.unsold(), self.sale.cost_ppm);
        if !self.is_rounded_up(wanted, coarsest) {
            return false;
        }
        if all > wanted && self.sell(all, 0, cost_ppm) {
            return true;
        }
        let arrears = self.state.unclosed.get();
        let whole = self.state.shares.get() + arrears;
        let lots = mul_div(self.unsold() + arrears, coarsest.lots, whole.max(1), Round::Down);
        let fewer = mul_div(whole, lots, coarsest.lots, Round::Down) - arrears;
        (1..self.unsold()).contains(&fewer) && self.sell(fewer, 0, cost_ppm)
    }

    /// The values of the smallest position, of the two smallest and so on, as far as the holder could
    /// leave them open. Only matching knows which have no bid.
    fn open_sets(&self, legs: &[Leg], coarsest: &Leg) -> Vec<Atoms> {
        let mut sums: Vec<Atoms> = Vec::new();
        for value in legs.iter().map(|leg| leg.lots * leg.lot_value) {
            sums.insert(sums.partition_point(|it| *it < value), value);
        }
        let mut sum = 0;
        for value in &mut sums {
            sum += *value;
            *value = sum + sum / DRIFT_RATIO;
        }
        let is_bearable = |open| KEPT_PPM.iter().any(|&it| self.plan(open, coarsest, it).is_some());
        sums.truncate(sums.partition_point(|open| is_bearable(*open)));
        let step = sums.len().div_ceil(OPEN_SETS_MAX).max(1);
        sums.iter().copied().rev().step_by(step).rev().collect()
    }

    fn leave_open(&mut self, open: Atoms, coarsest: &Leg, kept_ppm: u32) -> bool {
        let plan = self.plan(open, coarsest, kept_ppm);
        plan.is_some_and(|(shares, cost_ppm)| self.sell(shares, open, cost_ppm))
    }

    /// The shares to sell if positions of this value may stay open, and what closing the others may
    /// then cost. None if leaving them open could cost too much by itself.
    fn plan(&self, open: Atoms, coarsest: &Leg, kept_ppm: u32) -> Option<(i128, u32)> {
        let kept = ppm(self.unsold(), kept_ppm, Round::Down);
        let (shares, all) = (self.unsold() - kept, self.state.shares.get());
        let (value, arrears) = (self.price().value(shares).get(), self.state.unclosed.get());
        // Earlier leavers may have left fractions of lots to this one.
        let carried = self.price().assets().get() / i128::from(FINE_LOT_RATIO);
        let behind = match self.is_rounded_up(shares, coarsest) {
            true => open,
            false => mul_div(open, shares + arrears, all + arrears, Round::Up) + carried,
        };
        let behind = behind.min(open);
        let regained =
            Price::new(behind.into(), (all - shares).into()).value(kept).get().min(behind);
        let cost_ppm = self.sale.cost_ppm;
        let spare = ppm(value, cost_ppm, Round::Down)
            - ppm(regained, cost_ppm.max(LATER_COST_PPM), Round::Up)
            - (behind - regained);
        (spare >= 0 && value > behind)
            .then(|| (shares, mul_div(spare, MILLION, value, Round::Down) as u32))
    }
}

fn legs(program: AccountId) -> Vec<Leg> {
    let positions = act::appraise_with_positions(program).unwrap_or_default().1;
    let leg = |position: &crate::Position| {
        let market = read::try_market(position.market).unwrap_or_default();
        let lot_value = i128::from(market.mark) * i128::from(market.tick_value);
        Leg { lots: position.lots.unsigned_abs().into(), lot_value }
    };
    positions.iter().filter(|position| position.lots != 0).map(leg).collect()
}
