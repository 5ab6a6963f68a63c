//! No damage to a log, checkpoint or archive may panic or exhaust memory, even past a checksum.
#![no_main]

use kestrel_archive::Archive;
use kestrel_checkpoint::{Stamp, Store, Tuning};
use kestrel_disk::{Disk, SimDisk};
use kestrel_log::{Body, Log, LogEntry, Options, Witness, Write};
use kestrel_machine::record_hash;
use kestrel_types::*;
use std::sync::{Arc, LazyLock};

const ARCHIVE_BYTES: u64 = 4_000;

fn open_log(disk: &Arc<SimDisk>) -> std::io::Result<Log> {
    let options = Options { segment_bytes: 300, ..Options::new(NodeId(1), 7) };
    Ok(Log::open(disk.clone(), Witness::on(Arc::new(SimDisk::new(0))), options)?.0)
}

fn open_store(disk: &Arc<SimDisk>) -> kestrel_checkpoint::Result<Store> {
    Store::open(disk.clone(), Tuning { page_bytes: 128, unmerged_runs_max: 1, ..Tuning::default() })
}

static SOUND: LazyLock<SimDisk> = LazyLock::new(|| {
    let disk = Arc::new(SimDisk::new(0));
    let (mut log, mut store) = (open_log(&disk).unwrap(), open_store(&disk).unwrap());
    let mut archive = Archive::open(disk.clone(), ARCHIVE_BYTES).unwrap();
    let records = kestrel_fuzz::Venue::default().machine.all_records();
    for n in 1..=6 {
        let id = BlockId { number: BlockNumber(n), lane: Lane::Fast };
        let body = Body::Venue(Entry::Close { block: id.number, time: Millis(n) });
        let entries = vec![LogEntry { index: n, term: 1, body }];
        log.write(&[Write { number: n, entries, ..Write::default() }]).unwrap();

        let head = UpdateHead { account: AccountId(1), seq: UpdateSeq(n), answer: None };
        let updates = [&Update { head, events: [Event::Done].into() }].into_iter().collect();
        let close = Some(BlockHead { id, ..BlockHead::default() });
        archive.append(&[Chunk { block: id, updates, close, ..Chunk::default() }]).unwrap();

        let hashes = records.iter().map(|(key, value)| record_hash(key, value.unwrap()));
        let hash = StateHash(hashes.fold(0, u128::wrapping_add));
        store.add_run(Stamp { boundary: Boundary(n), hash, ..Stamp::default() }, &records).unwrap();
        store.commit(Boundary(n)).unwrap();
        while n == 4 && store.merge_step().unwrap().is_some() {}
    }
    disk.copy()
});

libfuzzer_sys::fuzz_target!(|damages: Vec<(u8, u16, Vec<u8>)>| {
    let disk = Arc::new(SOUND.copy());
    let list =
        |folder| disk.list(folder).unwrap().into_iter().map(move |name| format!("{folder}/{name}"));
    let names = Vec::from_iter(["log", "checkpoint", "archive"].into_iter().flat_map(list));
    for (file, offset, bytes) in damages {
        let file = disk.open(&names[usize::from(file) % names.len()]).unwrap();
        let offset = u64::from(offset) % (file.size().unwrap() + 1);
        if bytes.is_empty() { file.set_size(offset) } else { file.write_at(offset, &bytes) }
            .unwrap();
    }
    if let Ok(log) = open_log(&disk) {
        _ = log.reader().read(1, 6, u64::MAX);
    }
    if let Ok(store) = open_store(&disk) {
        _ = store.committed().read(1, record_hash, |page| _ = page.iter().count());
    }
    if let Ok(archive) = Archive::open(disk, ARCHIVE_BYTES) {
        _ = archive.reader().history(Stream::Account(AccountId(1)), 0, 9, 6);
        _ = archive.reader().blocks(BlockId::FIRST, u64::MAX);
    }
});
