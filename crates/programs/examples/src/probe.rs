//! A program for tests, whose input is a script of host calls and whose output is their replies.
//!
//! ```
//! use kestrel_examples::probe::*;
//! use kestrel_types::{AccountId, Atoms, Grant};
//!
//! let script = [get(b"k"), take(AccountId(7), Atoms(5)).handled(), store_digest(b"k")];
//! let call = call(AccountId(7), &script, Grant::default());
//! ```

pub use kestrel_abi as abi;
pub use kestrel_example_messages::probe::Seen;

mod scripted;

pub use scripted::{Ending, deferred, scripted};

use crate::encode;
use abi::Op as HostOp;
use borsh::BorshSerialize;
use kestrel_example_messages::probe::Step as Raw;
use kestrel_types::*;
use kestrel_vm::gas;
use zerocopy::{FromBytes, IntoBytes};

/// The program.
pub const WASM: &[u8] = include_bytes!("../wasm/probe.wasm");

/// One step of a script. Every step that is a host call adds one [`Seen`] to the output.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Step(Raw);

impl BorshSerialize for Step {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        self.0.serialize(writer)
    }
}

impl Step {
    /// The same take or orders, under the account's lasting grant.
    pub fn granted(mut self) -> Self {
        if let Raw::Host { op, .. } = &mut self.0 {
            *op = if *op == HostOp::Take as u32 {
                HostOp::TakeGranted
            } else {
                HostOp::OrdersGranted
            } as u32;
        }
        self
    }

    /// The same action, with a refusal handed back in place of a revert.
    pub fn handled(mut self) -> Self {
        if let Raw::Host { op, .. } = &mut self.0 {
            *op |= abi::HANDLE_REFUSAL;
        }
        self
    }
}

/// Deploys a probe whose constructor runs this script.
pub fn deploy(script: &[Step]) -> Call {
    let call = call(AccountId::VENUE, script, Grant::default());
    Call { target: Target::Deploy(WASM.into()), ..call }
}

/// An upgrade to a probe whose hash depends on `version`, and whose `migrate` runs this script.
pub fn upgrade(version: u8, script: &[Step]) -> Upgrade {
    let Call { input, gas_limit, late_gas_limit, .. } = deploy(script);
    let custom_section = [0, 2, 0, version];
    Upgrade { code: [WASM, &custom_section].concat().into(), input, gas_limit, late_gas_limit }
}

/// Runs a script, with 20 million gas and the most late gas. The output is a `Vec<Seen>`.
pub fn call(probe: AccountId, script: &[Step], grant: Grant) -> Call {
    let (gas_limit, late_gas_limit) = (Gas(20_000_000), gas::LATE_MAX);
    Call {
        target: Target::Program(probe),
        input: encode(&script),
        gas_limit,
        late_gas_limit,
        grant,
    }
}

/// Reads a reply as one of [`abi`]'s messages, or an integer, and gives the bytes after it.
pub fn read<T: FromBytes>(seen: &Seen) -> Option<(T, &[u8])> {
    T::read_from_prefix(&seen.reply).ok()
}

/// Reads bytes as a list of one of [`abi`]'s messages.
pub fn read_all<T: FromBytes>(bytes: &[u8]) -> Vec<T> {
    bytes.chunks(size_of::<T>()).filter_map(|item| T::read_from_bytes(item).ok()).collect()
}

/// Any host call, well formed or not.
pub fn host(op: HostOp, head: &[u8], tail: &[u8]) -> Step {
    Step(Raw::Host { op: op as u32, head: head.to_vec(), tail: tail.to_vec() })
}

/// Reads the context.
pub fn context() -> Step {
    host(HostOp::Context, &[], &[])
}

/// Asks whether the call came with an owner's key.
pub fn owner() -> Step {
    host(HostOp::Owner, &[], &[])
}

/// Reads who controls a program.
pub fn ownership(program: AccountId) -> Step {
    host(HostOp::Owner, program.0.as_bytes(), &[])
}

