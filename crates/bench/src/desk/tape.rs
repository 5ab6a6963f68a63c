//! One market's recent trades, as one thread's watchers saw them.
//!
//! A thousand watchers of the hot market get twenty million trades a second between them. The
//! checker is shown the first copy of each, and the other copies are only compared with that one.

use kestrel_types::{BlockHead, Trade};
use std::collections::VecDeque;

/// Several seconds of the hot market. A watcher further behind is checked only for gaps.
const TRADES_KEPT: usize = 1 << 17;

#[derive(Debug, PartialEq, Eq)]
pub enum Sighting {
    /// The market's next trade.
    First,
    /// Like the first copy, or outside what is kept.
    Again,
    Different,
}

#[derive(Debug)]
pub struct Tape {
    /// The number under which the checker knows it.
    pub reader: u32,
    last: u64,
    recent: VecDeque<(BlockHead, Trade)>,
}

impl Tape {
    pub fn new(reader: u32, after: u64) -> Self {
        Self { reader, last: after, recent: VecDeque::new() }
    }

    pub fn see(&mut self, head: BlockHead, trade: Trade) -> Sighting {
        if trade.seq.0 == self.last + 1 {
            if self.recent.len() == TRADES_KEPT {
                self.recent.pop_front();
            }
            self.recent.push_back((head, trade));
            self.last += 1;
            return Sighting::First;
        }
        let place = (trade.seq.0 + self.recent.len() as u64).checked_sub(self.last + 1);
        match place.and_then(|place| self.recent.get(place as usize)) {
            Some(first) if *first != (head, trade) => Sighting::Different,
            _ => Sighting::Again,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{Sighting::*, *};
    use kestrel_types::*;

    #[test]
    fn a_copy_that_differs_from_the_first_is_noticed() {
        let mut tape = Tape::new(0, 4);
        let sightings =
            [(5, 1), (6, 2), (5, 1), (6, 2), (5, 2), (6, 1), (7, 1)].map(|(seq, lots)| {
                let (market, price, taker_side) = (MarketId(0), Ticks(9), Side::Buy);
                let trade =
                    Trade { market, seq: TradeSeq(seq), price, lots: Lots(lots), taker_side };
                tape.see(BlockHead::default(), trade)
            });
        assert_eq!(sightings, [First, First, Again, Again, Different, Different, First]);
    }
}
