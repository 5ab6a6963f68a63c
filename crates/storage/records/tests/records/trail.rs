//! The audit trail has each fill once through crashes, sharing and restores, and names what it lacks.

use crate::{fast, original, venue::*};
use kestrel_archive::Blocks;
use kestrel_disk::SimDisk;
use kestrel_records::{Remains, Store, Trail, TrailConfig, TrailSource, Watch};
use kestrel_types::*;
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::RowAccessor;
use std::{path::Path, sync::Arc, time::Duration};
use tempfile::tempdir;

struct Writer<'a> {
    folder: &'a Path,
    data: Arc<SimDisk>,
    lineage: Lineage,
    blocks_kept: Option<u64>,
    given_up_before: BlockNumber,
    venue: &'a str,
    host: &'a str,
}

impl<'a> Writer<'a> {
    fn to(folder: &'a Path) -> Self {
        let (data, given_up_before) = (Arc::new(SimDisk::new(0)), BlockNumber(0));
        Self {
            folder,
            data,
            lineage: original(),
            blocks_kept: None,
            given_up_before,
            venue: "venue",
            host: "east",
        }
    }

    fn store(&self) -> Store {
        let place = self.folder.to_str().unwrap().parse().unwrap();
        let store = Store::new(&place, self.venue).unwrap().alone(self.venue).unwrap();
        store.hosts.set(vec![self.host.into()]);
        store
    }

    /// Starts on an archive of these blocks.
    fn start<'b>(&self, blocks: impl IntoIterator<Item = &'b Chunk>) -> (Trail, TrailSource) {
        let Self { blocks_kept, given_up_before, .. } = *self;
        let archive =
            Replica::new(1, self.folder, &self.lineage).archiving(blocks).archive.reader();
        let config = TrailConfig { store: self.store(), blocks_kept, given_up_before };
        let source = TrailSource { confirmed: archive.held(), runs: true };
        (Trail::new(config, self.lineage.clone(), (archive, self.data.clone()), 0), source)
    }

    /// Gives its gaps, once it has done all that it can.
    fn run<'b>(&self, blocks: impl IntoIterator<Item = &'b Chunk>) -> Vec<[u64; 2]> {
        let (mut trail, held) = self.start(blocks);
        gaps_after(&mut trail, &held, 0)
    }
}

/// The same at some second.
fn gaps_after(trail: &mut Trail, source: &TrailSource, second: u64) -> Vec<[u64; 2]> {
    while trail.advance(source, Duration::from_secs(second)).unwrap() {}
    trail.gaps().into_iter().map(|gap| [gap.start, gap.end].map(|it| it.number.0)).collect()
}

fn confirming(blocks: [u64; 2]) -> TrailSource {
    TrailSource { confirmed: Blocks::from([fast(blocks[0])..fast(blocks[1])]), runs: true }
}

fn restored_after(block: u64) -> Lineage {
    Lineage(vec![Fork { history: HistoryId(7), after: fast(block) }])
}

fn between(venue: &Venue, [from, to]: [u64; 2]) -> impl Iterator<Item = &Chunk> {
    venue.blocks.iter().filter(move |it| (fast(from)..fast(to)).contains(&it.block))
}

/// The block, account and price of each row that a query would find.
fn in_sight(folder: &Path) -> Vec<[i64; 3]> {
    rows_in(folder, ".parquet")
}

fn rows_in(folder: &Path, ending: &str) -> Vec<[i64; 3]> {
    let mut found = Vec::new();
    for (_, bytes) in files(folder).into_iter().filter(|it| it.0.ends_with(ending)) {
        let file = SerializedFileReader::new(bytes::Bytes::from(bytes)).unwrap();
        for row in file.get_row_iter(None).unwrap() {
            let row = row.unwrap();
            found.push([1, 4, 12].map(|column| row.get_long(column).unwrap()));
        }
    }
    found.sort();
    found
}

fn fills(venue: &Venue, [from, to]: [u64; 2]) -> Vec<[i64; 3]> {
    let rows = venue.rows.iter().filter(|it| (from..to).contains(&it.record.place.block.number.0));
    let mut all = Vec::from_iter(rows.filter_map(|row| {
        let Event::Filled(fill) = &row.record.event else { return None };
        let (block, account) = (row.record.place.block.number.0, row.subject.account()?.0);
        Some([block as i64, account.into(), fill.price.0.into()])
    }));
    assert!(!all.is_empty());
    all.sort();
    all
}

#[test]
fn writers_that_restart_and_share_a_store_write_each_row_once() {
    let (venue, folder) = (Venue::new(1).run_to(650, 2), tempdir().unwrap());
    let [one, other] = [(); 2].map(|()| Writer::to(folder.path()));
    assert!(one.run(between(&venue, [1, 250])).is_empty());
    assert!(other.run(between(&venue, [50, 430])).is_empty());
    assert!(one.run(between(&venue, [180, 651])).is_empty());
    assert_eq!(in_sight(folder.path()), fills(&venue, [1, 601]));
}

