//! Runs one call ahead, deciding at each host call whether to assume an answer or to park.
//!
//! A suspended run cannot be copied, so a wrong assumption costs the whole call again, on the
//! matching thread. Parking costs a resume and the rest of the call. So a call that has computed
//! much parks rather than assume anything doubtful, and one that has not yet done so runs on.
//! But if far more computing follows the read than a window has room for, parking is the worse bet.

use super::{forecast::*, lessons::Trust, lessons::*};
use crate::{queue::Queued, race::Race, receipt::*, snapshot::*, storage::StorageKey, trace::*};
use bytes::Bytes;
use kestrel_exchange::Arrival;
use kestrel_types::*;
use kestrel_vm::{HostCall, Intent, Meter, Output, Reply, Run, Step, gas::LATE_MAX};
use parking_lot::RwLock;
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// Up to here, running a call again costs little more than resuming it.
const LIGHT: Gas = Gas(20_000);
/// The most work that is staked on a likely answer.
pub(super) const STAKE_MAX: Gas = Gas(250_000);
/// The keys of a parked call that are looked up for it.
const KEYS_AHEAD_MAX: usize = 16;
/// Room for a usual receipt.
const RECEIPT_BYTES: usize = 128;

/// What a call took from the forecast.
pub(super) struct Read {
    pub expected: Expected,
    /// Whether a wrong value would cost more than parking there.
    pub staked: bool,
    pub reader: Reader,
}

/// A call that has been run ahead.
#[derive(Default)]
pub(super) struct Planned {
    /// The program that it calls, unless it is a deployment.
    pub program: Option<AccountId>,
    pub trace: Trace,
    pub reads: BTreeMap<StorageKey, Read>,
    /// The reads of a run past where it parks, which found it light.
    pub looked_at: BTreeMap<StorageKey, Read>,
    pub writes: BTreeMap<StorageKey, Option<Bytes>>,
    /// The keys that it adds to.
    pub counters: BTreeSet<StorageKey>,
    /// The keys that the rest of it may write.
    pub may_write: Vec<StorageKey>,
    /// The memory that it holds until it settles.
    pub bytes: usize,
    pub took: Duration,
}

/// What running ahead goes by.
#[derive(Clone, Copy)]
pub(super) struct Basis<'a> {
    pub snapshot: &'a Snapshot,
    pub forecast: &'a Forecast,
    pub lessons: &'a RwLock<Lessons>,
}

struct Ahead<'a> {
    basis: Basis<'a>,
    queued: &'a Queued,
    index: usize,
    planned: Planned,
    acted: bool,
    manner: Manner,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Manner {
    /// It parks wherever it would have to guess.
    Sure,
    /// It parks at any doubtful read, however light it is.
    Shy,
    Careful,
    /// It takes every read to be as forecast. One that is not makes gas late, as a rule.
    Bold,
}

/// Runs the block's call number `index` as far as is worth it.
pub(super) fn run(basis: Basis, queued: &Queued, index: usize) -> Planned {
    let careful = run_carefully(basis, queued, index);
    let Some(Standing::Parked(parked, _)) = &careful.trace.standing else { return careful };
    let parked = *parked.meter();
    if parked.is_late() || parked.left() <= LATE_MAX || !basis.lessons.read().is_wary() {
        return careful;
    }
    let bold = run_once(basis, queued, index, Manner::Bold);
    let reached = bold.trace.standing.as_ref().map_or(Used::default(), Standing::used);
    if reached.gas() > parked.used() + reached.late() + LATE_MAX {
        bold
    } else {
        Planned { looked_at: bold.reads, ..careful }
    }
}

/// The same, but it guesses only if the call is then light.
pub(super) fn run_restrained(basis: Basis, queued: &Queued, index: usize) -> Planned {
    let gas_limit = queued.call.gas_limit.min(STAKE_MAX);
    let brief = Queued { call: Call { gas_limit, ..queued.call.clone() }, ..queued.clone() };
    let is_light = run_once(basis, &brief, index, Manner::Careful).trace.gas() < STAKE_MAX;
    match is_light {
        true => run_carefully(basis, queued, index),
        false => run_once(basis, queued, index, Manner::Sure),
    }
}

/// Only running on shows whether much computing follows a read, and so whether a poor guess is worth making.
fn run_carefully(basis: Basis, queued: &Queued, index: usize) -> Planned {
    let careful = run_once(basis, queued, index, Manner::Careful);
    if !basis.forecast.is_poor_bet(basis.lessons, index, &careful) {
        return careful;
    }
    let mut shy = run_once(basis, queued, index, Manner::Shy);
    let later = careful.writes.into_keys().chain(careful.may_write);
    shy.may_write.extend(later.take(KEYS_AHEAD_MAX));
    shy
}

