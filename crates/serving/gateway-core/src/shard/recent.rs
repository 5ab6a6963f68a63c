//! The last seconds of the feed, so that a mass reconnection costs the archive nothing.
//!
//! Keeping a block is free, since its pieces are shared. It is indexed only once somebody resumes.

use kestrel_types::{codec::*, *};
use std::{cell::OnceCell, collections::VecDeque};

const BLOCKS_MAX: usize = 330;
/// A page ends with the item that takes it past this size.
const PAGE_BYTES: usize = 256 << 10;
/// The work of searching a block, and of passing on an item, where indexing an item is 1.
const SEARCH_WORK: usize = 8;
const ITEM_WORK: usize = 4;

/// An item's stream, its run within the block, and where its length stands in that run.
type Entry = (Stream, u32, u32);

#[derive(Debug, Default)]
struct Block {
    head: BlockHead,
    share: Share,
    /// The updates, trades and book deltas of each piece in turn.
    runs: Vec<Packed<()>>,
    index: OnceCell<Vec<Entry>>,
}

impl Block {
    fn bytes(&self) -> usize {
        self.runs.iter().map(|run| run.bytes().len()).sum()
    }

    fn build_index(&self) -> Vec<Entry> {
        let mut index = Vec::new();
        for (number, run) in (0u32..).zip(&self.runs) {
            let mut rest = &run.bytes()[..];
            while let Ok((item, tail)) = decode_prefix::<&[u8]>(rest) {
                let at = (run.bytes().len() - rest.len()) as u32;
                index.push((place_of((number % 3) as u8, item).expect(FEED).0, number, at));
                rest = tail;
            }
        }
        index.sort_unstable();
        index
    }

    /// A stream's items, in order.
    fn entries(&self, stream: Stream) -> &[Entry] {
        let index = self.index.get_or_init(|| self.build_index());
        let from = index.partition_point(|entry| entry.0 < stream);
        &index[from..from + index[from..].partition_point(|entry| entry.0 == stream)]
    }

    fn item(&self, &(_, run, at): &Entry) -> (u8, &[u8]) {
        let item = decode_prefix(&self.runs[run as usize].bytes()[at as usize..]).expect(FEED).0;
        ((run % 3) as u8, item)
    }

    fn seq(&self, entry: &Entry) -> u64 {
        let (kind, item) = self.item(entry);
        place_of(kind, item).expect(FEED).1
    }
}

pub(super) const FEED: &str = "a block that replicas vouch for is well formed";

/// The stream and number of an encoded item. `kind` is its position in [`StreamItem`].
pub(super) fn place_of(kind: u8, item: &[u8]) -> Result<(Stream, u64), Malformed> {
    let ((owner, seq), _) = decode_prefix::<(u32, u64)>(item)?;
    Ok(match kind {
        0 => (Stream::Account(AccountId(owner)), seq),
        1 => (Stream::Trades(MarketId(owner as u16)), seq),
        _ => (Stream::Book(MarketId(owner as u16)), seq),
    })
}

/// A place among a block's items.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Bookmark {
    run: usize,
    at: usize,
}

pub(super) enum Recalled {
    /// The items after the cursor. Empty if the cursor is the stream's end as of the last close.
    Page(Vec<(BlockHead, StreamItem)>),
    /// Only the archive can tell. The items after this many are at hand, if it is given.
    Unknown(Option<u64>),
    /// The budget ran out. What was done is not lost.
    Later,
}

#[derive(Debug)]
pub(super) struct Recent {
    /// What the feed has now.
    share: Share,
    /// Consecutive closed blocks, up to the last one.
    blocks: VecDeque<Block>,
    bytes: usize,
    open: Block,
}

impl Default for Recent {
    fn default() -> Self {
        Self { share: Share::ALL, blocks: VecDeque::new(), bytes: 0, open: Block::default() }
    }
}

impl Recent {
    /// Returns the old one.
    pub fn set_share(&mut self, share: Share) -> Share {
        std::mem::replace(&mut self.share, share)
    }

