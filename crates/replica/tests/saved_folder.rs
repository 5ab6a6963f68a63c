//! Every build must open, whole, a data folder of each released format.
//!
//! A folder in `tests/saved` is one replica's, from a few seconds of `kestrel up --traffic`, merged
//! and cut with tiny sizes so that it has every kind of file. Never change one to make this pass:
//! give the format a new version, and save a new folder beside it.

use kestrel_archive::Archive;
use kestrel_disk::{Disk, RealDisk, SimDisk};
use kestrel_types::*;
use std::{fmt::Write, path::Path, sync::Arc};

/// A copy in memory, since opening an archive may write to it.
fn copy_of(folder: &Path) -> Arc<SimDisk> {
    let (saved, copy) = (RealDisk::new(folder).unwrap(), SimDisk::new(0));
    for part in ["archive", "checkpoint", "log"] {
        for name in saved.list(part).unwrap().iter().map(|name| format!("{part}/{name}")) {
            copy.replace(&name, &saved.read(&name).unwrap().unwrap()).unwrap();
        }
    }
    Arc::new(copy)
}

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

#[test]
fn a_folder_of_version_1_opens_whole() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/saved/1");
    let expected = std::fs::read_to_string(folder.join("contents.txt")).unwrap();
    assert_eq!(contents(copy_of(&folder)), expected);
}