#[test]
fn a_gap_is_named_until_it_is_filled_or_accepted() {
    let (venue, folder) = (Venue::new(2).run_to(650, 2), tempdir().unwrap());
    let mut writer = Writer::to(folder.path());
    // A trail begins with the first whole file that an archive has.
    assert!(writer.run(between(&venue, [70, 250])).is_empty());
    assert_eq!(writer.run(between(&venue, [390, 651])), [[201, 401]]);
    assert_eq!(writer.run(between(&venue, [1, 310])), [[301, 401]]);
    writer.given_up_before = BlockNumber(401);
    assert!(writer.run(between(&venue, [600, 651])).is_empty());
    assert_eq!(
        in_sight(folder.path()),
        [[1, 301], [401, 601]].map(|it| fills(&venue, it)).concat()
    );
}

#[test]
fn a_store_that_has_lost_its_oldest_file_shows_a_gap() {
    let (venue, folder) = (Venue::new(3).run_to(450, 2), tempdir().unwrap());
    let writer = Writer::to(folder.path());
    writer.run(between(&venue, [1, 250]));
    let oldest = "venue/orders/history-0/000000/000000000001-000000000100.parquet";
    std::fs::remove_file(folder.path().join(oldest)).unwrap();
    assert_eq!(writer.run(between(&venue, [150, 451])), [[1, 101]]);
}

#[test]
fn nothing_is_written_while_the_volume_is_unmounted_and_nothing_lacks_afterwards() {
    let (venue, folder) = (Venue::new(6).run_to(450, 2), tempdir().unwrap());
    let mut trail = Writer::to(folder.path()).start(&venue.blocks).0;
    let mut reach = |end| -> anyhow::Result<()> {
        while trail.advance(&confirming([1, end]), Duration::ZERO)? {}
        Ok(())
    };
    reach(250).unwrap();
    let [mounted, away] = ["venue", "away"].map(|it| folder.path().join(it));
    std::fs::rename(&mounted, &away).unwrap();
    assert!(reach(350).unwrap_err().to_string().contains("not mounted"));
    std::fs::rename(&away, &mounted).unwrap();
    reach(451).unwrap();
    assert_eq!(in_sight(folder.path()), fills(&venue, [1, 401]));
}

#[test]
fn old_files_go_and_leave_no_gap_for_any_writer() {
    let (venue, folder) = (Venue::new(4).run_to(650, 2), tempdir().unwrap());
    let (keeping, aging) = (Writer::to(folder.path()), Writer::to(folder.path()));
    let aging = Writer { blocks_kept: Some(250), ..aging };
    keeping.run(between(&venue, [1, 250]));
    for writer in [&aging, &keeping, &aging] {
        assert!(writer.run(&venue.blocks).is_empty());
        assert_eq!(in_sight(folder.path()), fills(&venue, [301, 601]));
    }
}

#[test]
fn after_a_restore_queries_find_only_the_new_timeline_and_no_file_is_deleted() {
    let (old, folder) = (Venue::new(5).run_to(450, 2), tempdir().unwrap());
    Writer::to(folder.path()).run(&old.blocks);
    let new = old.restored_to(fast(233)).run_to(510, 2);
    let lineage = restored_after(233);
    let writer = Writer { lineage, ..Writer::to(folder.path()) };
    assert!(writer.run(between(&new, [190, 511])).is_empty());
    assert_eq!(in_sight(folder.path()), fills(&new, [1, 501]));
    assert_eq!(files(folder.path()).keys().filter(|it| it.ends_with(".abandoned")).count(), 2);
}

#[test]
fn after_a_restore_is_given_up_queries_find_only_the_old_timeline_again() {
    let (old, folder) = (Venue::new(5).run_to(650, 2), tempdir().unwrap());
    let writer = Writer::to(folder.path());
    writer.run(between(&old, [1, 450]));
    let new = old.restored_to(fast(233)).run_to(510, 2);
    Writer { lineage: restored_after(233), ..Writer::to(folder.path()) }.run(&new.blocks);
    assert!(writer.run(between(&old, [390, 651])).is_empty());
    assert_eq!(in_sight(folder.path()), fills(&old, [1, 601]));
}

