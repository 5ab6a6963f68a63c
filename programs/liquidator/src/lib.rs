//! A liquidation bot. It earns the fee on positions that are below maintenance margin, but not yet
//! low enough for the engine to step in.
//!
//! The read of the holder only lists its positions, and does not show an isolated one's collateral.
//! Which can be liquidated is decided by trying each, so a lost race costs nothing but gas.

#![no_std]

extern crate alloc;

use alloc::vec::Vec;
use kestrel_example_messages::liquidator::{Command, Outcome};
use kestrel_example_messages::{Input, Load, lender};
use kestrel_program::order::{self, Side};
use kestrel_program::storage::Constant;
use kestrel_program::{
    AccountId, Atoms, Context, Grant, Lots, MarketId, Position, Ticks, abort, act, read, require,
    require_owner, risk, script,
};

const OWNER: Constant<AccountId> = Constant::new(b'o');
const ASKED_TO_ABORT: &str = "asked to abort";
const QUOTE_ID: u64 = 1;
const EXIT_ID: u64 = 2;

kestrel_program::program!(init, call);
kestrel_program::schema! {
    input: Command,
    suffix: Load,
    output: Outcome,
    default_of("min_profit"): i128,
}

fn init(context: &Context, (): ()) {
    OWNER.init(&context.sender);
}

fn call(context: &Context, Input { command, load }: Input<Command>) -> Outcome {
    let bot = context.program;
    let for_everyone = matches!(command, Command::Liquidate { .. });
    require(for_everyone || context.sender == OWNER.get(), "only the owner may do that");
    let outcome = match command {
        Command::Liquidate { holder } => liquidate(bot, holder, open_positions(holder, load), load),
        Command::Backstop { holder, lender, loan, price, exit_price, min_profit } => {
            // A loss can go to a lender, a holder or a maker of the sender's choice.
            if min_profit < 0 {
                require_owner();
            }
            let positions = open_positions(holder, load);
            let before = equity(bot);
            let (market, taken) =
                with_loan(lender, loan, || absorb(bot, holder, positions, price, exit_price));
            let profit = equity(bot) - before;
            let least = if taken > 0 { min_profit } else { min_profit.max(0) };
            require(profit >= least, "the liquidation would earn too little");
            Outcome { market, profit }
        }
        Command::Collect { amount } => {
            act::take(bot, amount);
            act::pay(context.sender, amount);
            Outcome::default()
        }
    };
    require(!load.abort, ASKED_TO_ABORT);
    outcome
}

fn equity(bot: AccountId) -> Atoms {
    act::current_account(bot).equity
}

fn open_positions(holder: AccountId, load: Load) -> Vec<Position> {
    let read = read::account_if_priced(holder);
    load.compute(read.as_ref().map_or(0, |account| account.then.equity as u64));
    // A position on an untrusted mark must not hide the others. Asking now makes gas late.
    let listed = read.map(|account| account.positions);
    let listed = listed.or_else(|| Some(act::appraise_with_positions(holder)?.1));
    let mut positions = listed.unwrap_or_else(|| {
        // It is private or unknown, and the venue's own refusal tells the caller most.
        act::liquidate(holder, 0);
        abort("unknown account")
    });
    positions.retain(|position| position.lots != 0);
    require(!positions.is_empty(), "the holder has no position");
    positions.sort_unstable_by_key(|position| position.cost.unsigned_abs());
    positions
}

/// Tries the positions from the last, which is the largest, until one pays.
fn liquidate(
    bot: AccountId,
    holder: AccountId,
    mut positions: Vec<Position>,
    load: Load,
) -> Outcome {
    let mut failing = None;
    while let Some(Position { market, .. }) = positions.pop() {
        if positions.is_empty() && failing.is_none() {
            liquidate_last(holder, market, load);
        }
        let before = equity(bot);
        if act::try_liquidate(holder, market).is_err() {
            continue;
        }
        // With an empty book, a failing position closes nothing, and must not hide the next.
        let outcome = Outcome { market, profit: equity(bot) - before };
        if outcome.profit != 0 {
            return outcome;
        }
        failing.get_or_insert(outcome);
    }
    failing.unwrap_or_default()
}

/// Most holders have one position, so this ends in a script. The venue's own refusal tells the caller most.
fn liquidate_last(holder: AccountId, market: MarketId, load: Load) -> ! {
    script::finish(|| {
        let before = risk::measure().equity();
        script::liquidate(holder, market);
        let profit = risk::measure().equity() - before;
        script::require((!load.abort).into(), ASKED_TO_ABORT);
        [market.into(), profit.into()]
    })
}

fn with_loan<T>(pool: AccountId, amount: Atoms, work: impl FnOnce() -> T) -> T {
    let ask = |command, spend| -> lender::Outcome {
        kestrel_program::call_off_books(
            pool,
            &Input::<lender::Command>::from(command),
            Grant { spend, trade: false },
        )
    };
    let debt = ask(lender::Command::Borrow { amount }, 0).debt;
    let result = work();
    require(ask(lender::Command::Repay, debt).debt == 0, "the loan was not repaid in full");
    result
}

/// Stands behind the book for the largest failing position that `price` can quote for, and passes
/// on whatever reached the quote. Gives that position's market, and those lots.
fn absorb(
    bot: AccountId,
    holder: AccountId,
    positions: Vec<Position>,
    price: Ticks,
    exit_price: Ticks,
) -> (MarketId, Lots) {
    let mut refusal = "the holder has no position that can be liquidated";
    for &Position { market, lots, .. } in positions.iter().rev() {
        let side = if lots > 0 { Side::Buy } else { Side::Sell };
        let quote = order::post_only(QUOTE_ID, market, side, lots.unsigned_abs(), price);
        if !act::try_orders(bot, &[quote]).is_ok_and(|it| it.statuses[0].rejection().is_none()) {
            refusal = "the quote was refused: check its price, and that the loan gives it margin";
            continue;
        }
        let liquidated = act::try_liquidate(holder, market);
        act::orders(bot, &[order::cancel(QUOTE_ID)]);
        let Ok(fills) = liquidated else { continue };
        let taken = fills.iter().map(|fill| fill.lots.unsigned_abs()).sum();
        if taken > 0 {
            let exit = order::fill_or_kill(EXIT_ID, market, side.opposite(), taken, exit_price);
            let closed = !act::orders(bot, &[exit]).fills.is_empty();
            require(closed, "the book cannot take the position");
        }
        return (market, taken);
    }
    abort(refusal)
}
