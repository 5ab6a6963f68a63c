//! The entries of the one replicated log.
//!
//! A log reads `Genesis`, then for each fast block any number of `Requests` and one `Close`.
//! After the `Close` of block `10n` come any number of `Settle` and one `Seal` for boundary `n`,
//! before anything of the next block. An `Activate` comes right after a `Seal`, or the `Genesis`.

use crate::{codec::Packed, keys::KeyGrant, request::Request, rules::Rules, units::*};
use serde::{Deserialize, Serialize};

/// What a new cluster starts from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Genesis {
    /// The keys of [`AccountId::VENUE`], which get key ids from 0.
    pub keys: Vec<KeyGrant>,
    /// The venue's time until the first block closes.
    pub time: Millis,
}

/// One entry of the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's text covers its fields")]
pub enum Entry {
    /// The first entry.
    Genesis(Genesis),
    /// A piece of the open fast block. Its requests run at the time of the last close.
    Requests(Packed<Request>),
    /// Ends a fast block and sets the venue's time. See [`crate::Rules::time_steps_back`].
    Close { block: BlockNumber, time: Millis },
    /// At least the first `calls` calls settle at this boundary, so followers can start on them.
    Settle { boundary: Boundary, calls: u32 },
    /// Exactly the first `calls` calls settle, and the state is then that of this boundary.
    Seal { boundary: Boundary, calls: u32 },
    /// Every later entry runs under these rules.
    Activate(Rules),
    /// A restore ended the log here, at any place, and this history begins.
    Fork(crate::HistoryId),
    /// The leader's trial ended at a call that needed more computing than fitted. The seal follows.
    Overran { boundary: Boundary, overrun: Overrun },
    /// The members or the rules have changed. The open fast block's close tells the venue's account.
    Lineup(Lineup),
    /// A [`Entry::Fork`] that shuts out no session yet, so that the restored log's last entries can
    /// follow it. Since rules 4.
    Branch(crate::HistoryId),
    /// The last entry of a restore. No request from before it runs afterwards.
    Amend(Box<crate::Amends>),
    /// More of the same, from records that the history's founders did not read. Since rules 4.
    Addendum(Box<crate::Amends>),
    /// Takes the place of [`Entry::Amend`] since rules 5.
    Restore(Box<crate::Restore>),
    /// Money that moved without the history's founders knowing. Since rules 5.
    Retake(Box<crate::Retake>),
}

/// Who runs the venue, and under which rules.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineup {
    /// The rules in force.
    pub rules: Rules,
    /// The replicas that vote, in order.
    pub voters: Vec<NodeId>,
    /// Those that only follow, in order.
    pub observers: Vec<NodeId>,
}

/// What a call had used when a trial gave it up. It pays for that much, whatever it then does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Overrun {
    /// The call.
    pub call: crate::CallId,
    /// Its gas until then.
    pub gas: crate::Gas,
}