fn run_once(basis: Basis, queued: &Queued, index: usize, manner: Manner) -> Planned {
    let planned = Planned::default();
    let mut ahead = Ahead { basis, queued, index, planned, acted: false, manner };
    let mut meter = Meter::new(queued.call.gas_limit, queued.call.late_gas_limit);
    let standing = match (basis.snapshot.prepare(queued, &mut meter), &queued.call.target) {
        (Err(revert), _) => ahead.end(Err(revert), meter),
        (Ok(code), Target::Program(program)) => {
            ahead.planned.program = Some(*program);
            let (run, step) = basis.snapshot.start(queued, *program, &code, meter);
            ahead.drive(run, step)
        }
        (Ok(code), _) => Standing::Prepared(code, meter),
    };
    ahead.planned.bytes += size_of_val(&ahead.planned.trace.stops[..]);
    ahead.planned.trace.standing = Some(standing);
    ahead.planned
}

impl Ahead<'_> {
    fn drive(&mut self, mut run: Run, mut step: Step) -> Standing {
        loop {
            step = match step {
                Step::Done(outcome) => {
                    return self.end(outcome, *run.meter());
                }
                Step::Host(call) => match self.assume(&run, &call) {
                    Some(response) => {
                        let reply = response.for_run(&mut run);
                        run.resume(reply)
                    }
                    None => return self.park(run, call),
                },
            };
        }
    }

    fn park(&mut self, mut run: Run, call: HostCall) -> Standing {
        let Trace { keys_ahead, order_ahead, working_set, .. } = &mut self.planned.trace;
        let mut foresee = |program, intent: Intent| {
            let (key, reads) = match intent {
                Intent::Read(key) => (key, true),
                Intent::Write(key) => (key, false),
                Intent::Place(order) => {
                    order_ahead.get_or_insert(Arrival::new(&order));
                    return;
                }
            };
            let key = StorageKey::new(program, key);
            if !reads && self.planned.may_write.len() < KEYS_AHEAD_MAX {
                self.planned.may_write.push(key.clone());
            }
            if keys_ahead.len() < KEYS_AHEAD_MAX && keys_ahead.iter().all(|it| it.0 != key) {
                keys_ahead.push((key, reads));
            }
        };
        if let HostCall::Get(key) | HostCall::Add { key, .. } = &call {
            foresee(run.program(), Intent::Read(key));
        }
        run.park(foresee);
        if run.meter().used() <= STAKE_MAX {
            run.release_program();
        }
        *working_set = run.working_set();
        self.planned.bytes += run.memory_bytes();
        let race = Race::plan((self.queued, self.basis.snapshot), &run, &call);
        self.planned.trace.race = race.map(Box::new);
        Standing::Parked(run, call)
    }

    fn end(&mut self, outcome: Result<Output, Revert>, meter: Meter) -> Standing {
        let call = (self.queued, self.basis.snapshot.boundary);
        let mut receipt = Vec::with_capacity(RECEIPT_BYTES);
        let ended = Ended::new(call, (outcome, Used::from(&meter)), None, &mut receipt);
        // The agenda has a copy.
        self.planned.bytes += 2 * receipt.len();
        Standing::Ended(ended, receipt)
    }

    /// The answer to go on with, or `None` to park.
    fn assume(&mut self, run: &Run, call: &HostCall) -> Option<Response> {
        let (program, meter, snapshot) = (run.program(), run.meter(), self.basis.snapshot);
        let is_doubtful =
            |it: &AccountId| snapshot.is_stranger(run, *it) && !snapshot.reads_nothing(call);
        let stranger = call.reveals().filter(is_doubtful);
        if stranger.is_some_and(|it| snapshot.accounts.has(it) && !snapshot.was_open(it, program)) {
            return None;
        }
        let (stop, response) = match *call {
            HostCall::GetAtBoundary(_)
            | HostCall::Ownership(_)
            | HostCall::Market { .. }
            | HostCall::Code(_)
            | HostCall::UnixTime => {
                return snapshot.read(program, call, true).map(Response::from);
            }
            HostCall::Set { ref key, ref value } => {
                let key = StorageKey::new(program, key);
                self.planned.bytes += 2 * value.as_ref().map_or(0, Bytes::len);
                self.planned.writes.insert(key.clone(), value.clone());
                (Stop::Set { key, value: value.clone() }, Reply::Stored.into())
            }
            _ if self.manner == Manner::Sure => return None,
            HostCall::Get(ref key) => self.get(StorageKey::new(program, key), run)?,
            HostCall::Cash
                if !self.acted && (self.manner == Manner::Bold || !self.is_unsure(program)) =>
            {
                (
                    Stop::CashUnmoved(program),
                    Reply::Cash(snapshot.programs.read().cash(program)).into(),
                )
            }
            // Any earlier call may trade with any account.
            HostCall::Account(id)
                if !self.acted && (!self.stakes(meter.used()) || self.index == 0) =>
            {
                (
                    Stop::Untouched(id),
                    snapshot.account(id, true, |view| view.account(id, []))?.into(),
                )
            }
            HostCall::Take { from, amount } => {
                self.act(Stop::Take { program, from, amount }, meter)?
            }
            HostCall::Pay { to, amount } => self.act(Stop::Pay { program, to, amount }, meter)?,
            HostCall::RequireMargin { account, free } => {
                let (stop, Response { reply, .. }) =
                    self.act(Stop::RequireMargin { account, free }, meter)?;
                (stop, reply.after_walking(snapshot.margin_stakes).into())
            }
            HostCall::Add { ref key, ref amounts, prunes } => {
                let key = StorageKey::new(program, key);
                self.planned.counters.insert(key.clone());
                self.planned.bytes += 2 * size_of_val(&amounts[..]);
                self.act(Stop::Add { key, amounts: amounts[..].into(), prunes }, meter)?
            }
            _ => return None,
        };
        if let Some(account) = stranger {
            let ends = snapshot.ends_if_closed(run, call).map(|meter| meter.used());
            self.planned.trace.stops.push(Stop::Open { account, program, ends });
        }
        self.planned.trace.stops.push(stop);
        Some(response)
    }

    /// Whether a wrong guess at a read would lose more than parking there.
    fn stakes(&self, used: Gas) -> bool {
        used > LIGHT && self.manner != Manner::Bold
    }

    /// The most work to stake on an answer that is likely, but not sure.
    fn stake(&self) -> Gas {
        let trust = self.planned.program.map(|program| self.basis.forecast.trust(program));
        if trust == Some(Trust::None) { LIGHT } else { STAKE_MAX }
    }

    /// Guesses that an action succeeds, if that is likely.
    fn act(&mut self, action: Stop, meter: &Meter) -> Option<(Stop, Response)> {
        let likely = match action {
            Stop::Take { from: account, amount, .. }
            | Stop::RequireMargin { account, free: amount } => {
                meter.used() <= self.stake() && self.has_margin_to_spare(account, amount)
            }
            _ => meter.used() <= self.stake(),
        };
        self.acted |= likely;
        likely.then(|| (action, Reply::Acted(Ok(())).into()))
    }

    fn has_margin_to_spare(&self, account: AccountId, amount: Atoms) -> bool {
        let Basis { snapshot, lessons, .. } = self.basis;
        let known = lessons.read().can_spare(account, amount);
        known.unwrap_or_else(|| {
            let view = snapshot.views.view(snapshot.boundary, true);
            let view = view.filter(|view| view.accounts().has(account));
            let free = view.map_or(Atoms::ZERO, |view| view.account(account, []).withdrawable);
            Lessons::note_free(lessons, account, [free, amount]);
            free.0 / 2 >= amount.0
        })
    }

    fn get(&mut self, key: StorageKey, run: &Run) -> Option<(Stop, Response)> {
        if self.planned.counters.contains(&key) {
            return None;
        }
        let Expected { mut value, late, .. } = match self.planned.reads.get(&key) {
            Some(read) => read.expected.clone(),
            None => self.first_read(&key, run)?,
        };
        if let Some(own) = self.planned.writes.get(&key) {
            value = Assumed::Written(own.clone());
        }
        let reply = Reply::Value(match &value {
            Assumed::Written(value) => value.clone(),
            Assumed::Unwritten => self.basis.snapshot.storage.get(&key),
        });
        let matters = (!run.meter().is_late()).then_some(late);
        Some((Stop::Get { key, value, late: matters }, Response { reply, late }))
    }

    fn first_read(&mut self, key: &StorageKey, run: &Run) -> Option<Expected> {
        let used = run.meter().used();
        // A script parks for next to nothing, so a wrong guess costs more however light the call is.
        let (reader, staked) = match run.is_in_script() || self.manner == Manner::Shy {
            true => (Reader::Script, self.manner != Manner::Bold),
            false => (Reader::Program, self.stakes(used)),
        };
        let expected = self.basis.forecast.read(self.basis.lessons, (self.index, reader), key).0;
        // The forecast may lack another program's earlier calls, and a script takes no such chance.
        let may_be_shared = || run.is_in_script() || self.basis.lessons.read().may_be_shared(key);
        let sure_enough = !staked
            || !(expected.doubtful
                || (self.is_foreign(key.program) && may_be_shared())
                || (self.is_unsure(key.program) && used > self.stake()));
        (sure_enough && !expected.unknown).then(|| {
            let read = Read { expected: expected.clone(), staked, reader };
            self.planned.reads.insert(key.clone(), read);
            expected
        })
    }

    /// Whether calls that are planned in no fixed order with this one may use the program.
    fn is_foreign(&self, program: AccountId) -> bool {
        self.index > 0 && self.planned.program != Some(program)
    }

    fn is_unsure(&self, program: AccountId) -> bool {
        self.is_foreign(program) || self.basis.forecast.is_unsure(self.index, program)
    }
}
