//! How much of the archive a page of a busy maker's records reads.

use crate::{fast, original, venue::*};
use kestrel_archive::Archive;
use kestrel_disk::SimDisk;
use kestrel_types::*;
use std::{sync::Arc, time::Instant};
use tempfile::tempdir;

const MAKER: AccountId = AccountId(1);
const BLOCKS: u64 = 95;
const UPDATES_A_BLOCK: u64 = 10_000;

/// Each fast block has one deposit among the maker's cancels, which are not kept.
fn updates(block: u64) -> Vec<Update> {
    let update = |at| {
        let seq = (block - 1) * UPDATES_A_BLOCK + at;
        let client_id = ClientOrderId(u64::wrapping_mul(seq, 0x9e37_79b9_7f4a_7c15));
        let event = match at {
            1 => Event::Transfer { amount: Atoms(1).into(), reason: TransferReason::Deposit },
            _ => Event::Cancelled { client_id, market: MarketId(0), lots: Lots(1) },
        };
        let head = UpdateHead { account: MAKER, seq: UpdateSeq(seq), answer: None };
        Update { head, events: [event].into() }
    };
    (1..=UPDATES_A_BLOCK).map(update).collect()
}

#[test]
fn a_page_of_a_busy_makers_records_reads_only_what_may_have_them() {
    let (folder, disk) = (tempdir().unwrap(), Arc::new(SimDisk::new(0)));
    let mut replica = Replica::new(1, folder.path(), &original());
    replica.archive = Archive::open(disk.clone(), u64::MAX).unwrap();
    for mut block in Venue::new(1).run_to(BLOCKS, u32::MAX).blocks {
        if block.block.lane == Lane::Fast {
            block.updates = updates(block.block.number.0).iter().collect();
        }
        replica.append([&block]);
    }
    replica.records.list().unwrap();
    let of = |kinds| RecordsQuery::new(Subject::Account(MAKER), kinds);
    let [deposits, fills] =
        [RecordKind::Deposit, RecordKind::Fill].map(|kind| of(RecordKinds::of(&[kind])));
    let one = RecordsQuery { limit: 1, ..of(RecordKinds::ALL) };
    let (past, time) = (Some(RecordPlace::before(fast(40))), Millis(1_800_000_004_000));
    // Each has the blocks of its records, and the most that it may read, in thousandths of the archive.
    let cases = [
        ("every kind", of(RecordKinds::ALL), 1..BLOCKS + 1, 1_050),
        ("deposits", deposits.clone(), 1..BLOCKS + 1, 120),
        ("fills", fills, 0..0, 1),
        ("at a time", RecordsQuery { from: time, to: time, ..deposits }, 40..41, 5),
        ("the first", one.clone(), 1..2, 30),
        ("the next", RecordsQuery { past, ..one.clone() }, 40..41, 30),
        ("the one before", RecordsQuery { past, newest_first: true, ..one }, 39..40, 50),
    ];
    let (archive, mut costly) = (replica.archive.reader(), Vec::new());
    for (name, query, blocks, share_max) in cases {
        let (_, started) = (disk.take_traffic(), Instant::now());
        let page = replica.records.page(&query, fast(BLOCKS), &archive).unwrap();
        let (read, all) = (disk.take_traffic(), archive.bytes());
        println!("{name}: {read} of {all} bytes, {:?}", started.elapsed());
        assert!(page.records.iter().map(|it| it.place.block).eq(blocks.map(fast)), "{name}");
        costly.extend((read * 1_000 > all * share_max).then_some(name));
    }
    assert!(costly.is_empty(), "{costly:?}");
}
