//! The events of a piece of output, and the memory that goes round between matching and encoding.

use crate::{digest::Sum, outbox::Told};
use kestrel_exchange::Boxes;
use kestrel_slow_lane::Digest;
use kestrel_types::*;
use parking_lot::Mutex;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

/// Events, and how they make updates.
#[derive(Default)]
pub(crate) struct Piece {
    pub raw: kestrel_exchange::Output,
    /// Each answer or turn holds its account's events among these, and goes before the others.
    pub answers: Vec<(UpdateHead, Range<usize>)>,
    /// Every other event is an update of its own, with the next of these numbers.
    pub numbers: Vec<UpdateSeq>,
}

/// A run of events in the order of their updates.
#[derive(Clone, Copy)]
pub(crate) enum Run<'a> {
    /// Each is an update of its own, but for those of this account.
    Alone(&'a [Told], Option<AccountId>),
    /// Its account's events among these.
    Answer(&'a UpdateHead, &'a [Told]),
}

impl<'a> Run<'a> {
    /// The events of its updates.
    #[inline(always)]
    pub fn events(self) -> impl Iterator<Item = &'a Told> + Clone {
        let (events, account, is_own) = match self {
            Self::Alone(events, answered) => (events, answered, false),
            Self::Answer(head, events) => (events, Some(head.account), true),
        };
        events.iter().filter(move |it| (Some(it.0) == account) == is_own)
    }
}

impl Piece {
    /// Goes through `events`, which are its own or a slow block's.
    #[inline]
    pub fn each_run<'a>(&'a self, events: &'a [Told], mut each: impl FnMut(Run<'a>)) {
        let mut done = 0;
        for (head, span) in &self.answers {
            each(Run::Alone(&events[done..span.start], None));
            each(Run::Answer(head, &events[span.clone()]));
            each(Run::Alone(&events[span.clone()], Some(head.account)));
            done = span.end;
        }
        each(Run::Alone(&events[done..], None));
    }

    /// Gives the digest of each fill, in the order of their updates.
    pub fn each_fill(&self, mut each: impl FnMut(Digest)) {
        self.each_run(&self.raw.events, |run| {
            run.events().filter_map(Digest::of_fill).for_each(&mut each);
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
        let (pieces, boxes) = &mut *self.spares.0.lock();
        boxes.take_all(&mut piece.raw.boxes);
        if pieces.len() < Spares::KEPT_MAX && piece.raw.events.capacity() <= Spares::EVENTS_MAX {
            pieces.push(piece);
        }
    }
}
