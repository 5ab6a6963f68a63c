//! One thread for each stage.

use crate::rest::Rester;
use crate::wiring::{Wiring, elapsed};
use crossbeam_channel::{Receiver, Sender};
use crossbeam_utils::sync::{Parker, Unparker};
use kestrel_net::priority::{Job, Priority};
use kestrel_replica::{Input, Kind, Result, Stage};

/// Inputs taken before a stage works on them.
const BATCH_INPUTS_MAX: usize = 1_024;

/// The work that must keep up with the venue's traffic.
pub(crate) const JOBS: &[Job] = &[
    ("sockets", "sockets"),
    ("ordering", "orderer"),
    ("decoding", "decoder"),
    ("matching", "executor"),
    ("workers", "worker"),
    ("planning", "planner"),
    ("publishing", "publisher"),
    ("hashing", "keeper"),
    ("archiving", "archivist"),
    ("checkpoints", "checkpointer"),
    ("records", "recorder"),
];

/// The way to a stage's thread.
pub(crate) struct Mailbox(Sender<Input>, Unparker);

/// The thread sleeps on its parker, and never in the channel. That would first yield its core, and
/// no input can call back a thread that has yielded: it waits out the other thread's time slice.
pub(crate) struct Inbox(Receiver<Input>, Parker);

pub(crate) fn mailbox() -> (Mailbox, Inbox) {
    let ((sender, receiver), parker) = (crossbeam_channel::unbounded(), Parker::new());
    (Mailbox(sender, parker.unparker().clone()), Inbox(receiver, parker))
}

impl Mailbox {
    pub fn send(&self, input: Input) {
        // A stage ends only with an error that is about to end the process.
        _ = self.0.send(input);
        self.1.unpark();
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }
}

/// Runs a stage until it fails.
pub(crate) fn run(
    mut stage: Stage,
    Inbox(inputs, parker): Inbox,
    mut world: &Wiring,
) -> Result<()> {
    let kind = stage.id().kind;
    priority(kind).take();
    let rest = &world.rest;
    loop {
        let wake = match kind {
            Kind::Executor => rest.while_executing(elapsed, || stage.work(&mut world))?,
            _ => stage.work(&mut world)?,
        };
        while inputs.is_empty() {
            match wake.map(|at| at.saturating_sub(elapsed())) {
                Some(wait) if wait.is_zero() => break,
                Some(wait) => parker.park_timeout(wait),
                None => parker.park(),
            }
        }
        rester(&stage).into_iter().for_each(|it| rest.take(it));
        for input in inputs.try_iter().take(BATCH_INPUTS_MAX) {
            stage.handle(input, &mut world)?;
        }
    }
}

fn rester(stage: &Stage) -> Option<Rester> {
    match stage.id().kind {
        Kind::Planner if stage.is_urgent() => Some(Rester::HurriedPlanner),
        Kind::Planner => Some(Rester::Planner),
        _ if stage.is_urgent() => None,
        Kind::Keeper | Kind::Archivist | Kind::Recorder | Kind::Charter => Some(Rester::Background),
        Kind::Checkpointer | Kind::LogShipper | Kind::BaseShipper => Some(Rester::Background),
        Kind::TrailWriter => Some(Rester::Background),
        _ => None,
    }
}

fn priority(kind: Kind) -> Priority {
    match kind {
        Kind::Orderer | Kind::LogWriter | Kind::Decoder | Kind::Publisher => Priority::Relay,
        Kind::Executor | Kind::Monitor => Priority::Work,
        // The executor does whatever they leave undone.
        Kind::Planner => Priority::Spare,
        _ => Priority::Bulk,
    }
}
