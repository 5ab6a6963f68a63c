//! Counts the requests that a page costs as a venue ages.
//!
//! Months of files would take too long to make. So an old volume has its index, its last part, and the
//! parts with the quiet account's fills. The rest are only in the catalog, and reading one fails.

use crate::index::{Contents, Draft};
use crate::part::{Part, Span, Volume};
use crate::{Records, Store, batch::Batch, catalog::Catalog, scrub::Upkeep, table::TableFile};
use bytes::Bytes;
use kestrel_archive::Archive;
use kestrel_disk::{Disk, File, SimDisk};
use kestrel_types::*;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

const QUIET: AccountId = AccountId(1);
const BUSY: AccountId = AccountId(2);

/// Each request to a store opens a file.
#[derive(Debug)]
struct Counting(SimDisk, AtomicUsize);

macro_rules! pass_on {
    ($($method:ident($($name:ident),*) -> $result:ty;)*) => {
        $(fn $method(&self, $($name: &str),*) -> io::Result<$result> { self.0.$method($($name),*) })*
    };
}

impl Disk for Counting {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.1.fetch_add(1, Relaxed);
        self.0.open(name)
    }

    pass_on! {
        create(name) -> Arc<dyn File>;
        rename(from, to) -> ();
        remove(name) -> ();
        list(folder) -> Vec<String>;
        folders(folder) -> Vec<String>;
        sync_names(folder) -> ();
        folder_bytes(folder) -> u64;
        free_bytes() -> u64;
    }
}

fn block(span: Span, delay: u64, account: AccountId) -> [Chunk; 1] {
    let id = span.start();
    let close = Some(BlockHead { id, time: Millis(id.number.0 * BLOCK_MS + delay), count: 0 });
    let update = Update {
        head: UpdateHead { account, seq: UpdateSeq(span.0), answer: None },
        events: [Event::KeyRevoked(KeyId(3))].into(),
    };
    [Chunk { block: id, updates: [&update].into_iter().collect(), close, ..Chunk::default() }]
}

struct Aged {
    disk: Arc<Counting>,
    store: Store,
    /// The first span that has no file.
    end: Span,
    /// How much later than usual its next blocks close.
    delay: u64,
}

impl Aged {
    fn new() -> Self {
        let disk = Arc::new(Counting(SimDisk::new(0), 0.into()));
        Self { store: Store::on_disk(disk.clone(), "venue"), disk, end: Span(0), delay: 0 }
    }

    fn write(&self, span: Span, quiet: &[u64]) -> (Part, Bytes) {
        let (mut batch, part) = (Batch::default(), Part::first_of(span.blocks(), &<_>::default()));
        let account = if quiet.contains(&span.0) { QUIET } else { BUSY };
        batch.add(&block(span, self.delay, account)).unwrap();
        let file = batch.into_file(HistoryId::ORIGINAL, &|| {}).unwrap();
        self.store.replace(&part.name(), file.clone()).unwrap();
        (part, file)
    }

    /// Goes on to so many whole volumes and 200 more spans. The quiet account has a record in these spans.
    fn grow_to(&mut self, volumes: u64, quiet: &[u64]) {
        for volume in (self.end.volume().0..volumes).map(Volume) {
            let (mut index, last) = (Draft::default(), volume.spans().last());
            for span in volume.spans().filter(|it| quiet.contains(&it.0) || Some(*it) == last) {
                let (part, file) = self.write(span, quiet);
                let contents = Contents::of(&TableFile::of_bytes(file).unwrap()).unwrap();
                index.add(part, contents, &Lineage::default());
            }
            let name = volume.index_name(&Lineage::default());
            self.store.replace(&name, index.rows.into_file().unwrap()).unwrap();
        }
        let first = Volume(volumes).first_span().0;
        self.end = Span(first + 200);
        (first..self.end.0).for_each(|span| _ = self.write(Span(span), quiet));
    }

