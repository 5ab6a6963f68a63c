//! Reading whole blocks, a stream's history, and the first answer to a request.

use crate::page::damaged;
use crate::scan::{Filter, Key, Step, Trail};
use crate::segment::Segment;
use crate::shelf::Shelf;
use crate::{Blocks, Catalogue};
use kestrel_disk::Disk;
use kestrel_types::*;
use parking_lot::RwLock;
use std::{cmp::Ordering, io, ops::ControlFlow, ops::Range, sync::Arc};

/// Keeps a reply well within a client's frame, however large its items are.
const HISTORY_BYTES_MAX: usize = 1 << 20;
/// A search for a first answer reads this many pages besides its [`SEARCH_PAGES_MAX`], at each end of the updates that it searches.
const EDGE_PAGES: usize = 16;

/// The reading side of an archive. Its methods block on the disk.
#[derive(Clone, Debug)]
pub struct ArchiveReader {
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) catalogue: Arc<RwLock<Catalogue>>,
    pub(crate) shelf: Option<Arc<Shelf>>,
}

/// What a search found, unless the blocks that would tell are not here.
pub(crate) type Found<T> = io::Result<Result<T, QueryError>>;

impl ArchiveReader {
    /// A reader that keeps the pages of its lookups, up to 256 MiB, until it is dropped.
    pub fn keeping_pages(&self) -> Self {
        Self { shelf: Some(Arc::default()), ..self.clone() }
    }

    /// The oldest block kept, unless the archive is empty.
    pub fn first(&self) -> Option<BlockId> {
        self.catalogue.read().segments.first().map(|segment| segment.first)
    }

    /// The block after the newest, unless the archive is empty.
    pub fn next(&self) -> Option<BlockId> {
        self.catalogue.read().segments.last().map(|segment| segment.next())
    }

    /// The first block that has not aged out. It need not be here.
    pub fn start(&self) -> BlockId {
        self.catalogue.read().start
    }

    /// The blocks that are here, as far as damage has been found.
    pub fn held(&self) -> Blocks {
        self.catalogue.read().segments.iter().map(|segment| segment.blocks()).collect()
    }

    /// Its size on disk.
    pub fn bytes(&self) -> u64 {
        self.catalogue.read().segments.iter().map(|segment| segment.bytes()).sum()
    }

    /// Where the part of `blocks` starts that is in the newest segment with any of them. Copying
    /// backwards in such steps gives segments of a useful size.
    pub fn newest_part(&self, blocks: Range<BlockId>) -> BlockId {
        let segments = &self.catalogue.read().segments;
        let newest = segments.iter().rfind(|segment| segment.first < blocks.end);
        newest.map_or(blocks.start, |segment| segment.first.max(blocks.start))
    }

    /// Whether this block is here with other contents.
    pub fn contradicts(&self, block: &[Chunk]) -> bool {
        let Some(head) = block.last().and_then(|chunk| chunk.close) else { return false };
        let stored = self.blocks(head.id, 0).unwrap_or_default();
        let pages = || crate::page::cut(head, block).into_iter().map(|page| page.chunk);
        stored.into_iter().next().is_some_and(|stored| !pages().eq(stored))
    }

    /// Whether this block is here.
    pub fn has(&self, block: BlockId) -> bool {
        self.holder(block).is_some()
    }

    pub(crate) fn holder(&self, block: BlockId) -> Option<Arc<Segment>> {
        let segments = &self.catalogue.read().segments;
        let after = segments.partition_point(|segment| segment.first <= block);
        segments[..after].last().filter(|segment| block < segment.next()).cloned()
    }

    /// Whole, consecutive blocks from `from` on, as pieces that [`crate::Archive::append`] and
    /// feeds accept: at least one, and about `bytes_max` stored bytes. Empty if `from` is not here.
    pub fn blocks(&self, from: BlockId, bytes_max: u64) -> io::Result<Vec<Vec<Chunk>>> {
        self.blocks_within(from, bytes_max, usize::MAX)
    }

    /// The same, but it stops before a block whose items take more than `block_bytes_max`.
    pub fn blocks_within(
        &self,
        from: BlockId,
        bytes_max: u64,
        block_bytes_max: usize,
    ) -> io::Result<Vec<Vec<Chunk>>> {
        let (mut blocks, mut bytes) = self.blocks_of_a_segment(from, bytes_max, block_bytes_max)?;
        while let Some(last) = blocks.last().filter(|_| bytes < bytes_max)
            && let Ok((more, size)) =
                self.blocks_of_a_segment(last[0].block.next(), bytes_max - bytes, block_bytes_max)
            && !more.is_empty()
        {
            blocks.extend(more);
            bytes += size;
        }
        Ok(blocks)
    }

