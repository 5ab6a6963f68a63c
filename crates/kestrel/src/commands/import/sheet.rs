//! A table as a spreadsheet saves it.

use super::mangled;
use super::number::{DecimalMark, plain};
use anyhow::{Context, Result, anyhow, bail, ensure};
use std::{collections::BTreeMap, io::Read, path::PathBuf};

const BYTES_MAX: u64 = 256 << 20;
/// Titles and empty rows may stand above the header.
const HEADER_WITHIN: usize = 50;

#[derive(clap::Args)]
pub struct SheetArgs {
    /// A CSV file, with commas, semicolons or tabs, and a row that names its columns
    file: PathBuf,
    /// A column to pass over, such as a customer's name. May be repeated
    #[arg(long, value_name = "COLUMN")]
    ignore: Vec<String>,
    /// How to read a number such as 1,234, which is refused if that is not clear
    #[arg(long, ignore_case = true)]
    decimal_mark: Option<DecimalMark>,
}

/// The columns that a kind of file has.
pub struct Columns {
    pub required: &'static [&'static str],
    pub optional: &'static [&'static str],
    /// Those of them that hold no number.
    pub texts: &'static [&'static str],
}

/// The cells of a row that are not empty, by column.
#[derive(Debug, PartialEq)]
pub struct Row {
    cells: BTreeMap<&'static str, String>,
    mark: Option<DecimalMark>,
}

impl Row {
    pub fn text(&self, column: &str) -> Result<&str> {
        Ok(self.cells.get(column).with_context(|| format!("`{column}` is empty"))?)
    }

    /// Text that names something for good, and so must be as it was typed.
    pub fn name(&self, column: &str) -> Result<&str> {
        let text = self.text(column)?;
        mangled::check_name(text).map(|()| text)
    }

    /// A number that may be left out. `parse` gets it in the form 1234.5.
    pub fn optional<T>(
        &self,
        column: &str,
        parse: impl FnOnce(&str) -> Result<T>,
    ) -> Result<Option<T>> {
        self.cells.contains_key(column).then(|| self.number(column, parse)).transpose()
    }

    pub fn number<T>(&self, column: &str, parse: impl FnOnce(&str) -> Result<T>) -> Result<T> {
        self.scaled(column, self.text(column)?, 0, parse)
    }

    /// A fraction, which may be written as a percentage.
    pub fn rate<T>(
        &self,
        column: &str,
        parse: impl FnOnce(&str) -> Result<T>,
    ) -> Result<Option<T>> {
        match self.cells.get(column).and_then(|it| it.strip_suffix('%')) {
            Some(percent) => self.scaled(column, percent.trim(), 2, parse).map(Some),
            None => self.optional(column, parse),
        }
    }

    fn scaled<T>(
        &self,
        column: &str,
        text: &str,
        places: usize,
        parse: impl FnOnce(&str) -> Result<T>,
    ) -> Result<T> {
        let number = plain(text, places, self.mark);
        number.and_then(|it| parse(&it)).with_context(|| format!("in `{column}`"))
    }
}

/// A row, or what is wrong with it, with the number of its line.
pub type Numbered<T> = (u64, Result<T>);

impl SheetArgs {
    /// Every row below the header that has anything in it.
    pub fn read(&self, columns: &Columns) -> Result<Vec<Numbered<Row>>> {
        let read = || {
            let mut bytes = Vec::new();
            std::fs::File::open(&self.file)?.take(BYTES_MAX + 1).read_to_end(&mut bytes)?;
            ensure!(bytes.len() as u64 <= BYTES_MAX, "it is over {} MiB", BYTES_MAX >> 20);
            self.parse(&encoding_rs::UTF_8.decode(&bytes).0, columns)
        };
        read().with_context(|| format!("cannot read {}", self.file.display()))
    }

