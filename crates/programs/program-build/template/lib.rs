//! A small vault. Anyone can deposit for shares; its deployer can trade and earn fees, but not withdraw.
//!
//! The library's `Fund` keeps it fair: a loss budget, a leverage cap and a list of markets for the
//! manager, a lock-up, and redemptions that close their own part of the positions.

#![no_std]

extern crate alloc;

// Deriving `BorshSchema` needs this.
use alloc::string::ToString;
use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSchema, BorshSerialize};
use kestrel_program::fund::{
    Batch, Exit, Fees, Fund, Limits, Quote, Request, State, holders, through,
};
use kestrel_program::order::{self, Side};
use kestrel_program::script::{Cell, finish};
use kestrel_program::{Atoms, Context, MarketId, read, require};

const STATE: Cell<State> = Cell::new(b't');

/// 1% a year, and a tenth of gains above the high-water mark.
const FEES: Fees = Fees { management_ppm: 10_000, performance_ppm: 100_000 };

/// A call's input. In JSON it is `{"deposit": {"amount": 5000000}}`, or `"cut"`.
#[derive(BorshSerialize, BorshDeserialize, BorshSchema)]
pub enum Command {
    /// Returns the shares bought.
    Deposit { amount: Atoms },
    /// Returns the money paid.
    Redeem { shares: i128 },
    /// Buys, or sells if negative, within 1% of the mark price. Returns the lots traded.
    Trade { market: MarketId, lots: i64 },
    /// The way out when the books are empty: the sender, which must grant trading, takes over the
    /// shares' part of the positions. Returns the money paid.
    RedeemInKind { shares: i128, min_amount: Atoms },
    /// Anyone: closes positions at the mark, if margin is short. Returns the lots.
    Cut,
    /// Makes these the vault's quotes in a market, each side best first. Returns 0, or the number
    /// of the reason why a level, or all of them, was left out.
    Quote { market: MarketId, bids: Vec<Quote>, asks: Vec<Quote> },
}

kestrel_program::program!(init, call, migrate; fund = answer);
kestrel_program::schema! { init: (), migrate: (), input: Command, output: i128 }

fn init(context: &Context, (): ()) {
    let mut limits = Limits::default();
    // In a sandbox, upgrades may wait for less than the usual lock-up.
    if let delay_ms @ 1.. = read::program(context.program).delay_ms {
        limits.lock_up_ms = limits.lock_up_ms.min(delay_ms);
    }
    Fund::found_with_fees(context.sender, limits, FEES);
}

/// Serves `kestrel vault` and the HTTP API. A rule of your own for deposits or redemptions goes here too.
fn answer(context: &Context, request: Request) -> ! {
    Fund::open(context).answer(request, &STATE)
}

/// Runs once when this code takes the place of older code. Without it, the code can never change.
fn migrate(_: &Context, (): ()) {}

/// Each command ends in `finish`, whose closure's steps are all that holds up matching.
fn call(context: &Context, command: Command) {
    let fund = &Fund::open(context);
    match command {
        Command::Deposit { amount } => deposit(context, fund, amount),
        Command::Redeem { shares } => redeem(context, fund, shares, Exit::Whole { min_amount: 0 }),
        Command::Trade { market, lots } => trade(context, fund, market, lots),
        Command::RedeemInKind { shares, min_amount } => {
            redeem(context, fund, shares, Exit::InKind { min_amount })
        }
        Command::Cut => finish(|| STATE.update(|state| fund.cut(state))),
        Command::Quote { market, bids, asks } => {
            require(context.sender == fund.manager(), "only the manager may trade");
            let quote = |state: &mut State| fund.quote(state, market, &bids, &asks);
            finish(|| STATE.update(quote))
        }
    }
}

fn deposit(context: &Context, fund: &Fund, amount: Atoms) {
    finish(|| {
        // It prices the shares on the vault's real account, where a read would be a second old.
        let shares = STATE.update(|state| fund.issue(state, amount));
        holders::credit(context.sender, shares);
        shares
    })
}

fn redeem(context: &Context, fund: &Fund, shares: i128, exit: Exit) {
    finish(|| {
        STATE.update(|state| {
            fund.debit(state, shares);
            // If the positions cannot be closed, this aborts and the shares are given back.
            fund.redeem(state, (context.sender.into(), shares.into()), exit, None).amount
        })
    })
}

fn trade(context: &Context, fund: &Fund, market: MarketId, lots: i64) {
    require(context.sender == fund.manager(), "only the manager may trade");
    let side = if lots > 0 { Side::Buy } else { Side::Sell };
    let price = through(read::market(market).mark, side, 10_000);
    let orders = &[order::immediate(1, market, side, lots.unsigned_abs(), price)];
    let plan = fund.plan(Batch { orders, ..Batch::default() });
    finish(|| STATE.update(|state| fund.trade(state, &plan)).traded.net())
}
