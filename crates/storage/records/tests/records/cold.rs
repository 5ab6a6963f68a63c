//! Old files move to a cheaper store, stay there, and are still read.

use crate::{SECOND_PART, all_of, fast, original, venue::*};
use kestrel_records::Cold;
use kestrel_types::*;
use std::{fs::File, os::unix::fs::FileExt, path::Path, time::Duration};
use tempfile::tempdir;

/// A replica that keeps 200 blocks in its own folder.
fn replica(id: u64, own: &Path, cold: &Path, lineage: &Lineage) -> Replica {
    declaring(true, id, [own, cold], lineage)
}

fn declaring(is_durable: bool, id: u64, [own, cold]: [&Path; 2], lineage: &Lineage) -> Replica {
    let cold = Cold { store: store_in(cold), after: Millis(200 * BLOCK_MS), is_durable };
    Replica::on(id, store_in(own).with_cold(cold, NodeId(id)), lineage)
}

fn parts(folder: &Path) -> usize {
    files(folder).keys().filter(|name| name.ends_with(".parquet")).count()
}

#[test]
fn moved_files_are_read_where_they_are_and_never_fetched_back() {
    let (venue, folders) = (Venue::new(1).run_to(600, 1), [(); 4].map(|()| tempdir().unwrap()));
    let [own, cold, others, blank] = folders.each_ref().map(|it| it.path());
    let mut mover = replica(1, own, cold, &original()).archiving(&venue.blocks);
    let mut peer = Replica::new(2, others, &original()).archiving(&venue.blocks);
    let mut wiped = replica(3, blank, cold, &original()).archiving(venue.blocks.last());
    run(&mut [&mut mover, &mut peer], 0..30);
    mover.crash();
    run(&mut [&mut mover, &mut peer, &mut wiped], 30..40);
    assert_eq!([own, blank].map(parts), [2, 0]);
    let behind = Cold { store: store_in(cold), after: Millis::ZERO, is_durable: true };
    let store = store_in(blank).with_cold(behind, NodeId(3));
    assert!(store.has_records().unwrap(), "it founds no venue");
    assert_eq!(rows_in_sight(cold), venue.rows);
    for replica in [&mover, &wiped] {
        assert_eq!(replica.read(all_of(1), venue.head()), (venue.answer(&all_of(1)), None));
    }

    mover.is_short_of_room = true;
    run(&mut [&mut mover], 40..41);
    assert_eq!(parts(own), 0);

    let new = venue.restored_to(fast(450)).run_to(700, 1);
    let lineage = Lineage(vec![Fork { history: HistoryId(7), after: fast(450) }]);
    let recent = new.blocks.iter().filter(|it| it.block > fast(390));
    run(&mut [&mut replica(1, own, cold, &lineage).archiving(recent)], 0..1);
    assert_eq!(rows_in_sight(cold), new.rows);
}

#[test]
fn replicas_that_share_a_cheaper_folder_keep_their_copies_unless_it_is_declared_durable() {
    let (venue, folders) = (Venue::new(1).run_to(600, 1), [(); 4].map(|()| tempdir().unwrap()));
    let [own, others, blank, cold] = folders.each_ref().map(|it| it.path());
    let start = |id, folder| declaring(false, id, [folder, cold], &original());
    let mut first = start(1, own).archiving(&venue.blocks);
    run(&mut [&mut first], 0..10);
    assert_eq!([own, cold].map(parts), [2, 6], "a folder of its own is as good a copy");

    let mut second = start(2, others).archiving(&venue.blocks);
    let mut wiped = start(3, blank).archiving(venue.blocks.last());
    run(&mut [&mut first, &mut second, &mut wiped], 10..40);
    first.is_short_of_room = true;
    run(&mut [&mut first, &mut second, &mut wiped], 40..41);
    for folder in [own, others, blank, cold] {
        assert_eq!(rows_in_sight(folder), venue.rows);
    }
    let usage = first.recorder.stock(&first.source(&[]), <_>::default()).usage;
    assert!(usage.bytes_a_day > 0, "its room is running out");

    run(&mut [&mut replica(2, others, cold, &original()).archiving(&venue.blocks)], 41..50);
    assert_eq!(parts(others), 2);
}

