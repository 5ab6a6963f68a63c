//! A small vault. Anyone can deposit for shares; its deployer can trade, but not withdraw.

#![no_std]

use borsh::{BorshDeserialize, BorshSerialize};
use kestrel_program::order::{self, Side};
use kestrel_program::shares::SharePrice;
use kestrel_program::storage::{Cell, Constant, Map};
use kestrel_program::{AccountId, Atoms, Context, MarketId, act, read, require};

const MANAGER: Constant<AccountId> = Constant::new(b'm');
const TOTAL_SHARES: Cell<i128> = Cell::new(b't');
const SHARES: Map<AccountId, i128> = Map::new(b's');

/// A call's input. On the command line, a variant is its number as a `u8`, then its fields.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum Command {
    /// Returns the shares bought.
    Deposit { amount: Atoms },
    /// Returns the money paid.
    Redeem { shares: i128 },
    /// Buys, or sells if negative, within 1% of the mark price. Returns the lots traded.
    Trade { market: MarketId, lots: i64 },
}

kestrel_program::program!(init, call);

fn init(context: &Context, (): ()) {
    MANAGER.init(&context.sender);
}

fn call(context: &Context, command: Command) -> i128 {
    match command {
        Command::Deposit { amount } => deposit(context, amount),
        Command::Redeem { shares } => redeem(context, shares),
        Command::Trade { market, lots } => trade(context, market, lots),
    }
}

fn deposit(context: &Context, amount: Atoms) -> i128 {
    let total = TOTAL_SHARES.get().unwrap_or(0);
    // An action: it sees the vault's real account, where a read would be a second old.
    let shares = SharePrice::current(context, total).issue(amount);
    act::take(context.sender, amount);
    act::pay(context.program, amount);
    TOTAL_SHARES.set(&(total + shares));
    SHARES.update(&context.sender, |held| *held += shares);
    shares
}

fn redeem(context: &Context, shares: i128) -> Atoms {
    SHARES.update(&context.sender, |held| {
        require((1..=*held).contains(&shares), "not enough shares");
        *held -= shares;
    });
    let total = TOTAL_SHARES.get().unwrap_or(0);
    let amount = SharePrice::current(context, total).value(shares);
    // If positions tie the margin up, this is refused and the shares are given back.
    act::take(context.program, amount);
    act::pay(context.sender, amount);
    TOTAL_SHARES.set(&(total - shares));
    amount
}

fn trade(context: &Context, market: MarketId, lots: i64) -> i128 {
    require(context.sender == MANAGER.get(), "only the manager may trade");
    let mark = read::market(market).mark;
    let (side, price) = match lots {
        1.. => (Side::Buy, mark + mark / 100),
        _ => (Side::Sell, mark - mark / 100),
    };
    let order = order::immediate(1, market, side, lots.unsigned_abs(), price);
    let fills = act::orders(context.program, &[order]).fills;
    fills.iter().map(|fill| i128::from(fill.lots)).sum()
}
