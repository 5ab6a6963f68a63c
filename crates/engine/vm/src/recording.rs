//! Notes what a run does, for a trace. It changes neither the run's outcome nor its gas.

use crate::guest::RawRequest;
use crate::request::{Request, op_of};
use crate::{HostCall, OpResult, Reply, frame::Frame};
use bytes::Bytes;
use kestrel_abi::{Op, panic};
use kestrel_types::{AccountId, Gas, Reject};
use parking_lot::Mutex;
use std::{collections::VecDeque, sync::Arc};

/// What a run has done. It holds every secret that the run has met.
#[derive(Debug, Default)]
pub struct Recording {
    /// Its last [`Recording::CALLS_MAX`] host calls.
    pub calls: VecDeque<RecordedCall>,
    /// Whether it made more.
    pub is_cut: bool,
    /// Its events, if it reverted.
    pub events: Vec<(AccountId, Bytes)>,
    /// The note of the panic with which its last host call aborted.
    pub panic: Vec<u8>,
}

impl Recording {
    /// How many host calls are kept.
    pub const CALLS_MAX: usize = 500;
}

/// A host call, and what came of it.
#[derive(Debug)]
pub struct RecordedCall {
    /// Who made it.
    pub program: AccountId,
    /// How many programs were running.
    pub depth: usize,
    /// Which it is.
    pub op: Op,
    /// What it asks of the driver, if anything.
    pub call: Option<HostCall>,
    /// The gas used up to it.
    pub gas: Gas,
    /// The stored value that it read.
    pub value: Option<Bytes>,
    /// The results of its orders.
    pub results: Vec<OpResult>,
    /// Why it was refused.
    pub refused: Option<Reject>,
}

/// Shares a [`Recording`] with a run, which may move between threads or be dropped.
#[derive(Clone, Debug, Default)]
pub struct Recorder(Arc<Mutex<Recording>>);

impl Recorder {
    /// Gives what it has, and begins afresh.
    pub fn take(&self) -> Recording {
        std::mem::take(&mut self.0.lock())
    }

    /// Notes the results of the last host call's orders. A driver does so where its reply has only totals.
    #[cold]
    pub fn traded(&self, results: &[OpResult]) {
        self.amend(|last| last.results = results.to_vec());
    }

    #[cold]
    pub(crate) fn asked(&self, raw: &RawRequest, request: &Request, frames: &[Frame], gas: Gas) {
        let (Some(op), Some(frame)) = (op_of(raw), frames.last()) else { return };
        let mut recording = self.0.lock();
        let call = match request {
            Request::Context | Request::Pad(_) | Request::Fetch | Request::MulDiv(_) => return,
            Request::Host { call, .. } => Some(call.clone()),
            Request::Call { program, .. } => Some(HostCall::Code(*program)),
            Request::Abort(_) => {
                let note = raw.head.of(frame.memory()).unwrap_or_default();
                recording.panic = note[..note.len().min(panic::BYTES_MAX)].to_vec();
                None
            }
            _ => None,
        };
        if recording.calls.len() == Recording::CALLS_MAX {
            recording.calls.pop_front();
            recording.is_cut = true;
        }
        let (program, depth) = (frame.context.program, frames.len());
        let (value, results, refused) = Default::default();
        let call = RecordedCall { program, depth, op, call, gas, value, results, refused };
        recording.calls.push_back(call);
    }

    #[cold]
    pub(crate) fn replied(&self, reply: &Reply) {
        match reply {
            Reply::Value(value) => self.amend(|last| last.value.clone_from(value)),
            Reply::Traded(traded) => self.traded(&traded.results),
            Reply::Acted(Err(reason)) => self.refused(*reason),
            Reply::Code(None) => self.refused(Reject::UnknownProgram),
            Reply::Walked(reply, _) => self.replied(reply),
            _ => {}
        }
    }

    #[cold]
    pub(crate) fn refused(&self, reason: Reject) {
        self.amend(|last| last.refused = Some(reason));
    }

    #[cold]
    pub(crate) fn ended(&self, events: &[(AccountId, Bytes)]) {
        self.0.lock().events = events.to_vec();
    }

    fn amend(&self, change: impl FnOnce(&mut RecordedCall)) {
        self.0.lock().calls.back_mut().map(change);
    }
}
