//! The one encoding of messages: `postcard`, alone or as a packed run.

mod quick_read;
mod quick_write;
#[cfg(test)]
mod samples;
mod strands;
mod writer;

pub use quick_write::{encode_event, encode_head, encode_trade, encode_turn};
pub use strands::Strand;

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::marker::PhantomData;

/// Bytes that are not the message that they should be.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Malformed {
    /// They end early, or hold an impossible value.
    #[error("malformed message: {0}")]
    Invalid(#[from] postcard::Error),
    /// They go on after the message.
    #[error("malformed message: {0} bytes after its end")]
    Trailing(usize),
}

/// Appends a value's encoding.
#[inline]
pub fn encode_into<T: Serialize + ?Sized>(value: &T, out: &mut Vec<u8>) {
    value.serialize(writer::Writer(out)).expect("a vector accepts every write");
}

/// Encodes a value.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut out = Vec::new();
    encode_into(value, &mut out);
    out
}

/// Encodes a value that is known to fit.
pub fn encode_within<'a, T: Serialize>(value: &T, buffer: &'a mut [u8]) -> &'a [u8] {
    postcard::to_slice(value, buffer).expect("the value fits")
}

/// Decodes a value from the start of `bytes`, and returns what follows it.
pub fn decode_prefix<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, &'a [u8]), Malformed> {
    Ok(postcard::take_from_bytes(bytes)?)
}

/// Decodes a value that fills `bytes` exactly.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Malformed> {
    match decode_prefix(bytes)? {
        (value, []) => Ok(value),
        (_, rest) => Err(Malformed::Trailing(rest.len())),
    }
}

/// Holds the position of a variant that was deleted. It has no values, so nothing decodes to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reserved {}

/// Encodes a field as a string of JSON, so that its type can gain fields without a new version.
pub(crate) mod as_json {
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

    pub fn serialize<T: Serialize, S: Serializer>(value: &T, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            return value.serialize(to);
        }
        to.serialize_str(&serde_json::to_string(value).map_err(ser::Error::custom)?)
    }

    pub fn deserialize<'de, T: de::DeserializeOwned, D: Deserializer<'de>>(
        from: D,
    ) -> Result<T, D::Error> {
        if from.is_human_readable() {
            return T::deserialize(from);
        }
        serde_json::from_str(&String::deserialize(from)?).map_err(de::Error::custom)
    }
}

/// Encodes a message's last field with no byte at all if it is `None`.
pub(crate) mod if_present {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<T: Serialize, S: Serializer>(
        it: &Option<T>,
        to: S,
    ) -> Result<S::Ok, S::Error> {
        match it {
            Some(value) => value.serialize(to),
            None => to.serialize_unit(),
        }
    }

    pub fn deserialize<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
        from: D,
    ) -> Result<Option<T>, D::Error> {
        Ok(T::deserialize(from).ok())
    }
}

/// A run of encoded `T`s, each behind its length.
///
/// It can be routed, joined and stored without decoding its items.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent, bound = "")]
pub struct Packed<T> {
    bytes: Bytes,
    #[serde(skip)]
    item: PhantomData<fn() -> T>,
}

impl<T> Packed<T> {
    /// Wraps bytes that [`Packed::bytes`] gave.
    pub fn from_bytes(bytes: Bytes) -> Self {
        Self { bytes, item: PhantomData }
    }

    /// The whole run.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Whether it has no items.
    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    /// Each item's encoding. A damaged length ends the run.
    pub fn raw(&self) -> impl Iterator<Item = &[u8]> + Clone {
        let mut rest = &self.bytes[..];
        std::iter::from_fn(move || {
            let (item, tail) = decode_prefix::<&[u8]>(rest).ok()?;
            rest = tail;
            Some(item)
        })
    }
}

impl<T: DeserializeOwned> Packed<T> {
    /// Each item.
    pub fn iter(&self) -> impl Iterator<Item = Result<T, Malformed>> {
        self.raw().map(decode)
    }

    /// Each item, and then an error if a damaged length ended the run early.
    pub fn iter_whole(&self) -> impl Iterator<Item = Result<T, Malformed>> {
        self.read_whole(|item, _| decode(item))
    }

