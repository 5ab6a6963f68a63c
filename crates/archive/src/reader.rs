//! Reading whole blocks, a stream's history, and the first answer to a request.

use crate::page::damaged;
use crate::segment::{Pages, Segment};
use crate::shelf::{Shelf, Sorted};
use kestrel_disk::Disk;
use kestrel_types::*;
use std::{cmp::Ordering, io, sync::Arc};

/// Keeps a reply well within a client's frame, however large its items are.
const HISTORY_BYTES_MAX: usize = 1 << 20;
/// A search for a first answer that needs more pages than this leaves the request in doubt.
const SEARCH_PAGES_MAX: u32 = 20_000;

/// The reading side of an archive. Its methods block on the disk.
#[derive(Clone, Debug)]
pub struct ArchiveReader {
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) segments: crate::Segments,
    pub(crate) shelf: Option<Arc<Shelf>>,
}

/// One stream's pages within one segment. There is at least one.
struct Trail<'a> {
    stream: Stream,
    segment: &'a Arc<Segment>,
    shelf: Option<&'a Shelf>,
    pages: Pages,
    offsets: Vec<u64>,
}

impl Trail<'_> {
    fn page(&self, at: usize) -> io::Result<Arc<Sorted>> {
        let read = || Ok(Arc::new(Sorted::new(&self.pages.read(self.offsets[at])?.0)));
        self.shelf.map_or_else(read, |shelf| shelf.page(self.segment, self.offsets[at], read))
    }

    /// The number of the stream's first item in one of its pages.
    fn first_number(&self, at: usize) -> io::Result<u64> {
        let number = self.page(at)?.items_of(self.stream).next().map(|(number, _)| number);
        number.ok_or_else(|| damaged("an index names the wrong page"))
    }

    /// The last page that starts at or before item `number`, else the first.
    fn page_of(&self, number: u64) -> io::Result<usize> {
        let (mut low, mut high) = (0, self.offsets.len());
        while high - low > 1 {
            let middle = low.midpoint(high);
            *if self.first_number(middle)? <= number { &mut low } else { &mut high } = middle;
        }
        Ok(low)
    }
}

impl ArchiveReader {
    /// A reader that keeps the pages of its lookups, up to 256 MiB, until it is dropped.
    pub fn keeping_pages(&self) -> Self {
        Self { shelf: Some(Arc::default()), ..self.clone() }
    }

    /// The oldest block kept, unless the archive is empty.
    pub fn first(&self) -> Option<BlockId> {
        self.segments.read().front().map(|segment| segment.first)
    }

    /// The block after the newest, unless the archive is empty.
    pub fn next(&self) -> Option<BlockId> {
        self.segments.read().back().map(|segment| segment.next())
    }

    /// Its size on disk.
    pub fn bytes(&self) -> u64 {
        self.segments.read().iter().map(|segment| segment.bytes()).sum()
    }