    /// Those of them that are in one segment, and the bytes that they count for.
    fn blocks_of_a_segment(
        &self,
        from: BlockId,
        bytes_max: u64,
        block_bytes_max: usize,
    ) -> io::Result<(Vec<Vec<Chunk>>, u64)> {
        /// They are held and sent decoded, and a program's output can shrink hundreds of times.
        const EXPANSION_MAX: u64 = 8;
        let (mut blocks, mut block, mut bytes) = (Vec::new(), Vec::new(), 0);
        let mut block_bytes = 0;
        let Some(segment) = self.holder(from) else { return Ok((blocks, 0)) };
        let pages = match segment.pages(&*self.disk) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok((blocks, 0)),
            other => other?,
        };
        for page in pages.starting_at(from) {
            let (page, stored) = match page {
                Err(_) if !blocks.is_empty() => break,
                other => other?,
            };
            bytes +=
                (stored.end - stored.start).max(page.chunk.item_bytes() as u64 / EXPANSION_MAX);
            block_bytes += page.chunk.item_bytes();
            if block_bytes > block_bytes_max {
                break;
            }
            let closes = page.chunk.close.is_some();
            block.push(page.chunk);
            if closes {
                block_bytes = 0;
                blocks.push(std::mem::take(&mut block));
                if bytes >= bytes_max {
                    break;
                }
            }
        }
        Ok((blocks, bytes))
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
    ) -> Found<Vec<(BlockHead, StreamItem)>> {
        let (scan, key) = (self.scan(), Key::Stream(stream));
        // Without a start, the first hole that the stream is not seen before may have `from`.
        let (mut start, mut hole) = (None, None);
        for step in scan.steps(key).rev() {
            match step? {
                Step::Gap(why) => hole = worse(hole, &Some(why)),
                Step::Trail(trail) if trail.first_number(0)? > from => hole = None,
                Step::Trail(trail) => {
                    start = Some(trail.segment.first);
                    break;
                }
            }
        }
        let Some(start) = start else { return Ok(Err(hole.unwrap_or(QueryError::TooOld))) };
        let (mut items, mut bytes, mut due, mut hole) = (Vec::new(), 0, from, None);
        for step in scan.starting_at(start).steps(key) {
            let trail = match step? {
                Step::Trail(trail) => trail,
                Step::Gap(why) => {
                    hole = worse(hole, &Some(why));
                    continue;
                }
            };
            // A hole is harmless if the stream's numbers show that it has nothing there.
            if hole.is_some() && trail.first_number(0)? > due {
                break;
            }
            hole = None;
            for at in trail.page_of(from)?..trail.leads.len() {
                let page = trail.page(at)?;
                for (number, raw) in page.items_of(stream).filter(|(number, _)| *number >= from) {
                    items.push((page.head, decode_item(stream, raw).map_err(damaged)?));
                    (bytes, due) = (bytes + raw.len(), number.saturating_add(1));
                    if items.len() == wanted || bytes >= HISTORY_BYTES_MAX {
                        return Ok(Ok(items));
                    }
                }
            }
        }
        let error = hole.ok_or_else(|| damaged("a stream ends before its last number"))?;
        Ok(if items.is_empty() { Err(error) } else { Ok(items) })
    }

    pub(crate) fn pieces(&self, block: BlockId) -> Result<Vec<Chunk>, QueryError> {
        let lacking =
            if block < self.start() { QueryError::TooOld } else { QueryError::Unavailable };
        answer(self.blocks(block, 0).map(|mut it| it.pop().ok_or(lacking)))
    }

    /// Answers [`Query::BlockTime`].
    pub fn block_time(&self, block: BlockId) -> Result<Millis, QueryError> {
        let close = self.pieces(block)?.pop().and_then(|last| last.close);
        close.map(|head| head.time).ok_or(QueryError::Unavailable)
    }

    /// Answers [`Query::FirstAnswer`]. The block with update `request.last` must be archived.
    pub fn first_answer(&self, request: NotRun) -> Result<Option<(BlockHead, Update)>, QueryError> {
        if request.last < request.first.max(UpdateSeq(1)) {
            return Ok(None);
        }
        let found = answer(self.find_answer(request))?;
        found.map(|(head, first)| Ok((head, self.with_turns(head.id, first)?))).transpose()
    }

    /// Makes an answer whole, from its account's later updates of that block.
    fn with_turns(&self, block: BlockId, first: Update) -> Result<Update, QueryError> {
        if first.held_orders() == 0 {
            return Ok(first);
        }
        let (blocks, times) = (block..block.next(), Millis::ZERO..=Millis(u64::MAX));
        let UpdateHead { account, answer: request, .. } = first.head;
        let filter = Filter { account, topics: None, blocks, times, newest_first: false };
        let (mut joiner, mut whole) = (Joiner::default(), None);
        self.each_update(&filter, |_, update| {
            whole = Some(update).filter(|it| it.cause() == request).and_then(|it| joiner.take(it));
            if whole.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })?;
        whole.ok_or(QueryError::Unavailable)
    }

    fn find_answer(&self, request: NotRun) -> Found<Option<(BlockHead, Update)>> {
        let (mut budget, mut unseen) = (SEARCH_PAGES_MAX, request.last.0);
        // The holes since the account was last seen, and those that had updates which matter.
        let (mut hole, mut doubt) = (None, None);
        for step in self.scan().steps(Key::Stream(Stream::Account(request.account))).rev() {
            let trail = match step? {
                Step::Trail(trail) => trail,
                Step::Gap(why) => {
                    hole = worse(hole, &Some(why));
                    continue;
                }
            };
            if hole.is_some() && trail.last_number()? < unseen {
                doubt = worse(doubt, &hole);
            }
            let first = trail.first_number(0)?;
            let outcome = search(&trail, request, &mut budget)?;
            if matches!(outcome, Search::GaveUp) {
                doubt = worse(doubt, &Some(QueryError::TooOld));
            }
            match outcome {
                Search::Found(answer) => return Ok(Ok(Some(*answer))),
                Search::Earlier | Search::GaveUp if first > request.first.0.max(1) => {}
                _ => return Ok(doubt.map_or(Ok(None), Err)),
            }
            (hole, unseen) = (None, unseen.min(first - 1));
        }
        Ok(Err(worse(doubt, &hole).unwrap_or(QueryError::TooOld)))
    }
}

