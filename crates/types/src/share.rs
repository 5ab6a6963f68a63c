//! The parts into which a block's output falls, so that a gateway can take only what its clients
//! follow, and still check it against what other replicas vouch for. See `journal/shares.md`.

use crate::{AccountId, BlockDigest, Chunk, Stream, codec};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128};

/// Accounts are dealt to so many parts in turn. Most numbers of gateways divide it.
const ACCOUNT_PARTS: u32 = 120;

/// Some accounts' updates, all trades, all book deltas, or what every gateway needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part(pub usize);

impl Part {
    /// Every market's trades.
    pub const TRADES: Self = Self(ACCOUNT_PARTS as usize);
    /// Every market's book deltas.
    pub const BOOKS: Self = Self(Self::TRADES.0 + 1);
    /// A block's head, and the requests that did not run.
    pub const COMMON: Self = Self(Self::BOOKS.0 + 1);
    /// How many there are.
    pub const COUNT: usize = Self::COMMON.0 + 1;

    /// The one that has a stream.
    pub fn of(stream: Stream) -> Self {
        match stream {
            Stream::Account(account) => Self((account.0 % ACCOUNT_PARTS) as usize),
            Stream::Trades(_) => Self::TRADES,
            Stream::Book(_) => Self::BOOKS,
        }
    }

    /// The one that has an encoded update.
    #[inline]
    pub fn of_update(update: &[u8]) -> Self {
        let account = codec::decode_prefix(update).ok();
        account.map_or(Self::COMMON, |(account, _)| Self::of(Stream::Account(account)))
    }
}

/// Which of so many gateways, counted from 0, an account's clients should prefer.
pub fn home_of(account: AccountId, gateways: usize) -> usize {
    Part::of(Stream::Account(account)).0 % gateways
}

/// A set of parts, which always has [`Part::COMMON`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share(u128);

impl Share {
    /// The whole output.
    pub const ALL: Self = Self((1 << Part::COMMON.0) - 1);

    /// The least that has a stream.
    pub fn of(stream: Stream) -> Self {
        Self(1 << Part::of(stream).0)
    }

    /// Whether it has a part.
    pub fn has(self, part: Part) -> bool {
        part == Part::COMMON || self.0 >> part.0 & 1 == 1
    }

    /// Whether it has all of another's.
    pub fn covers(self, other: Self) -> bool {
        self | other == self
    }
}

impl std::ops::BitOr for Share {
    type Output = Self;
    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

/// A digest of each part of a block, however it was cut into pieces. An empty part's is 0.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartDigests(Vec<u64>);

impl Default for PartDigests {
    fn default() -> Self {
        Self(vec![0; Part::COUNT])
    }
}

impl PartDigests {
    /// Takes the next piece. One that closes its block gives the block's digests.
    pub fn add(&mut self, chunk: &Chunk) -> Option<Self> {
        let mut add = |Part(at), item: &[u8]| self.0[at] = xxh3_64_with_seed(item, self.0[at]);
        chunk.updates.raw().for_each(|update| add(Part::of_update(update), update));
        chunk.trades.raw().for_each(|trade| add(Part::TRADES, trade));
        chunk.books.raw().for_each(|delta| add(Part::BOOKS, delta));
        chunk.not_run.iter().for_each(|request| add(Part::COMMON, &codec::encode(request)));
        add(Part::COMMON, &codec::encode(&(chunk.block, chunk.close?)));
        Some(std::mem::take(self))
    }

    /// The digest of the block as it is when all but a share is left out.
    pub fn of(&self, share: Share) -> BlockDigest {
        let mut bytes = [[0; size_of::<u64>()]; Part::COUNT];
        for (at, (slot, digest)) in bytes.iter_mut().zip(&self.0).enumerate() {
            *slot = (digest * u64::from(share.has(Part(at)))).to_le_bytes();
        }
        BlockDigest(xxh3_128(bytes.as_flattened()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::*;

    fn piece(updates: &[(u32, u64)], closes: bool) -> Chunk {
        let update = |&(account, seq): &(u32, u64)| Update {
            head: UpdateHead { account: AccountId(account), seq: UpdateSeq(seq), answer: None },
            events: [Event::Done].into_iter().collect(),
        };
        let updates = Vec::from_iter(updates.iter().map(update)).iter().collect();
        Chunk { updates, close: closes.then(BlockHead::default), ..Chunk::default() }
    }

    fn digest(pieces: &[Chunk], share: Share) -> BlockDigest {
        let mut digests = PartDigests::default();
        pieces.iter().find_map(|piece| digests.add(piece)).unwrap().of(share)
    }

    #[test]
    fn a_share_matches_its_block_only_with_all_of_its_items_in_order_and_no_other() {
        let block = [piece(&[(1, 1), (2, 1)], false), piece(&[(121, 1), (1, 2)], true)];
        let vouched = digest(&block, Share::of(Stream::Account(AccountId(1))));
        let got = |updates: &[_]| digest(&[piece(updates, true)], Share::ALL);
        assert_eq!(got(&[(1, 1), (121, 1), (1, 2)]), vouched);
        for wrong in [
            &[(1, 1), (1, 2)][..],
            &[(1, 2), (121, 1), (1, 1)],
            &[(1, 1), (2, 1), (121, 1), (1, 2)],
        ] {
            assert_ne!(got(wrong), vouched);
        }
    }

    /// Replicas of two builds vouch for each other during a rolling upgrade.
    #[test]
    fn the_digests_are_the_same_in_every_build() {
        assert_eq!(
            digest(&[piece(&[(1, 1), (300, 2)], true)], Share::ALL),
            BlockDigest(0xcb702bc772b8d057b3427fe3ccd8d15a)
        );
    }
}