#[test]
fn a_second_restore_to_a_later_block_brings_back_the_files_that_the_first_one_hid() {
    for (second, archived_from) in [(270, 190), (170, 90), (120, 90)] {
        let (old, folder) = (Venue::new(5).run_to(450, 2), tempdir().unwrap());
        Writer::to(folder.path()).run(&old.blocks);
        for (history, after, from) in [(7, 150, 90), (9, second, archived_from)] {
            let new = Venue::new(5).run_to(450, 2).restored_to(fast(after)).run_to(510, 2);
            let lineage = Lineage(vec![Fork { history: HistoryId(history), after: fast(after) }]);
            let writer = Writer { lineage, ..Writer::to(folder.path()) };
            let (mut trail, held) = writer.start(between(&new, [from, 511]));
            assert!(
                (0..50).any(|_| !trail.advance(&held, Duration::ZERO).unwrap()),
                "it never rests"
            );
            assert!(trail.gaps().is_empty());
            assert_eq!(in_sight(folder.path()), fills(&new, [1, 501]));
        }
    }
}

fn read_folder<'a>(store: &Store, chunks: impl Iterator<Item = &'a Chunk>, sure: u64) {
    let watch = Watch::default();
    let mut remains = Remains::new(store, &watch).unwrap();
    chunks.for_each(|it| remains.add((HistoryId::ORIGINAL, fast(sure)), it).unwrap());
    remains.finish(Some(&original())).unwrap();
}

#[test]
fn old_folders_give_the_abandoned_timeline_each_row_that_filled_no_file_once() {
    let (old, folder) = (Venue::new(7).run_to(450, 2), tempdir().unwrap());
    let writer = Writer::to(folder.path());
    writer.run(between(&old, [90, 320]));
    let store = store_in(folder.path());
    assert_eq!(Remains::place_of(&*writer.data).unwrap().as_ref(), Some(store.location()));
    // A folder gives its log's blocks first, and then its archive's.
    for [checkpoint, end] in [[361, 440], [421, 451], [1, 445]] {
        let chunks = between(&old, [checkpoint, end]).chain(between(&old, [1, checkpoint]));
        read_folder(&store, chunks, end - 2);
    }
    let lineage = restored_after(233);
    let new = old.restored_to(fast(233)).run_to(310, 2);
    Writer { lineage, ..Writer::to(folder.path()) }.run(between(&new, [90, 311]));
    assert_eq!(in_sight(folder.path()), fills(&new, [101, 301]));
    assert_eq!(rows_in(folder.path(), ".abandoned"), fills(&old, [201, 451]));
}

#[test]
fn an_old_folders_blocks_that_the_new_timeline_keeps_come_into_sight_if_they_were_committed() {
    for (sure, gaps) in [(450, vec![]), (350, vec![[301, 401]])] {
        let (old, folder) = (Venue::new(8).run_to(450, 2), tempdir().unwrap());
        let writer = Writer::to(folder.path());
        writer.run(between(&old, [1, 120]));
        // The writer's own folder ends within a span.
        read_folder(&writer.store(), between(&old, [1, 120]), 119);
        read_folder(&writer.store(), old.blocks.iter(), sure);
        let new = old.restored_to(fast(433)).run_to(510, 2);
        let writer = Writer { lineage: restored_after(433), ..writer };
        assert_eq!(writer.run(between(&new, [390, 511])), gaps);
        if gaps.is_empty() {
            assert_eq!(in_sight(folder.path()), fills(&new, [1, 501]));
            assert_eq!(rows_in(folder.path(), ".abandoned"), fills(&old, [401, 451]));
        }
    }
}

#[test]
fn the_older_blocks_that_an_archive_gains_are_written_too() {
    let (venue, folder) = (Venue::new(9).run_to(450, 2), tempdir().unwrap());
    let mut trail = Writer::to(folder.path()).start(&venue.blocks).0;
    for from in [280, 150, 1] {
        assert!(gaps_after(&mut trail, &confirming([from, 451]), 0).is_empty());
    }
    assert_eq!(in_sight(folder.path()), fills(&venue, [1, 401]));
}

#[test]
fn a_running_writer_replaces_lost_and_damaged_files_or_else_names_them() {
    let (venue, folder) = (Venue::new(10).run_to(550, 2), tempdir().unwrap());
    let (mut trail, all) = Writer::to(folder.path()).start(&venue.blocks);
    gaps_after(&mut trail, &all, 0);
    let file = |first: u64| {
        let name = format!("venue/orders/history-0/000000/{first:012}-{:012}.parquet", first + 99);
        folder.path().join(name)
    };
    let lost = std::fs::read(file(101)).unwrap();
    [101, 201].into_iter().for_each(|it| std::fs::remove_file(file(it)).unwrap());
    let mut rotten = std::fs::read(file(301)).unwrap();
    rotten[20] ^= 1;
    std::fs::write(file(301), rotten).unwrap();
    let source = confirming([180, 551]);
    assert_eq!((1..30).map(|it| gaps_after(&mut trail, &source, it)).last().unwrap(), [[101, 201]]);
    std::fs::write(file(101), lost).unwrap();
    assert!(gaps_after(&mut trail, &source, 40).is_empty());
    assert_eq!(in_sight(folder.path()), fills(&venue, [1, 501]));
}