    /// Whole blocks from `from` on, as pieces that [`crate::Archive::append`] and feeds accept:
    /// at least one, and about `bytes_max` stored bytes. Empty if `from` is not kept.
    pub fn blocks(&self, from: BlockId, bytes_max: u64) -> io::Result<Vec<Vec<Chunk>>> {
        let (mut blocks, mut block, mut bytes) = (Vec::new(), Vec::new(), 0);
        let segments = self.snapshot();
        let holder = segments.iter().rfind(|segment| segment.first <= from);
        let Some((segment, Some(mut offset))) = holder.map(|s| (s, s.landmark(from))) else {
            return Ok(blocks);
        };
        let pages = match segment.pages(&*self.disk) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(blocks),
            other => other?,
        };
        while offset < pages.end && (blocks.is_empty() || !block.is_empty() || bytes < bytes_max) {
            let (page, end) = match pages.read(offset) {
                Err(_) if !blocks.is_empty() => break,
                other => other?,
            };
            if page.head.id >= from {
                bytes += end - offset;
                let closes = page.chunk.close.is_some();
                block.push(page.chunk);
                if closes {
                    blocks.push(std::mem::take(&mut block));
                }
            }
            offset = end;
        }
        Ok(blocks)
    }

    /// Answers [`Query::History`]. `end` is the stream's last number as of an archived block,
    /// which tells a stream that is quiet from one whose items have been dropped.
    pub fn history(
        &self,
        stream: Stream,
        after: u64,
        limit: u32,
        end: u64,
    ) -> Result<Vec<(BlockHead, StreamItem)>, QueryError> {
        let wanted = end.checked_sub(after).ok_or(QueryError::BeyondEnd)?;
        if wanted == 0 {
            return Ok(Vec::new());
        }
        let wanted = wanted.min(limit.clamp(1, PAGE_MAX).into()) as usize;
        answer(self.read_history(stream, after + 1, wanted))
    }

    fn read_history(
        &self,
        stream: Stream,
        from: u64,
        wanted: usize,
    ) -> io::Result<Option<Vec<(BlockHead, StreamItem)>>> {
        let segments = self.snapshot();
        let mut start = None;
        for (at, segment) in segments.iter().enumerate().rev() {
            if let Some(trail) = self.trail(segment, stream)?
                && trail.first_number(0)? <= from
            {
                start = Some(at);
                break;
            }
        }
        let Some(start) = start else { return Ok(None) };
        let (mut items, mut bytes) = (Vec::new(), 0);
        for segment in &segments[start..] {
            let Some(trail) = self.trail(segment, stream)? else { continue };
            for at in trail.page_of(from)?..trail.offsets.len() {
                let page = trail.page(at)?;
                for (_, raw) in page.items_of(stream).filter(|(number, _)| *number >= from) {
                    items.push((page.head, decode_item(stream, raw).map_err(damaged)?));
                    bytes += raw.len();
                    if items.len() == wanted || bytes >= HISTORY_BYTES_MAX {
                        return Ok(Some(items));
                    }
                }
            }
        }
        Err(damaged("a stream ends before its last number"))
    }

    /// Answers [`Query::FirstAnswer`]. The block with update `request.last` must be archived.
    pub fn first_answer(&self, request: NotRun) -> Result<Option<(BlockHead, Update)>, QueryError> {
        if request.last < request.first.max(UpdateSeq(1)) {
            return Ok(None);
        }
        let search = || {
            let mut budget = SEARCH_PAGES_MAX;
            for segment in self.snapshot().iter().rev() {
                let Some(trail) = self.trail(segment, Stream::Account(request.account))? else {
                    continue;
                };
                match search(&trail, request.id, &mut budget)? {
                    Search::Found(answer) => return Ok(Some(Some(*answer))),
                    Search::Skipped => return Ok(Some(None)),
                    Search::GaveUp => return Ok(None),
                    Search::Earlier if trail.first_number(0)? <= request.first.0.max(1) => {
                        return Ok(Some(None));
                    }
                    Search::Earlier => {}
                }
            }
            Ok(None)
        };
        answer(search())
    }

    fn snapshot(&self) -> Vec<Arc<Segment>> {
        self.segments.read().iter().cloned().collect()
    }

    fn trail<'a>(
        &'a self,
        segment: &'a Arc<Segment>,
        stream: Stream,
    ) -> io::Result<Option<Trail<'a>>> {
        let offsets = segment.offsets_of(&*self.disk, stream)?;
        if offsets.is_empty() {
            return Ok(None);
        }
        let (shelf, pages) = (self.shelf.as_deref(), segment.pages(&*self.disk)?);
        Ok(Some(Trail { stream, segment, shelf, offsets, pages }))
    }
}

/// `None` means that what was asked for is no longer kept.
fn answer<T>(found: io::Result<Option<T>>) -> Result<T, QueryError> {
    match found {
        Ok(found) => found.ok_or(QueryError::TooOld),
        // Retention removed the segment during the read.
        Err(error) if error.kind() == io::ErrorKind::NotFound => Err(QueryError::TooOld),
        Err(error) => {
            tracing::error!(%error, "cannot read the archive");
            Err(QueryError::Unavailable)
        }
    }
}

fn decode_item(stream: Stream, raw: &[u8]) -> Result<StreamItem, codec::Malformed> {
    Ok(match stream {
        Stream::Account(_) => StreamItem::Update(codec::decode(raw)?),
        Stream::Trades(_) => StreamItem::Trade(codec::decode(raw)?),
        Stream::Book(_) => StreamItem::Book(codec::decode(raw)?),
    })
}

enum Search {
    Found(Box<(BlockHead, Update)>),
    /// The session has an earlier answer here, but not this one.
    Skipped,
    /// The session has only later answers here, or none.
    Earlier,
    GaveUp,
}

/// Bisects on the session's rising sequence, stepping over pages that hold none of its answers.
fn search(trail: &Trail, wanted: RequestId, budget: &mut u32) -> io::Result<Search> {
    let (mut low, mut high, mut outcome) = (0, trail.offsets.len(), Search::Earlier);
    'halving: while low < high {
        let middle = low.midpoint(high);
        for at in middle..high {
            let Some(left) = budget.checked_sub(1) else { return Ok(Search::GaveUp) };
            *budget = left;
            let page = trail.page(at)?;
            let mut nearest = None;
            for (_, raw) in page.items_of(trail.stream) {
                let (head, _) = codec::decode_prefix::<UpdateHead>(raw).map_err(damaged)?;
                let Some(Answer { id, .. }) = head.answer else { continue };
                if id == wanted {
                    let update = codec::decode(raw).map_err(damaged)?;
                    return Ok(Search::Found(Box::new((page.head, update))));
                }
                if (id.key, id.session) == (wanted.key, wanted.session) {
                    nearest.get_or_insert(id.seq.cmp(&wanted.seq));
                }
            }
            match nearest {
                Some(Ordering::Less) => {
                    (low, outcome) = (at + 1, Search::Skipped);
                    continue 'halving;
                }
                Some(_) => break,
                None => {}
            }
        }
        high = middle;
    }
    Ok(outcome)
}
