//! Turns one part's blocks into a file, sorted by subject so that each one's records lie together.

use crate::part::Part;
use crate::schema::{self, COLUMNS, Cells, Row};
use crate::table::{TableFile, TableWriter, Times};
use anyhow::{Context, Result};
use bytes::Bytes;
use kestrel_types::*;
use rustc_hash::FxHashMap;

const ROWS_A_REST: usize = 1_024;

/// Gives each record of an update.
pub fn each_record(head: BlockHead, update: Update, mut each: impl FnMut(Subject, Recorded)) {
    let mut place = RecordPlace { block: head.id, update: update.head.seq, item: 0 };
    let mut give = |subject, event| {
        each(subject, Recorded { place, time: head.time, event });
        place.item += 1;
    };
    for event in update.events {
        match event {
            Event::Marked(marks) => marks
                .into_iter()
                .for_each(|it| give(Subject::Market(it.market), Event::Marked([it].into()))),
            _ if RecordKind::of(&event).is_some() => {
                give(Subject::Account(update.head.account), event)
            }
            _ => {}
        }
    }
}

struct Entry {
    subject: Subject,
    /// Where its record and its request start in [`Batch::encoded`].
    at: usize,
    counterparty: Option<AccountId>,
}

/// A part at peak load has a million records, so they wait here in their compact encoding.
#[derive(Default)]
pub struct Batch {
    entries: Vec<Entry>,
    encoded: Vec<u8>,
    /// The fills of this block whose other side is yet to come.
    unmatched: FxHashMap<(MarketId, TradeSeq), (usize, AccountId)>,
    times: Option<Times>,
}

impl Batch {
    /// Takes the next block.
    pub fn add(&mut self, block: &[Chunk]) -> Result<()> {
        let head = block.last().and_then(|chunk| chunk.close).context("a block has no close")?;
        let [earliest, latest] = self.times.unwrap_or([head.time; 2]);
        self.times = Some([earliest.min(head.time), latest.max(head.time)]);
        for update in block.iter().flat_map(|chunk| chunk.updates.iter_whole()) {
            let update = update?;
            let (account, answer) = (update.head.account, update.cause());
            each_record(head, update, |subject, record| {
                let counterparty = self.pair(account, &record.event);
                self.entries.push(Entry { subject, at: self.encoded.len(), counterparty });
                codec::encode_into(&(record, answer.map(|it| it.id)), &mut self.encoded);
            });
        }
        self.unmatched.clear();
        Ok(())
    }

    /// Introduces the next entry to the other side of its trade, if that has come.
    fn pair(&mut self, account: AccountId, event: &Event) -> Option<AccountId> {
        let Event::Filled(fill) = event else { return None };
        let own = (self.entries.len(), account);
        let (at, other) = self.unmatched.insert((fill.market, fill.trade), own)?;
        self.entries[at].counterparty = Some(account);
        Some(other)
    }

    /// Calls `rest` about once a millisecond.
    pub fn into_file(mut self, history: HistoryId, rest: &dyn Fn()) -> Result<Bytes> {
        self.entries.sort_unstable_by_key(|entry| (entry.subject, entry.at));
        let mut file = PartWriter::new(history)?;
        for &Entry { subject, at, counterparty } in
            self.entries.chunks(ROWS_A_REST).inspect(|_| rest()).flatten()
        {
            let ((record, request), _) = codec::decode_prefix(&self.encoded[at..])?;
            file.add(&Row { subject, record, request, counterparty })?;
        }
        file.table.finish(self.times.context("a part has no block")?)
    }
}

/// Takes rows in the order of their subjects.
struct PartWriter {
    table: TableWriter,
    history: HistoryId,
    has_markets: bool,
}

impl PartWriter {
    fn new(history: HistoryId) -> Result<Self> {
        Ok(Self { table: TableWriter::new(COLUMNS)?, history, has_markets: false })
    }

    fn add(&mut self, row: &Row) -> Result<()> {
        // Markets have row groups of their own, since accounts' rows name markets too.
        if matches!(row.subject, Subject::Market(_))
            && !std::mem::replace(&mut self.has_markets, true)
        {
            self.table.end_group()?;
        }
        self.table.add_row(|to| schema::write(row, self.history, to))
    }
}

/// Checks a part's file, and gives it without the blocks that a restore has abandoned.
pub fn kept_of(part: Part, bytes: Bytes, lineage: &Lineage) -> Result<(Part, Bytes)> {
    let end = part.kept(lineage).context("it is of an abandoned history")?.end;
    let whole = TableFile::of_bytes(bytes.clone())?;
    whole.verify()?;
    if end == part.end {
        return Ok((part, bytes));
    }
    let mut file = PartWriter::new(part.history)?;
    whole.each_row(|group, row| match Cells(group, row) {
        cells if cells.block()? < end => file.add(&cells.row()?),
        _ => Ok(()),
    })?;
    Ok((Part { end, ..part }, file.table.finish(whole.times()?)?))
}

/// Whether two files are intact and have the same rows. Two builds need not make the same bytes.
pub fn is_alike(one: Bytes, other: &Bytes) -> bool {
    let digest = |bytes| {
        let mut digest = xxhash_rust::xxh3::Xxh3::new();
        TableFile::of_bytes(bytes)?.each_row(|group, row| {
            let Row { subject, record, request, counterparty } = Cells(group, row).row()?;
            digest.update(&codec::encode(&(subject, record, request, counterparty)));
            Ok(())
        })?;
        anyhow::Ok(digest.digest128())
    };
    one == other || digest(one).ok() == digest(other.clone()).ok()
}