#[test]
fn no_file_leaves_before_the_cheaper_store_has_it_intact() {
    let (venue, folders) = (Venue::new(2).run_to(600, 1), [(); 2].map(|()| tempdir().unwrap()));
    let (own, cold) = (folders[0].path(), &folders[1].path().join("cold"));
    let (early, late) = venue.blocks.split_at(330);
    let mut mover = replica(1, own, cold, &original()).archiving(early);
    run(&mut [&mut mover], 0..1);
    std::fs::write(cold.join(SECOND_PART), "half a file").unwrap();

    let away = cold.with_extension("away");
    std::fs::rename(cold, &away).unwrap();
    std::fs::write(cold, "not a folder").unwrap();
    mover.append(late);
    let source = mover.source(&[]);
    (0..9).for_each(|_| _ = mover.recorder.work(&source, <_>::default()));
    mover.records.move_next(false, <_>::default());
    let stock = mover.recorder.stock(&source, <_>::default());
    assert!(stock.cold_failure.is_some() && stock.stored.contains(&fast(600)));
    assert_eq!(parts(own), 5);

    std::fs::remove_file(cold).unwrap();
    std::fs::rename(away, cold).unwrap();
    run(&mut [&mut mover], 10..11);
    assert_eq!((parts(own), rows_in_sight(cold)), (2, venue.rows));
}

#[test]
fn a_cheaper_store_that_is_not_mounted_is_away_and_loses_nothing() {
    let (venue, folders) = (Venue::new(2).run_to(900, 1), [(); 2].map(|()| tempdir().unwrap()));
    let (own, cold) = (folders[0].path(), &folders[1].path().join("cold"));
    let (early, late) = venue.blocks.split_at(660);
    let mut mover = replica(1, own, cold, &original()).archiving(early);
    run(&mut [&mut mover], 0..1);
    let away = cold.with_extension("away");
    std::fs::rename(cold, &away).unwrap();
    std::fs::create_dir(cold).unwrap();
    mover.append(late);
    run(&mut [&mut mover], 1..9);
    let stock = mover.recorder.stock(&mover.source(&[]), <_>::default());
    assert!(stock.cold_failure.is_some());
    assert_eq!(stock.stored, [BlockId::FIRST..fast(901)].into());
    mover.crash();
    run(&mut [&mut mover], 1..9);
    let stock = mover.recorder.stock(&mover.source(&[]), <_>::default());
    assert!(stock.cold_failure.is_some() && stock.nowhere.is_empty() && stock.excused.is_empty());

    std::fs::remove_dir(cold).expect("nothing has gone under the mount point");
    std::fs::rename(away, cold).unwrap();
    run(&mut [&mut mover], 9..11);
    assert_eq!((parts(own), rows_in_sight(cold)), (2, venue.rows));
}

#[test]
fn an_empty_replica_hides_no_file_of_a_shared_store_that_version_3_left() {
    let (venue, folders) = (Venue::new(2).run_to(600, 1), [(); 3].map(|()| tempdir().unwrap()));
    let [own, cold, blank] = folders.each_ref().map(|it| it.path());
    let lineage = Lineage(vec![Fork { history: HistoryId(7), after: fast(150) }]);
    run(&mut [&mut replica(1, own, cold, &lineage).archiving(&venue.blocks)], 0..1);
    std::fs::remove_file(cold.join("venue/_lineage.json")).unwrap();
    let mut empty = replica(2, blank, cold, &lineage);
    _ = empty.recorder.work(&empty.source(&[]), <_>::default());
    assert_eq!(rows_in_sight(cold), venue.rows);
}

#[test]
fn records_count_as_growing_until_the_rules_let_them_move() {
    let (venue, folders) = (Venue::new(2).run_to(300, 1), [(); 2].map(|()| tempdir().unwrap()));
    let [own, cold] = folders.each_ref().map(|it| it.path());
    let mut mover = replica(1, own, cold, &original()).archiving(&venue.blocks);
    let mut source = mover.source(&[]);
    while mover.recorder.work(&source, <_>::default()).unwrap() {}
    for may_move in [false, true] {
        source.may_move = may_move;
        let usage = mover.recorder.stock(&source, <_>::default()).usage;
        assert_eq!(usage.bytes_a_day == 0, may_move);
    }
}

#[test]
fn no_file_moves_to_its_own_folder() {
    let (venue, folder) = (Venue::new(2).run_to(600, 1), tempdir().unwrap());
    let mut mover = replica(1, folder.path(), folder.path(), &original()).archiving(&venue.blocks);
    run(&mut [&mut mover], 0..1);
    assert_eq!(rows_in_sight(folder.path()), venue.rows);
    assert!(mover.recorder.stock(&mover.source(&[]), <_>::default()).cold_failure.is_some());
}

