//! Every build must open, whole, a data folder of each released format.
//!
//! A folder in `tests/saved` is one replica's. `1` is from a few seconds of `kestrel up --traffic`,
//! merged and cut with tiny sizes so that it has every kind of file. `N-every-operation` is from
//! `save.sh`. Never change a released one to make this pass: give the format a new version, and save
//! a new folder beside it.

mod saved;

use kestrel_archive::Archive;
use kestrel_disk::SimDisk;
use kestrel_log::{Body, Log};
use kestrel_machine::Machine;
use kestrel_types::*;
use std::{collections::BTreeMap, fmt::Write, path::Path, sync::Arc};

/// The hashes that its checkpoint and log lead to, and a count of its archive's items.
fn contents(disk: Arc<SimDisk>) -> String {
    let mut text = String::new();
    let note = |at, StateHash(hash)| writeln!(text, "boundary {at} {hash:032x}").unwrap();
    kestrel_replica::verify(disk.clone(), 1, note).unwrap().money.unwrap();

    let archive = Archive::open(disk, u64::MAX).unwrap().reader();
    let (mut next, mut updates, mut trades, mut deltas) = (BlockId::FIRST, 0, Vec::new(), 0);
    while Some(next) < archive.next() {
        for chunk in &archive.blocks(next, 1).unwrap()[0] {
            updates += chunk.updates.iter().inspect(|it| assert!(it.is_ok())).count();
            deltas += chunk.books.iter().inspect(|it| assert!(it.is_ok())).count();
            trades.extend(chunk.trades.iter().map(Result::unwrap));
        }
        next = next.next();
    }
    for trade in &trades {
        let found = archive.history(Stream::Trades(trade.market), trade.seq.0 - 1, 1, trade.seq.0);
        assert_eq!(found.unwrap()[0].1, StreamItem::Trade(*trade));
    }
    let (block, trades) = (next.number, trades.len());
    writeln!(text, "before block {block}: {updates} updates, {trades} trades, {deltas} deltas")
        .unwrap();
    text
}

/// A block's items, however it was cut into pieces.
fn items(chunks: &[Chunk]) -> (Vec<Update>, Vec<Trade>, Vec<BookLevels>, Option<BlockHead>) {
    (
        chunks.iter().flat_map(|it| it.updates.iter()).map(Result::unwrap).collect(),
        chunks.iter().flat_map(|it| it.trades.iter()).map(Result::unwrap).collect(),
        chunks.iter().flat_map(|it| it.books.iter()).map(Result::unwrap).collect(),
        chunks.last().and_then(|it| it.close),
    )
}

/// Executes the log from its start, and checks that this build would have archived the same.
/// Gives each boundary's hash, which covers the bytes of every state record.
fn replay(disk: Arc<SimDisk>) -> String {
    let (recovered, log) = Log::inspect(disk.clone()).unwrap();
    let (mut machine, mut text) = (Machine::new(), String::new());
    let mut blocks = BTreeMap::<_, Vec<_>>::new();
    for entry in log.read(1, recovered.state.commit, u64::MAX).unwrap() {
        let Body::Venue(entry) = &entry.body else { continue };
        if let Some(sealed) = machine.apply(entry).map(|job| job.run()) {
            writeln!(text, "replayed {} {:032x}", sealed.boundary, sealed.hash.0).unwrap();
        }
        while let Some(chunk) = machine.take_output().map(|it| it.encode()) {
            blocks.entry(chunk.block).or_default().push(chunk);
        }
    }
    let archive = Archive::open(disk, u64::MAX).unwrap().reader();
    for (block, chunks) in blocks.range(..archive.next().unwrap()) {
        assert_eq!(items(chunks), items(&archive.blocks(*block, 1).unwrap()[0]), "{block:?}");
    }
    text
}

fn check(name: &str, read: impl Fn(Arc<SimDisk>) -> String) {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/saved").join(name);
    let found = read(saved::copy_of(&format!("tests/saved/{name}")));
    let file = folder.join("contents.txt");
    if std::env::var_os("SAVE_CONTENTS").is_some() && !file.exists() {
        std::fs::write(&file, &found).unwrap();
    }
    let expected = std::fs::read_to_string(file).unwrap();
    assert!(found == expected, "{name}/contents.txt differs from what was found:\n{found}");
}

