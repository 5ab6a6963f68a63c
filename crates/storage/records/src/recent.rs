//! Notes movements and changes of rights in a store at once, since their records follow only seconds later.
//!
//! A restore that has no data folder reads them. They need no peer's word and may have gaps, so they never show
//! that nothing else happened. Each is removed once its blocks are recorded, which leaves those of a history's end.

use crate::part::{Part, Span, Volume, before};
use crate::store::{Store, unless_lost};
use crate::{PART_BLOCKS, Records};
use anyhow::Result;
use kestrel_types::*;
use parking_lot::Mutex;
use std::collections::{BTreeMap, VecDeque};
use std::{sync::Arc, time::Duration};

/// With the format's version.
const FOLDER: &str = "_recent-1";
/// While the store is away, only the newest updates wait for it.
const WAITING_MAX: usize = 100_000;
const FOLDERS_PAUSE: Duration = Duration::from_millis(100);
/// A bucket charges for each request.
const BUCKETS_PAUSE: Duration = Duration::from_secs(1);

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

impl Store {
    /// The last block that it shows to have closed in a history, if that is after `known`. Else an earlier one.
    pub fn closed_in(&self, history: HistoryId, known: BlockNumber) -> Result<BlockNumber> {
        // A note does not wait for its block's close.
        let notes = Note::all_in(self)?.into_iter().filter(|it| it.history == history);
        let mut closed = notes.map(|it| BlockNumber(it.last.0.saturating_sub(1))).max();
        let volume =
            Span::of(BlockId { number: BlockNumber(known.0 + 1), lane: Lane::Fast }).volume();
        for store in self.and_cold() {
            closed = closed.max(store.last_recorded(history, volume)?);
            if closed > Some(known) {
                break;
            }
        }
        Ok(closed.unwrap_or_default())
    }

    /// The last block in the volumes that follow each other from `first` on. A start waits for this, so it
    /// lists only a few of them.
    fn last_recorded(&self, history: HistoryId, first: Volume) -> Result<Option<BlockNumber>> {
        let last_in = |volume| {
            let folder = Volume(volume).folder(history);
            let names = self.names_in(&folder)?;
            let parts = names.iter().filter_map(|it| Part::parse(&format!("{folder}/{it}")));
            anyhow::Ok(parts.map(|it| before(it.end).number).max())
        };
        let Some(mut last) = last_in(first.0)? else { return Ok(None) };
        let (mut at, mut step, mut has_overshot) = (first.0, 1, false);
        while step > 0 {
            match last_in(at + step)? {
                Some(later) => (at, last) = (at + step, later),
                None => has_overshot = true,
            }
            step = if has_overshot { step / 2 } else { step * 2 };
        }
        Ok(Some(last))
    }
}

type Updates = VecDeque<(BlockId, Update)>;

fn keep_newest(all: &mut Updates, more: impl IntoIterator<Item = (BlockId, Update)>) {
    all.extend(more);
    all.drain(..all.len().saturating_sub(WAITING_MAX));
}

/// The way into a [`Recent`], which never waits for the store.
#[derive(Clone)]
pub struct Sieve {
    /// A restored replica first replays its backup, whose blocks are of an earlier history.
    after: Option<BlockId>,
    sifted: Arc<Mutex<Updates>>,
}

impl Sieve {
    /// Takes what a restore needs of a piece of a block. Says whether that is the first since
    /// [`Recent::work`] last began.
    pub fn add(&self, chunk: &Chunk) -> bool {
        if Some(chunk.block) <= self.after {
            return false;
        }
        let updates = chunk.updates.iter().flatten();
        let needed = updates.filter(|it| it.events.iter().any(Event::outlasts_a_restore));
        let mut sifted = self.sifted.lock();
        let was_empty = sifted.is_empty();
        keep_newest(&mut sifted, needed.map(|it| (chunk.block, it)));
        was_empty && !sifted.is_empty()
    }
}

/// Writes one replica's notes. It owns no thread or clock, and blocks on its store.
pub struct Recent {
    records: Arc<Records>,
    sieve: Sieve,
    waiting: Updates,
    /// Those of its history that it has yet to remove, once it has looked.
    notes: Option<Vec<Note>>,
}

impl Recent {
    /// Reaches nothing yet.
    pub fn new(records: Arc<Records>) -> Self {
        let after = records.lineage.0.last().map(|fork| fork.after);
        let sieve = Sieve { after, sifted: Arc::default() };
        Self { records, sieve, waiting: Updates::new(), notes: None }
    }

    /// Where its updates come from.
    pub fn sieve(&self) -> Sieve {
        self.sieve.clone()
    }

    /// The least time between two notes.
    pub fn pause(&self) -> Duration {
        if self.records.store.is_folder() { FOLDERS_PAUSE } else { BUCKETS_PAUSE }
    }

