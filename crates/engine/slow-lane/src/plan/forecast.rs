//! What the calls planned so far are expected to do to storage, and how sure that is.

use super::{
    ahead::{Planned, Read, STAKE_MAX},
    lessons::*,
};
use crate::{storage::*, trace::*};
use bytes::Bytes;
use foldhash::HashMap;
use kestrel_types::AccountId;
use parking_lot::RwLock;

/// A guess may build on this many others under one key. So one that fails takes few calls with it.
const GUESSES_MAX: u8 = 3;
/// A key that so many calls of a block may write is *busy*, as a total is and one account's entry is not.
const BUSY_WRITERS: u32 = 4;
/// Programs are spread over so many locks, so that planners of different ones share no memory.
const PARTS: usize = 61;

/// What one call is expected to find under one key.
#[derive(Clone, Default, PartialEq, Eq)]
pub(super) struct Expected {
    pub value: Assumed,
    pub late: bool,
    /// Whether an earlier call may well change it in a way that planning cannot foresee.
    pub doubtful: bool,
    /// Whether an earlier call adds to it. Planning keeps no sums, so that those calls stay apart.
    pub unknown: bool,
    /// How many earlier calls write it only if their guesses hold.
    guesses: u8,
    writers: u32,
}

/// What makes a read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Reader {
    Program,
    Script,
}

/// Whether a call's reads still hold, now that the calls before it on its program are planned.
#[derive(Clone, Copy)]
pub(super) enum Verdict {
    /// They do. This is the latest call whose write it read, if any.
    Right { read_from: Option<usize> },
    /// It read a value that an earlier call then wrote.
    Stale,
    /// It staked work on a value that has since turned out to be doubtful, or missed a linked program's.
    Rash,
}

/// The forecast for some of the programs.
#[derive(Default)]
#[repr(align(128))]
struct Part {
    /// With the last call that had a part in each.
    values: HashMap<StorageKey, (usize, Expected)>,
    /// The first parked call that seems set to write each key, and how many do.
    announced: HashMap<StorageKey, (usize, u32)>,
    /// The first call of each program whose gas is late, or that is parked.
    first_unsure: HashMap<AccountId, usize>,
    /// The first call of each program that is parked.
    first_parked: HashMap<AccountId, usize>,
}

pub(super) struct Forecast {
    parts: Vec<RwLock<Part>>,
    trust: HashMap<AccountId, Trust>,
    /// The programs that share a chain have the same value here.
    groups: HashMap<AccountId, AccountId>,
}

impl Forecast {
    pub fn new(trust: HashMap<AccountId, Trust>, groups: HashMap<AccountId, AccountId>) -> Self {
        Self { parts: (0..PARTS).map(|_| RwLock::default()).collect(), trust, groups }
    }

    fn part(&self, program: AccountId) -> &RwLock<Part> {
        &self.parts[program.0 as usize % PARTS]
    }

    pub fn trust(&self, program: AccountId) -> Trust {
        self.trust.get(&program).copied().unwrap_or(Trust::None)
    }

    /// What call `index` is expected to read apart from its own writes, and the last call with a part in that.
    pub fn read(
        &self,
        lessons: &RwLock<Lessons>,
        (index, reader): (usize, Reader),
        key: &StorageKey,
    ) -> (Expected, Option<usize>) {
        let (trust, part) = (self.trust(key.program), self.part(key.program).read());
        let before = part.values.get(key).filter(|(writer, _)| *writer < index);
        let (writer, expected) = before.cloned().unzip();
        let builds_on_guesses = trust == Trust::AllGuesses
            && part.first_parked.get(&key.program).is_none_or(|first| *first >= index);
        let is_wary = !builds_on_guesses && part.is_unsure(index, key.program);
        let mut expected = expected.unwrap_or_default();
        expected.doubtful |= reader == Reader::Script && part.is_announced(index, key);
        drop(part);
        if is_wary && !expected.doubtful {
            let guesses_max = if trust == Trust::None { 0 } else { GUESSES_MAX };
            expected.doubtful = expected.guesses > guesses_max || lessons.read().is_contested(key);
        }
        (expected, writer)
    }

    /// Whether a call to this program before `index` acts, or may.
    pub fn is_unsure(&self, index: usize, program: AccountId) -> bool {
        self.part(program).read().is_unsure(index, program)
    }

    /// Whether a light call has guessed at a value of its program that an earlier call is likely to change.
    pub fn is_poor_bet(&self, lessons: &RwLock<Lessons>, index: usize, planned: &Planned) -> bool {
        // Then a right guess would save next to nothing.
        let parks_anyway = matches!(&planned.trace.standing, Some(Standing::Parked(run, _)) if !run.is_in_script());
        let is_poor = |(key, read): (&StorageKey, &Read)| {
            !read.staked
                && Some(key.program) == planned.program
                && self.read(lessons, (index, Reader::Script), key).0.doubtful
                && {
                    let is_announced = self.part(key.program).read().is_announced(index, key);
                    let lessons = lessons.read();
                    (parks_anyway || is_announced || lessons.may_be_shared(key))
                        && !lessons.was_awaited_in_vain(key)
                }
        };
        planned.trace.gas() <= STAKE_MAX && planned.reads.iter().any(is_poor)
    }

