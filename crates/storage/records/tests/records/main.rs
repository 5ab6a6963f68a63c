//! Recorders and readers on real folders, with simulated archives and time.

mod buckets;
mod candles;
mod cold;
mod costs;
mod due;
mod durability;
mod pages;
mod restores;
mod runs;
mod saved;
mod scans;
mod trail;
mod venue;

use kestrel_archive::Blocks;
use kestrel_types::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::time::Duration;
use tempfile::tempdir;
use venue::*;

const SECOND_PART: &str = "venue/history-0/000000/000000000101-000000000200.parquet";

fn fast(number: u64) -> BlockId {
    BlockId { number: BlockNumber(number), lane: Lane::Fast }
}

fn original() -> Lineage {
    Lineage::default()
}

fn all_of(account: u32) -> RecordsQuery {
    RecordsQuery::new(Subject::Account(AccountId(account)), RecordKinds::ALL)
}

fn random_query(random: &mut ChaCha8Rng, blocks: u64) -> RecordsQuery {
    let subject = match random.random_range(0..ACCOUNTS + 2).checked_sub(2) {
        Some(account) => Subject::Account(AccountId(account)),
        None => Subject::Market(MarketId(random.random_range(0..2))),
    };
    let some =
        RecordKinds::of(&[RecordKind::Funding, RecordKind::Receipt, RecordKind::FundingRate]);
    let kinds =
        [RecordKinds::ALL, RecordKinds::of(&[RecordKind::Fill]), some][random.random_range(0..3)];
    let [from, to] = [0..blocks / 2, blocks / 2..blocks + 50]
        .map(|range| Millis(1_800_000_000_000 + 100 * random.random_range(range)));
    let (newest_first, limit) = (random.random(), random.random_range(1..80));
    RecordsQuery { from, to, newest_first, limit, ..RecordsQuery::new(subject, kinds) }
}

#[test]
fn every_event_is_stored_once_with_its_counterparty_whoever_writes_and_whatever_crashes() {
    for seed in 0..4 {
        let (venue, folder) = (Venue::new(seed).run_to(600, 1), tempdir().unwrap());
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        // They race as replicas do in a bucket. In a folder, only those of one name may.
        let mut replicas = [1; 3].map(|id| Replica::new(id, folder.path(), &original()));
        let draft = folder.path().join(format!("{SECOND_PART}#1"));
        std::fs::create_dir_all(draft.parent().unwrap()).unwrap();
        std::fs::write(&draft, "half a file").unwrap();
        for (step, blocks) in (0..).zip(venue.blocks.chunks(7)) {
            for replica in &mut replicas {
                replica.append(blocks);
                if random.random_ratio(1, 9) {
                    replica.crash();
                }
                replica.recorder.work(&replica.source(&[]), Duration::from_secs(step)).unwrap();
            }
        }
        run(&mut replicas.each_mut(), 100..105);
        assert_eq!(files(folder.path()).len(), 6 + 2, "six parts, the lineage and the owner");
        assert!(replicas.iter().all(|replica| replica.stored_rows() == venue.rows));
    }
}

#[test]
fn pages_are_the_same_however_far_the_store_and_its_index_have_got() {
    const BLOCKS: u64 = 26_050;
    let (venue, folder) = (Venue::new(1).run_to(BLOCKS, 60), tempdir().unwrap());
    let mut replica = Replica::new(1, folder.path(), &original()).archiving(&venue.blocks);
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for steps in [0, 100, 160, 1_000] {
        replica.records.list().unwrap();
        (0..steps)
            .for_each(|_| _ = replica.recorder.work(&replica.source(&[]), Duration::ZERO).unwrap());
        for query in (0..12).map(|_| random_query(&mut random, BLOCKS)) {
            assert_eq!(
                replica.read(query.clone(), venue.head()),
                (venue.answer(&query), None),
                "{query:?}"
            );
        }
    }
    let index = folder.path().join("venue/history-0/_000000.index");
    let intact = std::fs::read(&index).unwrap();
    std::fs::write(&index, &intact[1..]).unwrap();
    assert_eq!(replica.read(all_of(1), venue.head()).0, venue.answer(&all_of(1)));
    run(&mut [&mut replica], 0..1);
    assert_eq!(std::fs::read(&index).unwrap(), intact, "a damaged index is made again");

    for row in venue.rows.iter().step_by(97) {
        if let Event::Filled(fill) = &row.record.event {
            let found = |market| replica.records.block_of_trade(market, fill.trade).unwrap();
            assert_eq!([fill.market, MarketId(0)].map(found), [Some(row.record.place.block), None]);
        }
    }

    let earlier = venue.restored_to(fast(12_345));
    assert_eq!(replica.read(all_of(2), earlier.head()).0, earlier.answer(&all_of(2)));
}

