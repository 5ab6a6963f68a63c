//! After any restore, a folder read as one table has the running history's rows, each once.

use crate::{all_of, fast, original, venue::*};
use kestrel_records::{Extent, Source};
use kestrel_types::*;
use std::{path::Path, time::Duration};
use tempfile::tempdir;

fn lineage(forks: &[(u64, BlockId)]) -> Lineage {
    Lineage(forks.iter().map(|&(id, after)| Fork { history: HistoryId(id), after }).collect())
}

/// Runs a replica whose archive begins at a block, and checks all that its folder then gives.
fn check(folder: &Path, (venue, lineage): (&Venue, &Lineage), archived_from: u64) {
    let archived = venue.blocks.iter().filter(|it| it.block >= fast(archived_from));
    let mut replica = Replica::new(1, folder, lineage).archiving(archived);
    for second in [0, 1] {
        run(&mut [&mut replica], second..second + 1);
        assert_eq!(rows_in_sight(folder), venue.rows, "{lineage:?}");
        assert_eq!(replica.read(all_of(3), venue.head()), (venue.answer(&all_of(3)), None));
        replica.crash();
    }
}

#[test]
fn restores_back_and_forth_leave_one_history_in_sight_and_delete_nothing() {
    // Into a stored part, to one's end, and into one that was never written.
    for after in [fast(150), fast(201), fast(433)] {
        for archived_from in [1, 131] {
            let (old, folder) = (Venue::new(2).run_to(450, 1), tempdir().unwrap());
            let folder = folder.path();
            run(&mut [&mut Replica::new(1, folder, &original()).archiving(&old.blocks)], 0..1);
            let before = files(folder);

            let first = (old.restored_to(after).run_to(600, 1), lineage(&[(7, after)]));
            check(folder, (&first.0, &first.1), archived_from);
            let later = (old.restored_to(fast(399)).run_to(500, 1), lineage(&[(9, fast(399))]));
            check(folder, (&later.0, &later.1), 390);
            let back = first.0.restored_to(fast(555)).run_to(700, 1);
            check(folder, (&back, &lineage(&[(7, after), (11, fast(555))])), 550);

            let now = files(folder);
            let mut parts = before.iter().filter(|(name, _)| name.ends_with(".parquet"));
            assert!(parts.all(|(_, bytes)| now.values().any(|it| it == bytes)));
        }
    }
}

#[test]
fn blocks_that_a_restore_runs_in_another_way_are_recorded_as_it_ran_them() {
    let (common, folder) = (Venue::new(3).run_to(195, 1), tempdir().unwrap());
    let cluster = common.clone().run_to(400, 1);
    check(folder.path(), (&cluster, &original()), 1);
    // The backup's last entries are those that the cluster replaced.
    let kept = common.run_to(204, 2);
    let restored = (kept.clone().run_to(300, 1), lineage(&[(7, kept.head())]));
    check(folder.path(), (&restored.0, &restored.1), 90);

    let true_one = cluster.restored_to(fast(395)).run_to(500, 1);
    check(folder.path(), (&true_one, &lineage(&[(9, fast(395))])), 390);
    let again = restored.0.clone().run_to(600, 1);
    check(folder.path(), (&again, &lineage(&[(7, kept.head()), (11, fast(599))])), 295);
}

#[test]
fn an_empty_archive_that_has_forgotten_its_start_hides_no_records_from_before_the_checkpoint() {
    // The checkpoint is at the end of a part, or within one.
    for resumed_at in [fast(101), fast(151)] {
        let (venue, folder) = (Venue::new(3).run_to(200, 1), tempdir().unwrap());
        check(folder.path(), (&venue, &original()), 1);
        let mut replica = Replica::new(1, folder.path(), &lineage(&[(7, fast(160))]));
        assert_eq!(replica.archive.reader().start(), BlockId::FIRST);
        let source = Source { resumed_at, ..replica.source(&[]) };
        replica.recorder.work(&source, Duration::ZERO).unwrap();
        let end = if resumed_at == fast(101) { resumed_at } else { fast(160).next() };
        let stock = replica.recorder.stock(&source, Duration::ZERO);
        assert_eq!(&stock.stored | &stock.unproven, [BlockId::FIRST..end].into());
    }
}

#[test]
fn backups_of_two_histories_share_a_store_and_each_comes_back_whole() {
    let [folder, shelf] = [(); 2].map(|()| tempdir().unwrap());
    let (own, shared) = ([store_in(folder.path())], store_in(shelf.path()));
    let old = (Venue::new(4).run_to(400, 1), original());
    let new = (old.0.restored_to(fast(150)).run_to(300, 1), lineage(&[(7, fast(150))]));
    let extent = |(venue, lineage): &(Venue, Lineage)| Extent {
        lineage: lineage.clone(),
        end: venue.head().next(),
    };
    for history in [&old, &new] {
        check(folder.path(), (&history.0, &history.1), 1);
        extent(history).back_up(&own, &shared, None).unwrap();
        assert_eq!(rows_in_sight(shelf.path()), history.0.rows);
    }
    for history in [&old, &new] {
        let (blank, whole) = (tempdir().unwrap(), [BlockId::FIRST..extent(history).end].into());
        assert_eq!(extent(history).found_in(&shared, true).unwrap(), whole);
        extent(history).restore(&shared, &store_in(blank.path())).unwrap();
        assert_eq!(rows_in_sight(blank.path()), history.0.rows);
    }
}

