//! Which files a store has of one history and its ancestors, by their names.

use crate::index::Draft;
use crate::part::{Part, Span, Volume};
use crate::register::{Foreign, Register};
use crate::summary::Summary;
use crate::table::{TableFile, Times};
use crate::{Store, store::is_foreign, store::is_loss};
use anyhow::{Result, ensure};
use bytes::Bytes;
use kestrel_archive::Blocks;
use kestrel_types::{BlockId, Lineage, RecordsQuery};
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, BTreeSet};
use std::{ops::Range, sync::atomic::AtomicBool, time::Duration};

/// About a week of parts. Past it, what is remembered of their times starts afresh.
const TIMES_KEPT: usize = 1 << 16;

/// Takes memory for each run of files and each restore, and not for each file.
#[derive(Clone, Default)]
pub struct Catalog {
    /// The blocks that have their file.
    pub covered: Blocks,
    /// The parts that are not one whole span, by their first block.
    odd: BTreeMap<BlockId, Part>,
    pub indexed: BTreeSet<Volume>,
    /// They stay in the replica's own store.
    pub summaries: BTreeSet<Summary>,
    /// Those blocks and indexes that have not been moved to a cheaper store, and their size.
    pub own: Blocks,
    pub own_indexes: BTreeSet<Volume>,
    pub own_bytes: u64,
    /// The blocks whose file the cheaper store has.
    pub cold: Blocks,
    /// Whether the cheaper store was away, and is yet to be listed.
    pub lacks_cold: bool,
    /// One of the files that were set aside for being of another run.
    pub foreign: Option<String>,
}

impl Catalog {
    pub fn add(&mut self, part: Part, lineage: &Lineage) {
        let Some(kept) = part.kept(lineage).filter(|kept| !self.covered.overlaps(kept)) else {
            return;
        };
        if kept != Span::of(part.first).blocks() || part.is_partial {
            self.odd.insert(part.first, part);
        }
        self.own.insert(kept.clone());
        self.covered.insert(kept);
    }

    /// Takes a name in the replica's own store, or after all those, one in the cheaper store.
    pub fn add_name(&mut self, name: &str, is_cold: bool, lineage: &Lineage) {
        if let Some(part) = Part::parse(name) {
            let is_own = self.covered.contains(&part.first);
            self.add(part, lineage);
            if is_cold && self.holder(part.first, lineage) == Some(part) {
                self.cold.insert(part.blocks());
                if !is_own {
                    self.own.remove(part.blocks());
                }
            }
        }
        self.summaries.extend(Summary::parse(name, lineage).filter(|_| !is_cold));
        if is_foreign(name) {
            self.foreign = Some(name.into());
        }
        let number = name.strip_suffix(".index").and_then(|it| it.rsplit('_').next()?.parse().ok());
        let is_ours = |volume: &Volume| volume.index_name(lineage) == name;
        if let Some(volume) = number.map(|it: u32| Volume(it.into())).filter(is_ours) {
            self.indexed.insert(volume);
            self.own_indexes.extend((!is_cold).then_some(volume));
        }
    }

    pub fn remove(&mut self, part: Part, lineage: &Lineage) {
        self.odd.remove(&part.first);
        for blocks in [&mut self.covered, &mut self.own, &mut self.cold] {
            part.kept(lineage).into_iter().for_each(|kept| blocks.remove(kept));
        }
    }

    /// Takes out the parts from this block on, at which one begins.
    pub fn split_off(&mut self, first: BlockId) -> Self {
        let split = |blocks: &mut Blocks| {
            let later = blocks.iter().filter(|run| run.end > first);
            let later: Blocks = later.map(|run| run.start.max(first)..run.end).collect();
            later.iter().for_each(|run| blocks.remove(run.clone()));
            later
        };
        let [covered, own, cold] = [&mut self.covered, &mut self.own, &mut self.cold].map(split);
        Self { covered, own, cold, odd: self.odd.split_off(&first), ..Self::default() }
    }

    /// Puts back what was split off.
    pub fn append(&mut self, other: Self) {
        self.covered.extend(other.covered);
        self.own.extend(other.own);
        self.cold.extend(other.cold);
        self.odd.extend(other.odd);
    }

    /// The parts of one span, in order.
    pub fn parts(&self, span: Span, lineage: &Lineage) -> Vec<Part> {
        let odd: Vec<Part> = self.odd.range(span.blocks()).map(|(_, part)| *part).collect();
        if odd.is_empty() && self.covered.contains(&span.start()) {
            return vec![Part::first_of(span.blocks(), lineage)];
        }
        odd
    }

