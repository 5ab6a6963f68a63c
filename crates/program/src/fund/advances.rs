//! Paying a leaver its part of the idle money, while the fund has no price.
//!
//! The money is an advance. The shares go on gaining and losing, so a wrong mark moves nothing between
//! holders. The first call that finds a price destroys as many as the advances are worth, before anyone
//! can add risk on them. Leavers of one doubt get the same for each share, so that takes no loop.

use super::{Fund, State, holders};
use crate::math::{MILLION, Round, mul_div, ppm};
use crate::risk::{self, Figures};
use crate::script::{self, Num, rarely, require};
use crate::shares::Price;
use crate::storage::{Cell, Map};
use crate::{AccountId, Atoms};
use borsh::{BorshDeserialize, BorshSerialize};

const OPEN: Cell<Cohort> = Cell::new(246);
/// By number: the shares that are yet to be collected, and how many of them were not destroyed.
const SETTLED: Map<u64, (i128, i128)> = Map::new(247);
/// A holder's shares, and the number of their cohort.
const WAITING: Map<AccountId, (i128, u64)> = Map::new(248);

/// Rates are for this many shares.
const SOME_SHARES: i128 = 1 << 60;
/// How much of the idle money is paid. The rest lets later leavers have the same after a fall.
const PAID_PPM: u32 = 900_000;

/// Those who have left since the fund last had a price.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Cohort {
    number: u64,
    shares: i128,
    /// What they are paid, and what they owe for it.
    paid_rate: Atoms,
    owed_rate: Atoms,
}

impl Fund<'_> {
    /// Pays the sender for debited shares ahead of their price, and gives the amount. It is refused with
    /// `StalePrice` unless that is half of their value. It is for plain code, while the fund is in doubt.
    pub fn pay_ahead(&self, state: &mut State, shares: i128, min_amount: Atoms) -> Atoms {
        let (now, sender) = (risk::measure_anyway(), self.context.sender);
        let price = |assets| Price::new(assets + state.advanced, state.shares);
        // This much stays even if every long position goes to nothing, and every short one doubles.
        let idle = price(now.worst() + now.cash() - now.exposure()).value(SOME_SHARES).get();
        let worth = price(now.assets()).value(SOME_SHARES).get();
        let mut cohort = OPEN.get().unwrap_or_default();
        if cohort.shares == 0 {
            cohort.paid_rate = ppm(idle, PAID_PPM, Round::Down);
            // Nothing is closed for these shares, so they pay what that could have cost.
            let positions = Price::new(now.notional(), state.shares).value(SOME_SHARES).get();
            let cost = mul_div(positions, self.limits.exit_band_ppm.into(), MILLION, Round::Up);
            cohort.owed_rate = cohort.paid_rate + cost;
        }
        if cohort.paid_rate > idle || 2 * cohort.paid_rate <= worth {
            risk::measure();
        }
        let amount = mul_div(cohort.paid_rate, shares, SOME_SHARES, Round::Down);
        require((amount >= min_amount.max(1)).into(), "the shares are worth too little");
        self.credit_settled();
        WAITING.update(&sender, |it| *it = (it.0 + shares, cohort.number));
        cohort.shares += shares;
        OPEN.set(&cohort);
        state.ahead = cohort.shares.into();
        state.advanced += mul_div(cohort.owed_rate, shares, SOME_SHARES, Round::Up);

        self.count_losses(&mut state.budget, now, now.assets());
        script::take(self.context.program, (Num::from(amount) - now.cash()).max(0));
        script::pay(sender, amount);
        self.limit_losses(&state.budget, now.worst() + now.cash() - amount);
        amount
    }

    /// Gives the sender back the shares that its advances did not need, and says how many. It is for plain code.
    pub fn collect(&self, state: &mut State) -> i128 {
        let waiting = WAITING.get(&self.context.sender);
        let (_, number) =
            waiting.unwrap_or_else(|| crate::abort("the sender was paid nothing ahead"));
        if SETTLED.get(&number).is_none() {
            self.look(state);
        }
        self.credit_settled()
    }

    fn credit_settled(&self) -> i128 {
        let sender = self.context.sender;
        let Some((shares, number)) = WAITING.get(&sender) else { return 0 };
        let Some((all, left)) = SETTLED.get(&number) else { return 0 };
        let own = mul_div(left, shares, all, Round::Down);
        match all - shares {
            0 => SETTLED.remove(&number),
            others => SETTLED.set(&number, &(others, left - own)),
        }
        WAITING.remove(&sender);
        holders::credit(sender, own);
        own
    }
}

/// The price that settling the advances would leave. They count for no more than their shares are worth.
pub(super) fn price(state: &State, assets: Num) -> Price {
    let covered = Price::new(assets + state.advanced, state.shares);
    let is_short = covered.value(state.ahead).below(state.advanced);
    let shares = state.shares - is_short.select(state.ahead, 0);
    Price::new(assets + is_short.select(0, state.advanced), shares)
}

/// Destroys the shares that the advances are worth, if the fund now has a price. That leaves it as it is.
pub(super) fn settle(state: &mut State, now: Figures) {
    if rarely(state.advanced.above(0) & now.is_sure()) {
        let Cohort { number, shares, .. } = OPEN.get().unwrap_or_default();
        let price = Price::new(now.assets() + state.advanced, state.shares);
        let destroyed = price.shares_worth(state.advanced, Round::Up).get().min(shares);
        SETTLED.set(&number, &(shares, shares - destroyed));
        OPEN.set(&Cohort { number: number + 1, ..Cohort::default() });
        (state.shares, state.advanced, state.ahead) =
            (state.shares - destroyed, 0.into(), 0.into());
    }
}
