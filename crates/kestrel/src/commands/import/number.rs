//! Numbers as spreadsheets write them.

use anyhow::{Result, bail, ensure};

/// What stands between a number's whole part and its fraction.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum DecimalMark {
    /// As in 1,234.5
    Point,
    /// As in 1.234,5
    Comma,
}

/// The digits before and after the decimal mark.
type Reading<'a> = Option<(String, &'a str)>;

/// With a decimal point, and with a decimal comma.
fn readings(digits: &str) -> (Reading<'_>, Reading<'_>) {
    (split(digits, '.', ','), split(digits, ',', '.'))
}

fn digits_and_exponent(text: &str) -> (&str, i8) {
    let unsigned = text.strip_prefix(['-', '−', '+']).unwrap_or(text);
    let parts = unsigned.split_once(['e', 'E']).and_then(|it| Some((it.0, it.1.parse().ok()?)));
    parts.unwrap_or((unsigned, 0))
}

/// The number, divided by 10 to the power of `places`, in the form 1234.5.
///
/// Without a `mark`, it must have only one meaning.
pub fn plain(text: &str, mut places: usize, mark: Option<DecimalMark>) -> Result<String> {
    let sign = if text.starts_with(['-', '−']) { "-" } else { "" };
    let (digits, exponent) = digits_and_exponent(text);
    let text = text.replace(char::is_whitespace, " ");
    let text = text.escape_debug();
    ensure!(exponent <= 0, "`{text}` may have lost digits; save it without an exponent");
    places += usize::from(exponent.unsigned_abs());
    let parts = match (mark, readings(digits)) {
        (Some(DecimalMark::Point), (parts, _)) | (Some(DecimalMark::Comma), (_, parts)) => parts,
        (None, (Some(one), Some(other))) if one != other => {
            bail!("`{text}` can be read in two ways; say which with --decimal-mark")
        }
        (None, (one, other)) => one.or(other),
    };
    let example = if mark == Some(DecimalMark::Comma) { "1234,5" } else { "1234.5" };
    let Some((whole, fraction)) = parts else {
        bail!("`{text}` is not a number such as {example}")
    };
    let whole = format!("{whole:0>width$}", width = places + 1);
    let (whole, shifted) = whole.split_at(whole.len() - places);
    Ok(format!("{sign}{whole}.{shifted}{fraction}").trim_end_matches('.').into())
}

/// The digits before and after `mark`, if any others stand in groups of three. A number has `grouping`
/// between all its groups, or between none.
fn split(text: &str, mark: char, grouping: char) -> Reading<'_> {
    let (whole, fraction) = text.split_once(mark).unwrap_or((text, ""));
    let parts_groups = |it: char| it == grouping || it.is_whitespace() || "_'’".contains(it);
    let groups = Vec::from_iter(whole.split(parts_groups));
    let is_grouped = (1..=3).contains(&groups[0].len())
        && !whole.starts_with('0')
        && (!whole.contains(grouping)
            || whole.chars().all(|it| it == grouping || !parts_groups(it)))
        && groups[1..].iter().all(|group| group.len() == 3);
    let whole = groups.concat();
    let are_digits = whole.bytes().chain(fraction.bytes()).all(|byte| byte.is_ascii_digit());
    (are_digits && whole.len() + fraction.len() > 0 && (groups.len() == 1 || is_grouped))
        .then_some((whole, fraction))
}

#[cfg(test)]
mod tests {
    use super::{DecimalMark::*, *};

    #[test]
    fn a_number_is_read_only_if_it_has_one_meaning() {
        let read = |text, mark| plain(text, 0, mark).ok();
        for text in ["1234.5", "1,234.5", "1.234,5", "1234,5", "1\u{a0}234,5", "+1'234.5"] {
            assert_eq!(read(text, None).as_deref(), Some("1234.5"), "{text}");
        }
        assert_eq!(read("-1,5E-06", None).as_deref(), Some("-0.0000015"));
        assert_eq!(read("1\u{a0}234,567", None).as_deref(), Some("1234.567"));
        assert_eq!(read("0.001", None).as_deref(), Some("0.001"));
        assert_eq!(read("1,234", Some(Point)).as_deref(), Some("1234"));
        assert_eq!(read("1,234", Some(Comma)).as_deref(), Some("1.234"));
        for text in ["1,234", "1.234", "1.23457E+11", "1,23,4", "$5", "(5)", ".", "--1", "1e"] {
            assert_eq!(read(text, None), None, "{text}");
        }
        assert_eq!(read("0.5", Some(Comma)), None);
    }
}
