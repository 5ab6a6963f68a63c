//! Reads some rows of a file, and fetches only its footer and their row groups.

use super::*;
use crate::Store;
use anyhow::{Context, Result, bail, ensure};
use bytes::{Buf, Bytes};
use object_store::GetRange;
use parquet::basic::Encoding;
use parquet::column::page::{Page, PageReader};
use parquet::column::reader::{get_column_reader, get_typed_column_reader};
use parquet::data_type::{ByteArrayType, DataType, FixedLenByteArrayType, Int64Type};
use parquet::errors::ParquetError;
use parquet::file::metadata::{ParquetMetaData, ParquetMetaDataReader, RowGroupMetaData};
use parquet::file::reader::{ChunkReader, Length};
use parquet::file::{serialized_reader::SerializedPageReader, statistics::Statistics};
use std::{cell::OnceCell, ops::Range, sync::Arc};

/// The first read of a file takes this much of its end, which is all of a quiet part.
const TAIL_BYTES: u64 = 128 << 10;
const MAGIC: &[u8] = b"PAR1";

/// Some of a file's bytes.
struct Piece {
    start: u64,
    bytes: Bytes,
}

impl Length for Piece {
    fn len(&self) -> u64 {
        self.start + self.bytes.len() as u64
    }
}

impl ChunkReader for Piece {
    type T = bytes::buf::Reader<Bytes>;

    fn get_read(&self, start: u64) -> Result<Self::T, ParquetError> {
        self.get_bytes(start, self.len().saturating_sub(start) as usize).map(Buf::reader)
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes, ParquetError> {
        let outside = || ParquetError::EOF("a read before its row group".into());
        self.bytes.get_bytes(start.checked_sub(self.start).ok_or_else(outside)?, length)
    }
}

pub struct TableFile<'a> {
    /// Where to get what `tail` lacks.
    origin: Option<(&'a Store, String)>,
    tail: Piece,
    metadata: ParquetMetaData,
}

impl<'a> TableFile<'a> {
    pub fn open(store: &'a Store, name: String) -> Result<Self> {
        let (mut bytes, size) = store.read(&name, GetRange::Suffix(TAIL_BYTES))?;
        let needed = footer_bytes(&bytes).ok_or(Damaged)?;
        if needed > bytes.len() && needed as u64 <= size {
            bytes = store.read(&name, GetRange::Suffix(needed as u64))?.0;
        }
        Self::parse(Some((store, name)), Piece { start: size - bytes.len() as u64, bytes })
    }

    pub fn of_bytes(bytes: Bytes) -> Result<Self> {
        Self::parse(None, Piece { start: 0, bytes })
    }