#[test]
fn a_file_that_only_seemed_damaged_comes_back() {
    let (venue, folder) = (Venue::new(13).run_to(350, 2), tempdir().unwrap());
    let (mut trail, all) = Writer::to(folder.path()).start(&venue.blocks);
    gaps_after(&mut trail, &all, 0);
    let file = |name: &str| folder.path().join("venue/orders/history-0/000000").join(name);
    let name = "000000000101-000000000200.parquet";
    let sound = std::fs::read(file(name)).unwrap();
    std::fs::write(file(name), vec![0; sound.len()]).unwrap();
    let source = confirming([280, 351]);
    assert_eq!((1..30).map(|it| gaps_after(&mut trail, &source, it)).last().unwrap(), [[101, 201]]);
    std::fs::write(file(&format!("_{name}.damaged")), sound).unwrap();
    assert!(gaps_after(&mut trail, &source, 40).is_empty());
    assert_eq!(in_sight(folder.path()), fills(&venue, [1, 301]));
}

#[test]
fn no_drill_no_restore_on_other_hosts_and_no_old_replica_changes_a_store() {
    let (old, folder) = (Venue::new(11).run_to(450, 2), tempdir().unwrap());
    let new = old.restored_to(fast(233)).run_to(510, 2);
    let live = || Writer::to(folder.path());
    let restored = || Writer { lineage: restored_after(233), ..live() };
    let refusal = |writer: Writer, venue: &Venue, runs| {
        let (before, (mut trail, source)) = (files(folder.path()), writer.start(&venue.blocks));
        let why = trail.advance(&TrailSource { runs, ..source }, Duration::ZERO).err();
        assert!(before == files(folder.path()), "{why:?}");
        why.map(|it| it.to_string()).unwrap_or_default()
    };
    live().run(&old.blocks);
    assert!(refusal(Writer { host: "west", ..restored() }, &new, true).contains("other addresses"));
    let (elsewhere, watch) = (Writer { host: "west", ..live() }.store(), Watch::default());
    assert!(Remains::new(&elsewhere, &watch).is_err());
    restored().run(&new.blocks);
    assert_eq!(refusal(live(), &old, false), "");
    // The last release left neither.
    for mark in ["_hosts", "_lineage.json"] {
        assert!(
            refusal(Writer { venue: "drill", ..restored() }, &new, true).contains("another venue")
        );
        std::fs::remove_file(folder.path().join("venue").join(mark)).unwrap();
    }
    assert!(refusal(Writer { venue: "drill", ..restored() }, &new, true).contains("another venue"));
    assert!(restored().run(&new.blocks).is_empty());
}

#[test]
fn no_restore_takes_a_store_of_the_last_release_until_the_operator_says_so() {
    let (old, folder) = (Venue::new(11).run_to(450, 2), tempdir().unwrap());
    let new = old.restored_to(fast(233)).run_to(510, 2);
    Writer::to(folder.path()).run(&old.blocks);
    let marks = ["_hosts", "_lineage.json"].map(|it| folder.path().join("venue").join(it));
    marks.iter().for_each(|it| std::fs::remove_file(it).unwrap());
    let restored = Writer { lineage: restored_after(233), ..Writer::to(folder.path()) };
    let (before, (mut trail, source)) = (files(folder.path()), restored.start(&new.blocks));
    let why = trail.advance(&source, Duration::ZERO).unwrap_err().to_string();
    assert!(why.contains("did not note their addresses") && before == files(folder.path()));
    std::fs::write(&marks[0], "").unwrap();
    assert!(gaps_after(&mut trail, &source, 0).is_empty());
    assert_eq!(in_sight(folder.path()), fills(&new, [1, 501]));
}

#[test]
fn another_thread_sees_a_writer_hang() {
    let (venue, folder) = (Venue::new(12).run_to(150, 2), tempdir().unwrap());
    let (mut trail, source) = Writer::to(folder.path()).start(&venue.blocks);
    gaps_after(&mut trail, &confirming([1, 50]), 0);
    // Opening a pipe blocks until somebody writes to it.
    let marker = folder.path().join("venue/_lineage.json");
    std::fs::remove_file(&marker).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&marker).status().unwrap().success());
    let watch = trail.watch.clone();
    std::thread::spawn(move || trail.advance(&source, Duration::ZERO));
    let mut why = None;
    while why.is_none() {
        watch.check(Watch::PATIENCE * 2, Watch::PATIENCE, |it| why = Some(it.to_string()));
        std::thread::yield_now();
    }
    assert_eq!(why.unwrap(), "it does not answer");
}
