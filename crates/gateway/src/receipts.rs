//! The venue's latest receipts, for the console.
//!
//! The uplink's thread only keeps references to slow blocks' pieces. Readers do the decoding.

use kestrel_types::{codec::*, *};
use std::collections::VecDeque;

const RECEIPTS_MAX: usize = 32;
/// Enough for that many receipts, unless most pieces have none.
const PIECES_MAX: usize = RECEIPTS_MAX;

#[derive(Clone, Default)]
pub(crate) struct RecentReceipts {
    /// Oldest first.
    pieces: VecDeque<(BlockId, Packed<Update>)>,
    sealed: BlockId,
}

impl RecentReceipts {
    /// Takes a piece of a slow block.
    pub fn add(&mut self, chunk: &Chunk) {
        if !chunk.updates.is_empty() {
            self.pieces.push_back((chunk.block, chunk.updates.clone()));
            self.pieces.drain(..self.pieces.len().saturating_sub(PIECES_MAX));
        }
        self.sealed = chunk.close.map_or(self.sealed, |head| head.id);
    }

    /// Drops the pieces of the block that is not sealed.
    pub fn retract(&mut self) {
        self.pieces.retain(|(block, _)| *block <= self.sealed);
    }

    /// The last receipts of sealed blocks, oldest first.
    pub fn decode(&self) -> Vec<Receipt> {
        let sealed = self.pieces.iter().rev().filter(|(block, _)| *block <= self.sealed);
        let updates =
            sealed.flat_map(|(_, updates)| updates.raw().collect::<Vec<_>>().into_iter().rev());
        let events = updates.flat_map(decode::<Update>).flat_map(|it| it.events.into_iter().rev());
        let receipts = events.filter_map(|event| match event {
            Event::Receipt(receipt) => Some(*receipt),
            _ => None,
        });
        let mut receipts: Vec<_> = receipts.take(RECEIPTS_MAX).collect();
        receipts.reverse();
        receipts
    }
}