    pub fn clear(&mut self) {
        *self = Self { share: self.share, ..Self::default() };
    }

    pub fn add(&mut self, chunk: &Chunk, bytes_max: usize) {
        let runs = [chunk.updates.bytes(), chunk.trades.bytes(), chunk.books.bytes()];
        self.open.runs.extend(runs.map(|bytes| Packed::from_bytes(bytes.clone())));
        let Some(head) = chunk.close else { return };
        self.bytes += self.open.bytes();
        self.blocks.push_back(Block { head, share: self.share, ..std::mem::take(&mut self.open) });
        while self.bytes > bytes_max || self.blocks.len() > BLOCKS_MAX {
            self.bytes -= self.blocks.pop_front().map_or(0, |block| block.bytes());
        }
    }

    pub fn drop_open(&mut self) {
        self.open = Block::default();
    }

    /// A closed block's items from a bookmark on, which moves with them, if the block is kept and has this share.
    pub fn items<'a>(
        &'a self,
        id: BlockId,
        share: Share,
        mark: &'a mut Bookmark,
    ) -> Option<(BlockHead, impl Iterator<Item = (Stream, &'a [u8])>)> {
        let found = self.blocks.binary_search_by_key(&id, |it| it.head.id).ok();
        let block = found.map(|at| &self.blocks[at]).filter(|it| it.share.covers(share))?;
        let items = std::iter::from_fn(move || {
            while mark.at == block.runs.get(mark.run)?.bytes().len() {
                *mark = Bookmark { run: mark.run + 1, at: 0 };
            }
            let run = block.runs[mark.run].bytes();
            let (item, rest) = decode_prefix::<&[u8]>(&run[mark.at..]).expect(FEED);
            mark.at = run.len() - rest.len();
            Some((place_of((mark.run % 3) as u8, item).expect(FEED).0, item))
        });
        Some((block.head, items))
    }

    /// Looks for a stream's items above `cursor`, and takes the work from `budget`.
    pub fn recall(&self, stream: Stream, cursor: u64, budget: &mut usize) -> Recalled {
        let mut missing = None;
        let newest_first = self.blocks.iter().enumerate().rev();
        for (at, block) in newest_first.take_while(|(_, it)| it.share.has(Part::of(stream))) {
            if block.index.get().is_none() {
                if *budget == 0 {
                    return Recalled::Later;
                }
                *budget =
                    budget.saturating_sub(block.index.get_or_init(|| block.build_index()).len());
            }
            *budget = budget.saturating_sub(SEARCH_WORK);
            let entries = block.entries(stream);
            let Some(first) = entries.first().map(|entry| block.seq(entry)) else { continue };
            match cursor.checked_sub(first - 1) {
                None => missing = Some(first - 1 - cursor),
                Some(known) if known > entries.len() as u64 => break,
                Some(known) => {
                    return Recalled::Page(self.page(stream, at, known as usize, budget));
                }
            }
        }
        Recalled::Unknown(missing)
    }

    fn page(
        &self,
        stream: Stream,
        from: usize,
        known: usize,
        budget: &mut usize,
    ) -> Vec<(BlockHead, StreamItem)> {
        let items = self.blocks.range(from..).flat_map(|block| {
            block.entries(stream).iter().map(|entry| (block.head, block.item(entry)))
        });
        let (mut page, mut bytes) = (Vec::new(), 0);
        for (head, (kind, item)) in items.skip(known) {
            let decoded = match kind {
                0 => decode(item).map(StreamItem::Update),
                1 => decode(item).map(StreamItem::Trade),
                _ => decode(item).map(StreamItem::Book),
            };
            page.push((head, decoded.expect(FEED)));
            bytes += item.len();
            if bytes >= PAGE_BYTES {
                break;
            }
        }
        *budget = budget.saturating_sub(page.len() * ITEM_WORK);
        page
    }
}
