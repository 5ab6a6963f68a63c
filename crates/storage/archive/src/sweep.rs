//! Reads whole blocks once, and picks out the items of many streams.
//!
//! Where it stops follows from the items alone, and not from how they are stored.

use crate::ArchiveReader;
use crate::page::{PAGE_BYTES, Page};
use crate::reader::{Found, answer};
use kestrel_types::{codec::Packer, *};
use rustc_hash::FxHashMap;

/// It takes no item after this many bytes of them.
const REPLY_BYTES_MAX: usize = 8 << 20;

struct Gathering {
    stream: Stream,
    /// The numbers that the run's next item may have.
    due: std::ops::RangeInclusive<u64>,
    first: Option<u64>,
    items: Packer<(BlockHead, StreamItem)>,
}

struct Sieve {
    places: FxHashMap<Stream, usize>,
    runs: Vec<Gathering>,
    bytes: usize,
}

impl Sieve {
    fn new(cursors: &[(Stream, u64, u64)]) -> Self {
        let run = |&(stream, lowest, highest): &(Stream, u64, u64)| {
            let due = lowest.saturating_add(1)..=highest.saturating_add(1);
            Gathering { stream, due, first: None, items: Packer::default() }
        };
        let places = cursors.iter().enumerate().map(|(at, it)| (it.0, at)).collect();
        Self { places, runs: cursors.iter().map(run).collect(), bytes: 0 }
    }

    /// Takes a page's items that are due. False if they did not all fit.
    fn sift(&mut self, page: &Page) -> bool {
        let head = codec::encode(&page.head);
        for (stream, number, raw) in page.items() {
            let run = self.places.get(&stream).map(|at| &mut self.runs[*at]);
            let Some(run) = run.filter(|run| run.due.contains(&number)) else { continue };
            if self.bytes >= REPLY_BYTES_MAX {
                return false;
            }
            // Its position in `StreamItem`.
            let kind = match stream {
                Stream::Account(_) => 0,
                Stream::Trades(_) => 1,
                Stream::Book(_) => 2,
            };
            run.items.push_with(|out| {
                [&head, &[kind][..], raw].into_iter().for_each(|it| out.extend_from_slice(it));
            });
            run.first.get_or_insert(number);
            run.due = number + 1..=number + 1;
            self.bytes += head.len() + raw.len();
        }
        true
    }

    fn finish(self, next: BlockId, pages: u32) -> Swept {
        let runs = self.runs.into_iter().filter_map(|mut run| {
            Some(SweptRun { stream: run.stream, first: run.first?, items: run.items.take() })
        });
        Swept { next, pages, runs: runs.collect() }
    }
}

impl ArchiveReader {
    /// Answers [`Query::Sweep`]. It is `TooOld` if a block that it comes to is not here.
    pub fn sweep(&self, sweep: &Sweep) -> Result<Swept, QueryError> {
        answer(self.read_sweep(sweep))
    }

    fn read_sweep(&self, Sweep { from, until, pages, cursors }: &Sweep) -> Found<Swept> {
        let (mut sieve, mut next, mut read) = (Sieve::new(cursors), *from, 0);
        let goes_on = |next, read| next <= *until && read < Sweep::PAGES_MAX.min(*pages);
        while goes_on(next, read) {
            let Some(segment) = self.holder(next) else { return Ok(Err(QueryError::TooOld)) };
            let (pages, began, mut block_bytes) = (segment.pages(&*self.disk)?, next, 0);
            let mut pages = pages.starting_at(next);
            while goes_on(next, read)
                && let Some((page, _)) = pages.next().transpose()?
            {
                if page.head.id != next {
                    continue;
                }
                if !sieve.sift(&page) {
                    return Ok(Ok(sieve.finish(next, read)));
                }
                block_bytes += page.chunk.item_bytes();
                if page.chunk.close.is_some() {
                    read += 1 + (std::mem::take(&mut block_bytes) / PAGE_BYTES) as u32;
                    next = next.next();
                }
            }
            if next == began {
                return Ok(Err(QueryError::TooOld));
            }
        }
        Ok(Ok(sieve.finish(next, read)))
    }
}
