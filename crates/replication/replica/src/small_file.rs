//! The format of the small files in which a replica keeps what it can do without: a checksum, a
//! version and one value.

use kestrel_types::codec;
use serde::{Serialize, de::DeserializeOwned};
use std::io::{self, ErrorKind};
use xxhash_rust::xxh3::xxh3_64;

const VERSION: u32 = 1;

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    let body = codec::encode(&(VERSION, value));
    [&xxh3_64(&body).to_le_bytes(), &body[..]].concat()
}

/// Gives nothing for a file that is damaged, or of another version.
pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (checksum, body) = bytes.split_first_chunk()?;
    let is_intact = *checksum == xxh3_64(body).to_le_bytes();
    let (version, value): (u32, T) = codec::decode(is_intact.then_some(body)?).ok()?;
    (version == VERSION).then_some(value)
}

pub(crate) fn read<T: DeserializeOwned>(disk: &dyn kestrel_disk::Disk, name: &str) -> Option<T> {
    decode(&disk.read(name).ok()??)
}

/// On a full volume the file stays as it was.
pub(crate) fn write_if_room(
    disk: &dyn kestrel_disk::Disk,
    name: &str,
    value: &impl Serialize,
) -> io::Result<()> {
    match disk.replace_if_room(name, &encode(value)) {
        Err(it) if matches!(it.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) => Ok(()),
        written => written,
    }
}
