//! A trading fund that is fit for other people's money: a program's account, owned in shares.
//!
//! - [`Fund::issue`] and [`Fund::redeem`] swap money and shares. A leaver's part of every position
//!   is closed at the leaver's cost, so those who stay keep their value and their leverage.
//! - [`Fund::trade`] and [`Fund::quote`] hold a manager to the [`Limits`]. Its [`Fees`] are minted as shares.
//! - [`Fund::answer`] serves the [`Request`]s of the command line and the HTTP API.
//! - What the program owes on its [`loans`] is taken off its value.
//! - [`holders`] records who owns the shares, and until when they are locked.
//!
//! Call them within [`crate::script::finish`], after [`Fund::open`] and [`Fund::plan`].
//!
//! The program decides who may trade, and stores the [`State`]. Storage tags from 240 up are this
//! module's. `docs/programs/examples.md` states what a depositor may rely on.

mod budget;
mod closing;
mod desk;
mod fees;
pub mod holders;
mod limits;
mod standard;
mod supply;

pub use desk::{Batch, Plan, Quote, Trade};
pub use fees::Fees;
pub use limits::Limits;
pub use standard::{Moved, Request, intercept};
pub use supply::{Exit, Redeemed, State};

use crate::risk;
use crate::script::Num;
use crate::storage::Constant;
use crate::{AccountId, Context, MarketId, Ticks, host, loans, order::Side, read, require};
use alloc::{vec, vec::Vec};
use core::cell::Cell;

/// The manager, the limits less their list of markets, which most calls do not need, and whether there are fees.
const CHARTER: Constant<(AccountId, Limits, bool)> = Constant::new(kestrel_abi::fund::CHARTER_TAG);
/// One bit for each market, set if the manager may trade there.
const MARKETS: Constant<Vec<u8>> = Constant::new(241);

/// The venue's most.
const MARKETS_MAX: MarketId = 4_096;

/// The resting orders that one call's redemptions may meet, which leaves late gas for the rest.
const STEPS_MAX: u32 = 8_000;

/// The fund, during one call.
pub struct Fund<'a> {
    context: &'a Context,
    manager: AccountId,
    limits: Limits,
    /// A fund that was founded without fees takes no step for them.
    charges_fees: bool,
    /// The budget's period that the call is in, and each half of that budget.
    period: u64,
    allowance: u64,
    /// Only plain code, which can redeem in a loop, learns what each took.
    steps_left: Cell<u32>,
}

impl<'a> Fund<'a> {
    /// Fixes the fund's terms. Call it from the constructor. If the program can be upgraded, the lock-up must not be longer than the delay.
    pub fn found(manager: AccountId, limits: Limits) {
        Self::found_with_fees(manager, limits, Fees::default());
    }

    /// The same, for a manager who is paid.
    pub fn found_with_fees(manager: AccountId, limits: Limits, fees: Fees) {
        limits.check_leavable();
        Self::found_for_load_tests(manager, limits, fees);
    }

    /// The same with any number of markets and orders, by which the manager can keep holders in.
    pub fn found_for_load_tests(manager: AccountId, mut limits: Limits, fees: Fees) {
        limits.check();
        let context: Context = host::ask_for(host::Op::Context, &[]).unwrap_or_default();
        let delay_ms = read::program(context.program).delay_ms;
        require(
            delay_ms == 0 || limits.lock_up_ms <= delay_ms,
            "the lock-up would outlast the delay of upgrades; deploy with a longer --upgrade-delay",
        );
        risk::limit_loss(0);
        let mut bits = vec![];
        let allow = |market: MarketId| {
            require(market < MARKETS_MAX, "a market's number must be below 4,096");
            let byte = usize::from(market / 8);
            if byte >= bits.len() {
                bits.resize(byte + 1, 0);
            }
            bits[byte] |= 1 << (market % 8);
        };
        match limits.markets.take() {
            Some(markets) => markets.into_iter().for_each(allow),
            None => (0..markets_listed()).for_each(allow),
        }
        // Otherwise whoever makes the first deposit after a gift could tell whether the manager ever held shares.
        holders::credit(manager, 0);
        MARKETS.init(&bits);
        CHARTER.init(&(manager, limits, fees.start()));
    }

    /// Reads the terms, and asks any lenders what the fund owes. That makes gas late only after a
    /// loan or a repayment in the same slow block.
    pub fn open(context: &'a Context) -> Self {
        loans::ask();
        Self::read_terms(context)
    }

    /// The same for a program that never borrows, whose calls save a read. A loan then aborts the call.
    pub fn open_without_loans(context: &'a Context) -> Self {
        loans::rule_out();
        Self::read_terms(context)
    }

    fn read_terms(context: &'a Context) -> Self {
        loans::note_fund();
        let (manager, limits, charges_fees) = CHARTER.get();
        let (period, allowance) =
            (context.time / limits.period_ms, budget::allowance(limits.loss_ppm));
        Self {
            context,
            manager,
            limits,
            charges_fees,
            period,
            allowance,
            steps_left: STEPS_MAX.into(),
        }
    }

    /// Reading this never makes gas late.
    fn ownership(&self) -> crate::Ownership {
        read::program(self.context.program)
    }

    /// Who was named as the manager.
    pub fn manager(&self) -> AccountId {
        self.manager
    }

    /// How long a deposit locks its owner's shares.
    pub fn lock_up_ms(&self) -> u64 {
        self.limits.lock_up_ms
    }

    /// The limits, with the markets spelled out.
    pub fn limits(&self) -> Limits {
        let bits = MARKETS.get();
        let markets = (0..8 * bits.len() as MarketId).filter(|&market| is_set(&bits, market));
        Limits { markets: Some(markets.collect()), ..self.limits.clone() }
    }
}

/// An amount of the account's, less what the fund owes. Without debts it takes no step.
fn net(amount: Num) -> Num {
    match loans::debts().total {
        0 => amount,
        owed => amount - owed,
    }
}

/// The price this far on the bad side of the mark, for an order on `side`. `ppm` is below a million.
pub fn through(mark: Ticks, side: Side, ppm: u32) -> Ticks {
    let distance = (u64::from(mark).wrapping_mul(ppm.into()) / 1_000_000) as Ticks;
    match side {
        Side::Buy => mark.saturating_add(distance),
        Side::Sell => mark - distance,
    }
}

fn is_set(bits: &[u8], market: MarketId) -> bool {
    bits.get(usize::from(market / 8)).is_some_and(|byte| byte >> (market % 8) & 1 == 1)
}

/// Markets are numbered from 0 without gaps, so a binary search counts them.
fn markets_listed() -> MarketId {
    let (mut low, mut high) = (0, MARKETS_MAX);
    while low < high {
        let middle = (low + high) / 2;
        match read::try_market(middle) {
            Some(_) => low = middle + 1,
            None => high = middle,
        }
    }
    low
}
