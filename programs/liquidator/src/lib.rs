//! A liquidation bot. It earns the fee on positions that are below maintenance margin, but not yet
//! low enough for the engine to step in.
//!
//! The read of the holder only chooses a position. Whether that can be liquidated is decided by
//! the action, so a lost race costs nothing but gas.

#![no_std]

use kestrel_example_messages::liquidator::{Command, Outcome};
use kestrel_example_messages::{Input, Load, lender};
use kestrel_program::order::{self, Side};
use kestrel_program::storage::Constant;
use kestrel_program::{
    AccountId, Atoms, Context, Grant, Position, Ticks, abort, act, read, require,
};

const OWNER: Constant<AccountId> = Constant::new(b'o');
const QUOTE_ID: u64 = 1;
const EXIT_ID: u64 = 2;

kestrel_program::program!(init, call);

fn init(context: &Context, (): ()) {
    OWNER.init(&context.sender);
}

fn call(context: &Context, Input { command, load }: Input<Command>) -> Outcome {
    let bot = context.program;
    let for_everyone = matches!(command, Command::Liquidate { .. });
    require(for_everyone || context.sender == OWNER.get(), "only the owner may do that");
    let outcome = match command {
        Command::Liquidate { holder } => {
            let market = choose(holder, load).market;
            act::liquidate(holder, market);
            Outcome { market, profit: 0 }
        }
        Command::Backstop { holder, lender, loan, price, exit_price, min_profit } => {
            let position = choose(holder, load);
            let before = act::current_account(bot).equity;
            with_loan(lender, loan, || absorb(bot, holder, &position, price, exit_price));
            let profit = act::current_account(bot).equity - before;
            require(profit >= min_profit, "the liquidation would earn too little");
            Outcome { market: position.market, profit }
        }
        Command::Collect { amount } => {
            act::take(bot, amount);
            act::pay(context.sender, amount);
            Outcome::default()
        }
    };
    require(!load.abort, "asked to abort");
    outcome
}

fn choose(holder: AccountId, load: Load) -> Position {
    let account = read::account(holder).unwrap_or_else(|| abort("unknown account"));
    load.compute(account.then.equity as u64);
    let open = account.positions.into_iter().filter(|position| position.lots != 0);
    open.max_by_key(|position| position.cost.unsigned_abs())
        .unwrap_or_else(|| abort("the holder has no position"))
}

fn with_loan(pool: AccountId, amount: Atoms, work: impl FnOnce()) {
    let ask = |command, spend| -> lender::Outcome {
        kestrel_program::call(
            pool,
            &Input::<lender::Command>::from(command),
            Grant { spend, trade: false },
        )
    };
    let debt = ask(lender::Command::Borrow { amount }, 0).debt;
    work();
    ask(lender::Command::Repay, debt);
}

/// Stands behind the book for the holder's position, and passes on whatever reached the quote.
fn absorb(bot: AccountId, holder: AccountId, position: &Position, price: Ticks, exit_price: Ticks) {
    let (market, side) = (position.market, if position.lots > 0 { Side::Buy } else { Side::Sell });
    act::orders(
        bot,
        &[order::post_only(QUOTE_ID, market, side, position.lots.unsigned_abs(), price)],
    );
    let taken = act::liquidate(holder, market).iter().map(|fill| fill.lots.unsigned_abs()).sum();
    act::orders(bot, &[order::cancel(QUOTE_ID)]);
    if taken > 0 {
        let exit = order::fill_or_kill(EXIT_ID, market, side.opposite(), taken, exit_price);
        require(!act::orders(bot, &[exit]).fills.is_empty(), "the book cannot take the position");
    }
}
