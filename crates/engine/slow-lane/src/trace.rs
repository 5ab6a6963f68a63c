//! What planning leaves for settling: the answers that it assumed, and how far they took the call.

use crate::{race::Race, receipt::*, storage::StorageKey};
use bytes::Bytes;
use kestrel_exchange::Arrival;
use kestrel_types::*;
use kestrel_vm::{Code, HostCall, Meter, Reply, Run};
use smallvec::SmallVec;

/// The answer to a host call.
pub(crate) struct Response {
    pub reply: Reply,
    /// Whether reading this makes gas late.
    pub late: bool,
}

impl Response {
    /// The reply with which to resume the run that asked.
    pub fn for_run(self, run: &mut Run) -> Reply {
        if self.late {
            run.mark_late();
        }
        self.reply
    }
}

impl From<Reply> for Response {
    fn from(reply: Reply) -> Self {
        Self { reply, late: false }
    }
}

/// What planning took a key to hold.
#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) enum Assumed {
    /// Its value at the boundary.
    #[default]
    Unwritten,
    Written(Option<Bytes>),
}

/// A host call that settling must make again, with the answer that planning assumed.
///
/// Reads that the boundary alone answers are not listed: they cannot be wrong.
pub(crate) enum Stop {
    /// `late` is whether the read makes gas late, or none if it was late already.
    Get {
        key: StorageKey,
        value: Assumed,
        late: Option<bool>,
    },
    Set {
        key: StorageKey,
        value: Option<Bytes>,
    },
    /// The program read its cash as at the boundary.
    CashUnmoved(AccountId),
    /// It read this account as at the boundary.
    Untouched(AccountId),
    /// It took this account, which was open to it at the boundary or is newer, not to be closed now.
    /// If it is, the call runs again, unless it `ends` there
    /// with this gas.
    Open {
        account: AccountId,
        program: AccountId,
        ends: Option<Gas>,
    },
    // Actions, assumed to succeed.
    Take {
        program: AccountId,
        from: AccountId,
        amount: Atoms,
    },
    Pay {
        program: AccountId,
        to: AccountId,
        amount: Atoms,
    },
    RequireMargin {
        account: AccountId,
        free: Atoms,
    },
    Add {
        key: StorageKey,
        amounts: SmallVec<[i128; 2]>,
        prunes: bool,
    },
}

/// Where a call stands after its stops.
#[allow(clippy::large_enum_variant, reason = "A box would cost settling a cache miss.")]
pub(crate) enum Standing {
    /// It has its code. A deployment needs settling to tell it its account.
    Prepared(Code, Meter),
    /// It waits for an answer that only settling can give.
    Parked(Run, HostCall),
    /// With the bytes that its receipt lies in.
    Ended(Ended, Vec<u8>),
}

/// One planned call.
#[derive(Default)]
pub(crate) struct Trace {
    pub stops: Vec<Stop>,
    /// None if the call has not been planned, or if a trial has used it up.
    pub standing: Option<Standing>,
    /// That of a parked run, noted while it was still in the cache.
    pub working_set: [std::ops::Range<usize>; 5],
    /// The keys that a parked run seems set to use, and whether it will read each.
    pub keys_ahead: Vec<(StorageKey, bool)>,
    /// The first order that it seems set to place.
    pub order_ahead: Option<Arrival>,
    /// The liquidation that it is about to ask for, with the bytes that its receipts lie in.
    pub race: Option<Box<(Race, Vec<u8>)>>,
}

impl Standing {
    pub fn used(&self) -> Used {
        match self {
            Self::Prepared(_, meter) => meter.into(),
            Self::Parked(run, _) => run.meter().into(),
            Self::Ended(ended, _) => ended.used,
        }
    }

    /// Whether its program has made up its mind: it commits, or has left the rest to a script.
    pub fn is_through(&self) -> bool {
        match self {
            Self::Ended(ended, _) => ended.committed,
            Self::Parked(run, _) => run.is_in_script(),
            Self::Prepared(..) => false,
        }
    }

    /// The key whose value it is parked for.
    pub fn awaited_key(&self) -> Option<StorageKey> {
        let Self::Parked(run, HostCall::Get(key)) = self else { return None };
        Some(StorageKey::new(run.program(), key))
    }
}

impl Trace {
    /// The output and events of a call that is planned to its end.
    pub fn receipt_bytes(&self) -> usize {
        match &self.standing {
            Some(Standing::Ended(ended, _)) => ended.receipt_bytes as usize,
            _ => 0,
        }
    }

    /// The gas that has been planned.
    pub fn gas(&self) -> Gas {
        self.standing.as_ref().map_or(Gas::ZERO, |it| it.used().gas())
    }
}