#[test]
fn a_lost_disk_and_any_flipped_byte_are_made_good_from_a_peer() {
    let (venue, folders) = (Venue::new(3).run_to(500, 1), [(); 2].map(|()| tempdir().unwrap()));
    let mut whole = Replica::new(1, folders[0].path(), &original()).archiving(&venue.blocks);
    let recent = venue.blocks.iter().filter(|it| it.block > fast(350));
    let mut blank = Replica::new(2, folders[1].path(), &original()).archiving(recent);
    run(&mut [&mut blank], 0..1);
    let page = blank.records.page(&all_of(1), venue.head(), &blank.archive.reader());
    assert!(page.is_err(), "its archive has yet to hear that the older blocks have aged out");
    blank.archive.set_start(fast(350).next()).unwrap();
    run(&mut [&mut blank], 1..2);
    let since = blank.read(all_of(1), venue.head()).1;
    assert_eq!(since, Some(Millis(1_800_000_040_101)), "it says what it lacks");
    run(&mut [&mut whole, &mut blank], 2..6);
    let [mut theirs, mut own] = folders.each_ref().map(|it| files(it.path()));
    assert_ne!(own.remove("venue/_owner"), theirs.remove("venue/_owner"));
    assert_eq!(own, theirs);

    let path = folders[1].path().join(SECOND_PART);
    let intact = std::fs::read(&path).unwrap();
    let places = (0..intact.len()).step_by(intact.len() / 40).chain(intact.len() - 9..intact.len());
    for (round, at) in (1..).zip(places) {
        let mut bytes = intact.clone();
        bytes[at] ^= 0x10;
        std::fs::write(&path, bytes).unwrap();
        let page = blank.records.page(&all_of(1), venue.head(), &blank.archive.reader());
        assert!(page.ok().is_none_or(|it| it.records == venue.answer(&all_of(1))), "byte {at}");
        run(&mut [&mut whole, &mut blank], 6 * round..6 * round + 6);
        assert_eq!(std::fs::read(&path).unwrap(), intact, "byte {at}");
    }
}

#[test]
fn a_store_that_lacks_records_answers_only_pages_without_them_until_they_are_given_up() {
    let (venue, folders) = (Venue::new(3).run_to(500, 1), [(); 2].map(|()| tempdir().unwrap()));
    let mut whole = Replica::new(1, folders[0].path(), &original()).archiving(&venue.blocks);
    let recent = venue.blocks.iter().filter(|it| it.block > fast(350));
    let mut blank = Replica::new(2, folders[1].path(), &original()).archiving(recent);
    let page = |it: &Replica, query: &RecordsQuery| {
        it.records.page(query, venue.head(), &it.archive.reader()).ok()
    };
    let work_alone = |blank: &mut Replica, seconds: std::ops::Range<u64>| {
        for now in seconds.map(Duration::from_secs) {
            blank.recorder.work(&blank.source(&[NodeId(1)]), now).unwrap();
        }
    };
    work_alone(&mut blank, 0..60);
    assert_eq!(page(&blank, &all_of(1)), None, "it has heard no other voter");

    run(&mut [&mut whole], 0..1);
    whole.recorder.work(&whole.source(&[]), Duration::from_secs(60)).unwrap();
    blank.recorder.hear(whole.id, whole.recorder.take_news().unwrap(), Duration::from_secs(60));
    work_alone(&mut blank, 60..200);
    assert_eq!(page(&blank, &all_of(1)), None, "the one that has them went silent long ago");
    assert!(!blank.safe().contains(&fast(351)));
    let newest = RecordsQuery { newest_first: true, limit: 5, ..all_of(1) };
    let after = RecordsQuery { past: page(&whole, &newest).unwrap().next, ..all_of(1) };
    for query in [&newest, &after] {
        assert_eq!(page(&blank, query).unwrap(), page(&whole, query).unwrap());
    }
    assert_eq!(page(&blank, &RecordsQuery { limit: PAGE_MAX, ..newest }), None);

    blank.given_up_before = fast(401);
    work_alone(&mut blank, 200..201);
    assert_eq!(page(&blank, &all_of(1)).unwrap().whole_since, Some(Millis(1_800_000_040_101)));
}

