//! The price list of all but instructions. One gas is about a nanosecond of one core.
//!
//! Prices are part of the rules, so changing one needs a gate on [`crate::Code::rules`].

use crate::{HostCall, Reply, RiskAction};
use kestrel_types::{Gas, Op, Rules};
use wasmi::CustomFuelCosts;

/// The most gas that one call may use.
pub const CALL_MAX: Gas = Gas(250_000_000);
/// The most late gas that one call may use.
pub const LATE_MAX: Gas = Gas(10_000_000);

/// Starting a program.
pub const START: u64 = 2_000;
/// Each of its functions, globals, exports, segments and table entries, at every start.
pub const START_ITEM: u64 = 30;
/// Each export past [`USUAL_EXPORTS`], on top of that.
pub const START_EXPORT: u64 = 200;
/// The exports that [`START`] covers.
pub const USUAL_EXPORTS: u64 = 8;
/// Bytes of memory that one gas clears or copies.
pub const BYTES_PER_GAS: u64 = 8;
/// Every host call.
pub const HOST_CALL: u64 = 200;
/// Dividing a product that passes 128 bits.
const WIDE_DIVISION: u64 = 150;
/// A host call that a script makes, in place of [`HOST_CALL`].
pub const SCRIPT_HOST_CALL: u64 = 50;
/// Each instruction that a script runs.
pub const SCRIPT_STEP: u64 = 6;
/// What one that divides costs on top.
pub const SCRIPT_DIVISION: u64 = 40;
/// Reading a value, cash, a market, an account or a program's code.
pub const READ: u64 = 300;
/// Writing or deleting a value.
pub const WRITE: u64 = 1_000;
/// Each byte that outlasts the call: of a key and value written, an event or the output.
pub const KEPT_BYTE: u64 = 10;
/// Each book level read.
pub const LEVEL: u64 = 10;
/// Each position of an account read.
pub const POSITION: u64 = 50;
/// Any action.
pub const ACTION: u64 = 1_000;
/// Each operation in a batch of orders, with its undoing.
pub const ORDER: u64 = 400;
/// Each resting order that an action meets or a cancel-all removes, with its undoing.
pub const WORK: u64 = 700;
/// The stakes that a cancel-all searches for one unit of [`WORK`].
const STAKES_PER_WORK: usize = 64;
/// The listed markets for which a check of margin pays one [`POSITION`].
const MARKETS_PER_MARGIN_STAKE: usize = 6;
/// A lender appraises dozens of borrowers in one call, which must fit however many markets are listed.
const PADDED_STAKES_MAX: usize = 256;

/// Deploying, before the constructor runs.
pub fn deploy(code_bytes: usize) -> Gas {
    Gas(50_000 + 100 * code_bytes as u64)
}

/// What deploying costs instead, if it is more: a few bytes can declare much that takes time.
pub(crate) fn deploy_dense(code_bytes: usize, functions: u64, locals: u64) -> Gas {
    deploy(code_bytes / 2) + Gas(1_000 * functions + 10 * locals)
}

/// The part of a host call's price that is known before it is answered, beyond [`HOST_CALL`].
#[inline]
pub(crate) fn request(call: &HostCall) -> Gas {
    Gas(match call {
        HostCall::Set { key, value } => write(key, value.as_deref()).0,
        HostCall::Add { key, amounts, .. } => {
            ACTION + kept(key.len() + size_of_val(&amounts[..])).0
        }
        HostCall::Wake(wake_up) => ACTION + write(&wake_up.input, None).0,
        HostCall::Orders { ops, .. }
        | HostCall::OrdersGranted { ops, .. }
        | HostCall::Risk(RiskAction::Trade(ops, _) | RiskAction::TryTrade(ops, _)) => orders(ops).0,
        HostCall::Mark(_) => SCRIPT_HOST_CALL,
        call if call.is_action() => ACTION,
        _ => READ,
    })
}

/// That part for a batch.
pub(crate) fn orders(ops: &[Op]) -> Gas {
    Gas(ACTION + ORDER * ops.len() as u64)
}

/// The work on the books that so much gas pays for.
pub(crate) fn work_within(gas: Gas) -> u64 {
    gas.0 / WORK
}

/// That part for writing or deleting a value.
pub(crate) fn write(key: &[u8], value: Option<&[u8]>) -> Gas {
    Gas(WRITE) + kept(key.len() + value.map_or(0, <[u8]>::len))
}

/// The part that depends on the answer, beyond copying it.
pub(crate) fn reply(reply: &Reply, rules: Rules) -> Gas {
    let rest = match reply {
        Reply::Market(Some(market)) => LEVEL * (market.bids.len() + market.asks.len()) as u64,
        Reply::Risk(it) => WORK * it.work,
        Reply::Traded(traded) => traded.work.saturating_mul(WORK),
        Reply::Walked(inner, unseen) => {
            let unseen = if rules.gas_bounds_time() { *unseen as u64 } else { 0 };
            self::reply(inner, rules).0.saturating_add(POSITION * unseen)
        }
        _ => 0,
    };
    Gas(rest.saturating_add(POSITION * reply.positions() as u64))
}

/// An account's stakes, too coarse to tell much. Up to rules 3 a liquidator pays for these.
pub fn private_stakes(stakes: usize) -> usize {
    stakes - stakes % 64
}

/// How many stakes a viewer's appraisal pays for, so that its gas hides how many are `held`.
pub fn viewed_stakes(held: usize, markets: usize) -> usize {
    private_stakes(held).max(markets.min(PADDED_STAKES_MAX))
}

/// How many stakes a check of margin pays for. It goes by the listed markets, so that a plan knows the
/// price and it tells nothing of the account.
pub fn margin_stakes(markets: usize, rules: Rules) -> usize {
    if rules.prices_listed_markets() { markets / MARKETS_PER_MARGIN_STAKE } else { 0 }
}

/// The work of an operation beyond the orders that it meets, for an account with so many stakes.
pub fn searching(op: &Op, stakes: impl FnOnce() -> usize, rules: Rules) -> u64 {
    match op {
        Op::CancelAll { market: None } if rules.gas_bounds_time() => {
            (stakes() / STAKES_PER_WORK) as u64
        }
        Op::Quote(ladder) => ladder.levels() as u64 / 8,
        _ => 0,
    }
}

/// Checking a script, and copying its memory.
pub(crate) fn script(code_bytes: usize, memory_bytes: usize) -> Gas {
    Gas(code_bytes as u64 / 2) + copy(memory_bytes)
}

/// What a division adds for its size.
pub(crate) fn division(sum: &kestrel_abi::MulDiv, rules: Rules) -> Gas {
    let is_wide = rules.gas_bounds_time() && sum.a.checked_mul(sum.b).is_none();
    Gas(if is_wide { WIDE_DIVISION } else { 0 })
}

pub(crate) fn copy(bytes: usize) -> Gas {
    Gas(bytes as u64 / BYTES_PER_GAS)
}

pub(crate) fn kept(bytes: usize) -> Gas {
    Gas(KEPT_BYTE * bytes as u64)
}

/// What bulk instructions add for their size.
pub(crate) fn bulk() -> CustomFuelCosts {
    // Code is compiled when it is deployed, and `deploy` prices that.
    CustomFuelCosts {
        bytes_copied_per_fuel: BYTES_PER_GAS as u32,
        fuel_per_bytes_translated: 0,
        fuel_per_bytes_validated: 0,
    }
}
