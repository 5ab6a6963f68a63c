//! Which pages of a segment mention a stream.
//!
//! Streams are spread over buckets, each an append-only list of (owner, page). Writing is then a
//! few bytes to the end of a buffer, and a look-up reads one bucket of the many.

use kestrel_types::{Stream, codec};
use serde::{Deserialize, Serialize};

const ACCOUNT_BUCKETS: u32 = 256;
const MARKET_BUCKETS: u32 = 16;
pub const BUCKETS: usize = (ACCOUNT_BUCKETS + 2 * MARKET_BUCKETS) as usize;

/// A stream's bucket, and its name within that bucket.
pub fn locate(stream: Stream) -> (usize, u32) {
    let (base, buckets, owner) = match stream {
        Stream::Account(account) => (0, ACCOUNT_BUCKETS, account.0),
        Stream::Trades(market) => (ACCOUNT_BUCKETS, MARKET_BUCKETS, market.0.into()),
        Stream::Book(market) => (ACCOUNT_BUCKETS + MARKET_BUCKETS, MARKET_BUCKETS, market.0.into()),
    };
    ((base + owner % buckets) as usize, owner / buckets)
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Bucket {
    /// Pairs of a name and the distance from the page of the pair before.
    entries: Vec<u8>,
    #[serde(skip)]
    last: (u32, u64),
}

impl Bucket {
    /// Notes that the page at `offset` mentions `name`. Offsets are above 0 and never fall.
    pub fn note(&mut self, name: u32, offset: u64) {
        if self.last != (name, offset) {
            codec::encode_into(&(name, offset - self.last.1), &mut self.entries);
            self.last = (name, offset);
        }
    }

    /// The offsets of the pages that mention `name`, rising.
    pub fn pages(&self, name: u32) -> Vec<u64> {
        let (mut rest, mut offset, mut pages) = (&self.entries[..], 0, Vec::new());
        while let Ok(((entry, step), tail)) = codec::decode_prefix::<(u32, u64)>(rest) {
            (rest, offset) = (tail, offset + step);
            if entry == name && pages.last() != Some(&offset) {
                pages.push(offset);
            }
        }
        pages
    }
}
