//! Data folders that are put back use block numbers again. No file of the other run may pass for theirs.

use crate::{all_of, fast, original, venue::*};
use kestrel_records::{Cold, Extent};
use kestrel_types::*;
use std::{path::Path, time::Duration};
use tempfile::tempdir;

/// Two runs that share 130 blocks. The one that was given up got to 700, and is recorded in `folder`.
fn real_run(folder: &Path) -> Venue {
    let common = Venue::new(1).run_to(130, 1);
    let given_up = common.clone().run_to(700, 1);
    run(&mut [&mut Replica::new(1, folder, &original()).archiving(&given_up.blocks)], 0..1);
    let mut real = common;
    real.delay = Millis(DAY_MS);
    real.run_to(400, 2)
}

fn foreign(replica: &Replica) -> Option<String> {
    replica.recorder.stock(&replica.source(&[]), Duration::ZERO).foreign
}

#[test]
fn files_of_another_run_never_count_and_are_set_aside_with_an_alarm() {
    let folder = tempdir().unwrap();
    let (folder, real) = (folder.path(), real_run(folder.path()));
    let (early, late) = real.blocks.split_at(200);
    let mut replica = Replica::new(1, folder, &original()).archiving(early);
    run(&mut [&mut replica], 0..1);
    assert_eq!(replica.safe(), [BlockId::FIRST..fast(101)].into());
    let so_far = real.restored_to(early[199].block);
    assert_eq!(replica.read(all_of(1), so_far.head()).0, so_far.answer(&all_of(1)));

    replica.append(late);
    run(&mut [&mut replica], 1..3);
    assert_eq!(rows_in_sight(folder), real.rows);
    replica.crash();
    run(&mut [&mut replica], 3..4);
    assert!(foreign(&replica).is_some());
    let aside = Vec::from_iter(files(folder).into_keys().filter(|it| it.contains(".foreign-")));
    assert_eq!(aside.len(), 6);
    aside.iter().for_each(|name| std::fs::remove_file(folder.join(name)).unwrap());
    run(&mut [&mut replica], 4..6);
    assert_eq!((foreign(&replica), replica.stored_rows()), (None, real.rows));
}

#[test]
fn they_are_found_behind_files_that_a_release_without_checks_has_added() {
    let [folder, other] = [(); 2].map(|()| tempdir().unwrap());
    let real = real_run(folder.path()).run_to(800, 1);
    run(&mut [&mut Replica::new(1, other.path(), &original()).archiving(&real.blocks)], 0..1);
    let last = "venue/history-0/000000/000000000701-000000000800.parquet";
    std::fs::copy(other.path().join(last), folder.path().join(last)).unwrap();
    run(&mut [&mut Replica::new(1, folder.path(), &original()).archiving(&real.blocks)], 0..5);
    assert_eq!(rows_in_sight(folder.path()), real.rows);
}

#[test]
fn a_cheaper_store_and_a_backups_place_take_the_real_files_for_them() {
    let folders = [(); 4].map(|()| tempdir().unwrap());
    let [old, own, cold, shelf] = folders.each_ref().map(|it| it.path());
    let real = real_run(old);
    let back_up = |from: &Path| {
        let extent = Extent { lineage: original(), end: fast(401) };
        extent.back_up(&[store_in(from)], &store_in(shelf), None).unwrap();
    };
    back_up(old);
    run(&mut [&mut Replica::new(1, own, &original()).archiving(&real.blocks)], 0..1);
    back_up(own);
    assert_eq!(rows_in_sight(shelf), real.rows);

    let extent = Extent { lineage: original(), end: fast(401) };
    extent.restore(&store_in(old), &store_in(cold)).unwrap();
    let store = store_in(own).with_cold(
        Cold { store: store_in(cold), after: Millis::ZERO, is_durable: true },
        NodeId(1),
    );
    run(&mut [&mut Replica::on(1, store, &original()).archiving(&real.blocks)], 0..1);
    assert_eq!((rows_in_sight(own), rows_in_sight(cold)), (vec![], real.rows));
}