#[test]
fn the_archive_drops_nothing_while_the_store_is_away_or_empty() {
    let (venue, folder) = (Venue::new(4).run_to(400, 1), tempdir().unwrap());
    let place = folder.path().join("records");
    std::fs::write(&place, "not a folder").unwrap();
    let mut replica = Replica::new(1, &place, &original());
    replica.archive.set_segment_bytes(1 << 10);
    let mut replica = replica.archiving(&venue.blocks);
    let kept_from = |replica: &mut Replica| {
        replica.archive.set_droppable(replica.safe());
        replica.archive.set_retention(0).unwrap();
        replica.archive.reader().start()
    };
    assert!(replica.recorder.work(&replica.source(&[]), Duration::ZERO).is_err());
    assert_eq!(kept_from(&mut replica), BlockId::FIRST);

    std::fs::remove_file(&place).unwrap();
    run(&mut [&mut replica], 0..1);
    // As when a volume is unmounted: what was stored is no longer safe, until it is stored again.
    std::fs::remove_dir_all(&place).unwrap();
    replica.recorder.work(&replica.source(&[]), Duration::from_secs(2)).unwrap();
    assert!((fast(90)..=fast(101)).contains(&kept_from(&mut replica)));
    run(&mut [&mut replica], 2..3);
    assert!(kept_from(&mut replica) > fast(390));
    assert_eq!(replica.stored_rows(), venue.rows);
}

#[test]
fn blocks_that_no_voter_has_cost_no_others_and_every_page_says_so() {
    let (venue, folders) = (Venue::new(5).run_to(400, 1), [(); 2].map(|()| tempdir().unwrap()));
    let lost: Blocks = [fast(141)..fast(145)].into();
    let [mut one, mut other] = [0, 1].map(|at| {
        let held = venue.blocks.iter().filter(|it| !lost.contains(&it.block));
        let mut replica =
            Replica::new(at + 1, folders[at as usize].path(), &original()).archiving(held);
        replica.archive.set_lost(lost.clone());
        replica
    });
    for now in (0..60).map(Duration::from_secs) {
        one.recorder.work(&one.source(&[other.id]), now).unwrap();
    }
    assert!(!one.safe().contains(&fast(101)), "a voter that is away may have the part");

    run(&mut [&mut one, &mut other], 60..95);
    assert_eq!(one.safe(), [BlockId::FIRST..fast(401)].into());
    let mut left = venue.answer(&all_of(1));
    left.retain(|record| !lost.contains(&record.place.block));
    assert_eq!(one.read(all_of(1), venue.head()), (left, Some(Millis(1_800_000_020_101))));

    let past = Some(RecordPlace::before(fast(90)));
    let earlier = RecordsQuery { past, newest_first: true, ..all_of(1) };
    assert_eq!(one.read(earlier, venue.head()).1, None, "it ends before them");

    one.append(venue.blocks.iter().filter(|it| lost.contains(&it.block)));
    run(&mut [&mut one], 95..120);
    assert_eq!(one.stored_rows(), venue.rows, "the blocks were put back");
}

#[test]
fn no_page_is_whole_from_a_time_that_was_first_reached_before_lost_blocks() {
    let mut venue = Venue::new(5);
    venue.delay = Millis(DAY_MS);
    venue = venue.run_to(200, 1);
    venue.delay = Millis::ZERO;
    let (venue, folder) = (venue.run_to(300, 1), tempdir().unwrap());
    let lost: Blocks = [fast(141)..fast(145)].into();
    let held = venue.blocks.iter().filter(|it| !lost.contains(&it.block));
    let mut replica = Replica::new(1, folder.path(), &original()).archiving(held);
    replica.archive.set_lost(lost.clone());
    run(&mut [&mut replica], 0..35);
    let from =
        venue.rows.iter().find(|it| lost.contains(&it.record.place.block)).unwrap().record.time;
    assert!(replica.read(RecordsQuery { from, ..all_of(1) }, venue.head()).1 > Some(from));
}