    /// The part that has a block.
    pub fn holder(&self, block: BlockId, lineage: &Lineage) -> Option<Part> {
        let has_it = |part: &Part| part.kept(lineage).is_some_and(|kept| kept.contains(&block));
        self.parts(Span::of(block), lineage).into_iter().find(has_it)
    }

    pub fn last_partial(&self) -> Option<Part> {
        self.partials().next_back()
    }

    pub fn partials(&self) -> impl DoubleEndedIterator<Item = Part> {
        self.odd.values().filter(|part| part.is_partial).copied()
    }
}

/// A store, as one history sees it. Readers and the recorder share it.
pub struct Records {
    pub(crate) store: Store,
    pub(crate) lineage: Lineage,
    /// None until the store has been listed.
    pub(crate) catalog: RwLock<Option<Catalog>>,
    /// What is known of the volumes that have no index.
    pub(crate) drafts: RwLock<BTreeMap<Volume, Draft>>,
    /// The files that a reader found damaged or gone, for the recorder to replace.
    pub(crate) lost: Mutex<BTreeSet<String>>,
    /// The blocks that a page may pass over: see [`crate::Stock::excused`].
    pub(crate) excused: RwLock<Blocks>,
    /// Those that are due, and that no voter has any more.
    pub(crate) nowhere: RwLock<Blocks>,
    /// Why files cannot be moved to the cheaper store.
    pub(crate) cold_failure: Mutex<Option<String>>,
    /// Shows whether a step of moving hangs.
    pub(crate) moving: crate::Watch,
    /// Whether files stay although there is a cheaper store, which would be their only copy.
    pub(crate) keeps_all: AtomicBool,
    /// Whether the catalog may no longer be what the stores have.
    pub(crate) must_list: AtomicBool,
    /// Without one, a read starts no thread and takes as long as it needs.
    pub(crate) stopwatch: Option<fn() -> Duration>,
    register: Option<Register>,
    times: Mutex<FxHashMap<String, Times>>,
}

impl Records {
    /// Reaches nothing yet.
    pub fn new(store: Store, lineage: Lineage) -> Self {
        let (catalog, lost, excused, stopwatch, times) = Default::default();
        let (nowhere, cold_failure, moving, must_list, drafts) = Default::default();
        Self {
            store,
            lineage,
            catalog,
            drafts,
            lost,
            excused,
            nowhere,
            cold_failure,
            moving,
            keeps_all: false.into(),
            must_list,
            stopwatch,
            register: None,
            times,
        }
    }

    /// Has every file held against a replica's notes, which its recorder then keeps up.
    pub fn with_register(self, register: Register) -> Self {
        Self { register: Some(register), ..self }
    }

    /// Remembers a file that is known to be the venue's own.
    pub(crate) fn vouch_for(&self, part: Part, times: Times) {
        self.register.iter().for_each(|register| register.note(part, times));
    }

    /// Whether a file with these times is known to be of another run.
    pub(crate) fn is_denied(&self, part: Part, times: Times) -> bool {
        self.register.as_ref().is_some_and(|it| it.denies(part, times, &self.lineage))
    }

    /// Lets a page be read on several threads, and be given up once nobody waits for it.
    pub fn read_with_threads(&mut self, stopwatch: fn() -> Duration) {
        self.stopwatch = Some(stopwatch);
    }

    /// The records of the history that a store shows, listed.
    pub fn of_latest_history(store: Store) -> Result<Self> {
        let lineage = crate::tidy::latest(&store)?;
        let this = Self::new(store, lineage);
        this.list().map(|()| this)
    }

    /// Finds out which files the store has.
    pub fn list(&self) -> Result<()> {
        self.listing().map(|catalog| *self.catalog.write() = Some(catalog))
    }

    pub(crate) fn listing(&self) -> Result<Catalog> {
        let mut catalog = self.own_listing()?;
        if let Some(cold) = &self.store.cold {
            cold.store.list(|name| catalog.add_name(name, true, &self.lineage))?;
        }
        Ok(catalog)
    }

    pub(crate) fn own_listing(&self) -> Result<Catalog> {
        // The store may be another than it was.
        self.drafts.write().clear();
        let mut catalog = Catalog { own_bytes: self.store.used_bytes()?, ..Catalog::default() };
        self.store.list(|name| catalog.add_name(name, false, &self.lineage))?;
        Ok(catalog)
    }

