//! Typed tables over [`crate::record`], for state that changes a record at a time.

use crate::{codec, history::HistoryId, record::ChangeSink, units::*};
use serde::{Serialize, de::DeserializeOwned};

/// A key whose bytes sort as the key itself does.
pub trait Key: Ord + Sized {
    /// Appends the key.
    fn write(&self, out: &mut Vec<u8>);
    /// Takes a key from the start of `bytes`.
    fn read(bytes: &mut &[u8]) -> Option<Self>;
}

macro_rules! big_endian {
    ($($name:ident($inner:ty)),*) => {$(
        impl Key for $name {
            fn write(&self, out: &mut Vec<u8>) {
                out.extend_from_slice(&self.0.to_be_bytes());
            }
            fn read(bytes: &mut &[u8]) -> Option<Self> {
                let (number, rest) = bytes.split_first_chunk()?;
                *bytes = rest;
                Some(Self(<$inner>::from_be_bytes(*number)))
            }
        }
    )*};
}

big_endian!(AccountId(u32), KeyId(u32), SessionId(u64), CallId(u64), HistoryId(u64));
big_endian!(ProposalId(u64));

impl Key for u64 {
    fn write(&self, out: &mut Vec<u8>) {
        CallId(*self).write(out);
    }

    fn read(bytes: &mut &[u8]) -> Option<Self> {
        CallId::read(bytes).map(|it| it.0)
    }
}

impl Key for crate::CodeHash {
    fn write(&self, out: &mut Vec<u8>) {
        out.extend(self.0);
    }

    fn read(bytes: &mut &[u8]) -> Option<Self> {
        bytes.split_off(..32)?.try_into().ok().map(Self)
    }
}

impl Key for () {
    fn write(&self, _: &mut Vec<u8>) {}
    fn read(_: &mut &[u8]) -> Option<Self> {
        Some(())
    }
}

impl<A: Key, B: Key> Key for (A, B) {
    fn write(&self, out: &mut Vec<u8>) {
        self.0.write(out);
        self.1.write(out);
    }
    fn read(bytes: &mut &[u8]) -> Option<Self> {
        Some((A::read(bytes)?, B::read(bytes)?))
    }
}

/// The values of one table: the records whose keys start with [`Row::TABLE`].
pub trait Row: Serialize + DeserializeOwned {
    /// The first byte of each key.
    const TABLE: u8;
    /// The rest of the key.
    type Key: Key;

    /// Decodes a change to this table, or gives `None` if it is malformed.
    fn decode(key: &[u8], value: Option<&[u8]>) -> Option<(Self::Key, Option<Self>)> {
        let mut rest = key.strip_prefix(&[Self::TABLE])?;
        let key = Self::Key::read(&mut rest).filter(|_| rest.is_empty())?;
        Some((key, value.map(codec::decode).transpose().ok()?))
    }
}

/// Changes to one table, in the order in which they happened.
///
/// Noting a change encodes nothing, so that it is cheap on the matching thread.
pub struct Edits<R: Row>(Vec<(R::Key, Option<R>, Option<R>)>);

impl<R: Row> Default for Edits<R> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

/// The edits that create these rows.
impl<R: Row> FromIterator<(R::Key, R)> for Edits<R> {
    fn from_iter<I: IntoIterator<Item = (R::Key, R)>>(rows: I) -> Self {
        Self(rows.into_iter().map(|(key, row)| (key, None, Some(row))).collect())
    }
}

/// Joins the changes to parts of a table.
impl<R: Row> FromIterator<Self> for Edits<R> {
    fn from_iter<I: IntoIterator<Item = Self>>(parts: I) -> Self {
        let mut parts = parts.into_iter();
        let mut all = parts.next().unwrap_or_default();
        parts.for_each(|part| all.0.extend(part.0));
        all
    }
}

impl<R: Row> Edits<R> {
    /// Has room for this many changes.
    pub fn with_capacity(changes: usize) -> Self {
        Self(Vec::with_capacity(changes))
    }

    /// Takes the changes so far, and leaves room for about as many again.
    pub fn take(&mut self) -> Self {
        let next = Self::with_capacity(self.0.len() + self.0.len() / 4);
        std::mem::replace(self, next)
    }

    /// Notes that the row at `key` went from `old` to `new`.
    pub fn note(&mut self, key: R::Key, old: Option<R>, new: Option<R>) {
        self.0.push((key, old, new));
    }

    /// Reports each row's net change, in key order.
    pub fn net(mut self, sink: &mut dyn ChangeSink) {
        fn encode<'a, R: Row>(row: Option<&R>, out: &'a mut Vec<u8>) -> Option<&'a [u8]> {
            out.clear();
            codec::encode_into(row?, out);
            Some(out)
        }
        // The sort is stable, so each run of one key is still oldest first.
        self.0.sort_by(|a, b| a.0.cmp(&b.0));
        let (mut key, mut old, mut new) = (vec![R::TABLE], Vec::new(), Vec::new());
        for run in self.0.chunk_by(|a, b| a.0 == b.0) {
            let old = encode(run[0].1.as_ref(), &mut old);
            let new = encode(run[run.len() - 1].2.as_ref(), &mut new);
            if old != new {
                key.truncate(1);
                run[0].0.write(&mut key);
                sink.change(&key, old, new);
            }
        }
    }
}
