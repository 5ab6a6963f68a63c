//! One machine's load processes. They are killed when this is dropped.

use crate::BenchArgs;
use crate::scenario::Scenario;
use anyhow::{Context, Result, bail};
use kestrel_local::Process;
use kestrel_net::{Address, ClusterConfig};
use std::process::Command;
use std::time::Duration;

pub struct Loaders {
    processes: Vec<Process>,
    // Last, so that it is removed after the processes have died.
    _logs: tempfile::TempDir,
}

impl Loaders {
    pub fn start(
        args: &BenchArgs,
        scenario: &Scenario,
        config: &ClusterConfig,
        lead: &Address,
    ) -> Result<Self> {
        let logs = tempfile::Builder::new().prefix("kestrel-load-").tempdir()?;
        let layout = args.layout(scenario);
        let spawn = |number: u32| {
            let mut command = Command::new(std::env::current_exe()?);
            // An existing cluster's file may have any name.
            let cluster = args.cluster.clone().unwrap_or_else(|| config.path());
            command.arg("bench").arg("--cluster").arg(cluster);
            command.args(["--part", &args.own_part().to_string(), "--lead", &lead.to_string()]);
            command.args(["--load-threads", &layout.threads().to_string()]);
            command.args(["--unanswered-mib", &args.unanswered_mib.to_string()]);
            command.args(["--precedence", &args.precedence.to_string()]);
            command.args(["--load-process", &number.to_string()]);
            if let Some(history) = &args.history {
                command.arg("--history").arg(history);
            }
            command.arg("--").arg(&args.scenario);
            Process::spawn(command, &logs.path().join(format!("{number}.log")))
        };
        let processes = (0..layout.all_processes()).map(spawn).collect::<Result<_>>();
        Ok(Self { processes: processes.context("cannot start a load process")?, _logs: logs })
    }

    pub fn pids(&self) -> impl Iterator<Item = u32> {
        self.processes.iter().map(Process::id)
    }

    /// Fails if a process has failed, and otherwise says whether all have finished.
    pub fn have_finished(&mut self) -> Result<bool> {
        let mut all = true;
        for process in &mut self.processes {
            match process.obituary() {
                Some(_) if process.succeeded() => {}
                Some(obituary) => bail!("a load process stopped: {obituary}"),
                None => all = false,
            }
        }
        Ok(all)
    }

    pub fn wait(mut self) -> Result<()> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let finished = async {
            while !self.have_finished()? {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
            Ok(())
        };
        runtime.block_on(async {
            tokio::select! {
                outcome = finished => outcome,
                _ = interrupted() => bail!("interrupted"),
            }
        })
    }
}

/// Returns when the user or the system asks this process to stop.
pub async fn interrupted() -> std::io::Result<()> {
    use tokio::signal::unix::{SignalKind, signal};
    let mut terminate = signal(SignalKind::terminate())?;
    tokio::select! {
        outcome = tokio::signal::ctrl_c() => outcome,
        _ = terminate.recv() => Ok(()),
    }
}
