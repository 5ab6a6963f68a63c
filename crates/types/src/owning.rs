//! Programs' owners, upgrades, wake-ups and lasting grants. See `docs/programs/reference.md`.

use crate::{making::Protection, op::*, units::*};
use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The delay of a program's upgrades unless it is deployed with another, and the venue's minimum at first.
pub const UPGRADE_DELAY: Millis = Millis(crate::DAY_MS);
/// The longest delay.
pub const UPGRADE_DELAY_MAX: Millis = Millis(3_660 * crate::DAY_MS);

/// The SHA-256 hash of a program's WebAssembly. JSON has it in hex.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct CodeHash(pub [u8; 32]);

impl std::fmt::Display for CodeHash {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl Serialize for CodeHash {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() { to.collect_str(self) } else { self.0.serialize(to) }
    }
}

impl<'de> Deserialize<'de> for CodeHash {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        match from.is_human_readable() {
            true => hex::deserialize(from).map(Self),
            false => Deserialize::deserialize(from).map(Self),
        }
    }
}

/// What an owner does to its program.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant's text covers its fields")]
pub enum Manage {
    /// [`Op::Cancel`] for the program's account.
    Cancel(OrderRef),
    /// [`Op::CancelAll`] for it.
    CancelAll { market: Option<MarketId> },
    /// [`Op::SetDeadMan`] for it.
    SetDeadMan { at: Option<Millis> },
    /// [`Op::Protect`] for it.
    Protect { market: Option<MarketId>, protection: Option<Box<Protection>> },
    /// Cancels its orders and makes it reduce-only. Its calls still run.
    Pause,
    /// Ends that.
    Resume,
    /// Makes another account its owner, or nobody for good.
    HandOver(Option<AccountId>),
    /// Lengthens the delay of its upgrades.
    SetDelay(Millis),
    /// Announces new code, which takes effect after that delay.
    Announce(Upgrade),
    /// Withdraws the announcement.
    CallOff,
}

impl Manage {
    /// The operation that does it to a program.
    pub fn of(self, program: AccountId) -> Op {
        Op::Manage { program, action: self.into() }
    }

    /// The action that runs an operation for the program's account, if an owner may.
    pub fn like(op: Op) -> Option<Self> {
        Some(match op {
            Op::Cancel(order) => Self::Cancel(order),
            Op::CancelAll { market } => Self::CancelAll { market },
            Op::SetDeadMan { at } => Self::SetDeadMan { at },
            Op::Protect { market, protection } => Self::Protect { market, protection },
            _ => return None,
        })
    }

    /// What it has the program's account do on the exchange, if anything.
    pub fn on_exchange(&self) -> Option<Op> {
        Some(match *self {
            Self::Cancel(ref order) => Op::Cancel(order.clone()),
            Self::CancelAll { market } => Op::CancelAll { market },
            Self::Pause => Op::CancelAll { market: None },
            Self::SetDeadMan { at } => Op::SetDeadMan { at },
            Self::Protect { market, ref protection } => {
                Op::Protect { market, protection: protection.clone() }
            }
            _ => return None,
        })
    }
}

/// New code for a program, and the call of its `migrate`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Upgrade {
    /// The WebAssembly.
    pub code: Bytes,
    /// The input of `migrate`.
    pub input: Bytes,
    /// As in a [`crate::Call`]. It also pays for the code, as a deployment's does.
    pub gas_limit: Gas,
    /// The most that `migrate` itself may use.
    pub late_gas_limit: Gas,
}

/// Who controls a program, and which code it runs. It is public.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ownership {
    /// None if it was given up, or the program is from before rules 5.
    pub owner: Option<AccountId>,
    /// Who may read it and cancel its orders: the owner, or the deployer of such an older program.
    pub reader: Option<AccountId>,
    /// Whether its owner has paused it.
    pub is_paused: bool,
    /// Of the code that it runs.
    pub code_hash: CodeHash,
    /// How often its code has changed.
    pub upgrades: u32,
    /// None if its code can never change.
    pub upgrade_delay: Option<Millis>,
    /// The upgrade that is under way.
    pub upgrade: Option<PendingUpgrade>,
}

/// An upgrade that has been announced, and has not yet settled.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingUpgrade {
    /// Of the new code.
    pub code_hash: CodeHash,
    /// The input of its `migrate`.
    pub input: Bytes,
    /// What is left of the delay. At zero it is in the queue.
    pub left: Millis,
}

/// A change to who controls a program, or to what it may do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProgramChanged {
    /// Which.
    pub program: AccountId,
    /// The owner, or the account whose grant it is.
    pub by: AccountId,
    /// What changed.
    pub change: ProgramChange,
}

impl ProgramChanged {
    /// Whether an account has ceased to own the program by it.
    pub fn is_handed_over_by(&self, account: AccountId) -> bool {
        self.by == account && matches!(self.change, ProgramChange::HandedOver(_))
    }
}

/// See [`ProgramChanged`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ProgramChange {
    /// Its owner paused it, or ended that.
    Paused(bool),
    /// It has another owner, or none.
    HandedOver(Option<AccountId>),
    /// The delay of its upgrades is now this.
    Delay(Millis),
    /// An upgrade to this code was announced.
    Announced(CodeHash),
    /// The upgrade entered the queue as this call.
    Queued(CallId),
    /// It now runs this code.
    Upgraded(CodeHash),
    /// The upgrade was withdrawn, or its call reverted.
    CalledOff,
    /// It was given this lasting grant, or lost it.
    Granted(Option<LastingGrant>),
}

/// What a program may still do to an account in any call. Each use comes off it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastingGrant {
    /// The venue's time after which it counts no more.
    pub until: Millis,
    /// The most that it may take from the account's margin.
    pub spend: Atoms,
    /// How far through the mark it may trade.
    pub band: Ppm,
    /// What it may trade, in rising order of market.
    pub markets: Vec<GrantedLots>,
}

/// What a [`LastingGrant`] allows in one market.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GrantedLots {
    /// Where.
    pub market: MarketId,
    /// The most that the program may buy for the account.
    pub buy: Lots,
    /// The most that it may sell.
    pub sell: Lots,
}

impl GrantedLots {
    /// The lots of one side.
    pub fn on(&mut self, side: Side) -> &mut Lots {
        if side == Side::Buy { &mut self.buy } else { &mut self.sell }
    }
}

/// A call that a program has scheduled to itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WakeUp {
    /// The program's name for it.
    pub name: u64,
    /// When it is due, on the programs' clock.
    pub at: Millis,
    /// The call's input.
    pub input: Bytes,
    /// As in a [`crate::Call`].
    pub gas_limit: Gas,
    /// As in a [`crate::Call`].
    pub late_gas_limit: Gas,
}