#[test]
fn a_file_that_cannot_be_read_for_a_while_keeps_its_name_in_the_cheaper_store_and_comes_back() {
    let (venue, folders) = (Venue::new(1).run_to(600, 1), [(); 2].map(|()| tempdir().unwrap()));
    let [own, cold] = folders.each_ref().map(|it| it.path());
    run(&mut [&mut replica(1, own, cold, &original()).archiving(&venue.blocks)], 0..10);
    let mut aged = replica(1, own, cold, &original()).archiving(venue.blocks.last());
    run(&mut [&mut aged], 10..20);
    let whole = aged.safe();

    // That is how errors in reading look. The second file is its own, and the cheaper store lacks it.
    let recent = "venue/history-0/000000/000000000401-000000000500.parquet";
    std::fs::remove_file(cold.join(recent)).unwrap();
    let spoilt = [cold.join(SECOND_PART), own.join(recent)].map(|path| {
        let (sound, file) = (std::fs::read(&path).unwrap(), File::options().write(true).open(path));
        let file = file.unwrap();
        file.write_all_at(&vec![0xa5; sound.len()], 0).unwrap();
        (file, sound)
    });
    run(&mut [&mut aged], 20..40);
    assert!(![150, 450].iter().any(|it| aged.safe().contains(&fast(*it))));
    assert!(cold.join(SECOND_PART).exists(), "other replicas may be able to read it");

    spoilt.iter().for_each(|(file, sound)| file.write_all_at(sound, 0).unwrap());
    run(&mut [&mut aged], 40..60);
    assert_eq!(aged.safe(), whole);
    assert_eq!(aged.read(all_of(1), venue.head()), (venue.answer(&all_of(1)), None));
}

#[test]
fn a_cheaper_store_that_hangs_is_away() {
    let (venue, folders) = (Venue::new(2).run_to(100, 1), [(); 2].map(|()| tempdir().unwrap()));
    let [own, cold] = folders.each_ref().map(|it| it.path());
    let mut mover = replica(1, own, cold, &original()).archiving(&venue.blocks);
    run(&mut [&mut mover], 0..1);
    // Opening a pipe hangs until it has a writer.
    let (marker, away) = (cold.join("venue/_lineage.json"), cold.join("away"));
    std::fs::rename(&marker, &away).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&marker).status().unwrap().success());
    let records = mover.records.clone();
    let step = std::thread::spawn(move || records.move_next(false, Duration::from_secs(1)));
    let mut failure_at = |seconds| {
        let (source, now) = (mover.source(&[]), Duration::from_secs(seconds));
        mover.recorder.work(&source, now).unwrap();
        mover.recorder.stock(&source, now).cold_failure
    };
    assert_eq!(failure_at(31), None);
    let failure = (0..60_000).find_map(|_| {
        std::thread::sleep(Duration::from_millis(1));
        failure_at(32)
    });
    assert!(failure.unwrap().ends_with("it does not answer"));

    let writer = File::options().read(true).write(true).open(&marker).unwrap();
    std::fs::rename(&marker, cold.join("pipe")).unwrap();
    std::fs::rename(away, marker).unwrap();
    while !step.is_finished() {
        std::thread::sleep(Duration::from_millis(1));
    }
    drop(writer);
    mover.records.move_next(false, Duration::from_secs(33));
    mover.recorder.work(&mover.source(&[]), Duration::from_secs(99)).unwrap();
    assert_eq!(mover.recorder.stock(&mover.source(&[]), Duration::ZERO).cold_failure, None);
}

#[test]
fn a_replica_that_has_every_file_starts_without_the_cheaper_store() {
    let (venue, folders) = (Venue::new(2).run_to(600, 1), [(); 2].map(|()| tempdir().unwrap()));
    let (own, cold) = (folders[0].path(), &folders[1].path().join("cold"));
    let (early, late) = venue.blocks.split_at(220);
    let mut mover = replica(1, own, cold, &original()).archiving(early);
    run(&mut [&mut mover], 0..1);
    let away = cold.with_extension("away");
    std::fs::rename(cold, &away).unwrap();
    mover.crash();
    mover.append(late);
    run(&mut [&mut mover], 1..9);
    assert!(mover.recorder.stock(&mover.source(&[]), <_>::default()).cold_failure.is_some());
    assert_eq!(mover.read(all_of(1), venue.head()), (venue.answer(&all_of(1)), None));

    std::fs::rename(away, cold).unwrap();
    run(&mut [&mut mover], 9..30);
    assert_eq!((parts(own), rows_in_sight(cold)), (2, venue.rows));
}

