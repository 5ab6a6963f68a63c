//! What is intact behind the damage in a log.
//!
//! Every batch repeats the hard state and the last index. So if the last batches are intact, they say
//! exactly what the replica had promised, and its log is whole again once the gap before them is filled.

use crate::{
    Doubt, HardState, LogEntry, LogReader,
    reader::{Place, Run},
};

/// Earlier entries are left to be fetched with the gap.
const BYTES_MAX: usize = 64 << 20;

/// The end of a damaged log, which nothing else shows to be old.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Remains {
    /// Its last entries, whole. There is at least one.
    pub entries: Vec<LogEntry>,
    /// An index that it knew to be committed.
    pub commit: u64,
}

/// The batches after the last damage, before their entries are read.
pub(crate) struct Rest {
    pub state: HardState,
    pub places: Run<Place>,
}

impl Rest {
    /// Reads the entries, and brings the promises in `state` up to date.
    pub fn salvage(self, state: &mut HardState) -> Option<Remains> {
        let (mut bytes, last) = (0, self.places.last());
        let kept = self.places.items.iter().rev().take_while(|place| {
            let fits = bytes < BYTES_MAX;
            bytes += place.bytes.len();
            fits
        });
        let count = kept.count() as u64;
        if count == 0 || self.state.doubt == Doubt::Lost {
            return None;
        }
        // A disk that has failed once may give other bytes at each reading.
        let entries = LogReader::new(self.places).read(last + 1 - count, last, u64::MAX).ok()?;
        let commit = self.state.commit;
        *state = HardState { commit: state.commit, doubt: state.doubt, ..self.state };
        Some(Remains { entries, commit })
    }
}
