//! A short stand-in for a block's output, by which replicas vouch for it.

use crate::{Chunk, codec};
use serde::{Deserialize, Serialize};
use std::fmt;
use xxhash_rust::xxh3::{Xxh3Default, xxh3_128};

/// The digest of a block's whole output, however it was cut into pieces.
///
/// Builds that share a link version must compute the same one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BlockDigest(pub u128);

impl BlockDigest {
    /// The digest of a block's pieces, or `None` if they do not close it.
    pub fn of(block: &[Chunk]) -> Option<Self> {
        let mut digester = Digester::default();
        block.iter().find_map(|chunk| digester.add(chunk))
    }

    /// The digest of these blocks, followed by those of `next`.
    pub fn then(self, next: Self) -> Self {
        Self(xxh3_128(&codec::encode(&(self, next))))
    }
}

/// Digests one block after another, as their pieces come.
#[derive(Default)]
pub struct Digester {
    /// Each kind of item keeps its order across pieces, but the kinds interleave freely.
    kinds: Box<[Xxh3Default; 4]>,
}

impl Digester {
    /// Takes the next piece. One that closes its block gives the block's digest.
    pub fn add(&mut self, chunk: &Chunk) -> Option<BlockDigest> {
        let Chunk { block, updates, trades, books, not_run, close } = chunk;
        let [of_updates, of_trades, of_books, of_not_run] = &mut *self.kinds;
        of_updates.update(updates.bytes());
        of_trades.update(trades.bytes());
        of_books.update(books.bytes());
        not_run.iter().for_each(|request| of_not_run.update(&codec::encode(request)));
        let head = (*close)?;
        let kinds = std::mem::take(&mut *self.kinds).map(|kind| kind.digest128());
        Some(BlockDigest(xxh3_128(&codec::encode(&(block, head, kinds)))))
    }
}

impl fmt::Debug for Digester {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.debug_struct("Digester").finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{codec::Packed, *};

    fn run<T>(bytes: &'static [u8]) -> Packed<T> {
        Packed::from_bytes(bytes.into())
    }

    fn whole() -> Chunk {
        let id = RequestId { key: KeyId(1), session: SessionId(2), seq: 3 };
        let not_run = NotRun { account: AccountId(4), id, first: UpdateSeq(5), last: UpdateSeq(6) };
        Chunk {
            updates: run(b"\x01a\x01b"),
            trades: run(b"\x01c"),
            books: run(b"\x01d"),
            not_run: vec![not_run; 2],
            close: Some(BlockHead::default()),
            ..Chunk::default()
        }
    }

    #[test]
    fn a_digest_does_not_depend_on_the_pieces() {
        let not_run = whole().not_run[..1].to_vec();
        let first =
            Chunk { updates: run(b"\x01a"), not_run: not_run.clone(), close: None, ..whole() };
        let last =
            Chunk { updates: run(b"\x01b"), not_run, close: whole().close, ..Chunk::default() };
        assert_eq!(BlockDigest::of(std::slice::from_ref(&first)), None);
        assert_eq!(BlockDigest::of(&[first, Chunk::default(), last]), BlockDigest::of(&[whole()]));
    }

    #[test]
    fn a_digest_covers_every_part_of_a_block() {
        let others = [
            Chunk { block: BlockId::FIRST, ..whole() },
            Chunk { updates: run(b"\x01b\x01a"), ..whole() },
            Chunk { trades: run(b""), books: run(b"\x01c\x01d"), ..whole() },
            Chunk { books: run(b"\x01e"), ..whole() },
            Chunk { not_run: Vec::new(), ..whole() },
            Chunk { close: Some(BlockHead { count: 1, ..BlockHead::default() }), ..whole() },
        ];
        for other in others {
            assert_ne!(BlockDigest::of(&[other]), BlockDigest::of(&[whole()]));
        }
    }

    /// Replicas of two builds vouch for each other during a rolling upgrade.
    #[test]
    fn a_digest_is_the_same_in_every_build() {
        assert_eq!(
            BlockDigest::of(&[whole()]),
            Some(BlockDigest(0x4b97642d1c77fb58caecec5b2c86667e))
        );
    }
}