#[test]
fn a_folder_of_version_1_opens_whole() {
    check("1", contents);
}

#[test]
fn every_operation_of_version_1_gives_the_same_records_and_updates_again() {
    check("1-every-operation", |disk| contents(disk.clone()) + &replay(disk));
}

#[test]
fn an_archive_without_topics_is_unavailable_for_them_until_it_has_been_indexed() {
    let disk = saved::copy_of("tests/saved/1");
    let mut archive = Archive::open(disk.clone(), u64::MAX).unwrap();
    let (reader, mut blocks) = (archive.reader(), Vec::new());
    let mut next = BlockId::FIRST;
    while Some(next) < reader.next() {
        blocks.extend(reader.blocks(next, u64::MAX).unwrap());
        next = blocks.last().unwrap()[0].block.next();
    }
    let mut fills = BTreeMap::<AccountId, usize>::new();
    for update in blocks.iter().flat_map(|block| items(block).0) {
        let own = update.events.iter().filter(|it| matches!(it, Event::Filled(_)));
        *fills.entry(update.head.account).or_default() += own.count();
    }
    let (account, count) = fills.into_iter().max_by_key(|it| it.1).unwrap();
    let (from, to, head) = (Millis::ZERO, Millis(u64::MAX), blocks.last().unwrap()[0].block);
    let wanted = Activity { topic: Topic::Fills, from, to, newest: false, limit: PAGE_MAX };
    let found = |reader: &kestrel_archive::ArchiveReader| {
        reader.past(account, Some(UpdateSeq(1)), head).activity(wanted).map(|it| it.items.len())
    };
    assert_eq!(found(&reader), Err(QueryError::Unavailable));
    archive.reindex().unwrap();
    assert_eq!((found(&reader), count > 0), (Ok(count), true));
    assert_eq!(found(&Archive::open(disk, u64::MAX).unwrap().reader()), Ok(count));
}

#[test]
fn every_operation_of_version_2_gives_the_same_records_and_updates_again() {
    check("2-every-operation", |disk| contents(disk.clone()) + &replay(disk));
}

#[test]
fn every_operation_of_version_3_gives_the_same_records_and_updates_again() {
    check("3-every-operation", |disk| contents(disk.clone()) + &replay(disk));
}

#[test]
fn every_operation_of_version_4_gives_the_same_records_and_updates_again() {
    check("4-every-operation", |disk| contents(disk.clone()) + &replay(disk));
}

#[test]
fn every_operation_of_version_5_gives_the_same_records_and_updates_again() {
    check("5-every-operation", |disk| contents(disk.clone()) + &replay(disk));
}

#[test]
fn every_operation_of_version_6_gives_the_same_records_and_updates_again() {
    check("6-every-operation", |disk| contents(disk.clone()) + &replay(disk));
}

#[test]
fn every_operation_of_version_7_gives_the_same_records_and_updates_again() {
    check("7-every-operation", |disk| contents(disk.clone()) + &replay(disk));
}

#[test]
fn every_operation_of_version_8_gives_the_same_records_and_updates_again() {
    check("8-every-operation", |disk| contents(disk.clone()) + &replay(disk));
}

/// Account 2 was told of three bids. Then account 1 had 1,100 of the largest size pulled, and 0.5.0 aborted.
#[test]
fn a_folder_on_which_pulled_orders_stopped_version_5_opens_with_every_order() {
    check("5-stopped", |disk| contents(disk.clone()) + &replay(disk));
    let (recovered, log) = Log::inspect(saved::copy_of("tests/saved/5-stopped")).unwrap();
    let (mut machine, mut open_orders) = (Machine::new(), 0);
    for entry in log.read(1, recovered.state.commit, u64::MAX).unwrap() {
        if let Body::Venue(entry) = &entry.body
            && machine.apply(entry).map(|job| job.run()).is_some()
            && let Ok((_, Reply::Account(it))) = machine.query(&Query::Account(AccountId(2)))
        {
            open_orders = it.open_orders;
        }
    }
    assert_eq!(open_orders, 3);
}