    /// The blocks that are known to be in the store.
    pub fn covered(&self) -> Blocks {
        self.catalog.read().as_ref().map(|it| it.covered.clone()).unwrap_or_default()
    }

    /// Where the store is.
    pub fn location(&self) -> &crate::Location {
        self.store.location()
    }

    /// For a peer: the name of the file that has a block, some of its bytes, and its size.
    pub fn piece(&self, block: BlockId, range: Range<u64>) -> Option<(String, Bytes, u64)> {
        let name = self.holder(block)?.name();
        // The asker would refuse a damaged file, and this replica should learn of it too.
        if range.start == 0 {
            self.read(&name, |file| file.verify()).ok()?;
        }
        let (bytes, size) = self.store.read(&name, range.into()).ok()?;
        Some((name, bytes, size))
    }

    pub(crate) fn holder(&self, block: BlockId) -> Option<Part> {
        self.catalog.read().as_ref()?.holder(block, &self.lineage)
    }

    pub(crate) fn change(&self, change: impl FnOnce(&mut Catalog, &Lineage)) {
        if let Some(catalog) = &mut *self.catalog.write() {
            change(catalog, &self.lineage);
        }
    }

    /// Reads from a file, and notes its times, or its loss.
    pub(crate) fn read<T>(
        &self,
        name: &str,
        read: impl FnOnce(&TableFile) -> Result<T>,
    ) -> Result<T> {
        let result = TableFile::open(&self.store, name.into()).and_then(|file| {
            let times = file.times()?;
            ensure!(!Part::parse(name).is_some_and(|part| self.is_denied(part, times)), Foreign);
            let mut known = self.times.lock();
            if known.len() == TIMES_KEPT {
                known.clear();
            }
            known.insert(name.into(), times);
            drop(known);
            read(&file)
        });
        if result.as_ref().is_err_and(is_loss) {
            self.lost.lock().insert(name.into());
        }
        result.map_err(|error| error.context(format!("cannot read {name}")))
    }

    /// Reads from a file, unless its times rule out that it has anything for a query.
    pub(crate) fn search<T>(
        &self,
        name: &str,
        query: &RecordsQuery,
        read: impl FnOnce(&TableFile) -> Result<Vec<T>>,
    ) -> Result<Vec<T>> {
        let may_match = |[earliest, latest]: Times| earliest <= query.to && latest >= query.from;
        if !self.known_times(name).is_none_or(may_match) {
            return Ok(Vec::new());
        }
        self.read(name, |file| if may_match(file.times()?) { read(file) } else { Ok(Vec::new()) })
    }

    /// Sets aside a file of another run, with the index that may have been made of it.
    pub(crate) fn disown(&self, part: Part) -> Result<()> {
        let name = part.name();
        tracing::error!(name, "setting aside a file of the records that is of another run");
        self.drop_index(part)?;
        let aside = self.store.disown(&name)?;
        self.change(|catalog, lineage| {
            catalog.remove(part, lineage);
            catalog.foreign = aside.or(catalog.foreign.take());
        });
        self.times.lock().clear();
        Ok(())
    }

    /// Removes the index of a part's volume, and all that is made of that.
    pub(crate) fn drop_index(&self, part: Part) -> Result<()> {
        let lacks_cold = self.catalog.read().as_ref().is_some_and(|it| it.lacks_cold);
        ensure!(!lacks_cold, "it needs the cheaper store to replace {}", part.name());
        let volume = Span::of(part.first).volume();
        self.drafts.write().remove(&volume);
        self.drop_summaries(|summary| summary.has(volume))?;
        self.store.remove_everywhere(&volume.index_name(&self.lineage))?;
        self.change(|catalog, _| {
            catalog.indexed.remove(&volume);
            catalog.own_indexes.remove(&volume);
        });
        Ok(())
    }

    pub(crate) fn drop_summaries(&self, is_due: impl Fn(Summary) -> bool) -> Result<()> {
        let all = self.catalog.read().as_ref().map(|it| it.summaries.clone()).unwrap_or_default();
        for summary in all.into_iter().filter(|it| is_due(*it)) {
            self.store.remove(&summary.name(&self.lineage))?;
            self.change(|catalog, _| _ = catalog.summaries.remove(&summary));
        }
        Ok(())
    }

    /// A file's times, if it has been read lately.
    fn known_times(&self, name: &str) -> Option<Times> {
        self.times.lock().get(name).copied()
    }

    pub(crate) fn times(&self, name: &str) -> Result<Times> {
        self.known_times(name).map_or_else(|| self.read(name, |file| file.times()), Ok)
    }
}