    fn parse(&self, text: &str, columns: &Columns) -> Result<Vec<Numbered<Row>>> {
        let text = text.replace("\r\n", "\n").replace('\r', "\n");
        for delimiter in *b",;\t" {
            let has = |cells: &[String], column: &str| cells.iter().any(|it| name(it) == column);
            let is_header = |cells: &[String]| columns.required.iter().all(|it| has(cells, it));
            let header = records(&text, delimiter).take(HEADER_WITHIN).find(|it| is_header(&it.1));
            let Some((header_line, titles)) = header else { continue };
            let layout = self.layout(&titles, columns)?;
            let is_number = |column: &str| !columns.texts.contains(&column);
            let has_number = layout.iter().map(|it| it.is_some_and(is_number)).collect();
            let header = Header { titles, layout, has_number, delimiter };
            let mut rows = Vec::new();
            for (line, cells) in records(&text, delimiter) {
                if line < header_line && header.is_filled_by(&cells, columns.required) {
                    let why = anyhow!("it stands above the header, which is on line {header_line}");
                    rows.push((line, Err(why)));
                } else if line > header_line && cells.iter().any(|it| !it.is_empty()) {
                    rows.push((line, header.row(cells, self.decimal_mark)));
                }
            }
            return Ok(rows);
        }
        mangled::check_encoding(text.lines().next().unwrap_or_default())
            .context("it must be CSV")?;
        bail!("it must be CSV, with a row that names the columns {}", columns.required.join(", "))
    }

    /// The column at each place of the header, unless it is passed over.
    fn layout(&self, header: &[String], columns: &Columns) -> Result<Vec<Option<&'static str>>> {
        let (known, mut layout) = ([columns.required, columns.optional].concat(), Vec::new());
        for title in header {
            let is_ignored =
                title.is_empty() || self.ignore.iter().any(|it| name(it) == name(title));
            let column = known.iter().copied().find(|it| *it == name(title) && !is_ignored);
            if !is_ignored {
                mangled::check_encoding(title)?;
            }
            ensure!(
                column.is_some() || is_ignored,
                "the column `{}` is not one of {}; `--ignore` passes over it",
                title.escape_debug(),
                known.join(", ")
            );
            ensure!(column.is_none() || !layout.contains(&column), "it has two columns `{title}`");
            layout.push(column);
        }
        Ok(layout)
    }
}

/// The row that names the columns.
struct Header {
    titles: Vec<String>,
    layout: Vec<Option<&'static str>>,
    has_number: Vec<bool>,
    delimiter: u8,
}

impl Header {
    fn is_filled_by(&self, cells: &[String], columns: &[&str]) -> bool {
        let filled = self.layout.iter().zip(cells).filter(|(_, cell)| !cell.is_empty());
        columns.iter().all(|column| filled.clone().any(|(it, _)| *it == Some(column)))
    }

    fn row(&self, cells: Vec<String>, mark: Option<DecimalMark>) -> Result<Row> {
        const QUOTE: &str = "a number with a comma in it needs quotes";
        let (mut row, count) = (Row { cells: BTreeMap::new(), mark }, cells.len());
        let may_split_numbers = self.delimiter == b',';
        for (at, cell) in cells.iter().enumerate().filter(|it| !it.1.is_empty()) {
            let is_named = self.titles.get(at).is_some_and(|it| !it.is_empty());
            ensure!(is_named, "`{}` is in a column without a name", cell.escape_debug());
            // Or a quote that is never closed would swallow all later rows unseen.
            ensure!(!cell.contains('\n'), "a cell has several lines, or an open quote");
            if let Some(column) = self.layout[at] {
                mangled::check_encoding(cell)?;
                row.cells.insert(column, cell.clone());
            }
        }
        ensure!(
            !may_split_numbers || count == self.titles.len(),
            "it has {count} cells and the header has {}; {QUOTE}",
            self.titles.len()
        );
        // The count is right by chance if the row also leaves its last cell out.
        for (at, pair) in cells.windows(2).enumerate().filter(|_| may_split_numbers) {
            ensure!(
                !self.has_number[at] || self.has_text(at + 1) || !is_split(&pair[0], &pair[1]),
                "`{}` is read as two cells; {QUOTE}",
                pair.join(",")
            );
        }
        Ok(row)
    }

    fn has_text(&self, at: usize) -> bool {
        self.layout[at].is_some() && !self.has_number[at]
    }
}

