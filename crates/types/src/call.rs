//! Slow-lane calls and their receipts.

use crate::{Fill, event::*, units::*};
use serde::{Deserialize, Serialize};

/// What a call runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Target {
    /// An existing program.
    Program(AccountId),
    /// Opens a program account with this WebAssembly, and runs its constructor.
    Deploy(bytes::Bytes),
    /// Opens a program account with the code of an existing one, and runs its constructor.
    DeployCopy(AccountId),
    /// `Deploy`, with this delay for its upgrades.
    DeployWithDelay(bytes::Bytes, Millis),
    /// `DeployCopy`, with this delay for its upgrades.
    CopyWithDelay(AccountId, Millis),
    /// Gives a program this WebAssembly, and runs its `migrate`. Only the venue queues such a call.
    Upgrade(AccountId, bytes::Bytes),
}

impl Target {
    /// The existing program that it runs, unless it is a deployment.
    #[inline]
    pub fn program(&self) -> Option<AccountId> {
        match *self {
            Self::Program(program) | Self::Upgrade(program, _) => Some(program),
            _ => None,
        }
    }

    /// The WebAssembly that it brings.
    pub fn code(&self) -> Option<&bytes::Bytes> {
        match self {
            Self::Deploy(code) | Self::DeployWithDelay(code, _) | Self::Upgrade(_, code) => {
                Some(code)
            }
            _ => None,
        }
    }

    /// The program that it copies.
    pub fn original(&self) -> Option<AccountId> {
        match *self {
            Self::DeployCopy(original) | Self::CopyWithDelay(original, _) => Some(original),
            _ => None,
        }
    }

    /// The delay of upgrades that a deployment names.
    pub fn upgrade_delay(&self) -> Option<Millis> {
        match *self {
            Self::DeployWithDelay(_, delay) | Self::CopyWithDelay(_, delay) => Some(delay),
            _ => None,
        }
    }

    /// The same deployment, naming this delay if there is one.
    pub fn with_delay(self, delay: Option<Millis>) -> Self {
        match (self, delay) {
            (Self::Deploy(code), Some(delay)) => Self::DeployWithDelay(code, delay),
            (Self::DeployCopy(original), Some(delay)) => Self::CopyWithDelay(original, delay),
            (other, _) => other,
        }
    }
}

/// What a program may do to the sender's account during one call.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// The most that it may take from the sender's margin.
    pub spend: Atoms,
    /// Whether it may place, replace and cancel the sender's orders.
    pub trade: bool,
}

/// A slow-lane transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Call {
    /// What it runs.
    pub target: Target,
    /// The program's input.
    pub input: bytes::Bytes,
    /// The most gas that it may use, late gas included.
    pub gas_limit: Gas,
    /// The most late gas that it may use.
    pub late_gas_limit: Gas,
    /// What the program may do to the sender's account.
    pub grant: Grant,
}

/// Why a call had no effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Revert {
    /// The program gave up, with this message.
    #[error("the program aborted: {0}")]
    Aborted(String),
    /// The program faulted.
    #[error("the program trapped: {0}{advice}", advice = advice(.0))]
    Trapped(String),
    /// It passed its gas limit.
    #[error("out of gas")]
    OutOfGas,
    /// It passed its late gas limit.
    #[error("out of late gas")]
    OutOfLateGas,
    /// An action was refused, and the program had not asked to handle that.
    #[error("an action was refused: {0}")]
    Refused(Reject),
    /// The code to deploy is not a valid program.
    #[error("bad program: {0}")]
    BadProgram(String),
    /// Its sender cancelled it, or its expiry passed.
    #[error("the call was cancelled, or has expired")]
    Expired,
    /// The operator has paused its program.
    #[error("the operator has paused the program")]
    Paused,
}

/// The one outcome of a queued call.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The call.
    pub call: CallId,
    /// The program that it ran or deployed; none if a deployment failed.
    pub program: Option<AccountId>,
    /// The boundary that its reads showed.
    pub read: Boundary,
    /// The boundary as of which it took effect.
    pub settled: Boundary,
    /// All gas used, late gas included. If it slipped for using more, it is that.
    pub gas: Gas,
    /// The late part of it.
    pub late_gas: Gas,
    /// What the sender paid.
    pub fee: Atoms,
    /// The program's output, or why it had no effect.
    pub outcome: Result<bytes::Bytes, Revert>,
    /// The fills of the orders that it sent, and of the accounts that it liquidated. Empty after a revert.
    pub fills: Vec<(AccountId, Fill)>,
    /// What its programs emitted. Empty after a revert.
    pub events: Vec<(AccountId, bytes::Bytes)>,
}

/// A trap's own words are part of the rules, so earlier ones cannot say this themselves.
fn advice(trap: &str) -> &'static str {
    match trap.starts_with("unknown host call") {
        true => {
            "; a program built for newer rules needs the operator to run `kestrel cluster activate`"
        }
        false => "",
    }
}

/// The memory that each account's programs may use together without a deposit.
pub const MEMORY_FREE: u64 = 16 << 20;
/// The deposit for each further byte.
pub const MEMORY_BYTE_DEPOSIT: Atoms = Atoms(10);
/// The least that one account may reserve for another's programs, unless it is nothing.
pub const MEMORY_RESERVE_MIN: u64 = 1 << 20;
/// The most.
pub const MEMORY_RESERVE_MAX: u64 = 1 << 40;

/// The bytes that an account's programs keep, and may keep.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemoryInfo {
    /// Since rules 4 began.
    pub used: u64,
    /// The free share, and all that is reserved.
    pub limit: u64,
}
