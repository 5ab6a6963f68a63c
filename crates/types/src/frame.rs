//! Messages on a byte stream: a little-endian `u32` length, then that many bytes.

use crate::codec::encode_into;
use serde::Serialize;

/// The size of a frame's length.
pub const HEADER_BYTES: usize = 4;

/// A frame that claims to be longer than its link allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a frame of {bytes} bytes is over the limit of {bytes_max}")]
pub struct FrameTooLong {
    /// What it claims.
    pub bytes: usize,
    /// The limit.
    pub bytes_max: usize,
}

/// Appends a frame that holds `message`.
pub fn put<T: Serialize>(message: &T, out: &mut Vec<u8>) {
    put_with(out, |out| encode_into(message, out));
}

/// Appends a frame whose body `write` adds to the buffer.
pub fn put_with(out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
    let at = out.len();
    out.extend_from_slice(&[0; HEADER_BYTES]);
    write(out);
    let length = u32::try_from(out.len() - at - HEADER_BYTES).expect("frames are under 4 GiB");
    out[at..at + HEADER_BYTES].copy_from_slice(&length.to_le_bytes());
}

/// The body of the first frame in `bytes`, once all of it has arrived.
///
/// The frame takes up [`HEADER_BYTES`] more than its body.
pub fn first(bytes: &[u8], bytes_max: usize) -> Result<Option<&[u8]>, FrameTooLong> {
    let Some((header, rest)) = bytes.split_first_chunk() else { return Ok(None) };
    let length = u32::from_le_bytes(*header) as usize;
    if length > bytes_max {
        return Err(FrameTooLong { bytes: length, bytes_max });
    }
    Ok(rest.get(..length))
}
