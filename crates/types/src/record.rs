//! The replicated state as plain records, which is how it is hashed, saved and sent.
//!
//! The state is a map from keys to values, both bytes. The code that owns a record chooses its
//! encoding; storage sees only bytes. Loading records in key order rebuilds the state, so a
//! record's key must sort after the keys of whatever it refers to.

use crate::codec::{decode_prefix, encode_into};

/// One record's new value, or its deletion.
pub type Change<'a> = (&'a [u8], Option<&'a [u8]>);

/// Changes in strictly rising key order: a piece of a checkpoint, or what one boundary changed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Records {
    bytes: Vec<u8>,
}

impl Records {
    /// Appends a change. Its key must be above every key so far.
    pub fn push(&mut self, key: &[u8], value: Option<&[u8]>) {
        encode_into(&key.len(), &mut self.bytes);
        self.bytes.extend_from_slice(key);
        encode_into(&value.map_or(0, |value| value.len() + 1), &mut self.bytes);
        self.bytes.extend_from_slice(value.unwrap_or_default());
    }

    /// Appends changes whose keys are all above every key so far.
    pub fn append(&mut self, later: &Self) {
        self.bytes.extend_from_slice(&later.bytes);
    }

    /// The changes, in key order.
    pub fn iter(&self) -> impl Iterator<Item = Change<'_>> + Clone {
        let mut rest = &self.bytes[..];
        std::iter::from_fn(move || {
            let ((key, length), tail) = decode_prefix::<(&[u8], usize)>(rest).ok()?;
            let (value, tail) = tail.split_at_checked(length.saturating_sub(1))?;
            rest = tail;
            Some((key, (length > 0).then_some(value)))
        })
    }

    /// The encoded changes.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Wraps bytes that [`Records::bytes`] gave.
    pub fn from_bytes(bytes: Vec<u8>) -> Self {
        Self { bytes }
    }
}

/// Receives the net change of each record between two boundaries, in rising key order.
pub trait ChangeSink {
    /// The record at `key` was `old` and is now `new`. `None` means that it does not exist.
    fn change(&mut self, key: &[u8], old: Option<&[u8]>, new: Option<&[u8]>);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_empty_value_differs_from_a_deletion() {
        let changes: [Change; 3] = [(b"a", Some(b"")), (b"b", None), (b"c", Some(&[7; 300]))];
        let mut records = Records::default();
        changes.iter().for_each(|(key, value)| records.push(key, *value));
        assert_eq!(records.iter().collect::<Vec<_>>(), changes);
    }
}
