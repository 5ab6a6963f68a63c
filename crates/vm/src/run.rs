//! One call, from its start to its end.

use crate::*;
use bytes::Bytes;
use kestrel_types::{AccountId, Boundary, Grant, Millis, Revert};

/// Which of a program's two functions runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Entry {
    /// The constructor, once, when it is deployed.
    Init,
    /// Every later call.
    Call,
}

/// What a program knows without asking.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Context {
    /// Its own account.
    pub program: AccountId,
    /// Who called it.
    pub sender: AccountId,
    /// What it may do to the sender's account.
    pub grant: Grant,
    /// The boundary that its reads show.
    pub boundary: Boundary,
    /// The time of that boundary's fast block.
    pub time: Millis,
}

/// What a call that commits leaves for its receipt.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Output {
    /// What the program returned.
    pub output: Bytes,
    /// What it, and the programs that it called, emitted.
    pub events: Vec<(AccountId, Bytes)>,
}

/// Where a run has stopped.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// It waits for [`Run::resume`].
    Host(HostCall),
    /// It is over. After a revert, the driver undoes all that it did for the call.
    Done(Result<Output, Revert>),
}

/// One call, with the programs that it has called in turn.
#[derive(Debug)]
pub struct Run {
    meter: Meter,
}

impl Run {
    /// Runs a program to its first stop.
    pub fn start(
        code: &Code,
        entry: Entry,
        context: Context,
        input: &[u8],
        meter: Meter,
    ) -> (Self, Step) {
        let _ = (code, entry, context, input, meter);
        todo!()
    }

    /// Answers the last host call, and runs to the next stop.
    ///
    /// # Panics
    /// If the run is over, or the reply is not of the kind that the host call names.
    pub fn resume(&mut self, reply: Reply) -> Step {
        let _ = reply;
        todo!()
    }

    /// The program that made the last host call.
    pub fn program(&self) -> AccountId {
        todo!()
    }

    /// The gas so far.
    pub fn meter(&self) -> &Meter {
        &self.meter
    }

    /// Makes gas late from here on. The driver calls this before it answers a read with a value
    /// that a late call wrote. Actions make gas late by themselves.
    pub fn mark_late(&mut self) {
        self.meter.mark_late();
    }

    /// The most [`Traded::work`] that the remaining gas pays for. With more, the call runs out of
    /// gas whatever else the reply says, so a driver may stop as soon as it has passed this.
    pub fn work_left(&self) -> u64 {
        todo!()
    }
}
