//! What a spreadsheet leaves in a file that nobody typed.

use anyhow::{Result, ensure};

/// How spreadsheets and their users head a row of totals.
const TOTALS: &[&str] = &[
    "total",
    "totals",
    "subtotal",
    "grandtotal",
    "sum",
    "average",
    "result",
    "gesamt",
    "gesamtergebnis",
    "ergebnis",
    "summe",
    "somme",
    "suma",
    "totaal",
    "totale",
];

/// As in `'00123` and `="00123"`, which keep a spreadsheet from dropping the zeros.
const TEXT_MARKS: [&str; 2] = ["'", "=\""];

/// Decoding puts this in place of bytes that are not UTF-8. A zero shows UTF-16 without its mark.
const UNDECODED: [char; 2] = [char::REPLACEMENT_CHARACTER, '\0'];

pub fn check_encoding(text: &str) -> Result<()> {
    ensure!(
        !text.contains(UNDECODED),
        "the text is not UTF-8, and may be Windows-1252, UTF-16 or a workbook; save the file as CSV UTF-8"
    );
    Ok(())
}

pub fn check_name(text: &str) -> Result<()> {
    let shown = text.escape_debug();
    ensure!(!is_error(text), "`{shown}` is a spreadsheet's error");
    ensure!(
        !TEXT_MARKS.iter().any(|mark| text.starts_with(mark)),
        "`{shown}` begins with a spreadsheet's mark of text; write the name without it"
    );
    ensure!(
        !is_scientific(text),
        "`{shown}` looks like a number that a spreadsheet has shortened; format its column as text, \
         and enter it again"
    );
    Ok(())
}

/// A spreadsheet keeps 15 digits of a number, and puts zeros in place of the rest. One name may end so by chance, so
/// this goes by all that are longer.
pub fn check_all_digits_are_there<'a>(names: impl Iterator<Item = &'a str>) -> Result<()> {
    let numbers =
        names.filter(|it| it.bytes().all(|it| it.is_ascii_digit()) && !it.starts_with('0'));
    let ends = String::from_iter(numbers.filter_map(|it| it.get(15..)));
    ensure!(
        ends.len() < 3 || ends.contains(|it| it != '0'),
        "every reference of over 15 digits has only zeros after those, as a spreadsheet leaves a number; \
         format that column as text, and enter it again"
    );
    Ok(())
}

pub fn names_totals(text: &str) -> bool {
    let word = text.trim_end_matches(':').replace([' ', '-', '_'], "").to_lowercase();
    TOTALS.contains(&&*word)
}

/// Such as `#REF!`, `#NAME?`, `#N/A` and `Err:502`, or the `###` of a column that is too narrow.
fn is_error(text: &str) -> bool {
    let is_named =
        |rest: &str| rest.ends_with(['!', '?', '#']) || ["N/A", "NV", "N/D"].contains(&rest);
    let is_numbered = |rest: &str| rest.parse::<u16>().is_ok();
    text.strip_prefix('#').is_some_and(is_named)
        || text.strip_prefix("Err:").is_some_and(is_numbered)
}

/// Such as `1.23457E+11`. Without a decimal mark or a sign, as in `12E45`, it is somebody's own name.
fn is_scientific(text: &str) -> bool {
    text.contains(['e', 'E'])
        && text.contains(['.', ',', '+'])
        && text.replace(',', ".").parse::<f64>().is_ok()
}