/// Schedules a script, with so much gas, all of which may be late.
pub fn wake(name: u64, at: Millis, gas: u32, script: &[Step]) -> Step {
    let head = abi::Wake { name, at: at.0, gas_limit: gas, late_gas_limit: gas };
    host(HostOp::Wake, head.as_bytes(), &encode(&script))
}

/// Reads a value.
pub fn get(key: &[u8]) -> Step {
    host(HostOp::Get, key, &[])
}

/// Reads a value at the boundary.
pub fn get_at_boundary(key: &[u8]) -> Step {
    host(HostOp::GetAtBoundary, key, &[])
}

/// Writes a value.
pub fn set(key: &[u8], value: &[u8]) -> Step {
    host(HostOp::Set, key, value)
}

/// Deletes a value.
pub fn delete(key: &[u8]) -> Step {
    host(HostOp::Delete, key, &[])
}

/// Adds to the counters in a value.
pub fn add(key: &[u8], amounts: &[i128]) -> Step {
    host(HostOp::Add, key, amounts.as_bytes())
}

/// Reads the probe's cash.
pub fn cash() -> Step {
    host(HostOp::Cash, &[], &[])
}

/// Reads a market.
pub fn market(market: MarketId, depth: u16) -> Step {
    host(HostOp::Market, abi::MarketQuery { market: market.0, depth }.as_bytes(), &[])
}

/// Reads an account, with its positions.
pub fn account(account: AccountId) -> Step {
    host(HostOp::Account, abi::AccountQuery { account: account.0, positions: 1 }.as_bytes(), &[])
}

/// Asks for the real account, with its positions.
pub fn current_account(account: AccountId) -> Step {
    host(
        HostOp::CurrentAccount,
        abi::AccountQuery { account: account.0, positions: 1 }.as_bytes(),
        &[],
    )
}

/// Asks for the real account, without them.
pub fn current_totals(account: AccountId) -> Step {
    let query = abi::AccountQuery { account: account.0, positions: 0 };
    host(HostOp::CurrentAccount, query.as_bytes(), &[])
}

/// Asks what the real account is worth.
pub fn appraise(account: AccountId, positions: bool) -> Step {
    let query = abi::AccountQuery { account: account.0, positions: positions.into() };
    host(HostOp::Appraise, query.as_bytes(), &[])
}

/// Sends orders.
///
/// # Panics
/// On an operation that programs cannot send.
pub fn orders(account: AccountId, ops: &[Op]) -> Step {
    let orders: Vec<_> = ops.iter().flat_map(records).collect();
    host(HostOp::Orders, account.0.as_bytes(), orders.as_bytes())
}

/// Moves margin to the probe's cash.
pub fn take(from: AccountId, amount: Atoms) -> Step {
    money(HostOp::Take, from, amount)
}

/// Moves the probe's cash to margin.
pub fn pay(to: AccountId, amount: Atoms) -> Step {
    money(HostOp::Pay, to, amount)
}

/// Requires free margin.
pub fn require_margin(account: AccountId, free: Atoms) -> Step {
    money(HostOp::RequireMargin, account, free)
}

/// Liquidates a position.
pub fn liquidate(account: AccountId, market: MarketId) -> Step {
    let head = abi::Liquidate { account: account.0, market: market.0, reserved: 0 };
    host(HostOp::Liquidate, head.as_bytes(), &[])
}

/// Sends the probe's own orders, for their totals and first two fills.
pub fn trade(ops: &[Op]) -> Step {
    let orders: Vec<_> = ops.iter().flat_map(records).collect();
    host(HostOp::Trade, 2u32.as_bytes(), orders.as_bytes())
}

/// Asks for the probe's own figures, which may have to be sure.
pub fn measure(sure: bool) -> Step {
    host(HostOp::Measure, u32::from(sure).as_bytes(), &[])
}

/// Limits the probe's running total of losses.
pub fn limit_loss(limit: Atoms) -> Step {
    host(HostOp::LimitLoss, limit.0.as_bytes(), &[])
}

