//! Turns doc comments into the text and tables of a page.

use regex::Regex;
use std::sync::LazyLock;

/// Rustdoc's links become plain text, and the path of a page becomes a link to it.
pub fn prose(doc: &str) -> String {
    static RULES: LazyLock<[(Regex, &str); 3]> = LazyLock::new(|| {
        let rules = [
            (r"\[([^\]]+)\]\([\w:]+\)", "$1"),
            (r"\[`(?:crate::)?([\w:]+)`\]([^(]|$)", "`$1`$2"),
            (r"`docs/([\w/-]+\.md)`", "[$1](../$1)"),
        ];
        rules.map(|(pattern, with)| (Regex::new(pattern).unwrap(), with))
    });
    RULES.iter().fold(doc.into(), |text, (pattern, with)| pattern.replace_all(&text, *with).into())
}

/// A table, without the columns that are empty in every row.
pub fn table<const N: usize>(
    heads: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let rows = Vec::from_iter(rows);
    let used = Vec::from_iter((0..N).filter(|at| rows.iter().any(|row| !row[*at].is_empty())));
    let line = |row: &[String; N]| {
        let cell = |at: &usize| Vec::from_iter(prose(&row[*at]).split_whitespace()).join(" ");
        let cells = Vec::from_iter(used.iter().map(|at| cell(at).replace('|', "\\|")));
        format!("| {} |\n", cells.join(" | "))
    };
    if rows.is_empty() {
        return String::new();
    }
    let body = String::from_iter(rows.iter().map(line));
    format!("{}{}|\n{body}\n", line(&heads.map(String::from)), "|---".repeat(used.len()))
}

/// A heading, with a doc comment below it.
pub fn section(heading: &str, doc: &str) -> String {
    format!("{}\n\n", format!("{heading}\n\n{}", prose(doc)).trim_end())
}

/// Splits a doc comment that ends in a list of ``- `name`: meaning`` into its opening and those pairs.
pub fn definitions(doc: &str) -> (&str, Vec<(&str, &str)>) {
    let mut parts = doc.split("\n- `");
    let opening = parts.next().unwrap_or_default();
    (opening, parts.map(|item| item.split_once("`: ").expect(item)).collect())
}

/// The section for such a comment, with the list as a table.
pub fn defined(heading: &str, head: &str, doc: &str) -> String {
    let (opening, pairs) = definitions(doc);
    let rows = pairs.into_iter().map(|(name, meaning)| [code(name), meaning.into()]);
    section(heading, opening) + &table([head, "Meaning"], rows)
}

pub fn code(text: impl AsRef<str>) -> String {
    match text.as_ref() {
        "" => String::new(),
        text => format!("`{text}`"),
    }
}

/// The text with a capital and a full stop.
pub fn sentence(text: &str) -> String {
    let mut letters = text.trim_end_matches('.').chars();
    let Some(first) = letters.next() else { return String::new() };
    format!("{}{}.", first.to_uppercase(), letters.as_str())
}
