//! The command of `--beside`: other clients, which share the timed run and its faults.
//!
//! It starts at time zero, with `KESTREL_CLUSTER` and `KESTREL_BINARY` set. After each time without a majority, it gets
//! that time's start and end on its input, as a line of Unix milliseconds. That input closes when the load ends, and
//! the command then has five minutes to exit. On several machines, part 1 runs it.

use anyhow::{Context, Result};
use kestrel_net::ClusterConfig;
use kestrel_types::Millis;
use std::io::Write;
use std::process::{Child, Command, ExitStatus, Stdio};

/// It is killed when dropped.
pub struct Guest(Child);

impl Guest {
    pub fn start(command: &str, config: &ClusterConfig) -> Result<Self> {
        let mut shell = Command::new("sh");
        shell.arg("-c").arg(format!("exec {command}")).stdin(Stdio::piped());
        shell.env("KESTREL_CLUSTER", config.path()).env("KESTREL_BINARY", std::env::current_exe()?);
        Ok(Self(shell.spawn().with_context(|| format!("cannot start {command}"))?))
    }

    pub fn tell_outage(&mut self, from: Millis, until: Millis) {
        if let Some(input) = &mut self.0.stdin {
            // If it has ended, its exit status says so.
            _ = writeln!(input, "{} {}", from.0, until.0);
        }
    }

    /// Tells it that the run is over. Gives its status once it has ended.
    pub fn dismiss(&mut self) -> Option<ExitStatus> {
        self.0.stdin = None;
        self.0.try_wait().ok().flatten()
    }
}

impl Drop for Guest {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}
