//! The events of a piece of output, and the memory that goes round between matching and encoding.

use crate::digest::Sum;
use kestrel_exchange::{Boxes, claim_appends};
use kestrel_slow_lane::Digest;
use kestrel_types::*;
use parking_lot::Mutex;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

/// Events, and how they make updates.
#[derive(Default)]
pub(crate) struct Piece {
    pub raw: kestrel_exchange::Output,
    /// Each answer holds its account's events among these, and goes before the others. One without a head
    /// stands for its one insert, which is a run of whole updates.
    pub answers: Vec<(Option<UpdateHead>, Range<usize>)>,
    /// Every other event is an update of its own, with the next of these numbers.
    pub numbers: Vec<UpdateSeq>,
    /// Further events of the answers, which are encoded already. None is a fill.
    pub inserts: Vec<Insert>,
    pub bytes: Vec<u8>,
}

/// So many events, which are the next so many bytes.
#[derive(Clone, Copy)]
pub(crate) struct Encoded {
    pub events: u32,
    pub bytes: u32,
}

impl Encoded {
    /// Whether a run of whole updates may grow. The feed is cut into parts only between runs.
    pub fn has_room(self) -> bool {
        self.bytes < 16 << 10
    }
}

pub(crate) struct Insert {
    /// The place of its answer in the piece, and of the event that it comes before in that answer's span.
    answer: u32,
    pub before: u32,
    pub encoded: Encoded,
}

/// Its account's events among these, with the inserts between them.
#[derive(Clone, Copy)]
pub(crate) struct WholeAnswer<'a> {
    pub head: &'a UpdateHead,
    pub events: &'a [(AccountId, Event)],
    pub inserts: &'a [Insert],
    pub bytes: &'a [u8],
}

/// A run of events in the order of their updates.
#[derive(Clone, Copy)]
pub(crate) enum Run<'a> {
    /// Each is an update of its own, but for those of this account.
    Alone(&'a [(AccountId, Event)], Option<AccountId>),
    Answer(WholeAnswer<'a>),
    /// Whole updates, as they are packed.
    Packed(&'a [u8]),
}

impl Piece {
    /// Adds encoded events to the next answer, whose span begins at `start`.
    #[inline(always)]
    pub fn insert(&mut self, start: usize, events: u32, bytes: &[u8]) {
        let (answer, before) = (self.answers.len() as u32, (self.raw.events.len() - start) as u32);
        let encoded = Encoded { events, bytes: bytes.len() as u32 };
        self.inserts.push(Insert { answer, before, encoded });
        self.bytes.extend_from_slice(bytes);
        claim_appends(&self.inserts, 1);
        claim_appends(&self.bytes, bytes.len());
    }

    /// Adds a run of whole updates, as they are packed.
    #[inline(always)]
    pub fn push_packed(&mut self, run: &[u8]) {
        let at = self.raw.events.len();
        match (self.answers.last(), self.inserts.last_mut()) {
            (Some((None, span)), Some(last)) if span.end == at && last.encoded.has_room() => {
                last.encoded.bytes += run.len() as u32;
                self.bytes.extend_from_slice(run);
            }
            _ => {
                self.insert(at, 0, run);
                self.answers.push((None, at..at));
            }
        }
    }

    /// Goes through `events`, which are its own or a slow block's.
    #[inline]
    pub fn each_run<'a>(&'a self, events: &'a [(AccountId, Event)], mut each: impl FnMut(Run<'a>)) {
        let (mut done, mut later_inserts, mut later_bytes) =
            (0, &self.inserts[..], &self.bytes[..]);
        for ((head, span), at) in self.answers.iter().zip(0..) {
            let (inserts, bytes);
            let count = later_inserts.iter().take_while(|it| it.answer == at).count();
            (inserts, later_inserts) = later_inserts.split_at(count);
            let length = inserts.iter().map(|it| it.encoded.bytes as usize).sum();
            (bytes, later_bytes) = later_bytes.split_at(length);
            each(Run::Alone(&events[done..span.start], None));
            if let Some(head) = head {
                each(Run::Answer(WholeAnswer {
                    head,
                    events: &events[span.clone()],
                    inserts,
                    bytes,
                }));
                each(Run::Alone(&events[span.clone()], Some(head.account)));
            } else {
                each(Run::Packed(bytes));
            }
            done = span.end;
        }
        each(Run::Alone(&events[done..], None));
    }

    /// Gives the digest of each fill, in the order of their updates.
    pub fn each_fill(&self, mut each: impl FnMut(Digest)) {
        self.each_run(&self.raw.events, |run| {
            let (events, account, is_own) = match run {
                Run::Alone(events, answered) => (events, answered, false),
                Run::Answer(answer) => (answer.events, Some(answer.head.account), true),
                Run::Packed(_) => return,
            };
            let chosen = events.iter().filter(|it| (Some(it.0) == account) == is_own);
            chosen.filter_map(Digest::of_fill).for_each(&mut each);
        });
    }
}

/// Pieces that their readers are done with. Growing new ones, and a box for each fill, would cost
/// the matching thread more than filling them.
#[derive(Clone, Default)]
pub(crate) struct Spares(Arc<Mutex<(Vec<Piece>, Boxes)>>);

impl Spares {
    const KEPT_MAX: usize = 8;
    /// A piece with room for more events than a crash needs is not kept.
    const EVENTS_MAX: usize = 1 << 17;

    /// Puts an empty piece in place of one that is full, and leaves it all the room for fills.
    pub fn replace(&self, open: &mut Piece) -> Piece {
        let (pieces, boxes) = &mut *self.0.lock();
        let mut full = std::mem::replace(open, pieces.pop().unwrap_or_default());
        open.raw.boxes.take_all(&mut full.raw.boxes);
        open.raw.boxes.take_all(boxes);
        full
    }

    pub fn lend(&self, piece: Piece) -> Arc<Lent> {
        Arc::new(Lent { piece, fills: OnceLock::new(), spares: self.clone() })
    }
}

/// A piece that goes back to the spares when its last reader drops it.
pub(crate) struct Lent {
    pub piece: Piece,
    /// What its fills add to the digest.
    pub fills: OnceLock<Sum>,
    spares: Spares,
}

impl Drop for Lent {
    fn drop(&mut self) {
        let mut piece = std::mem::take(&mut self.piece);
        piece.raw.clear();
        piece.answers.clear();
        piece.numbers.clear();
        piece.inserts.clear();
        piece.bytes.clear();
        let (pieces, boxes) = &mut *self.spares.0.lock();
        boxes.take_all(&mut piece.raw.boxes);
        if pieces.len() < Spares::KEPT_MAX && piece.raw.events.capacity() <= Spares::EVENTS_MAX {
            pieces.push(piece);
        }
    }
}
