//! A page: a few kilobytes of one block, which can be read and checked alone.

use kestrel_disk::File;
use kestrel_types::codec::{self, Packed, Packer};
use kestrel_types::*;
use lz4_flex::block::get_maximum_output_size;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::io;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Reading one account's item costs a page, while compression and the index favour large ones.
pub const PAGE_BYTES: usize = 16 << 10;
const HEADER_BYTES: usize = 12;
/// No byte of LZ4 stands for more than this many.
const LZ4_RATIO_MAX: usize = 255;

#[derive(Serialize, Deserialize)]
pub struct Page {
    pub head: BlockHead,
    /// Has `close` set on the block's last page.
    pub chunk: Chunk,
}

/// Cuts a block's pieces into pages, keeping the order of each kind of item.
pub fn cut(head: BlockHead, block: &[Chunk]) -> Vec<Page> {
    let empty = || Chunk { block: head.id, ..Chunk::default() };
    let mut chunks = Vec::new();
    chunks.extend(runs(block, |c| &c.updates).map(|updates| Chunk { updates, ..empty() }));
    chunks.extend(runs(block, |c| &c.trades).map(|trades| Chunk { trades, ..empty() }));
    chunks.extend(runs(block, |c| &c.books).map(|books| Chunk { books, ..empty() }));
    let not_run = block.iter().flat_map(|chunk| chunk.not_run.iter().copied()).collect();
    let last = Chunk { not_run, close: Some(head), ..chunks.pop().unwrap_or_else(empty) };
    chunks.into_iter().chain([last]).map(|chunk| Page { head, chunk }).collect()
}

fn runs<'a, T: 'a>(
    block: &'a [Chunk],
    part: fn(&Chunk) -> &Packed<T>,
) -> impl Iterator<Item = Packed<T>> {
    let mut items = block.iter().flat_map(move |chunk| part(chunk).raw());
    std::iter::from_fn(move || {
        let mut run = Packer::default();
        while run.size() < PAGE_BYTES
            && let Some(item) = items.next()
        {
            run.push_raw(item);
        }
        (run.size() > 0).then(|| run.take())
    })
}

impl Page {
    /// The stream, number and encoding of each item. Every kind starts with its owner and number.
    pub fn items(&self) -> impl Iterator<Item = (Stream, u64, &[u8])> {
        fn placed<T, Owner: DeserializeOwned>(
            run: &Packed<T>,
            stream: fn(Owner) -> Stream,
        ) -> impl Iterator<Item = (Stream, u64, &[u8])> {
            run.raw().filter_map(move |raw| {
                let ((owner, number), _) = codec::decode_prefix(raw).ok()?;
                Some((stream(owner), number, raw))
            })
        }
        placed(&self.chunk.updates, Stream::Account)
            .chain(placed(&self.chunk.trades, Stream::Trades))
            .chain(placed(&self.chunk.books, Stream::Book))
    }
}

/// Appends a compressed, checksummed frame. `place` says where it belongs, so that a frame
/// written to the wrong place fails its check.
pub fn put_frame<T: Serialize>(value: &T, place: u64, out: &mut Vec<u8>) {
    put_body(&body(value, false), place, out);
}

/// What a frame holds. It may have a mark that releases which know of none can read past: the size before the
/// compressed bytes, which need only be enough, is one more than they take.
pub fn body<T: Serialize>(value: &T, is_marked: bool) -> Vec<u8> {
    let plain = codec::encode(value);
    let mut body = lz4_flex::block::compress_prepend_size(&plain);
    body[..4].copy_from_slice(&(plain.len() as u32 + u32::from(is_marked)).to_le_bytes());
    body
}

/// Appends the frame of a [`body`].
pub fn put_body(body: &[u8], place: u64, out: &mut Vec<u8>) {
    out.extend_from_slice(&(body.len() as u32).to_le_bytes());
    out.extend_from_slice(&xxh3_64_with_seed(body, place).to_le_bytes());
    out.extend_from_slice(body);
}

/// Reads the frame at `offset`, which must end by `limit`, and gives the offset after it.
pub fn read_frame<T: DeserializeOwned>(
    file: &dyn File,
    place: u64,
    offset: u64,
    limit: u64,
) -> io::Result<(T, u64)> {
    let mut header = [0; HEADER_BYTES];
    file.read_at(offset, &mut header)?;
    let [a, b, c, d, ..] = header;
    let length = u32::from_le_bytes([a, b, c, d]);
    let start = offset + HEADER_BYTES as u64;
    let end = start + u64::from(length);
    if end > limit {
        return Err(damaged("a frame runs past the end of its file"));
    }
    let mut frame = header.to_vec();
    frame.resize(HEADER_BYTES + length as usize, 0);
    file.read_at(start, &mut frame[HEADER_BYTES..])?;
    let (value, _) =
        parse_frame(&frame, place).ok_or_else(|| damaged("a frame fails its check"))?;
    Ok((value, end))
}

/// The frame at the start of `bytes` and its size, if it is intact.
pub fn parse_frame<T: DeserializeOwned>(bytes: &[u8], place: u64) -> Option<(T, usize)> {
    parse_marked(bytes, place).map(|(value, size, _)| (value, size))
}

/// The same, and whether it is [marked](body).
pub fn parse_marked<T: DeserializeOwned>(bytes: &[u8], place: u64) -> Option<(T, usize, bool)> {
    let (length, checksum, rest) = split_frame(bytes)?;
    let body = rest.get(..length)?;
    // A search for the next frame tries every offset, and most should fail before the checksum.
    let (plain, _) = lz4_flex::block::uncompressed_size(body).ok()?;
    let fits = plain <= length * LZ4_RATIO_MAX && length <= 4 + get_maximum_output_size(plain);
    if !fits || xxh3_64_with_seed(body, place) != checksum {
        return None;
    }
    let encoded = lz4_flex::block::decompress_size_prepended(body).ok()?;
    Some((codec::decode(&encoded).ok()?, HEADER_BYTES + length, encoded.len() < plain))
}

/// How many frames some damaged bytes were, if their lengths or their checksums still say so.
pub fn count_frames(bytes: &[u8], place: impl Fn(usize) -> u64) -> Option<usize> {
    let (mut at, mut count) = (0, 0);
    while at < bytes.len() {
        let (length, checksum, rest) = split_frame(&bytes[at..])?;
        // If the damage is in the length, the checksum holds at the true one.
        let mut guesses = (0..u32::BITS).map(|bit| length ^ 1 << bit).chain([rest.len()]);
        let holds = |body| checksum == xxh3_64_with_seed(body, place(at));
        let length = guesses.find(|guess| rest.get(..*guess).is_some_and(holds)).unwrap_or(length);
        (at, count) = (at + HEADER_BYTES + rest.get(..length)?.len(), count + 1);
        if length == 0 {
            return None;
        }
    }
    Some(count)
}

fn split_frame(bytes: &[u8]) -> Option<(usize, u64, &[u8])> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    Some((u32::from_le_bytes(*length) as usize, u64::from_le_bytes(*checksum), rest))
}

pub fn damaged(cause: impl std::fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("damaged archive: {cause}"))
}

/// Whether an error is about the bytes, and not about the disk.
pub fn is_damage(error: &io::Error) -> bool {
    use io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
    matches!(error.kind(), InvalidData | UnexpectedEof | NotFound)
}
