//! The storage writes that the calls planned so far are expected to make.

use super::ahead::Planned;
use crate::{snapshot::Snapshot, trace::*};
use bytes::Bytes;
use foldhash::HashMap;
use kestrel_types::AccountId;
use kestrel_vm::Reply;

/// A program and a key of its storage.
pub(super) type StorageKey = (AccountId, Bytes);

struct Expected {
    /// The last call that wrote it.
    writer: usize,
    /// None if every write was undone.
    value: Option<Option<Bytes>>,
    late: bool,
}

/// Whether a call's reads still hold, now that the calls before it on its program are planned.
#[derive(Clone, Copy)]
pub(super) enum Verdict {
    /// They do. This is the latest call whose write it read, if any.
    Right {
        read_from: Option<usize>,
    },
    Wrong,
}

impl Verdict {
    pub fn is_right(self) -> bool {
        matches!(self, Self::Right { .. })
    }
}

#[derive(Default)]
pub(super) struct Forecast {
    writes: HashMap<StorageKey, Expected>,
    /// The first call of each program that acts or is parked, so that its writes are in doubt.
    first_in_doubt: HashMap<AccountId, usize>,
}

impl Forecast {
    fn before(&self, index: usize, key: &StorageKey) -> Option<&Expected> {
        self.writes.get(key).filter(|expected| expected.writer < index)
    }

    /// What call `index` is expected to read, apart from its own writes.
    pub fn read(&self, snapshot: &Snapshot, index: usize, key: &StorageKey) -> Response {
        let expected = self.before(index, key);
        let value = expected.and_then(|expected| expected.value.clone());
        Response {
            reply: Reply::Value(
                value.unwrap_or_else(|| snapshot.programs.read().value(key.0, &key.1)),
            ),
            late: expected.is_some_and(|expected| expected.late),
        }
    }

    /// Whether a call before `index` may change this program's state in a way not foreseen.
    pub fn in_doubt(&self, index: usize, program: AccountId) -> bool {
        self.first_in_doubt.get(&program).is_some_and(|first| *first < index)
    }

    /// Checks a call's reads, and if they hold, expects its writes.
    pub fn adopt(&mut self, snapshot: &Snapshot, index: usize, planned: &Planned) -> Verdict {
        let mut read_from = None;
        // Other programs' calls are planned in no fixed order, so their storage is left to settling.
        for (key, assumed) in planned.reads.iter().filter(|(key, _)| Some(key.0) == planned.program)
        {
            if self.read(snapshot, index, key) != *assumed {
                return Verdict::Wrong;
            }
            read_from = read_from.max(self.before(index, key).map(|expected| expected.writer));
        }
        let standing = planned.trace.standing.as_ref().expect("a planned call stands somewhere");
        let late = standing.meter().is_late();
        let reverts = matches!(standing, Standing::Ended(Ended { outcome: Err(_), .. }));
        if let Some(program) = planned.program
            && (late || matches!(standing, Standing::Parked(..)))
        {
            self.first_in_doubt.entry(program).or_insert(index);
        }
        for (key, value) in planned.writes.iter().filter(|_| late || !reverts) {
            let fresh = Expected { writer: index, value: None, late: false };
            let expected = self.writes.entry(key.clone()).or_insert(fresh);
            if expected.writer <= index {
                expected.writer = index;
                expected.late |= late;
                if !reverts {
                    expected.value = Some(value.clone());
                }
            }
        }
        Verdict::Right { read_from }
    }
}
