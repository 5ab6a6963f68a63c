//! Notes movements and changes of rights in a store at once, since their records follow only seconds later.
//!
//! A restore that has no data folder reads them. They need no peer's word and may have gaps, so they never show
//! that nothing else happened. Each is removed once its blocks are recorded, which leaves those of a history's end.

use crate::store::{Store, unless_lost};
use crate::{PART_BLOCKS, Records};
use anyhow::Result;
use kestrel_types::*;
use std::collections::{BTreeMap, VecDeque};
use std::{sync::Arc, time::Duration};

/// With the format's version.
const FOLDER: &str = "_recent-1";
/// While the store is away, only the newest updates wait for it.
const WAITING_MAX: usize = 100_000;
const FOLDERS_PAUSE: Duration = Duration::from_millis(100);
/// A bucket charges for each request.
const BUCKETS_PAUSE: Duration = Duration::from_secs(1);

/// Whether a restore needs to know of an event.
pub fn outlasts_a_restore(event: &Event) -> bool {
    use {Event::*, TransferReason as Reason};
    matches!(event, Transfer { reason: Reason::Deposit | Reason::Withdrawal, .. })
        || matches!(event, Moved(it) if !it.repeat)
        || matches!(event, KeyAdded(_) | KeyRevoked(_) | Memo(_))
        || matches!(event, AccountOpened(_) | Administered(_) | ProgramChanged(_))
}

/// A file, whose name says all this.
#[derive(Clone, Copy)]
struct Note {
    history: HistoryId,
    first: BlockNumber,
    last: BlockNumber,
    checksum: u64,
}

impl Note {
    fn name(self) -> String {
        format!("{FOLDER}/{}-{}-{}-{}", self.history.0, self.first, self.last, self.checksum)
    }

    fn parse(name: &str) -> Option<Self> {
        let numbers: Option<Vec<u64>> = name.split('-').map(|it| it.parse().ok()).collect();
        let [history, first, last, checksum] = numbers?.try_into().ok()?;
        let [first, last] = [first, last].map(BlockNumber);
        Some(Self { history: HistoryId(history), first, last, checksum })
    }

    fn all_in(store: &Store) -> Result<Vec<Self>> {
        Ok(store.names_in(FOLDER)?.iter().filter_map(|it| Self::parse(it)).collect())
    }
}

/// The noted updates of the blocks after one, each once, and each account's in their order.
pub(crate) fn noted_after(store: &Store, after: Moment) -> Result<Vec<(Moment, Update)>> {
    let (mut notes, mut all) = (Note::all_in(store)?, BTreeMap::new());
    notes.retain(|it| (it.history, it.last) >= (after.0, after.1.number));
    let files = store.at_once(&notes, |it| unless_lost(store.download(&it.name())))?;
    for (note, file) in notes.iter().zip(files) {
        let Some(file) = file.filter(|it| xxhash_rust::xxh3::xxh3_64(it) == note.checksum) else {
            continue;
        };
        for (block, update) in codec::decode::<Vec<(BlockId, Update)>>(&file)? {
            all.insert(((note.history, block), update.head.account, update.head.seq), update);
        }
    }
    Ok(all.into_iter().map(|((at, ..), update)| (at, update)).filter(|it| it.0 > after).collect())
}

/// Writes one replica's notes. It owns no thread or clock, and blocks on its store.
pub struct Recent {
    records: Arc<Records>,
    waiting: VecDeque<(BlockId, Update)>,
    /// Those of its history, once it has looked.
    notes: Option<Vec<Note>>,
}

impl Recent {
    /// Reaches nothing yet.
    pub fn new(records: Arc<Records>) -> Self {
        Self { records, waiting: VecDeque::new(), notes: None }
    }

    /// Takes what a restore needs of a piece of a block.
    pub fn add(&mut self, chunk: &Chunk) {
        // A restored replica first replays its backup, whose blocks are of an earlier history.
        if self.records.lineage.0.last().is_some_and(|fork| chunk.block <= fork.after) {
            return;
        }
        let updates = chunk.updates.iter().flatten();
        let needed = updates.filter(|it| it.events.iter().any(outlasts_a_restore));
        self.waiting.extend(needed.map(|it| (chunk.block, it)));
        self.waiting.drain(..self.waiting.len().saturating_sub(WAITING_MAX));
    }

    /// The least time between two notes.
    pub fn pause(&self) -> Duration {
        if self.records.store.is_folder() { FOLDERS_PAUSE } else { BUCKETS_PAUSE }
    }

    /// Notes what waits, and removes the notes that are no longer needed. Says whether it has written one.
    pub fn work(&mut self) -> Result<bool> {
        let Records { store, lineage, catalog, .. } = &*self.records;
        // Until the recorder has claimed the store, it may be another venue's.
        if catalog.read().is_none() {
            return Ok(false);
        }
        let (history, covered) = (lineage.history(), self.records.covered());
        let notes = match &mut self.notes {
            Some(notes) => notes,
            none => none.insert(Note::all_in(store)?),
        };
        notes.retain(|it| it.history == history);

        self.waiting.retain(|it| !covered.contains(&it.0));
        let numbers = self.waiting.iter().map(|it| it.0.number);
        let blocks = numbers.clone().min().zip(numbers.max());
        if let Some((first, last)) = blocks {
            let file = codec::encode(&self.waiting);
            let note = Note { history, first, last, checksum: xxhash_rust::xxh3::xxh3_64(&file) };
            store.upload(&note.name(), file.into())?;
            notes.push(note);
            self.waiting.clear();
        }

        // Only a later file of the records would show that one is missing.
        let is_needless = |it: &Note| {
            let block = |number| BlockId { number: BlockNumber(number), lane: Lane::Fast };
            covered.gaps(&(block(it.first.0)..block(it.last.0 + 1 + PART_BLOCKS))).next().is_none()
        };
        // Few at a time, since the next note may be waiting.
        for _ in 0..2 {
            let Some(at) = notes.iter().position(is_needless) else { break };
            store.remove(&notes[at].name())?;
            notes.swap_remove(at);
        }
        Ok(blocks.is_some())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::part::{Part, Span};

    #[test]
    fn a_note_is_written_only_to_a_claimed_store_and_stays_until_a_later_file_is_recorded() {
        let store = Store::on_disk(Arc::new(kestrel_disk::SimDisk::new(0)), "records");
        let records = Arc::new(Records::new(store.clone(), Lineage::default()));
        let head = UpdateHead { account: AccountId(1), seq: UpdateSeq(1), answer: None };
        let updates = [Event::KeyRevoked(KeyId(1)), Event::Done]
            .map(|it| Update { head, events: [it].into() });
        let mut recent = Recent::new(records.clone());
        let block = BlockId::FIRST;
        recent.add(&Chunk { block, updates: updates.iter().collect(), ..Chunk::default() });
        assert!(!recent.work().unwrap());
        records.list().unwrap();
        for span in 0..3 {
            assert_eq!(recent.work().unwrap(), span == 0);
            let kept = (span < 2).then(|| ((HistoryId::ORIGINAL, block), updates[0].clone()));
            assert_eq!(noted_after(&store, Moment::default()).unwrap(), kept.as_slice());
            records.change(|catalog, lineage| {
                catalog.add(Part::first_of(Span(span).blocks(), lineage), lineage)
            });
        }
    }
}