    fn parse(origin: Option<(&'a Store, String)>, tail: Piece) -> Result<Self> {
        let start = footer_bytes(&tail.bytes).and_then(|bytes| tail.bytes.len().checked_sub(bytes));
        let mut footer = tail.bytes[start.ok_or(Damaged)?..].to_vec();
        let at = footer_checksum_at(&footer).ok_or(Damaged)?;
        let stated: Vec<u8> = footer.splice(at, BLANK.bytes()).collect();
        ensure!(stated == checksum(&footer).as_bytes(), Damaged);
        let metadata =
            ParquetMetaDataReader::decode_metadata(&footer[..footer.len() - TRAILER_BYTES])?;
        let this = Self { origin, tail, metadata };
        let version = this.note(VERSION_NOTE)?;
        ensure!(
            version == VERSION,
            "a file of the records has version {version}; run a newer build"
        );
        Ok(this)
    }

    fn note(&self, key: &str) -> Result<&str> {
        let mut notes = self.metadata.file_metadata().key_value_metadata().into_iter().flatten();
        let value = notes.find(|note| note.key == key).and_then(|note| note.value.as_deref());
        value.with_context(|| format!("a file of the records lacks {key}"))
    }

    pub fn times(&self) -> Result<Times> {
        let (earliest, latest) = self.note(TIMES_NOTE)?.split_once(' ').ok_or(Damaged)?;
        Ok([earliest.parse()?, latest.parse()?])
    }

    pub fn column_count(&self) -> usize {
        self.metadata.file_metadata().schema_descr().num_columns()
    }

    pub fn groups(&self) -> Range<usize> {
        0..self.metadata.num_row_groups()
    }

    /// The lowest and the highest value of a column of small numbers, if a group has any.
    pub fn bounds(&self, group: usize, column: impl Into<usize>) -> Option<[i64; 2]> {
        match self.metadata.row_group(group).columns().get(column.into())?.statistics()? {
            Statistics::Int64(it) => Some([*it.min_opt()?, *it.max_opt()?]),
            _ => None,
        }
    }

    /// The groups that may have this number in a column.
    pub fn groups_with(
        &self,
        column: impl Into<usize>,
        number: i64,
    ) -> impl Iterator<Item = usize> {
        let (column, has_it) =
            (column.into(), move |[low, high]: [i64; 2]| (low..=high).contains(&number));
        self.groups().filter(move |at| self.bounds(*at, column).is_some_and(has_it))
    }

    fn fetch(&self, range: Range<u64>) -> Result<Bytes> {
        match &self.origin {
            Some((store, name)) if range.start < self.tail.start => {
                Ok(store.read(name, range.into())?.0)
            }
            _ => {
                let bytes = self.tail.get_bytes(range.start, (range.end - range.start) as usize);
                Ok(bytes.map_err(|_| Damaged)?)
            }
        }
    }

    pub fn group(&self, at: usize) -> Result<Group<'_>> {
        let metadata = self.metadata.row_group(at);
        let start = metadata.column(0).byte_range().0;
        let bytes = self.fetch(start..start + metadata.compressed_size() as u64)?;
        ensure!(self.note(GROUPS_NOTE)?.split(' ').nth(at) == Some(&checksum(&bytes)), Damaged);
        let (piece, rows) = (Arc::new(Piece { start, bytes }), 0..metadata.num_rows() as usize);
        Ok(Group::new(metadata, piece, rows))
    }

    pub fn each_row(&self, mut each: impl FnMut(&Group, usize) -> Result<()>) -> Result<()> {
        self.groups().try_for_each(|at| {
            let group = self.group(at)?;
            group.rows().try_for_each(|row| each(&group, row))
        })
    }

    /// Checks every byte, and returns how many there are.
    pub fn verify(&self) -> Result<u64> {
        ensure!(self.fetch(0..MAGIC.len() as u64)? == MAGIC, Damaged);
        self.groups().try_for_each(|at| self.group(at).map(drop))?;
        Ok(self.tail.len())
    }
}

enum Values {
    /// The file is older than the column.
    Absent,
    Numbers(Vec<Option<i64>>),
    Bytes(Vec<Option<Bytes>>),
}

/// A run of one group's rows, numbered from 0. A column is decoded when it is first asked for. One of
/// another type counts as damage: an intact file may have been copied over another table's.
pub struct Group<'a> {
    metadata: &'a RowGroupMetaData,
    piece: Arc<Piece>,
    rows: Range<usize>,
    columns: Vec<OnceCell<Values>>,
}

impl<'a> Group<'a> {
    fn new(metadata: &'a RowGroupMetaData, piece: Arc<Piece>, rows: Range<usize>) -> Self {
        let columns = metadata.columns().iter().map(|_| OnceCell::new()).collect();
        Self { metadata, piece, rows, columns }
    }

    pub fn rows(&self) -> Range<usize> {
        0..self.rows.len()
    }

    /// Its rows from the first to the last that has this number in a column.
    pub fn with(&self, column: impl Into<usize>, number: i64) -> Result<Self> {
        let Values::Numbers(all) = self.values(column.into())? else { bail!(Damaged) };
        let first = all.iter().position(|it| *it == Some(number)).unwrap_or(0);
        let end = all.iter().rposition(|it| *it == Some(number)).map_or(0, |last| last + 1);
        let rows = self.rows.start + first..self.rows.start + end;
        Ok(Self::new(self.metadata, self.piece.clone(), rows))
    }