    /// Whether an earlier call of its chain has written what it saw of a linked program.
    fn missed_linked(&self, lessons: &RwLock<Lessons>, index: usize, planned: &Planned) -> bool {
        let Some(own) = planned.program.and_then(|it| self.groups.get(&it)) else { return false };
        let foreign = planned.reads.iter().filter(|it| Some(it.0.program) != planned.program);
        foreign.chain(&planned.looked_at).any(|(key, read)| {
            self.groups.get(&key.program) == Some(own) && {
                let now = self.read(lessons, (index, read.reader), key).0;
                (&now.value, now.late) != (&read.expected.value, read.expected.late)
            }
        })
    }

    /// Checks a call's reads, and if they hold, expects its writes. The calls before it in its chain
    /// must have been adopted.
    pub fn adopt(&self, lessons: &RwLock<Lessons>, index: usize, planned: &Planned) -> Verdict {
        note_links(lessons, planned);
        if self.is_poor_bet(lessons, index, planned) || self.missed_linked(lessons, index, planned)
        {
            return Verdict::Rash;
        }
        let mut read_from = None;
        // Other programs' calls are planned in no fixed order, so their storage is left to settling.
        for (key, read) in
            planned.reads.iter().filter(|(key, _)| Some(key.program) == planned.program)
        {
            let (now, writer) = self.read(lessons, (index, read.reader), key);
            if now.unknown || (now.doubtful && read.staked) {
                return Verdict::Rash;
            } else if (&now.value, now.late) != (&read.expected.value, read.expected.late) {
                return Verdict::Stale;
            }
            read_from = read_from.max(writer);
        }
        if let (Some(program), Some(standing)) = (planned.program, &planned.trace.standing) {
            let is_news = |key: &&StorageKey| {
                !planned.writes.contains_key(key) && !lessons.read().is_lately_steady(key)
            };
            if standing.is_through() {
                planned.reads.keys().filter(is_news).for_each(|it| lessons.write().note_steady(it));
            }
            self.expect(lessons, (index, program), planned, standing);
        }
        Verdict::Right { read_from }
    }

    fn expect(
        &self,
        lessons: &RwLock<Lessons>,
        (index, program): (usize, AccountId),
        planned: &Planned,
        standing: &Standing,
    ) {
        let late = standing.used().is_late;
        let parked = matches!(standing, Standing::Parked(..));
        let reverts = matches!(standing, Standing::Ended(ended, _) if !ended.committed);
        let note_writers = |key: &StorageKey, writers| {
            if writers == BUSY_WRITERS {
                lessons.write().note_busy(key);
            }
        };
        if late || parked {
            self.part(program).write().first_unsure.entry(program).or_insert(index);
        }
        for (key, value) in planned.writes.iter().filter(|_| late || !reverts) {
            let value = (!reverts).then_some(value);
            let writers =
                self.part(key.program).write().update(index, key.clone(), value, late, parked);
            note_writers(key, writers);
        }
        for key in &planned.counters {
            let values = &mut self.part(key.program).write().values;
            values.entry(key.clone()).or_insert((index, Expected::default())).1.unknown = true;
        }
        for key in &planned.may_write {
            let mut part = self.part(key.program).write();
            let (_, writers) = part.announced.entry(key.clone()).or_insert((index, 0));
            *writers += 1;
            let writers = *writers;
            drop(part);
            note_writers(key, writers);
        }
        // A parked call is likely to write what it has read, or is about to, unless that is a setting.
        if parked {
            self.part(program).write().first_parked.entry(program).or_insert(index);
            for key in planned.reads.keys().cloned().chain(standing.awaited_key()) {
                let mut part = self.part(key.program).write();
                if part.values.contains_key(&key) || !lessons.read().is_steady(&key) {
                    let writers = part.update(index, key.clone(), None, false, true);
                    drop(part);
                    // A call that parks for a busy key of another program must not keep it busy.
                    note_writers(&key, if key.program == program { writers } else { 0 });
                }
            }
        }
    }
}

fn note_links(lessons: &RwLock<Lessons>, planned: &Planned) {
    let Some(program) = planned.program else { return };
    let mut last = program;
    for key in planned.reads.keys().chain(planned.looked_at.keys()).chain(planned.writes.keys()) {
        let is_other = ![program, std::mem::replace(&mut last, key.program)].contains(&key.program);
        if is_other && lessons.read().links.lacks([program, key.program]) {
            lessons.write().links.note([program, key.program]);
        }
    }
}

impl Part {
    fn is_announced(&self, index: usize, key: &StorageKey) -> bool {
        self.announced.get(key).is_some_and(|(first, _)| *first < index)
    }

    fn is_unsure(&self, index: usize, program: AccountId) -> bool {
        self.first_unsure.get(&program).is_some_and(|first| *first < index)
    }

    /// Gives how many calls may write the key.
    fn update(
        &mut self,
        index: usize,
        key: StorageKey,
        value: Option<&Option<Bytes>>,
        late: bool,
        doubtful: bool,
    ) -> u32 {
        let (writer, expected) = self.values.entry(key).or_default();
        expected.writers += 1;
        if *writer <= index {
            *writer = index;
            expected.late |= late;
            expected.guesses = expected.guesses.saturating_add(late.into());
            expected.doubtful |= doubtful;
            if let Some(value) = value {
                expected.value = Assumed::Written(value.clone());
            }
        }
        expected.writers
    }
}