    /// Notes what waits, and removes the notes that are no longer needed. Says whether it has written one.
    pub fn work(&mut self) -> Result<bool> {
        let Records { store, lineage, catalog, .. } = &*self.records;
        keep_newest(&mut self.waiting, std::mem::take(&mut *self.sieve.sifted.lock()));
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
        // Few at a time, since the next note may be waiting. Each gets one try in a process's life,
        // since a store may refuse every one.
        for _ in 0..2 {
            let Some(at) = notes.iter().position(is_needless) else { break };
            store.remove(&notes.swap_remove(at).name())?;
        }
        Ok(blocks.is_some())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_writer_that_hangs_is_called_once_and_only_the_newest_updates_wait_for_it() {
        let store = Store::on_disk(Arc::new(kestrel_disk::SimDisk::new(0)), "records");
        let records = Arc::new(Records::new(store.clone(), Lineage::default()));
        records.list().unwrap();
        let mut recent = Recent::new(records);
        let sieve = recent.sieve();
        let calls = |seq: &u64| {
            let head = UpdateHead { account: AccountId(1), seq: UpdateSeq(*seq), answer: None };
            let updates = [Update { head, events: [Event::KeyRevoked(KeyId(1))].into() }];
            let (block, updates) = (BlockId::FIRST, updates.iter().collect());
            sieve.add(&Chunk { block, updates, ..Chunk::default() })
        };
        assert_eq!((0..WAITING_MAX as u64 + 7).filter(calls).count(), 1);
        assert!(recent.work().unwrap());
        let noted = noted_after(&store, Moment::default()).unwrap();
        assert_eq!((noted.len(), noted[0].1.head.seq), (WAITING_MAX, UpdateSeq(7)));
        assert!(calls(&0));
    }

    #[test]
    fn a_note_is_written_only_to_a_claimed_store_and_stays_until_a_later_file_is_recorded() {
        let store = Store::on_disk(Arc::new(kestrel_disk::SimDisk::new(0)), "records");
        let records = Arc::new(Records::new(store.clone(), Lineage::default()));
        let head = UpdateHead { account: AccountId(1), seq: UpdateSeq(1), answer: None };
        let updates = [Event::KeyRevoked(KeyId(1)), Event::Done]
            .map(|it| Update { head, events: [it].into() });
        let mut recent = Recent::new(records.clone());
        let block = BlockId::FIRST;
        recent.sieve().add(&Chunk { block, updates: updates.iter().collect(), ..Chunk::default() });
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

    #[test]
    fn a_restore_learns_of_a_veto_and_a_closing_from_the_notes_alone() {
        let store = Store::on_disk(Arc::new(kestrel_disk::SimDisk::new(0)), "records");
        let records = Arc::new(Records::new(store.clone(), Lineage::default()));
        records.list().unwrap();
        let (account, key, due) = (AccountId(1), PublicKey::Ed25519([7; 32]), BlockNumber(9));
        let recovery = KeyRecovery { account, key, proposer: KeyId(0), approver: KeyId(1), due };
        let terms =
            ClosingTerms { account, destination: "DE02".parse().unwrap(), slippage: Ppm(0) };
        let events = [
            Event::Recovery(RecoveryStep { recovery, stage: RecoveryStage::Vetoed }.into()),
            Event::Closing(
                Closing { terms: terms.clone(), stage: ClosingStage::Closed, request: None }.into(),
            ),
        ];
        let update = |(seq, event)| Update {
            head: UpdateHead { account, seq: UpdateSeq(seq), answer: None },
            events: [event].into(),
        };
        let (block, updates) = (BlockId::FIRST, Vec::from_iter((1..).zip(events).map(update)));
        let mut recent = Recent::new(records);
        recent.sieve().add(&Chunk { block, updates: updates.iter().collect(), ..Chunk::default() });
        recent.work().unwrap();

        let mut found = crate::Abandoned::new(Lineage::default(), BlockId::default(), Millis(0));
        found.read(&store).unwrap();
        let steps = Vec::from_iter(found.findings.gains.into_iter().map(|it| it.1));
        assert_eq!(
            steps,
            [Gain::Closing(Headway::Done, terms), Gain::Recovery(Headway::Stopped, account, key)]
        );
    }

    #[test]
    fn a_store_tells_its_last_block_however_far_back_it_is_asked() {
        let store = Store::on_disk(Arc::new(kestrel_disk::SimDisk::new(0)), "records");
        let (history, first) = (HistoryId::ORIGINAL, BlockNumber(3));
        store
            .replace(&Note { history, first, last: first, checksum: 0 }.name(), "note".into())
            .unwrap();
        for volume in (0..20).map(Volume) {
            let part = Part::first_of(volume.blocks(), &Lineage::default());
            store.replace(&part.name(), "part".into()).unwrap();
            assert_eq!(store.closed_in(history, BlockNumber(1)).unwrap(), before(part.end).number);
        }
    }
}