/// Whether two cells make one number, and the second, as `050` does, makes little sense alone.
fn is_split(first: &str, second: &str) -> bool {
    matches!(second.as_bytes(), [b'0', b'0'..=b'9', ..])
        && !first.is_empty()
        && plain(&format!("{first},{second}"), 0, Some(DecimalMark::Point)).is_ok()
}

/// Each record's trimmed cells, with the line where it begins.
fn records(text: &str, delimiter: u8) -> impl Iterator<Item = (u64, Vec<String>)> {
    let mut builder = csv::ReaderBuilder::new();
    let reader =
        builder.delimiter(delimiter).has_headers(false).flexible(true).from_reader(text.as_bytes());
    reader.into_records().map(|record| {
        let record = record.expect("text in memory has no fault for a flexible reader");
        let start = record.position().expect("it was read");
        let empty_lines = text.bytes().skip(start.byte() as usize).take_while(|it| *it == b'\n');
        let cells = record.iter().map(|cell| cell.trim().to_owned());
        (start.line() + empty_lines.count() as u64, cells.collect())
    })
}

/// So that `Lot Decimals` and `lot-decimals` are both `lot_decimals`.
fn name(title: &str) -> String {
    let words = title.split(|it: char| it.is_whitespace() || "-_".contains(it));
    Vec::from_iter(words.filter(|word| !word.is_empty())).join("_").to_lowercase()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(text: &str) -> Result<Vec<Numbered<String>>> {
        let args = SheetArgs { file: "".into(), ignore: vec!["Note".into()], decimal_mark: None };
        let rows = args.parse(
            text,
            &Columns { required: &["name", "tick"], optional: &["top_fee"], texts: &["name"] },
        )?;
        let show = |row: Row| {
            let number = |it: &str| Ok(it.parse::<f64>()?);
            let (tick, fee) = (row.number("tick", number)?, row.rate("top_fee", number)?);
            Ok(format!("{} {tick} {fee:?}", row.text("name")?))
        };
        Ok(rows.into_iter().map(|(line, row)| (line, row.and_then(show))).collect())
    }

    #[test]
    fn every_way_to_save_a_table_gives_the_same_row_and_its_line() {
        for (text, line) in [
            ("name,tick,top_fee\nA,0.5,0.0004", 2),
            ("Our markets,,\r\n\r\n NAME ,Tick,Top Fee,\r\n,,\r\n\r\n A ,\"0.5\",0.04%,\r\n", 6),
            ("sep=;\rtop-fee;note;name;tick\r0,04 %;x, y;A;0,5\r", 3),
            ("name\ttick\ttop_fee\nA\t5E-01\t4.00E-04\n\n", 2),
        ] {
            let rows = read(text).unwrap().into_iter().map(|(line, row)| (line, row.unwrap()));
            assert_eq!(Vec::from_iter(rows), [(line, "A 0.5 Some(0.0004)".into())], "{text}");
        }
    }

    #[test]
    fn what_could_be_misread_is_refused_with_its_cause() {
        for (text, cause) in [
            ("name\nA", "a row that names the columns name, tick"),
            ("name,tick,top_fees\nA,1,2", "`top_fees` is not one of"),
            ("name,tick,Tick\nA,1,2", "two columns"),
            ("name,tick\nA,1,000", "`000` is in a column without a name"),
            ("name,tick,note\nA,1,\"x\nB,2,y", "an open quote"),
            ("name;tick\nA;1.234", "--decimal-mark"),
            ("name,tick\nA,5%", "not a number"),
            ("name,tick\nA,", "`tick` is empty"),
            ("name,tick\nA,2.000", "--decimal-mark"),
            ("name,tick,note\nA,5,250.75,", "it has 4 cells and the header has 3"),
            ("name,tick,top_fee,note\nA,5,250", "it has 3 cells and the header has 4"),
            ("name,tick,top_fee\nA,65,000", "`65,000` is read as two cells"),
            ("A,1\nname,tick\nZ,1", "above the header, which is on line 2"),
        ] {
            let error = read(text).and_then(|mut rows| rows.remove(0).1).unwrap_err();
            assert!(format!("{error:#}").contains(cause), "{text}: {error:#}");
        }
    }
}
