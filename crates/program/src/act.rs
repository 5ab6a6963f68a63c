//! Actions: they apply to the real books when the call settles, and give real replies.
//!
//! A refusal reverts the call. Each `try_` function hands it back instead, and then that action
//! has had no effect. Gas is late from a call's first action on.

use crate::{Account, AccountId, Atoms, Fill, MarketId, Order, OrderStatus, Position, Refusal};
use crate::{Appraisal, Context, abort, host, read, require};
use alloc::vec::Vec;
use kestrel_abi::{AccountQuery, HANDLE_REFUSAL, Liquidate, Money, Op};
use zerocopy::IntoBytes;

/// What a batch of orders did.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Traded {
    /// The account's fills, in order.
    pub fills: Vec<Fill>,
    /// One result for each operation.
    pub statuses: Vec<OrderStatus>,
}

/// Runs orders for this program, or for a sender who granted trading.
pub fn orders(account: AccountId, orders: &[Order]) -> Traded {
    trade(Op::Orders as u32, account.as_bytes(), orders).unwrap_or_default()
}

/// The same, but an order that is refused shows in its status and the batch goes on.
pub fn try_orders(account: AccountId, orders: &[Order]) -> Result<Traded, Refusal> {
    trade(Op::Orders as u32 | HANDLE_REFUSAL, account.as_bytes(), orders)
}

/// [`try_orders`] under an account's lasting grant, which allows only immediate orders. It is refused without one.
pub fn try_orders_granted(account: AccountId, orders: &[Order]) -> Result<Traded, Refusal> {
    trade(Op::OrdersGranted as u32 | HANDLE_REFUSAL, account.as_bytes(), orders)
}

/// [`try_take`] under an account's lasting grant. Anyone's call can get here, so check who may cause it.
pub fn try_take_granted(from: AccountId, amount: Atoms) -> Result<(), Refusal> {
    money(Op::TakeGranted as u32 | HANDLE_REFUSAL, from, amount)
}

/// Moves margin into this program's cash: its own, or the sender's within the grant.
pub fn take(from: AccountId, amount: Atoms) {
    _ = money(Op::Take as u32, from, amount);
}

/// See [`take`].
pub fn try_take(from: AccountId, amount: Atoms) -> Result<(), Refusal> {
    money(Op::Take as u32 | HANDLE_REFUSAL, from, amount)
}

/// Moves this program's cash into any account's margin, its own included.
pub fn pay(to: AccountId, amount: Atoms) {
    _ = money(Op::Pay as u32, to, amount);
}

/// See [`pay`].
pub fn try_pay(to: AccountId, amount: Atoms) -> Result<(), Refusal> {
    money(Op::Pay as u32 | HANDLE_REFUSAL, to, amount)
}

/// Requires this much equity beyond initial margin. The cheapest way to check collateral: the
/// venue can foresee its reply, and so plan the rest of the call ahead.
pub fn require_margin(account: AccountId, free: Atoms) {
    _ = money(Op::RequireMargin as u32, account, free);
}

/// See [`require_margin`].
pub fn try_require_margin(account: AccountId, free: Atoms) -> Result<(), Refusal> {
    money(Op::RequireMargin as u32 | HANDLE_REFUSAL, account, free)
}

/// Whether an account has been opened. It tells nothing else of it, and so works for a private one.
pub fn exists(account: AccountId) -> bool {
    try_require_margin(account, 1) != Err(Refusal::UnknownAccount)
}

/// [`current_positions`], or the refusal if the account's marks are in doubt.
pub fn try_current_positions(account: AccountId) -> Result<(Account, Vec<Position>), Refusal> {
    let query = AccountQuery { account, positions: 1 };
    let reply = host::ask(Op::CurrentAccount as u32 | HANDLE_REFUSAL, query.as_bytes(), &[]);
    let reply = reply.map_err(refusal)?;
    let mut reply = &reply[..];
    Ok((host::next(&mut reply), host::rest(reply)))
}

/// An account as it is now. Aborts if there is no such account. Reverts if it is private, or if a
/// stale, halted or jumping mark leaves its equity in doubt by more than a thousandth.
pub fn current_account(account: AccountId) -> Account {
    let query = AccountQuery { account, positions: 0 };
    host::ask_for(Op::CurrentAccount, query.as_bytes()).unwrap_or_else(|| abort("unknown account"))
}

/// The same, with its positions in market order.
pub fn current_positions(account: AccountId) -> (Account, Vec<Position>) {
    read::with_positions(Op::CurrentAccount as u32, account)
        .unwrap_or_else(|| abort("unknown account"))
}

/// An account, unless it is private or unknown, with the least and the most that it may be worth.
/// This is never refused. Pay out and lend on `worst`; issue shares and seize on `best`.
pub fn appraise(account: AccountId) -> Option<Appraisal> {
    host::ask_for(Op::Appraise, AccountQuery { account, positions: 0 }.as_bytes())
}

/// The same, with its positions in market order.
pub fn appraise_with_positions(account: AccountId) -> Option<(Appraisal, Vec<Position>)> {
    read::with_positions(Op::Appraise as u32, account)
}

/// Whether an account is open to `viewer`, which is this program or its sender, beyond this call.
pub fn sees(viewer: AccountId, account: AccountId) -> bool {
    host::call(Op::Sees as u32 | HANDLE_REFUSAL, [account, viewer].as_bytes(), &[], &mut []) >= 0
}

/// Call it before telling the sender anything of an account. Aborts unless it is the sender's own, or open to it.
pub fn require_sender_sees(context: &Context, account: AccountId) {
    let is_open = account == context.sender || sees(context.sender, account);
    require(is_open, "that account has not made the sender its viewer");
}

/// Closes a position that is below maintenance margin into the book. The fee goes to this
/// program's margin. Gives the fills of this program's own resting orders.
pub fn liquidate(account: AccountId, market: MarketId) -> Vec<Fill> {
    let head = Liquidate { account, market, reserved: 0 };
    trade(Op::Liquidate as u32, head.as_bytes(), &[]).unwrap_or_default().fills
}

/// See [`liquidate`].
pub fn try_liquidate(account: AccountId, market: MarketId) -> Result<Vec<Fill>, Refusal> {
    let head = Liquidate { account, market, reserved: 0 };
    let traded = trade(Op::Liquidate as u32 | HANDLE_REFUSAL, head.as_bytes(), &[])?;
    traded.statuses.iter().find_map(|status| status.rejection()).map_or(Ok(traded.fills), Err)
}

fn money(op: u32, account: AccountId, amount: Atoms) -> Result<(), Refusal> {
    if amount == 0 {
        return Ok(());
    }
    match host::call(op, Money { amount, account, reserved: [0; 3] }.as_bytes(), &[], &mut []) {
        0.. => Ok(()),
        status => Err(refusal(status)),
    }
}

fn trade(op: u32, head: &[u8], orders: &[Order]) -> Result<Traded, Refusal> {
    let reply = host::ask(op, head, orders.as_bytes()).map_err(refusal)?;
    let mut reply = &reply[..];
    let head: kestrel_abi::Traded = host::next(&mut reply);
    let fills = host::many(&mut reply, head.fills as usize);
    Ok(Traded { fills, statuses: host::rest(reply) })
}

fn refusal(status: i32) -> Refusal {
    Refusal::from_code(status.unsigned_abs() as u8)
}
