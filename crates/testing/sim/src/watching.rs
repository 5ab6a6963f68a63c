//! Judges what clients watch: each book that one rebuilds, against every other's and against the stream of levels.

use kestrel_types::*;
use std::collections::BTreeMap;

/// A block, told from its namesakes in other histories.
type Moment = (BlockId, Millis);

/// One client's.
#[derive(Default)]
pub(crate) struct Watcher {
    book: OrderBook,
    mark: Option<Ticks>,
    /// The blocks of the last items, of the marks and of the orders.
    last: [BlockId; 2],
}

/// What all clients have had, by block.
#[derive(Default)]
pub(crate) struct Sightings {
    books: BTreeMap<Moment, OrderBook>,
    marks: BTreeMap<Moment, Option<Ticks>>,
    deltas: BTreeMap<Moment, BookLevels>,
}

impl Sightings {
    /// Says what is wrong with a watch's item, if anything is.
    pub fn take(
        &mut self,
        watcher: &mut Watcher,
        head: BlockHead,
        item: &Watched,
    ) -> Result<(), String> {
        let at = (head.id, head.time);
        let last = std::mem::replace(
            &mut watcher.last[usize::from(item.watch() != Watch::Marks)],
            head.id,
        );
        if head.id < last || head.id == last && !item.is_snapshot() {
            return Err(format!("{item:?} of {:?} came after one of {last:?}", head.id));
        }
        let is_alike = match item {
            Watched::Orders(changes) => {
                watcher.book.apply(changes);
                *self.books.entry(at).or_insert_with(|| watcher.book.clone()) == watcher.book
            }
            Watched::Marks(changes) => {
                let first = changes.marks.iter().find(|it| it.market == MarketId(0));
                watcher.mark = first.map(|it| it.mark).or(watcher.mark);
                *self.marks.entry(at).or_insert(watcher.mark) == watcher.mark
            }
            Watched::Ended { why, .. } => {
                return Err(format!("{:?} has ended: {why}", item.watch()));
            }
        };
        match is_alike {
            true => self.compare(at),
            false => Err(format!("two clients differ on {:?} at {at:?}", item.watch())),
        }
    }

    /// The same for an item of the stream of levels.
    pub fn take_delta(&mut self, head: BlockHead, delta: &BookLevels) -> Result<(), String> {
        self.deltas.insert((head.id, head.time), delta.clone());
        self.compare((head.id, head.time))
    }

    fn compare(&self, at: Moment) -> Result<(), String> {
        let (Some(book), Some(delta)) = (self.books.get(&at), self.deltas.get(&at)) else {
            return Ok(());
        };
        let adds_up = |side, it: &Level| {
            book.queue(side, it.price).map(|it| it.lots.0).sum::<u64>() == it.lots.0
        };
        let is_alike = delta.bids.iter().all(|it| adds_up(Side::Buy, it))
            && delta.asks.iter().all(|it| adds_up(Side::Sell, it));
        is_alike.then_some(()).ok_or_else(|| format!("at {at:?}, {book:?} lacks {delta:?}"))
    }
}