#[test]
fn a_file_does_not_wait_for_blocks_in_doubt_that_wait_for_it() {
    let (venue, folder) = (Venue::new(2).run_to(250, 1), tempdir().unwrap());
    let mut replica = Replica::new(1, folder.path(), &original()).archiving(&venue.blocks);
    run(&mut [&mut replica], 0..1);
    replica.crash();
    let (confirmed, doubtful_before) = ([fast(201)..fast(251)].into(), fast(173));
    // A checkpoint that it has fetched waits for them too, so it is not level.
    let source = kestrel_records::Source {
        confirmed,
        doubtful_before,
        has_all_on_offer: false,
        ..replica.source(&[])
    };
    while replica.recorder.work(&source, Duration::ZERO).unwrap() {}
    assert_eq!(replica.records.covered(), [BlockId::FIRST..fast(201)].into());
}

#[test]
fn they_never_count_once_the_archive_has_aged_past_them_either() {
    let folders = [(); 4].map(|()| tempdir().unwrap());
    let [old, own, others, trusting] = folders.each_ref().map(|it| it.path());
    let real = real_run(old);
    let mut young = Replica::new(1, own, &original()).archiving(&real.blocks);
    let mut peer = Replica::new(2, others, &original()).archiving(&real.blocks);
    run(&mut [&mut young, &mut peer], 0..30);
    let name = "venue/history-0/000000/000000000201-000000000300.parquet";
    let swap = || std::fs::copy(old.join(name), own.join(name)).unwrap();
    swap();
    let mut replica = Replica::new(1, own, &original()).archiving(real.blocks.last());
    replica.register = young.register;
    replica.crash();
    run(&mut [&mut replica], 0..1);
    let is_refused =
        |it: &Replica| it.records.page(&all_of(1), real.head(), &it.archive.reader()).is_err();
    assert!(is_refused(&replica));
    run(&mut [&mut replica], 1..2);
    assert!(foreign(&replica).is_some() && !own.join(name).exists());

    // Nor when it is put back, or comes from a peer that cannot tell.
    swap();
    let extent = Extent { lineage: original(), end: fast(301) };
    extent.restore(&store_in(old), &store_in(trusting)).unwrap();
    let mut misled = Replica::new(3, trusting, &original()).archiving(real.blocks.last());
    run(&mut [&mut replica, &mut misled], 2..5);
    assert!(is_refused(&replica) && !own.join(name).exists());

    run(&mut [&mut replica, &mut peer], 30..35);
    assert_eq!(replica.read(all_of(1), real.head()), (real.answer(&all_of(1)), None));
    assert_eq!(rows_in_sight(own), real.rows);
}

#[test]
fn a_backup_neither_takes_one_nor_lets_it_displace_the_real_file() {
    let folders = [(); 4].map(|()| tempdir().unwrap());
    let [old, own, shelf, blank] = folders.each_ref().map(|it| it.path());
    let real = real_run(old);
    let mut replica = Replica::new(1, own, &original()).archiving(&real.blocks);
    run(&mut [&mut replica], 0..1);
    let extent = Extent { lineage: original(), end: fast(401) };
    let back_up =
        |to| extent.back_up(&[store_in(own)], &store_in(to), Some(&replica.register)).unwrap();
    back_up(shelf);
    let name = "venue/history-0/000000/000000000201-000000000300.parquet";
    std::fs::copy(old.join(name), own.join(name)).unwrap();
    assert!(!back_up(blank).contains(&fast(201)));
    assert!(back_up(shelf).contains(&fast(201)));
    assert_eq!(rows_in_sight(shelf), real.rows);
}

#[test]
fn one_whose_blocks_were_in_doubt_at_the_start_is_checked_once_they_are_confirmed() {
    let folder = tempdir().unwrap();
    let real = real_run(folder.path());
    let early = real.blocks.iter().filter(|it| it.block < fast(145));
    let mut replica = Replica::new(1, folder.path(), &original()).archiving(early);
    let mut source = replica.source(&[]);
    (source.confirmed, source.doubtful_before) = ([BlockId::FIRST..fast(110)].into(), fast(145));
    for now in (0..4).map(Duration::from_millis) {
        while replica.recorder.work(&source, now).unwrap() {}
    }

    replica.append(real.blocks.iter().filter(|it| it.block >= fast(145)));
    run(&mut [&mut replica], 1..6);
    assert!(rows_in_sight(folder.path()) == real.rows, "a file of the other run is in sight");
}