    /// `read` gets an item's bytes, and the same with all that follow.
    #[inline(always)]
    fn read_whole(
        &self,
        read: impl Fn(&[u8], &[u8]) -> Result<T, Malformed>,
    ) -> impl Iterator<Item = Result<T, Malformed>> {
        let mut rest = Some(&self.bytes[..]);
        std::iter::from_fn(move || {
            let all = rest.take().filter(|rest| !rest.is_empty())?;
            Some(decode_prefix::<&[u8]>(all).and_then(|(item, tail)| {
                rest = Some(tail);
                read(item, &all[all.len() - tail.len() - item.len()..])
            }))
        })
    }
}

impl<T> Clone for Packed<T> {
    fn clone(&self) -> Self {
        Self::from_bytes(self.bytes.clone())
    }
}

impl<T> Default for Packed<T> {
    fn default() -> Self {
        Self::from_bytes(Bytes::new())
    }
}

impl<'a, T: Serialize> FromIterator<&'a T> for Packed<T> {
    fn from_iter<I: IntoIterator<Item = &'a T>>(items: I) -> Self {
        let mut packer = Packer::default();
        items.into_iter().for_each(|item| packer.push(item));
        packer.take()
    }
}

/// Builds a [`Packed`] run.
#[derive(Debug)]
pub struct Packer<T> {
    bytes: Vec<u8>,
    item: PhantomData<fn() -> T>,
}

impl<T> Default for Packer<T> {
    fn default() -> Self {
        Self { bytes: Vec::new(), item: PhantomData }
    }
}

impl<T> Packer<T> {
    /// Appends an item.
    pub fn push(&mut self, item: &T)
    where
        T: Serialize,
    {
        self.push_with(|out| encode_into(item, out));
    }

    /// Appends an item whose encoding `write` adds to the buffer.
    #[inline(always)]
    pub fn push_with(&mut self, write: impl FnOnce(&mut Vec<u8>)) {
        // Most items are short, so write after a one-byte length and move the few that are not.
        let at = self.bytes.len();
        self.bytes.push(0);
        write(&mut self.bytes);
        let length = self.bytes.len() - at - 1;
        if length < 0x80 {
            self.bytes[at] = length as u8;
        } else {
            self.widen_length(at, length);
        }
    }

    /// Writes the last item's length where one byte was kept for it.
    #[inline(never)]
    fn widen_length(&mut self, at: usize, length: usize) {
        let (word, bytes) = writer::short_number(length as u64);
        self.bytes.resize(at + bytes + length, 0);
        self.bytes.copy_within(at + 1..at + 1 + length, at + bytes);
        self.bytes[at..at + bytes].copy_from_slice(&word.to_le_bytes()[..bytes]);
    }

    /// Appends an item that is already encoded.
    pub fn push_raw(&mut self, item: &[u8]) {
        encode_into(&item.len(), &mut self.bytes);
        self.bytes.extend_from_slice(item);
    }

    /// Appends a whole run.
    pub fn append(&mut self, run: &Packed<T>) {
        self.append_raw(run.bytes());
    }

    /// Appends the bytes of a run.
    pub fn append_raw(&mut self, run: &[u8]) {
        self.bytes.extend_from_slice(run);
    }

    /// The run so far.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Drops the run, and keeps the room.
    pub fn clear(&mut self) {
        self.bytes.clear();
    }

    /// Makes room for this many more bytes.
    pub fn reserve(&mut self, bytes: usize) {
        self.bytes.reserve(bytes);
    }

    /// The bytes so far.
    pub fn size(&self) -> usize {
        self.bytes.len()
    }

    /// Takes the run, and leaves the packer empty. Runs are kept for long, so the spare room stays here.
    pub fn take(&mut self) -> Packed<T> {
        let run = Bytes::copy_from_slice(&self.bytes);
        self.bytes.clear();
        Packed::from_bytes(run)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_packed_run_gives_back_short_and_long_items() {
        let items: Vec<String> = [0, 126, 127, 128, 70_000].map(|n| "x".repeat(n)).into();
        let run: Packed<String> = decode(&encode(&items.iter().collect::<Packed<_>>())).unwrap();
        assert_eq!(run.iter().collect::<Result<Vec<_>, _>>().unwrap(), items);
    }

    #[test]
    fn bytes_after_a_message_are_an_error() {
        assert_eq!(decode::<u8>(&[1, 2]), Err(Malformed::Trailing(1)));
    }
}
