//! Flat Parquet tables whose every column may be null, and whose every byte is checksummed.
//!
//! Parquet's own checksums are optional, and this library writes none. So the footer's notes have
//! one for each row group and one for the footer itself, and nothing is parsed before it passes.

mod read;
mod write;

pub use read::{Group, TableFile};
pub use write::{Rows, TableWriter};

const VERSION: &str = "1";
const VERSION_NOTE: &str = "kestrel.version";
const GROUPS_NOTE: &str = "kestrel.group_checksums";
const FOOTER_NOTE: &str = "kestrel.footer_checksum";
const TIMES_NOTE: &str = "kestrel.times";
/// Stands in for the footer's checksum while that is computed.
const BLANK: &str = "0000000000000000";
/// The footer's length, and the magic number.
const TRAILER_BYTES: usize = 8;

/// Bytes that are not what was written.
#[derive(Debug, thiserror::Error)]
#[error("a file of the records is damaged")]
pub struct Damaged;

/// What a column holds.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Type {
    Signed,
    Unsigned,
    /// Milliseconds since 1970, in UTC.
    Time,
    /// A 128-bit number with this many decimal places.
    Decimal(u8),
    /// One of a few texts.
    Word,
    Text,
    Binary,
}

pub struct Column {
    pub name: &'static str,
    pub holds: Type,
}

/// Declares a table: an enum of its columns, which converts to their numbers, and `COLUMNS`.
/// The columns' comments are their text in `docs/reference/columns.md`.
macro_rules! columns {
    ($($(#[$doc:meta])* $variant:ident: $name:literal $holds:expr,)*) => {
        #[derive(Clone, Copy)]
        pub enum Col { $($(#[$doc])* $variant,)* }

        impl From<Col> for usize {
            fn from(column: Col) -> Self {
                column as Self
            }
        }

        pub const COLUMNS: &[$crate::table::Column] =
            &[$($crate::table::Column { name: $name, holds: $holds },)*];
    };
}
pub(crate) use columns;

/// The earliest and the latest time of a file's blocks.
pub type Times = [kestrel_types::Millis; 2];

fn checksum(bytes: &[u8]) -> String {
    format!("{:016x}", xxhash_rust::xxh3::xxh3_64(bytes))
}

/// Where a footer has its checksum. The note's key is followed by a field's tag and a length.
fn footer_checksum_at(footer: &[u8]) -> Option<std::ops::Range<usize>> {
    let key = FOOTER_NOTE.as_bytes();
    let start = footer.windows(key.len()).rposition(|window| window == key)? + key.len() + 2;
    Some(start..start + BLANK.len()).filter(|it| it.end <= footer.len())
}

/// The bytes of the footer that ends `tail`, with its trailer.
fn footer_bytes(tail: &[u8]) -> Option<usize> {
    let [a, b, c, d, ..] = *tail.last_chunk::<TRAILER_BYTES>()?;
    Some(u32::from_le_bytes([a, b, c, d]) as usize + TRAILER_BYTES)
}