/// Of two holes, one that may yet be filled decides the answer, since asking again can help.
fn worse(one: Option<QueryError>, other: &Option<QueryError>) -> Option<QueryError> {
    if one == Some(QueryError::Unavailable) { one } else { other.clone().or(one) }
}

pub(crate) fn answer<T>(found: Found<T>) -> Result<T, QueryError> {
    found.unwrap_or_else(|error| {
        if error.kind() == LATE {
            return Err(QueryError::Busy);
        }
        // Otherwise the segment was dropped or rebuilt during the read.
        if error.kind() != io::ErrorKind::NotFound {
            tracing::error!(%error, "cannot read the archive");
        }
        Err(QueryError::Unavailable)
    })
}

/// Ends a look-up that has used up its time. No read of a file gives it.
pub(crate) const LATE: io::ErrorKind = io::ErrorKind::WouldBlock;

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
fn search(trail: &Trail, request: NotRun, budget: &mut u32) -> io::Result<Search> {
    let NotRun { id: wanted, first: UpdateSeq(first), last: UpdateSeq(last), .. } = request;
    let here = trail.first_number(0)?..=trail.last_number()?;
    if last < *here.start() {
        return Ok(Search::Earlier);
    }
    let (mut low, mut high) = (trail.page_of(first)?, trail.page_of(last)? + 1);
    // A resend is mostly of its session's last requests, or of a short session's first.
    let newest = (low..high).rev().take(if here.contains(&last) { EDGE_PAGES } else { 0 });
    let oldest = (low..high).take(if here.contains(&first) { EDGE_PAGES } else { 0 });
    for at in newest.chain(oldest) {
        if let Ok(answer) = look(trail, at, wanted)? {
            return Ok(Search::Found(answer));
        }
    }
    let mut outcome = Search::Earlier;
    let mut neighbours = [None; 2];
    'halving: while low < high {
        let middle = low.midpoint(high);
        for at in middle..high {
            let Some(left) = budget.checked_sub(1) else { return Ok(Search::GaveUp) };
            *budget = left;
            match look(trail, at, wanted)? {
                Ok(answer) => return Ok(Search::Found(answer)),
                Err(Some(Ordering::Less)) => {
                    (low, outcome, neighbours[0]) = (at + 1, Search::Skipped, Some(at));
                    continue 'halving;
                }
                Err(Some(_)) => {
                    neighbours[1] = Some(at);
                    break;
                }
                Err(None) => {}
            }
        }
        high = middle;
    }
    // Within a block the sequence need not rise, as cancels pass held takers.
    for near in neighbours.into_iter().flatten() {
        let block = trail.page(near)?.head.id;
        for step in [-1, 1] {
            let pages = std::iter::successors(Some(near), |at| at.checked_add_signed(step));
            for at in pages.skip(1).take_while(|&at| at < trail.leads.len()) {
                if trail.page(at)?.head.id != block {
                    break;
                }
                if let Ok(answer) = look(trail, at, wanted)? {
                    return Ok(Search::Found(answer));
                }
            }
        }
    }
    Ok(outcome)
}

/// The answer, or else how the first of its session's in a page compares with it.
type Look = Result<Box<(BlockHead, Update)>, Option<Ordering>>;

fn look(trail: &Trail, at: usize, wanted: RequestId) -> io::Result<Look> {
    let (page, mut nearest) = (trail.page(at)?, None);
    for (_, raw) in page.items_of(trail.stream) {
        let (head, _) = codec::decode_prefix::<UpdateHead>(raw).map_err(damaged)?;
        let Some(Answer { id, .. }) = head.answer else { continue };
        if id == wanted {
            return Ok(Ok(Box::new((page.head, codec::decode(raw).map_err(damaged)?))));
        }
        if (id.key, id.session) == (wanted.key, wanted.session) {
            nearest.get_or_insert(id.seq.cmp(&wanted.seq));
        }
    }
    Ok(Err(nearest))
}
