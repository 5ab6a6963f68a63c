//! One thread for each stage.

use crate::wiring::{Wiring, elapsed};
use crossbeam_channel::Receiver;
use kestrel_replica::{Input, Kind, Result, Stage};

/// Inputs taken before a stage works on them.
const BATCH_INPUTS_MAX: usize = 1_024;

/// Runs a stage until it fails.
pub(crate) fn run(mut stage: Stage, inputs: &Receiver<Input>, mut world: &Wiring) -> Result<()> {
    yield_to_orders(stage.id().kind);
    loop {
        let first = match stage.work(&mut world)?.map(|at| at.saturating_sub(elapsed())) {
            Some(wait) if wait.is_zero() => None,
            Some(wait) => inputs.recv_timeout(wait).ok(),
            None => inputs.recv().ok(),
        };
        for input in first.into_iter().chain(inputs.try_iter().take(BATCH_INPUTS_MAX)) {
            stage.handle(input, &mut world)?;
        }
    }
}

/// Lowers the priority of the threads that no acknowledgement waits for.
fn yield_to_orders(kind: Kind) {
    let niceness = match kind {
        Kind::Orderer
        | Kind::LogWriter
        | Kind::Decoder
        | Kind::Executor
        | Kind::Publisher
        | Kind::Monitor => {
            return;
        }
        Kind::Keeper | Kind::Planner | Kind::LogFetcher | Kind::Librarian => 5,
        Kind::Archivist | Kind::Checkpointer | Kind::Source | Kind::DryRunner => 10,
    };
    // Elsewhere, a priority belongs to the whole process.
    if cfg!(target_os = "linux")
        && let Err(error) = rustix::process::nice(niceness)
    {
        tracing::debug!(%error, "cannot lower a thread's priority");
    }
}
