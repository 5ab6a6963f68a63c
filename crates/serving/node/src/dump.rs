//! The `kestrel log` command.

use crate::folder;
use anyhow::{Context, Result, ensure};
use kestrel_disk::RealDisk;
use kestrel_log::{Body, Finding, Log, LogEntry};
use kestrel_types::{Entry, Request};
use std::io::{BufWriter, Write};
use std::{path::PathBuf, sync::Arc};

const BATCH_BYTES: u64 = 1 << 20;

/// Print a stopped replica's log, one JSON object for each entry
#[derive(Debug, clap::Args)]
pub struct LogArgs {
    /// The data folder. Nothing in it is changed
    data: PathBuf,
    /// The first entry to print [default: the oldest that is kept]
    #[arg(long)]
    from: Option<u64>,
}

#[derive(serde::Serialize)]
struct Line<'a> {
    index: u64,
    term: u64,
    /// As far as this folder knows.
    committed: bool,
    entry: Content<'a>,
}

#[derive(serde::Serialize)]
enum Content<'a> {
    Requests(Vec<Request>),
    #[serde(untagged)]
    Venue(&'a Entry),
    #[serde(untagged)]
    Consensus(&'a Body),
}

/// Runs `kestrel log`.
pub fn run_log(args: LogArgs) -> Result<()> {
    let open = || {
        let lock = folder::lock(&args.data)?;
        folder::finished(&args.data)?;
        anyhow::Ok((lock, Log::inspect(Arc::new(RealDisk::new(&args.data)?))?))
    };
    let (_lock, (recovered, log)) =
        open().with_context(|| format!("cannot read {}", args.data.display()))?;
    let mut next = args.from.unwrap_or(0).max(recovered.base.index + 1);
    let mut out = BufWriter::new(std::io::stdout().lock());
    loop {
        let entries = log.read(next, u64::MAX, BATCH_BYTES)?;
        if entries.is_empty() {
            out.flush()?;
            ensure!(
                recovered.finding != Finding::Damaged,
                "the log is damaged after entry {}, so any later ones are not shown",
                recovered.base.index + recovered.entries.len() as u64
            );
            return Ok(());
        }
        for LogEntry { index, term, body } in entries {
            let entry = match &body {
                Body::Venue(Entry::Requests(run)) => {
                    Content::Requests(run.iter().flatten().collect())
                }
                Body::Venue(entry) => Content::Venue(entry),
                other => Content::Consensus(other),
            };
            let line = Line { index, term, committed: index <= recovered.state.commit, entry };
            writeln!(out, "{}", serde_json::to_string(&line)?)?;
            next = index + 1;
        }
    }
}