#[test]
fn known_page_passes_for_whole_if_a_jump_and_its_step_back_are_both_lost() {
    let lost: Blocks = [fast(141)..fast(145)].into();
    // In the control, the time steps back one block after the gap.
    for (last_fast, passes_for_whole) in [(144, true), (145, false)] {
        let mut venue = Venue::new(5).run_to(140, 1);
        venue.delay = Millis(DAY_MS);
        venue = venue.run_to(last_fast, 1);
        venue.delay = Millis::ZERO;
        let (venue, folder) = (venue.run_to(300, 1), tempdir().unwrap());
        let held = venue.blocks.iter().filter(|it| !lost.contains(&it.block));
        let mut replica = Replica::new(1, folder.path(), &original()).archiving(held);
        replica.archive.set_lost(lost.clone());
        run(&mut [&mut replica], 0..35);
        let all = venue.answer(&all_of(1));
        let gone = all.iter().find(|it| lost.contains(&it.place.block)).unwrap();
        let query = RecordsQuery { from: gone.time, ..all_of(1) };
        let (page, whole_since) = replica.read(query, venue.head());
        assert!(!page.contains(gone));
        assert_eq!(whole_since <= Some(gone.time), passes_for_whole, "{whole_since:?}");
    }
}

#[test]
fn giving_up_the_records_before_a_block_keeps_all_from_that_block_on() {
    let (venue, folders) = (Venue::new(5).run_to(300, 1), [(); 2].map(|()| tempdir().unwrap()));
    let [mut one, mut other] = [(1, 141), (2, 153)].map(|(id, start)| {
        let held = venue.blocks.iter().filter(|it| it.block >= fast(start));
        let mut replica = Replica::new(id, folders[id as usize - 1].path(), &original());
        replica.archive.set_start(fast(start)).unwrap();
        replica.given_up_before = fast(153);
        replica.archiving(held)
    });
    run(&mut [&mut one, &mut other], 0..30);
    let mut kept = venue.rows.clone();
    kept.retain(|row| row.record.place.block >= fast(153));
    for replica in [one, other] {
        assert_eq!(replica.stored_rows(), kept);
        let stock = replica.recorder.stock(&replica.source(&[]), Duration::ZERO);
        assert_eq!((stock.partial, stock.safe), (None, [fast(101)..fast(301)].into()));
    }
}

#[test]
fn a_folder_counts_for_one_replica_only_until_that_one_is_removed() {
    let (venue, folder) = (Venue::new(6).run_to(100, 1), tempdir().unwrap());
    let [mut owner, mut other] =
        [1, 2].map(|id| Replica::new(id, folder.path(), &original()).archiving(&venue.blocks));
    store_in(folder.path()).create("owner", <_>::default()).unwrap();
    run(&mut [&mut owner], 0..1);
    for members in [&[][..], &[NodeId(1), NodeId(3)]] {
        let refusal = other.recorder.work(&other.source(members), Duration::ZERO).unwrap_err();
        assert!(refusal.to_string().contains("replica 1's folder"), "{refusal}");
        assert_eq!(other.safe(), Blocks::new());
    }
    other.recorder.work(&other.source(&[NodeId(3)]), Duration::ZERO).unwrap();
    assert_eq!(other.safe(), owner.safe());
}

#[test]
fn the_records_of_blocks_in_doubt_are_wished_for_though_no_confirmed_block_follows() {
    let (venue, folders) = (Venue::new(8).run_to(100, 1), [(); 2].map(|()| tempdir().unwrap()));
    let mut peer = Replica::new(1, folders[0].path(), &original()).archiving(&venue.blocks);
    let mut replica = Replica::new(2, folders[1].path(), &original());
    run(&mut [&mut peer, &mut replica], 0..3);
    assert!(replica.stored_rows().is_empty());

    let doubtful_before = venue.blocks[9].block;
    let source = kestrel_records::Source { doubtful_before, ..replica.source(&[peer.id]) };
    replica.recorder.work(&source, Duration::from_secs(3)).unwrap();
    assert_eq!(replica.recorder.take_wishes()[0].holders, [peer.id]);
}

