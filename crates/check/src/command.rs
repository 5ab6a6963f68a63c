//! `kestrel check`.

use crate::{Checker, Replay, read_history};
use anyhow::Context;
use std::path::PathBuf;

/// Checks a recorded history against each promise. Fails if one was broken.
#[derive(Debug, clap::Args)]
pub struct CheckArgs {
    /// The history, as `kestrel bench --history` writes it. Give several for one run on several
    /// machines.
    #[arg(required = true, value_name = "FILE")]
    pub files: Vec<PathBuf>,
    /// Also replay the history through the reference model, and compare every update, trade and
    /// receipt. Needs every request since the cluster began, and holds them in memory.
    #[arg(long)]
    pub replay: bool,
    /// Print the verdict as JSON.
    #[arg(long)]
    pub json: bool,
}

/// Runs `kestrel check`.
pub fn run(args: CheckArgs) -> anyhow::Result<()> {
    let mut checker = Checker::default();
    let mut replay = args.replay.then(Replay::default);
    for path in &args.files {
        read_history(path, |at, record| {
            replay.iter_mut().for_each(|replay| replay.observe(record.clone()));
            checker.observe(at, record);
        })
        .with_context(|| format!("cannot read {}", path.display()))?;
    }
    let mut verdict = checker.finish();
    let replayed = replay.map_or(Ok(()), |replay| replay.finish(&mut verdict));
    if args.json {
        println!("{}", serde_json::to_string_pretty(&verdict)?);
    } else {
        print!("Checked:\n{}", verdict.coverage);
        verdict.violations.iter().for_each(|violation| println!("{violation}"));
        if verdict.violations.is_empty() {
            println!("No promise was broken.");
        }
    }
    let count = verdict.violations.len() as u64 + verdict.violations_left_out;
    anyhow::ensure!(count == 0, "{count} violations");
    replayed.context("the replay could not be finished")
}