/// Closes a part of each of the probe's positions.
pub fn unwind(ask: &abi::Unwind, carries: &[abi::Carry]) -> Step {
    host(HostOp::Unwind, ask.as_bytes(), carries.as_bytes())
}

/// Emits an event.
pub fn emit(event: &[u8]) -> Step {
    host(HostOp::Emit, &[], event)
}

/// Has another probe run a script.
pub fn call_probe(probe: AccountId, script: &[Step], grant: Grant) -> Step {
    let head = abi::Call {
        spend: grant.spend.0,
        program: probe.0,
        trade: grant.trade.into(),
        reserved: 0,
    };
    host(HostOp::Call, head.as_bytes(), &encode(&script))
}

/// Aborts.
pub fn abort(message: &str) -> Step {
    host(HostOp::Abort, &[], message.as_bytes())
}

/// Traps.
pub fn trap() -> Step {
    Step(Raw::Trap)
}

/// Computes, at under 12 gas a round.
pub fn spin(rounds: u32) -> Step {
    Step(Raw::Spin(rounds))
}

/// Writes a hash of all replies so far.
pub fn store_digest(key: &[u8]) -> Step {
    Step(Raw::StoreDigest(key.to_vec()))
}

/// Skips steps if the hash of all replies so far is odd.
pub fn skip_if_odd(steps: u8) -> Step {
    Step(Raw::SkipIfOdd(steps))
}

fn money(op: HostOp, account: AccountId, amount: Atoms) -> Step {
    host(op, abi::Money { amount: amount.0, account: account.0, reserved: [0; 3] }.as_bytes(), &[])
}

fn records(op: &Op) -> Vec<abi::Order> {
    let Op::Quote(ladder) = op else { return vec![order(op)] };
    let (client_id, market) = (ladder.first_id.0, ladder.market.0);
    let (kind, lots) = (abi::kind::LADDER, ladder.levels() as u64);
    let head = abi::Order { client_id, market, lots, kind, ..Default::default() };
    let sides = [(0, &ladder.bids), (abi::flag::SELL, &ladder.asks)];
    let levels = sides.into_iter().flat_map(|(flags, levels)| {
        let kind = abi::kind::POST_ONLY;
        levels.iter().map(move |it| abi::Order {
            price: it.price.0,
            lots: it.lots.0,
            kind,
            flags,
            ..head
        })
    });
    [head].into_iter().chain(levels).collect()
}

fn order(op: &Op) -> abi::Order {
    use abi::{flag, kind};
    let of = |kind| abi::Order { kind, ..Default::default() };
    match *op {
        Op::Place { order, extras: None } => abi::Order {
            client_id: order.client_id.0,
            lots: order.lots.0,
            price: order.price.0,
            market: order.market.0,
            kind: match order.tif {
                TimeInForce::GoodTillCancel => kind::GOOD_TILL_CANCEL,
                TimeInForce::ImmediateOrCancel => kind::IMMEDIATE_OR_CANCEL,
                TimeInForce::PostOnly => kind::POST_ONLY,
                TimeInForce::FillOrKill => kind::FILL_OR_KILL,
            },
            flags: u8::from(order.side == Side::Sell) * flag::SELL
                + u8::from(order.reduce_only) * flag::REDUCE_ONLY,
        },
        Op::Replace { order: OrderRef::Id(id), price, lots } => {
            abi::Order { client_id: id.0, price: price.0, lots: lots.0, ..of(kind::REPLACE) }
        }
        Op::Cancel(OrderRef::Id(id)) => abi::Order { client_id: id.0, ..of(kind::CANCEL) },
        Op::CancelAll { market: Some(market) } => {
            abi::Order { market: market.0, ..of(kind::CANCEL_MARKET) }
        }
        Op::CancelAll { market: None } => of(kind::CANCEL_ALL),
        _ => panic!("a program cannot send {op:?}"),
    }
}
