//! Measures pages of fills on a month of files, which take 2 GB under `TMPDIR`:
//! `cargo test --release -p kestrel-records a_month -- --ignored --nocapture`

use crate::part::{Part, Span};
use crate::{Location, Records, Store, batch::Batch, scrub::Upkeep};
use kestrel_archive::Archive;
use kestrel_types::*;
use std::{path::Path, sync::Arc, time::Instant};

const SPANS: u64 = 30 * DAY_MS / 10_000;
const PAGE: u32 = 2_000;
const THREADS: u64 = 4;

fn block(id: BlockId, updates: &[Update]) -> [Chunk; 1] {
    let close = Some(BlockHead { id, time: Millis(id.number.0 * BLOCK_MS), count: 0 });
    [Chunk { block: id, updates: updates.iter().collect(), close, ..Chunk::default() }]
}

/// Account 1 has ten fills in every file, account 2 one in every file, and account 3 one page of
/// them in the whole month, each in another file. Account 4 has none.
fn write(span: Span, folder: &Path) {
    let rare = span.0.is_multiple_of(SPANS / u64::from(PAGE)).then_some(3);
    let crowd = (0..30).map(|at| 5 + (span.0 * 31 + at * 977) as u32 % 5_000);
    let fill = |(at, account): (u64, u32)| {
        let number = span.0 * 64 + at;
        let fill = Fill {
            client_id: Some(ClientOrderId(number)),
            order_id: None,
            tag: None,
            market: MarketId(0),
            trade: TradeSeq(number / 2),
            side: if at % 2 == 0 { Side::Buy } else { Side::Sell },
            price: Ticks(650_000 + (number * 7 % 90) as u32),
            lots: Lots(1 + number % 400),
            lots_left: Lots::ZERO,
            kind: FillKind::Maker,
            fee: Atoms((number * 13 % 90_000).into()),
            realised: Atoms::ZERO,
            position: NetLots((number % 7_000) as i64),
        };
        let head = UpdateHead { account: AccountId(account), seq: UpdateSeq(number), answer: None };
        Update { head, events: [Event::Filled(fill.into())].into() }
    };
    let accounts = [1; 10].into_iter().chain([2]).chain(rare).chain(crowd);
    let mut batch = Batch::default();
    batch.add(&block(span.start(), &(0..).zip(accounts).map(fill).collect::<Vec<_>>())).unwrap();
    let path = folder.join(Part::first_of(span.blocks(), &Lineage::default()).name());
    std::fs::create_dir_all(path.parent().unwrap()).unwrap();
    std::fs::write(path, batch.into_file(HistoryId::ORIGINAL, &|| {}).unwrap()).unwrap();
}

#[test]
#[ignore = "a benchmark"]
fn pages_from_a_month() {
    let folder = tempfile::tempdir().unwrap();
    let venue = &folder.path().join("venue");
    std::thread::scope(|scope| {
        for first in 0..THREADS {
            let spans = (first..SPANS).step_by(THREADS as usize);
            scope.spawn(move || spans.for_each(|span| write(Span(span), venue)));
        }
    });
    let open = || {
        let store = Store::new(&Location::Folder(folder.path().into()), "venue").unwrap();
        let (mut records, started) = (Records::new(store, Lineage::default()), Instant::now());
        records.read_with_threads(|| std::time::UNIX_EPOCH.elapsed().unwrap());
        records.list().unwrap();
        println!("listed {SPANS} files in {:?}", started.elapsed());
        records
    };
    let (records, mut upkeep) = (open(), Upkeep::default());
    while upkeep.index(&records).unwrap() {}

    let mut archive = Archive::open(Arc::new(kestrel_disk::SimDisk::new(0)), u64::MAX).unwrap();
    let (records, head) = (open(), Span(SPANS).start());
    archive.append(&block(head, &[])).unwrap();
    for (account, due) in [(4, 0), (3, PAGE), (2, PAGE), (1, PAGE)] {
        for (from_day, newest_first) in [(0, false), (0, true), (20, false)] {
            let all = RecordsQuery::new(
                Subject::Account(AccountId(account)),
                RecordKinds::of(&[RecordKind::Fill]),
            );
            let query =
                RecordsQuery { from: Millis(from_day * DAY_MS), newest_first, limit: PAGE, ..all };
            let started = Instant::now();
            let found = records.page(&query, head, &archive.reader()).unwrap().records.len();
            println!(
                "account {account} from day {from_day}, newest first {newest_first}: {found} fills in {:?}",
                started.elapsed()
            );
            assert!(found == due as usize || from_day > 0 && account == 3);
        }
    }
}
