//! The audit trail has each fill once through crashes, sharing and restores, and names what it lacks.

use crate::{fast, original, venue::*};
use kestrel_archive::Blocks;
use kestrel_disk::SimDisk;
use kestrel_records::{Remains, Trail, TrailConfig};
use kestrel_types::*;
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::RowAccessor;
use std::{path::Path, sync::Arc};
use tempfile::tempdir;

struct Writer<'a> {
    folder: &'a Path,
    data: Arc<SimDisk>,
    lineage: Lineage,
    blocks_kept: Option<u64>,
    given_up_before: BlockNumber,
}

impl<'a> Writer<'a> {
    fn to(folder: &'a Path) -> Self {
        let (data, given_up_before) = (Arc::new(SimDisk::new(0)), BlockNumber(0));
        Self { folder, data, lineage: original(), blocks_kept: None, given_up_before }
    }

    /// Starts on an archive of these blocks.
    fn start<'b>(&self, blocks: impl IntoIterator<Item = &'b Chunk>) -> (Trail, Blocks) {
        let Self { blocks_kept, given_up_before, .. } = *self;
        let archive =
            Replica::new(1, self.folder, &self.lineage).archiving(blocks).archive.reader();
        let config = TrailConfig { store: store_in(self.folder), blocks_kept, given_up_before };
        let held = archive.held();
        (Trail::new(config, self.lineage.clone(), archive, self.data.clone()), held)
    }

    /// Gives its gaps, once it has done all that it can.
    fn run<'b>(&self, blocks: impl IntoIterator<Item = &'b Chunk>) -> Vec<[u64; 2]> {
        let (mut trail, held) = self.start(blocks);
        while trail.advance(&held).unwrap() {}
        trail.gaps().into_iter().map(|gap| [gap.start, gap.end].map(|it| it.number.0)).collect()
    }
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
        [[101, 301], [401, 601]].map(|it| fills(&venue, it)).concat()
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
        while trail.advance(&[fast(1)..fast(end)].into())? {}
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
    let lineage = Lineage(vec![Fork { history: HistoryId(7), after: fast(233) }]);
    let writer = Writer { lineage, ..Writer::to(folder.path()) };
    assert!(writer.run(between(&new, [190, 511])).is_empty());
    assert_eq!(in_sight(folder.path()), fills(&new, [1, 501]));
    assert_eq!(files(folder.path()).keys().filter(|it| it.ends_with(".abandoned")).count(), 2);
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
            assert!((0..50).any(|_| !trail.advance(&held).unwrap()), "it never rests");
            assert!(trail.gaps().is_empty());
            assert_eq!(in_sight(folder.path()), fills(&new, [1, 501]));
        }
    }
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
        let mut remains = Remains::new(&store).unwrap();
        let chunks = between(&old, [checkpoint, end]).chain(between(&old, [1, checkpoint]));
        chunks.for_each(|it| remains.add(HistoryId::ORIGINAL, it).unwrap());
        remains.finish().unwrap();
    }
    let lineage = Lineage(vec![Fork { history: HistoryId(7), after: fast(233) }]);
    let new = old.restored_to(fast(233)).run_to(310, 2);
    Writer { lineage, ..Writer::to(folder.path()) }.run(between(&new, [90, 311]));
    assert_eq!(in_sight(folder.path()), fills(&new, [101, 301]));
    assert_eq!(rows_in(folder.path(), ".abandoned"), fills(&old, [201, 451]));
}
