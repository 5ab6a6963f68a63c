//! What replicas say to each other.
//!
//! These replace the `raft` crate's protobuf messages, whose parser is then never run.

use crate::marks::Marks;
use kestrel_log::{Incarnation, Incarnations, LogEntry, Membership, Position};
use kestrel_types::LinkVersion;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// A message between two replicas' [`crate::Consensus`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerMessage {
    /// All that the sender knows of, its own included.
    pub(crate) incarnations: Incarnations,
    pub(crate) message: Message,
}

impl PeerMessage {
    /// Whether it tells a follower to drop its log and go on from a later place. Like any message it
    /// may be lost, and the leader then sends another.
    pub fn is_skip(&self) -> bool {
        matches!(
            self.message,
            Message::Raft { says: Says::SkipTo(_), .. }
                | Message::Marked { says: Says::SkipTo(_), .. }
        )
    }

    /// Whether it is one of those that bring the log, which are best kept in order. Any other is small, and
    /// should not wait behind them.
    pub fn brings_log(&self) -> bool {
        match &self.message {
            Message::Raft { says, .. } | Message::Marked { says, .. } => {
                matches!(says, Says::Append { .. } | Says::SkipTo(_))
            }
            message => matches!(message, Message::Lent { .. }),
        }
    }

    /// The first version of a link that can carry it. On an earlier one it is lost, at no risk.
    pub fn first_link(&self) -> LinkVersion {
        LinkVersion(if matches!(self.message, Message::Syncing { .. }) { 7 } else { 0 })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Message {
    Raft {
        term: u64,
        says: Says,
    },
    /// From a replica whose disk is in doubt, with the number of its call of the roll.
    Ask(u64),
    /// The answer, and the incarnation that asked.
    Report(Incarnation, Box<Report>),
    /// How [`Message::Raft`] travels.
    Marked {
        term: u64,
        says: Says,
        marks: Marks,
    },
    /// For the entries after an index that lead to a given one: the first that a damaged log has intact,
    /// or a candidate's last.
    Borrow {
        after: u64,
        through: EntryId,
    },
    /// The answer: the first few of them.
    Lent {
        after: EntryId,
        through: EntryId,
        entries: Vec<LogEntry>,
    },
    /// From one that waits for its disk, or whose link is full: the term and the entry that it has in
    /// memory. It promises nothing, and only tells a slow disk from a slow link, and both from a broken one.
    Syncing {
        term: u64,
        last: EntryId,
    },
}

impl Message {
    /// Takes any marks off it.
    pub fn unmark(self) -> (Self, Marks) {
        match self {
            Self::Marked { term, says, marks } => (Self::Raft { term, says }, marks),
            other => (other, Marks::default()),
        }
    }
}

/// A replica's answer to one in doubt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Report {
    pub call: u64,
    pub holds: Cover,
    pub commit: u64,
    pub leads: bool,
    pub disk: Disk,
    /// The members as of `commit`. A founder gives the voters that it would begin with.
    pub members: Membership,
    /// Later ones in its log.
    pub pending: Option<Membership>,
}

/// What a replica knows about its own disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Disk {
    /// Nothing shows that it has lost data.
    Whole,
    /// It is empty, and was told to create a cluster. If there already is one, it is lost.
    Founding,
    Lost,
}

/// A term and an entry that are no lower than any promise that matters.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Cover {
    pub term: u64,
    pub last: EntryId,
}

/// Names an entry. The order is Raft's "at least as up to date".
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct EntryId {
    pub term: u64,
    pub index: u64,
}

impl EntryId {
    pub fn of(entry: &LogEntry) -> Self {
        Self { term: entry.term, index: entry.index }
    }
}

/// What a follower tells the leader about its executor.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Health {
    /// `None` unless it is fit to lead, and its disk is not in doubt.
    pub lag: Option<Duration>,
    /// The index of its newest durable checkpoint.
    pub checkpoint: u64,
    /// The newest rules that it supports.
    pub rules: kestrel_types::Rules,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Says {
    Append {
        after: EntryId,
        commit: u64,
        entries: Vec<LogEntry>,
    },
    /// Raft's snapshot, without the state: the follower fetches that from any peer.
    SkipTo(Box<Position>),
    /// The leader's entries up to this index are durable here.
    Appended(u64),
    /// The append after this index does not fit a log that agrees at most up to `hint`.
    Mismatch {
        after: u64,
        hint: EntryId,
    },
    /// `covered` is an index that a majority's checkpoints reach. Raft's heartbeat would also
    /// carry a commit index, which is wrong for a follower whose log has gone backwards.
    Heartbeat {
        covered: u64,
    },
    Alive(Health),
    AskVote {
        ballot: Ballot,
        last: EntryId,
        commit: EntryId,
    },
    Vote {
        pre: bool,
        granted: bool,
        commit: EntryId,
    },
    /// The leader hands over: stand now.
    TakeOver,
    /// [`Says::Alive`] from one that could lead, but is not whole.
    Short(Health),
}

impl Says {
    /// Whether it is what a follower answers its leader.
    pub fn follows(&self) -> bool {
        matches!(self, Self::Appended(_) | Self::Mismatch { .. } | Self::Alive(_) | Self::Short(_))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Ballot {
    Pre,
    Real,
    /// A real vote that the old leader asked for, so loyalty to it is no reason to refuse.
    Handover,
}