#[test]
fn a_backup_mends_what_has_rotted_in_its_place_and_refuses_one_that_replicas_use() {
    let [folder, shelf] = [(); 2].map(|()| tempdir().unwrap());
    let (own, shared) = ([store_in(folder.path())], store_in(shelf.path()));
    let (venue, extent) =
        (Venue::new(4).run_to(300, 1), Extent { lineage: original(), end: fast(301) });
    check(folder.path(), (&venue, &original()), 1);
    let rot = |folder: &Path| std::fs::write(folder.join(crate::SECOND_PART), "rot").unwrap();
    extent.back_up(&own, &shared, None).unwrap();
    rot(shelf.path());
    extent.back_up(&own, &shared, None).unwrap();
    rot(folder.path());
    extent.restore(&shared, &own[0]).unwrap();
    assert_eq!(rows_in_sight(folder.path()), venue.rows);
    let refusal = extent.back_up(&[shared], &own[0], None).unwrap_err();
    assert!(refusal.to_string().contains("a place of its own"), "{refusal}");
}

#[test]
fn the_records_tell_which_blocks_can_lie_before_a_time() {
    let (mut venue, folder) = (Venue::new(5), tempdir().unwrap());
    for (delay, last) in [(0, 100), (DAY_MS, 340), (0, 350), (DAY_MS, 500)] {
        venue.delay = Millis(delay);
        venue = venue.run_to(last, 1);
    }
    run(&mut [&mut Replica::new(1, folder.path(), &original()).archiving(&venue.blocks)], 0..1);
    let time = venue.blocks.iter().find(|it| it.block == fast(345)).unwrap().close.unwrap().time;
    let extent = kestrel_records::Extent { lineage: original(), end: fast(501) };
    assert_eq!(
        extent.split_at(&store_in(folder.path()), fast(50), &(Millis::ZERO..=time)).unwrap(),
        ([fast(101)..fast(301), fast(401)..fast(501)].into(), Some(fast(301)))
    );
    let late = venue.blocks.iter().find(|it| it.block == fast(450)).unwrap().close.unwrap().time;
    assert_eq!(
        extent.split_at(&store_in(folder.path()), fast(50), &(late..=late)).unwrap(),
        (std::iter::once(fast(101)..fast(401)).collect(), Some(fast(401)))
    );
}

#[test]
fn a_continuous_backup_gets_a_lost_file_again_and_a_damaged_one() {
    let (venue, [own, backup]) =
        (Venue::new(2).run_to(350, 1), [(); 2].map(|()| tempdir().unwrap()));
    let mut replica = Replica::new(1, own.path(), &original()).archiving(&venue.blocks);
    run(&mut [&mut replica], 0..1);
    let to = store_in(backup.path());
    let mut shipper = kestrel_records::Shipper::new(replica.records.clone(), to.clone());
    let mut ship = |seconds: std::ops::Range<u64>| {
        seconds.for_each(|now| while shipper.step(Duration::from_secs(now)).unwrap() {});
    };
    let names = [(1, 100), (101, 200)]
        .map(|(first, last)| format!("history-0/000000/{first:012}-{last:012}.parquet"));
    let read = || names.each_ref().map(|name| to.download(name).unwrap());
    ship(0..10);
    let whole = read();

    let mut damaged = whole[1].clone();
    damaged[100] ^= 1;
    to.remove(&names[0]).unwrap();
    to.replace(&names[1], damaged.into()).unwrap();
    ship(10..60);
    assert!(read() == whole);
}

#[test]
fn a_reversal_means_a_deposit_only_if_its_timeline_came_from_that_one_however_long_ago() {
    // It has the movement in the last block before the quiet ones that fill its files.
    let with = |mut venue: Venue, (account, funds), reference: &str| {
        let movement = Movement { reference: reference.parse().unwrap(), funds };
        let moved = Moved { movement, account: AccountId(1), block: BlockNumber(0), repeat: false };
        let head = UpdateHead { account, seq: UpdateSeq(1), answer: None };
        let update = Update { head, events: [Event::Moved(moved.into())].into() };
        venue.blocks.last_mut().unwrap().updates = [&update].into_iter().collect();
        venue.run_to(400, u32::MAX)
    };
    let deposit = (AccountId(1), Funds::Deposit { account: AccountId(1), amount: Atoms(5) });
    let reversal = (AccountId::VENUE, Funds::ReverseDeposit("wire".parse().unwrap()));
    let first = Venue::new(1).run_to(100, u32::MAX);
    let second = with(first.clone().run_to(150, u32::MAX), deposit, "wire");
    for (parent, forks, is_reversed) in [
        (second.restored_to(fast(200)), vec![(4, fast(50)), (8, fast(200))], true),
        (first.clone(), vec![(8, fast(50))], false),
    ] {
        let folder = tempdir().unwrap();
        let third = with(parent.run_to(250, u32::MAX), reversal.clone(), "undo");
        let last = lineage(&[(12, fast(50))]);
        for (venue, lineage) in
            [(&second, lineage(&[(4, fast(50))])), (&third, lineage(&forks)), (&first, last)]
        {
            run(
                &mut [&mut Replica::new(1, folder.path(), &lineage).archiving(&venue.blocks)],
                0..1,
            );
        }
        let mut found = kestrel_records::Abandoned::new(original(), fast(50), Millis::ZERO);
        found.read(&store_in(folder.path())).unwrap();
        let counts = (found.flows.deposits().len(), found.flows.movements().len());
        assert_eq!(counts, if is_reversed { (0, 2) } else { (1, 1) });
    }
}
