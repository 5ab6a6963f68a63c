//! Runs one call ahead, deciding at each host call whether to assume an answer or to park.
//!
//! A suspended run cannot be copied, so a wrong assumption costs the whole call again, on the
//! matching thread. Parking costs only a resume. So a call that has computed much parks rather
//! than assume anything doubtful, and one that has not yet done so runs on.

use super::forecast::{Forecast, StorageKey};
use crate::{programs::*, queue::Queued, snapshot::*, trace::*};
use bytes::Bytes;
use kestrel_types::*;
use kestrel_vm::{HostCall, Meter, Reply, Run, Step};
use parking_lot::RwLock;
use std::{collections::BTreeMap, time::Duration};

/// Up to here, running a call again costs little more than resuming it.
const LIGHT: Gas = Gas(20_000);
/// The most work that is staked on an action's reply.
const STAKE_MAX: Gas = Gas(1_000_000);
/// The most stops of one trace. Confirming them is work on the matching thread.
const STOPS_MAX: usize = 10_000;

/// A call that has been run ahead.
#[derive(Default)]
pub(super) struct Planned {
    /// The program that it calls, unless it is a deployment.
    pub program: Option<AccountId>,
    pub trace: Trace,
    /// What it took from the forecast.
    pub reads: BTreeMap<StorageKey, Response>,
    pub writes: BTreeMap<StorageKey, Option<Bytes>>,
    /// The memory that it holds until it settles.
    pub bytes: usize,
    pub took: Duration,
}

struct Ahead<'a> {
    snapshot: &'a Snapshot,
    forecast: &'a RwLock<Forecast>,
    index: usize,
    planned: Planned,
    acted: bool,
}

/// Runs the block's call number `index` as far as is worth it.
pub(super) fn run(
    snapshot: &Snapshot,
    queued: &Queued,
    index: usize,
    forecast: &RwLock<Forecast>,
) -> Planned {
    let mut ahead = Ahead { snapshot, forecast, index, planned: Planned::default(), acted: false };
    let mut meter = Meter::new(queued.call.gas_limit, queued.call.late_gas_limit);
    let standing = match (snapshot.prepare(&queued.call, &mut meter), &queued.call.target) {
        (Err(revert), _) => Standing::Ended(Ended { outcome: Err(revert), meter }),
        (Ok(code), Target::Program(program)) => {
            ahead.planned.program = Some(*program);
            let (run, step) = snapshot.start(queued, *program, &code, meter);
            ahead.drive(run, step)
        }
        (Ok(code), _) => Standing::Prepared(code, meter),
    };
    ahead.planned.trace.standing = Some(standing);
    ahead.planned
}

impl Ahead<'_> {
    fn drive(&mut self, mut run: Run, mut step: Step) -> Standing {
        loop {
            let call = match step {
                Step::Done(outcome) => {
                    return Standing::Ended(Ended { outcome, meter: *run.meter() });
                }
                Step::Host(call) => call,
            };
            let Some(answer) = self.assume(&run, &call) else {
                self.planned.bytes += run.memory_bytes();
                return Standing::Parked(run, call);
            };
            if !is_fixed(&call) {
                let (program, was_late) = (run.program(), run.meter().is_late());
                self.planned.bytes += size_of::<Stop>();
                self.planned.trace.stops.push(Stop {
                    program,
                    call,
                    assumed: answer.clone(),
                    was_late,
                });
            }
            step = answer.give_to(&mut run);
        }
    }

    /// The answer to go on with, or `None` to park.
    fn assume(&mut self, run: &Run, call: &HostCall) -> Option<Response> {
        let (program, used) = (run.program(), run.meter().used());
        if is_fixed(call) {
            return self.snapshot.read(program, call, true).map(Response::from);
        }
        if self.planned.trace.stops.len() >= STOPS_MAX {
            return None;
        }
        let light = used <= LIGHT;
        match call {
            HostCall::Get(key) => self.get((program, key.clone()), light),
            HostCall::Set { key, value } => {
                self.planned.bytes += value.as_ref().map_or(0, Bytes::len);
                self.planned.writes.insert((program, key.clone()), value.clone());
                Some(Reply::Stored.into())
            }
            HostCall::Cash if !self.acted && !self.in_doubt(program) => {
                let Held::Cash(cash) = self.snapshot.programs.read().get(&Place::Cash(program))
                else {
                    unreachable!("a place holds its own kind")
                };
                Some(Reply::Cash(cash).into())
            }
            // Any earlier call may trade with any account.
            HostCall::Account(account) if !self.acted && (light || self.index == 0) => {
                self.snapshot.account(*account, [], true).map(Response::from)
            }
            // A call whose work already rests on current storage is one of a chain, and the
            // next in that chain can be planned only if this one runs on to its writes.
            HostCall::Take { .. } | HostCall::Pay { .. } | HostCall::RequireMargin { .. }
                if light || (used <= STAKE_MAX && !self.planned.reads.is_empty()) =>
            {
                self.acted = true;
                Some(Reply::Acted(Ok(())).into())
            }
            _ => None,
        }
    }

    fn get(&mut self, key: StorageKey, light: bool) -> Option<Response> {
        let own = self.planned.writes.get(&key);
        let mut answer = match self.planned.reads.get(&key) {
            Some(answer) => answer.clone(),
            None if !light && self.in_doubt(key.0) => return None,
            None => {
                let answer = self.forecast.read().read(self.snapshot, self.index, &key);
                self.planned.reads.insert(key, answer.clone());
                answer
            }
        };
        if let Some(value) = own {
            answer.reply = Reply::Value(value.clone());
        }
        Some(answer)
    }

    fn in_doubt(&self, program: AccountId) -> bool {
        let foreign = self.index > 0 && self.planned.program != Some(program);
        foreign || self.forecast.read().in_doubt(self.index, program)
    }
}
