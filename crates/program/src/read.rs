//! The venue as it was at the call's boundary, about a second before the call settles.
//!
//! Use it to choose what to try. To price a share or to check collateral, use [`crate::act`].

use crate::{AccountId, Atoms, Level, Market, MarketId, Position, abort, host};
use alloc::vec::Vec;
use kestrel_abi::{Account, AccountQuery, HANDLE_REFUSAL, MarketQuery, Op};
use zerocopy::{FromBytes, IntoBytes};

/// A market and its best levels.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Book {
    /// Its prices and status.
    pub market: Market,
    /// Bid levels, best first.
    pub bids: Vec<Level>,
    /// Ask levels, best first.
    pub asks: Vec<Level>,
}

/// An account at the boundary, plus what earlier calls of this slow block did to it.
///
/// It is not an [`Account`], so that it cannot be passed where money depends on the real one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StaleAccount {
    /// Its margin figures then. The owner may have withdrawn everything since.
    pub then: Account,
    /// Its positions then, in market order.
    pub positions: Vec<Position>,
}

/// A market's prices. Aborts if there is no such market.
pub fn market(market: MarketId) -> Market {
    try_market(market).unwrap_or_else(|| abort("unknown market"))
}

/// A market's prices, if it exists.
pub fn try_market(market: MarketId) -> Option<Market> {
    host::ask_for(Op::Market, MarketQuery { market, depth: 0 }.as_bytes())
}

/// A market with up to `depth` levels a side, and at most 32. Aborts if there is no such market.
pub fn book(market: MarketId, depth: u16) -> Book {
    let reply = host::ask(Op::Market as u32, MarketQuery { market, depth }.as_bytes(), &[]);
    let mut reply = reply.as_deref().unwrap_or_else(|_| abort("unknown market"));
    let market: Market = host::next(&mut reply);
    let bids = host::many(&mut reply, market.bid_levels.into());
    Book { market, bids, asks: host::rest(reply) }
}

/// An account, if it exists. Reverts as [`crate::act::current_account`] does.
pub fn account(account: AccountId) -> Option<StaleAccount> {
    read_account(Op::Account as u32, account)
}

/// [`account`], but none as well where that would revert.
pub fn account_if_priced(account: AccountId) -> Option<StaleAccount> {
    read_account(Op::Account as u32 | HANDLE_REFUSAL, account)
}

fn read_account(op: u32, account: AccountId) -> Option<StaleAccount> {
    with_positions(op, account).map(|(then, positions)| StaleAccount { then, positions })
}

/// Who controls a program, which code it runs, and any upgrade that is under way. All is zero if there is no
/// such program, and before version 5 of the rules. A constructor can ask about its own program.
pub fn program(program: AccountId) -> crate::Ownership {
    host::ask_for(Op::Owner, program.as_bytes()).unwrap_or_default()
}

/// Milliseconds since the Unix epoch, by the voters' clocks. For a duration use `context.time`, which
/// no wrong clock moves.
pub fn unix_time() -> u64 {
    host::ask_for(Op::UnixTime, &[]).unwrap_or_default()
}

/// This program's cash, after all earlier calls. Unlike the other reads, it is never stale.
pub fn cash() -> Atoms {
    host::ask_for(Op::Cash, &[]).unwrap_or_default()
}

pub(crate) fn with_positions<T: FromBytes>(
    op: u32,
    account: AccountId,
) -> Option<(T, Vec<Position>)> {
    let reply = host::ask(op, AccountQuery { account, positions: 1 }.as_bytes(), &[]).ok()?;
    let mut reply = &reply[..];
    Some((host::next(&mut reply), host::rest(reply)))
}