#[test]
fn recording_goes_on_while_the_folder_hangs_that_old_files_have_moved_to() {
    let (venue, folders) = (Venue::new(2).run_to(900, 1), [(); 2].map(|()| tempdir().unwrap()));
    let [own, cold] = folders.each_ref().map(|it| it.path());
    let (early, late) = venue.blocks.split_at(660);
    let store = store_in(cold).with_deadline(Duration::from_secs(2));
    let behind = Cold { store, after: Millis(200 * BLOCK_MS), is_durable: true };
    let store = store_in(own).with_cold(behind, NodeId(1));
    let mut mover = Replica::on(1, store, &original()).archiving(early);
    // A busy host can miss the deadline at any step, and a later one then tries again.
    let mut now = Duration::ZERO;
    let mut step = |mover: &mut Replica| {
        now += Duration::from_millis(250);
        while mover.recorder.work(&mover.source(&[]), now).unwrap_or(false) {}
        while mover.records.move_next(false, now) {}
        std::thread::sleep(Duration::from_millis(1));
        mover.recorder.stock(&mover.source(&[]), now)
    };
    let moved = cold.join(SECOND_PART);
    while !moved.exists() || own.join(SECOND_PART).exists() {
        step(&mut mover);
    }
    // Opening a pipe hangs until it has a writer.
    std::fs::remove_file(&moved).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&moved).status().unwrap().success());
    while !step(&mut mover).cold_failure.is_some_and(|it| it.ends_with("it does not answer")) {}
    mover.append(late);
    let mut stocks = std::iter::repeat_with(|| step(&mut mover));
    assert!(stocks.find(|it| it.stored.contains(&fast(900))).unwrap().nowhere.is_empty());
}

#[test]
fn a_drill_writes_nothing_to_a_store_of_the_venue() {
    let (venue, live) = (Venue::new(2).run_to(300, 1), tempdir().unwrap());
    run(&mut [&mut Replica::new(1, live.path(), &original()).archiving(&venue.blocks)], 0..1);
    for is_cheaper in [false, true] {
        let drills = tempdir().unwrap();
        let mut stores = [live.path(), drills.path()].map(|place| {
            let store = kestrel_records::Store::new(store_in(place).location(), "drill");
            store.unwrap().alone("drill").unwrap()
        });
        stores.rotate_left(is_cheaper.into());
        let [own, store] = stores;
        let own = own.with_cold(Cold { store, after: Millis::ZERO, is_durable: true }, NodeId(1));
        let mut drill = Replica::on(1, own, &original()).archiving(&venue.blocks);
        let error = drill.recorder.work(&drill.source(&[]), <_>::default()).unwrap_err();
        assert!(format!("{error:#}").contains("another venue keeps its records"), "{error:#}");
        assert_eq!(live.path().read_dir().unwrap().count(), 1);
    }
}

#[test]
fn a_replica_whose_old_files_have_moved_records_on_without_the_cheaper_store() {
    let (venue, folders) = (Venue::new(2).run_to(900, 1), [(); 2].map(|()| tempdir().unwrap()));
    let (own, cold) = (folders[0].path(), &folders[1].path().join("cold"));
    let (early, late) = venue.blocks.split_at(660);
    run(&mut [&mut replica(1, own, cold, &original()).archiving(early)], 0..1);
    let away = cold.with_extension("away");
    std::fs::rename(cold, &away).unwrap();
    let mut aged = replica(1, own, cold, &original()).archiving(late);
    run(&mut [&mut aged], 1..40);
    let stock = aged.recorder.stock(&aged.source(&[]), <_>::default());
    assert_eq!(stock.stored, [fast(401)..fast(901)].into());
    assert!(stock.cold_failure.is_some() && stock.nowhere.is_empty());
    let recent = RecordsQuery { past: Some(RecordPlace::before(fast(450))), ..all_of(1) };
    let mut due = venue.answer(&all_of(1));
    due.retain(|it| it.place.block >= fast(450));
    assert_eq!(aged.read(recent, venue.head()), (due, None));
    assert!(aged.records.page(&all_of(1), venue.head(), &aged.archive.reader()).is_err());

    std::fs::rename(away, cold).unwrap();
    run(&mut [&mut aged], 40..60);
    assert_eq!(aged.read(all_of(1), venue.head()), (venue.answer(&all_of(1)), None));
    assert_eq!((parts(own), rows_in_sight(cold)), (2, venue.rows));
}
