//! One file on its way from one peer. Its first piece tells how large the file and each piece are.

use crate::recorder::PartPiece;
use bytes::Bytes;
use kestrel_checkpoint::Reply;
use kestrel_types::NodeId;
use std::collections::BTreeMap;

pub(super) struct Download {
    pub source: NodeId,
    name: String,
    size: Option<u64>,
    /// Both are guesses until the first piece has come.
    expected_size: u64,
    piece_bytes: u64,
    asked_bytes: u64,
    /// By their offsets.
    pieces: BTreeMap<u64, Bytes>,
    received_bytes: u64,
}

impl Download {
    pub fn new(source: NodeId, expected_size: u64, piece_bytes: u64) -> Self {
        let (name, size, asked_bytes, pieces, received_bytes) = Default::default();
        let piece_bytes = piece_bytes.min(expected_size);
        Self { source, name, size, expected_size, piece_bytes, asked_bytes, pieces, received_bytes }
    }

    pub fn size(&self) -> Option<u64> {
        self.size
    }

    pub fn asked_bytes(&self) -> u64 {
        self.asked_bytes
    }

    /// About how much can be asked for, now or once the first piece is here.
    pub fn unasked_bytes(&self) -> u64 {
        self.size.unwrap_or(self.expected_size) - self.asked_bytes
    }

    /// The second piece waits for the first, which tells the size.
    pub fn has_question(&self) -> bool {
        self.size.map_or(self.asked_bytes == 0, |size| self.asked_bytes < size)
    }

    /// Gives the offset and the length of the next piece.
    pub fn ask(&mut self) -> (u64, u64) {
        let (offset, bytes) = (self.asked_bytes, self.piece_bytes.min(self.unasked_bytes()));
        self.asked_bytes += bytes;
        (offset, bytes)
    }

    /// Takes the answer for an offset, and gives its length. None if it does not fit this file.
    pub fn add(&mut self, offset: u64, piece: PartPiece, size: u64) -> Option<u64> {
        let Reply::Piece { bytes, .. } = piece.reply else { return None };
        let length = bytes.len() as u64;
        if offset == 0 {
            (self.name, self.piece_bytes) = (piece.name.clone(), length);
        }
        if self.size.is_none() {
            self.asked_bytes = offset + length;
        }
        let due = self.size.get_or_insert(size).saturating_sub(offset).min(self.piece_bytes);
        (piece.offset == offset && piece.name == self.name && length == due && length > 0).then(
            || {
                self.pieces.insert(offset, bytes);
                self.received_bytes += length;
                length
            },
        )
    }

    /// Its name and its bytes, once all have come.
    pub fn whole(&self) -> Option<(String, Bytes)> {
        let join = || Vec::from_iter(self.pieces.values().cloned()).concat().into();
        (self.size == Some(self.received_bytes)).then(|| (self.name.clone(), join()))
    }
}