    /// The records of a replica that has started, and has done its upkeep.
    fn start(&self) -> Records {
        let records = Records::new(self.store.clone(), Lineage::default());
        let mut catalog = Catalog::default();
        catalog.covered = [BlockId::FIRST..self.end.start()].into();
        catalog.own = catalog.covered.clone();
        self.store.list(|name| catalog.add_name(name, false, &records.lineage)).unwrap();
        *records.catalog.write() = Some(catalog);
        let mut upkeep = Upkeep::default();
        while upkeep.drop_lost(&records).and_then(|()| upkeep.index(&records)).unwrap() {}
        records
    }

    /// The spans of the quiet account's records, and the requests that finding them took.
    fn read(&self, records: &Records, newest_first: bool) -> (Vec<u64>, usize) {
        let mut archive = Archive::open(Arc::new(SimDisk::new(0)), u64::MAX).unwrap();
        archive.append(&block(self.end, self.delay, BUSY)).unwrap();
        let query = RecordsQuery::new(Subject::Account(QUIET), RecordKinds::ALL);
        self.disk.1.store(0, Relaxed);
        let query = RecordsQuery { newest_first, ..query };
        let page = records.page(&query, self.end.start(), &archive.reader()).unwrap();
        (page.records.iter().map(|it| it.place.update.0).collect(), self.disk.1.load(Relaxed))
    }
}

#[test]
fn a_quiet_accounts_page_costs_a_few_requests_at_any_age() {
    let mut venue = Aged::new();
    // From four hours to eighteen days. A fresh start has nothing cached.
    for (volumes, requests_max) in [(6, 8), (60, 8), (262, 12), (600, 12)] {
        venue.grow_to(volumes, &[7]);
        let (found, requests) = venue.read(&venue.start(), true);
        assert_eq!(found, [7]);
        assert!(requests <= requests_max, "{requests} requests at {volumes} volumes");
    }
}

#[test]
fn records_at_the_edges_of_summaries_are_found_also_once_those_are_damaged() {
    let mut venue = Aged::new();
    let quiet = [0, 1, 63, 64, 127, 128, 129, 130, 131].map(|volume| volume * 256);
    let quiet = Vec::from_iter(quiet.into_iter().flat_map(|span| [span, span + 199]));
    for volumes in [1, 2, 64, 65, 128, 129, 131] {
        venue.grow_to(volumes, &quiet);
        let mut due = Vec::from_iter(quiet.iter().copied().filter(|span| *span < venue.end.0));
        let records = venue.start();
        assert_eq!(venue.read(&records, false).0, due);
        due.reverse();
        assert_eq!(venue.read(&records, true).0, due);
    }
    let (records, mut summaries) = (venue.start(), Vec::new());
    let is_summary = |name: &&str| name.ends_with(".summary");
    let note = |name: &str| summaries.extend(Some(name).filter(is_summary).map(str::to_owned));
    venue.store.list(note).unwrap();
    assert_eq!(summaries.len(), 4, "those that were outgrown are gone: {summaries:?}");
    let sound = venue.read(&venue.start(), false);
    summaries.iter().for_each(|name| venue.store.replace(name, "damaged".into()).unwrap());
    assert_eq!(venue.read(&records, false).0, quiet);
    let mut upkeep = Upkeep::default();
    while upkeep.drop_lost(&records).and_then(|()| upkeep.index(&records)).unwrap() {}
    assert_eq!(venue.read(&venue.start(), false), sound, "they are made again");
}

#[test]
fn a_summary_of_another_run_hides_nothing() {
    let mut venue = Aged::new();
    venue.grow_to(3, &[]);
    venue.start();
    // A release that knows no summaries has put the real files in place of that run's.
    (venue.end, venue.delay) = (Span(0), 1);
    venue.grow_to(3, &[300]);
    assert_eq!(venue.read(&venue.start(), false).0, [300]);
}
