//! A build is tried on a folder's past before it runs there. Here the past is altered instead of
//! the build; `scripts/upgrade/run` alters the build.

mod saved;

use kestrel_archive::Archive;
use kestrel_checkpoint::{Snapshot, Stamp, Store, Tuning, stamps_after};
use kestrel_disk::{Disk, SimDisk};
use kestrel_log::{Body, Log, LogEntry, Options, Witness, Write};
use kestrel_replica::{Error, RULES_FILE, admit_build, verify};
use kestrel_types::{record::Records, *};
use std::sync::Arc;

/// Enough that calls are planned.
const THREADS: usize = 4;

/// A replica of the first release, killed eight boundaries after its checkpoint.
fn killed() -> Arc<SimDisk> {
    saved::copy_of("../../kestrel/tests/saved-cluster/1/replica-4")
}

fn refusal(disk: &Arc<SimDisk>) -> String {
    // A second try must not get in on what the first left behind.
    let [first, second] = [(); 2].map(|()| admit_build(disk.clone(), "new", THREADS).unwrap_err());
    assert_eq!(first.to_string(), second.to_string());
    assert_eq!(disk.read(RULES_FILE).unwrap(), None);
    first.to_string()
}

#[test]
fn a_build_that_replays_the_same_is_admitted() {
    let disk = killed();
    admit_build(disk.clone(), "new", THREADS).unwrap();
    assert!(disk.read(RULES_FILE).unwrap().is_some());
}

#[test]
fn a_build_that_would_give_a_saved_boundary_another_hash_is_turned_away() {
    let disk = killed();
    let next = stamps_after(&*disk, Snapshot::open(disk.clone()).unwrap().stamp()).remove(0);
    let mut store = Store::open(disk.clone(), Tuning::default()).unwrap();
    store.add_run(Stamp { hash: StateHash(1), ..next }, &Records::default()).unwrap();
    assert!(refusal(&disk).contains("gives boundary 3 another hash"));
    assert!(matches!(verify(disk, THREADS, |_, _| {}), Err(Error::Disputed(_))));
}

#[test]
fn a_build_that_would_give_a_block_after_the_last_boundary_other_fills_is_turned_away() {
    let (disk, id) = (killed(), BlockId { number: BlockNumber(103), lane: Lane::Fast });
    let mut archive = Archive::open(disk.clone(), u64::MAX).unwrap();
    let mut block = archive.reader().blocks(id, 0).unwrap().remove(0);
    block.iter_mut().for_each(|chunk| chunk.trades = Default::default());
    archive.drop_block(id).unwrap();
    archive.append(&block).unwrap();
    assert!(refusal(&disk).contains("gives block 103 other results"));
}

#[test]
fn a_log_with_rules_that_the_build_lacks_is_refused_before_a_start_and_by_verify() {
    let disk = killed();
    let witness = Witness::on(Arc::new(SimDisk::new(0)));
    let (mut log, found) = Log::open(disk.clone(), witness, Options::new(NodeId(4), 1)).unwrap();
    let seal = found.entries.iter().rfind(|it| matches!(it.body, Body::Venue(Entry::Seal { .. })));
    let (index, term) = seal.map(|seal| (seal.index + 1, seal.term)).unwrap();
    let body = Body::Venue(Entry::Activate(Rules(Rules::NEWEST.0 + 1)));
    let (entries, mut state) = (vec![LogEntry { index, term, body }], found.state);
    state.commit = index;
    log.write(&[Write { number: 1, entries, state, ..Write::default() }]).unwrap();
    assert!(refusal(&disk).contains("but this build supports only rules up to"));
    assert!(matches!(verify(disk, THREADS, |_, _| {}), Err(Error::Unsupported(_))));
}