    pub fn number(&self, column: impl Into<usize>, row: usize) -> Result<Option<i64>> {
        match self.values(column.into())? {
            Values::Absent => Ok(None),
            Values::Numbers(all) => Ok(all[row]),
            Values::Bytes(_) => bail!(Damaged),
        }
    }

    pub fn bytes(&self, column: impl Into<usize>, row: usize) -> Result<Option<&Bytes>> {
        match self.values(column.into())? {
            Values::Absent => Ok(None),
            Values::Bytes(all) => Ok(all[row].as_ref()),
            Values::Numbers(_) => bail!(Damaged),
        }
    }

    /// Whether a column of words may have one that passes a test. It goes by the dictionary, and decodes no row.
    pub fn may_have(&self, column: impl Into<usize>, test: impl Fn(&[u8]) -> bool) -> Result<bool> {
        let Some(chunk) = self.metadata.columns().get(column.into()) else { return Ok(true) };
        // The writer gives a dictionary up once that is large, and it then lacks the later words.
        let encodings = chunk.page_encoding_stats_mask();
        if !encodings.is_some_and(|it| it.is_only(Encoding::RLE_DICTIONARY)) {
            return Ok(true);
        }
        let count = self.metadata.num_rows() as usize;
        let mut pages = SerializedPageReader::new(self.piece.clone(), chunk, count, None)?;
        let Some(Page::DictionaryPage { buf, .. }) = pages.get_next_page()? else {
            return Ok(true);
        };
        let mut left = &buf[..];
        while let Some((length, rest)) = left.split_first_chunk() {
            let word;
            (word, left) =
                rest.split_at_checked(u32::from_le_bytes(*length) as usize).ok_or(Damaged)?;
            if test(word) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn values(&self, column: usize) -> Result<&Values> {
        use parquet::basic::Type::{BYTE_ARRAY, INT64};
        let Some(cell) = self.columns.get(column) else { return Ok(&Values::Absent) };
        if let Some(values) = cell.get() {
            return Ok(values);
        }
        let values = match self.metadata.column(column).column_type() {
            INT64 => Values::Numbers(self.decode::<Int64Type, _>(column, |it| it)?),
            BYTE_ARRAY => {
                Values::Bytes(self.decode::<ByteArrayType, _>(column, Bytes::from_owner)?)
            }
            _ => Values::Bytes(self.decode::<FixedLenByteArrayType, _>(column, Bytes::from_owner)?),
        };
        Ok(cell.get_or_init(|| values))
    }

    fn decode<T: DataType, V>(&self, column: usize, into: fn(T::T) -> V) -> Result<Vec<Option<V>>> {
        let (chunk, count) = (self.metadata.column(column), self.metadata.num_rows() as usize);
        let pages = SerializedPageReader::new(self.piece.clone(), chunk, count, None)?;
        let reader = get_column_reader(chunk.column_descr_ptr(), Box::new(pages));
        let (mut reader, mut levels, mut values) =
            (get_typed_column_reader::<T>(reader), Vec::new(), Vec::new());
        reader.skip_records(self.rows.start)?;
        reader.read_records(self.rows.len(), Some(&mut levels), None, &mut values)?;
        ensure!(levels.len() == self.rows.len(), Damaged);
        let mut values = values.into_iter().map(into);
        Ok(levels.iter().map(|level| if *level == 1 { values.next() } else { None }).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_word_is_found_that_came_after_the_writer_gave_its_dictionary_up() {
        let word = |number: usize| format!("{number:0100}");
        for (count, has_whole_dictionary) in [(10, true), (20_000, false)] {
            let mut writer =
                TableWriter::new(&[Column { name: "word", holds: Type::Word }]).unwrap();
            (0..count).for_each(|it| writer.add_row(|row| row.text(0_usize, word(it))).unwrap());
            let file = TableFile::of_bytes(writer.finish(Times::default()).unwrap()).unwrap();
            let group = file.group(0).unwrap();
            let may_have = |it| group.may_have(0_usize, |own| own == word(it).as_bytes()).unwrap();
            assert_eq!([count - 1, count].map(may_have), [true, !has_whole_dictionary]);
        }
    }
}
