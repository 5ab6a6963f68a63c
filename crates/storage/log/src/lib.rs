//! A replica's log on disk.
//!
//! The log is a run of segment files, each a run of *batches*. A batch is one write and one sync,
//! and counts whole or not at all, so entries and the hard state never disagree. Nothing is ever
//! overwritten: replacing a suffix and trimming a prefix are records too.
//!
//! Opening a log also judges it. Raft is only safe if a voter remembers, so unless a [`Witness`]
//! shows that this disk is the one last written, the hard state carries a [`Doubt`] that
//! consensus must clear before the replica votes.

mod bridge;
mod ending;
mod entry;
mod format;
mod incarnation;
mod reader;
mod recover;
mod remains;
mod segments;
mod version_1;
mod witness;
mod writer;

pub use ending::doubt_about_end;
pub use entry::{BadPosition, Body, Cursor, LogEntry, Membership, Position};
pub use incarnation::{Incarnation, Incarnations};
pub use reader::LogReader;
pub use recover::{Finding, Recovered};
pub use remains::Remains;
pub use segments::{FOLDER, remove_spares};
pub use witness::Witness;
pub use writer::{Log, Options};

use serde::{Deserialize, Serialize};

/// What a replica has promised, saved with every batch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HardState {
    /// The highest term that it has seen.
    pub term: u64,
    /// Whom it voted for in that term, or 0.
    pub vote: u64,
    /// An index known to be committed.
    pub commit: u64,
    /// Whether it may have promised more than this disk shows.
    pub doubt: Doubt,
    /// Its own incarnation, and the latest of each peer that it has heard of.
    pub incarnations: Incarnations,
    /// Whether its saved [`Remains`] still say all that it has promised. Earlier builds clear it.
    #[serde(skip)]
    pub awaits_mending: bool,
}

impl HardState {
    /// Whether it is that of an empty disk, whose replica has yet to hear of a term and so has promised nothing.
    fn is_blank(&self) -> bool {
        self.term == 0 && self.doubt == Doubt::Lost && !self.awaits_mending
    }
}

/// How far a disk can be trusted to hold all that its replica promised.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Doubt {
    /// It holds everything.
    #[default]
    None,
    /// It looks whole, but so would an old copy.
    Unproven,
    /// It is known to be empty, old or damaged.
    Lost,
}

/// One change to the log. Its parts apply in the order of its fields.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Write {
    /// Rises with each write, so that its issuer can be told how far the disk has got.
    pub number: u64,
    /// Drops every entry, and continues after this position.
    pub reset: Option<Box<Position>>,
    /// Consecutive entries, which replace any from the first one's index on.
    pub entries: Vec<LogEntry>,
    /// Drops the entries up to this position.
    pub trim: Option<Box<Position>>,
    /// The hard state afterwards.
    pub state: HardState,
}