#[test]
fn replicas_copy_a_part_that_two_have_made_alike_and_no_other() {
    let (right, wrong) = (Venue::new(8).run_to(100, 1), Venue::new(9).run_to(100, 1));
    // Replicas 1 and 2 make the first part. Replica 3's archive shows whether it made its own.
    for archives in [[&right, &right, &wrong], [&wrong, &right, &right]] {
        let folders = [(); 3].map(|()| tempdir().unwrap());
        let mut replicas =
            [0, 1, 2].map(|at| Replica::new(at as u64 + 1, folders[at].path(), &original()));
        run(&mut replicas.each_mut(), 0..1);
        replicas
            .iter_mut()
            .zip(archives)
            .for_each(|(replica, venue)| replica.append(&venue.blocks));
        run(&mut replicas.each_mut(), 1..25);
        assert_eq!(replicas[2].stored_rows(), right.rows);
    }
}

#[test]
fn a_file_that_no_voter_has_costs_no_later_page_and_counts_again_once_it_is_back() {
    let (venue, folder) = (Venue::new(3).run_to(500, 1), tempdir().unwrap());
    run(&mut [&mut Replica::new(1, folder.path(), &original()).archiving(&venue.blocks)], 0..1);
    let recent = venue.blocks.iter().filter(|it| it.block > fast(450));
    let mut replica = Replica::new(1, folder.path(), &original()).archiving(recent);
    replica.archive.set_start(fast(450).next()).unwrap();
    run(&mut [&mut replica], 0..1);
    let (path, away) = (folder.path().join(SECOND_PART), folder.path().join("away"));
    std::fs::rename(&path, &away).unwrap();
    run(&mut [&mut replica], 1..5);
    assert!(replica.records.page(&all_of(1), venue.head(), &replica.archive.reader()).is_err());
    let later = RecordsQuery { from: Millis(1_800_000_025_000), ..all_of(1) };
    assert_eq!(replica.read(later.clone(), venue.head()), (venue.answer(&later), None));

    std::fs::rename(away, path).unwrap();
    run(&mut [&mut replica], 5..7);
    assert_eq!(replica.read(all_of(1), venue.head()), (venue.answer(&all_of(1)), None));
}
#[test]
fn no_index_hides_the_records_of_blocks_that_were_put_back() {
    let (venue, folder) = (Venue::new(1).run_to(25_700, 60), tempdir().unwrap());
    let lost: Blocks = [fast(101)..fast(200)].into();
    let held = venue.blocks.iter().filter(|it| !lost.contains(&it.block));
    let mut replica = Replica::new(1, folder.path(), &original()).archiving(held);
    replica.archive.set_lost(lost.clone());
    run(&mut [&mut replica], 0..35);
    assert_eq!(replica.safe(), [BlockId::FIRST..fast(25_701)].into());

    replica.append(venue.blocks.iter().filter(|it| lost.contains(&it.block)));
    run(&mut [&mut replica], 35..60);
    assert!(folder.path().join("venue/history-0/_000000.index").exists());
    for query in (0..ACCOUNTS).map(all_of) {
        assert!(replica.read(query.clone(), venue.head()) == (venue.answer(&query), None));
    }
}

#[test]
fn a_file_is_made_with_a_rest_for_each_block_unless_it_is_late() {
    let rests = |blocks| {
        let (venue, folder) = (Venue::new(1).run_to(blocks, 1), tempdir().unwrap());
        let mut replica = Replica::new(1, folder.path(), &original()).archiving(&venue.blocks);
        let (rest, rests) = std::sync::mpsc::channel();
        replica.recorder.rest = std::sync::Arc::new(move || rest.send(()).unwrap());
        run(&mut [&mut replica], 0..1);
        assert!(replica.records.covered().contains(&fast(100)));
        rests.try_iter().count()
    };
    assert!(rests(120) > 110);
    assert_eq!(rests(190), 0);
}
