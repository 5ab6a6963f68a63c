//! Writes `docs/reference` from the code and its doc comments, and the journal's index from its titles.
//!
//! `cargo reference` rewrites them. Any other run of the tests only compares the reference.

mod alarms;
mod columns;
mod commands;
mod markdown;
mod messages;
mod scenario;
mod source;

use source::{files, read, root};

const NOTICE: &str = "<!-- `cargo reference` writes this page from the code. Do not edit it. -->";

/// Fails unless every page is current, or rewrites them all if `KESTREL_WRITE_REFERENCE` is set.
pub fn check(kestrel: clap::Command) {
    let (messages, rejections) = messages::pages();
    let pages = [
        ("docs/reference/messages.md", messages),
        ("docs/reference/rejections.md", rejections),
        ("docs/reference/commands.md", commands::page(kestrel)),
        ("docs/reference/alarms.md", alarms::page()),
        ("docs/reference/columns.md", columns::page()),
        ("docs/reference/scenario-keys.md", scenario::page()),
    ];
    let whole = |text: &str| format!("{NOTICE}\n\n{}\n", text.trim_end());
    if std::env::var_os("KESTREL_WRITE_REFERENCE").is_some() {
        // The index is never compared, so that a new entry of the journal needs no build.
        for (path, text) in pages.into_iter().chain([("journal/README.md", journal_index())]) {
            std::fs::write(root().join(path), whole(&text)).expect(path);
        }
        return;
    }
    let saved = |path| std::fs::read_to_string(root().join(path)).unwrap_or_default();
    let stale = pages.iter().filter(|(path, text)| saved(path) != whole(text));
    let stale = Vec::from_iter(stale.map(|(path, _)| *path)).join(", ");
    assert!(stale.is_empty(), "out of date: {stale}. Run `cargo reference`, and commit the result");
}

fn journal_index() -> String {
    let mut lines = Vec::new();
    for path in files("journal", "md", 1) {
        let name = path.trim_start_matches("journal/");
        if name != "README.md" {
            let text = read(&path);
            let title = text.lines().find_map(|line| line.strip_prefix("# ")).unwrap_or(name);
            lines.push(format!("- [{title}]({name})\n"));
        }
    }
    lines.sort_by_key(|line| line.to_lowercase());
    format!(
        "# The journal\n\n\
         Each entry tells of one design decision: the problem, the options with their numbers, what failed, and why one \
         was chosen. It describes the code of its day, so see [the manual](../README.md#documentation) for today's. \
         [`bugs`](bugs) has a file for each cause of bugs.\n\n\
         The commits between 0.6.0 and 0.7.0 that the entries name were merged into one, and can no longer be checked out.\n\n{}",
        lines.concat()
    )
}
