//! Planning: running a slow block's calls ahead, on spare cores, against its boundary.
//!
//! Nothing here can change a result, so it is free to guess and to depend on timing. `ahead` runs
//! one call, `schedule` chooses which call a thread runs next, `forecast` holds the writes
//! that earlier calls are expected to make, and `lessons` what went wrong in earlier blocks.
//! `listing` puts finished plans on the block's agenda.

mod ahead;
mod budget;
mod forecast;
mod horizon;
mod lessons;
mod links;
mod listing;
mod schedule;
mod waste;

use crate::{Stopwatch, agenda::Agenda, queue::Queued, snapshot::Snapshot, trace::*};
use ahead::{Basis, Planned};
use forecast::{Forecast, Verdict};
use kestrel_types::Gas;
use lessons::Lessons;
use parking_lot::{Mutex, MutexGuard, RwLock};
use schedule::{Offered, Row, Schedule};
use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

pub(crate) use horizon::Horizon;

/// The most calls of one long step.
const ROW_CALLS_MAX: usize = 16;
/// Settling needs about 10 ms for so many.
const LEAD_CALLS: usize = 2_048;

/// A call's trace, and the time that it took to make.
type Cell = (Trace, Duration);

/// The calls of one slow block, to be run ahead by any number of threads.
#[derive(Clone)]
pub struct Plan(Arc<Shared>);

struct Shared {
    snapshot: Snapshot,
    calls: Vec<Arc<Queued>>,
    /// How many of those are to be planned.
    wanted: usize,
    /// How many of those the window is sure to need.
    needed: usize,
    /// Settling has reached this many calls, so planning them is of no use any more.
    claimed: AtomicUsize,
    /// How many of the first calls the planners have put on the agenda.
    listed: AtomicUsize,
    /// Whether any thread has come to plan.
    attended: AtomicBool,
    /// Whether one is running the first call.
    at_head: AtomicBool,
    owes_head: bool,
    /// Held while that runs on a thread which is no slower than the matching thread.
    hurrying: Mutex<()>,
    /// Made by the first thread that plans.
    work: OnceLock<Work>,
    lessons: Arc<RwLock<Lessons>>,
    stopwatch: Stopwatch,
}

struct Work {
    schedule: Mutex<Schedule>,
    forecast: Forecast,
    cells: Vec<Mutex<Cell>>,
    /// None once settling has taken it.
    agenda: Mutex<Option<Agenda>>,
    restrained: Vec<bool>,
}

impl Plan {
    pub(crate) fn new(
        snapshot: Snapshot,
        calls: Vec<Arc<Queued>>,
        horizon: Horizon,
        lessons: Arc<RwLock<Lessons>>,
        stopwatch: Stopwatch,
    ) -> Self {
        let (claimed, work) = (AtomicUsize::new(0), OnceLock::new());
        Self(Arc::new(Shared {
            snapshot,
            wanted: horizon.of(calls.len()),
            needed: horizon.needed_of(calls.len()),
            calls,
            claimed,
            listed: 0.into(),
            attended: false.into(),
            at_head: false.into(),
            owes_head: horizon.owes_head(),
            hurrying: Mutex::default(),
            work,
            lessons,
            stopwatch,
        }))
    }

    pub(crate) fn calls(&self) -> &[Arc<Queued>] {
        &self.0.calls
    }

    pub(crate) fn wanted(&self) -> usize {
        self.0.wanted
    }

    pub(crate) fn lessons(&self) -> &Arc<RwLock<Lessons>> {
        &self.0.lessons
    }

    fn work(&self) -> &Work {
        self.0.work.get_or_init(|| {
            let mut lessons = self.0.lessons.write();
            let groups = lessons.take_groups();
            let schedule = Schedule::new(&self.calls()[..self.wanted()], &groups);
            let restrained = lessons.waste.restrain(&self.calls()[..self.wanted()]);
            let trust = schedule.programs().map(|(id, calls)| (id, lessons.trust(id, calls)));
            Work {
                forecast: Forecast::new(trust.collect(), groups),
                schedule: Mutex::new(schedule),
                restrained,
                agenda: Mutex::new(Some(Agenda::default())),
                cells: (0..self.wanted()).map(|_| Mutex::default()).collect(),
            }
        })
    }

    /// Learns that a call's plan was wrong at this item, and had this much gas that the call did not need.
    pub(crate) fn missed(&self, index: usize, agenda: &Agenda, item: usize, unused: Gas) {
        let queued = &self.calls()[index];
        if let Some(program) = queued.program() {
            self.teach(|lessons| {
                lessons.missed(program, agenda, item);
                lessons.waste.note(queued, unused);
            });
        }
    }

    /// Drops the lesson if a planner is at them. It has a low priority, and may have lost its core.
    pub(crate) fn teach(&self, lesson: impl FnOnce(&mut Lessons)) {
        if let Some(mut lessons) = self.0.lessons.try_write() {
            lesson(&mut lessons);
        }
    }

    /// A call's cell, unless getting it would mean waiting for a planner.
    pub(crate) fn cell(&self, index: usize) -> Option<MutexGuard<'_, Cell>> {
        self.0.work.get()?.cells.get(index)?.try_lock()
    }

    /// Notes that settling has reached a call.
    pub(crate) fn claim(&self, index: usize) {
        // Only the matching thread writes it, so this needs no locked instruction.
        self.0.claimed.store(self.0.claimed.load(Relaxed).max(index + 1), Relaxed);
    }

    /// Joins the threads that are planning, if there are any, while a call is not yet planned. A
    /// replica that is behind would otherwise run calls alone that they are about to run as well.
    pub(crate) fn help_with(&self, index: usize) {
        // Only briefly: the thread that has this call may have lost its core.
        const STEPS_MAX: usize = 2;
        if self.0.attended.load(Relaxed) && self.0.claimed.load(Relaxed) <= index {
            for _ in 0..STEPS_MAX {
                let planned = self.cell(index).is_none_or(|cell| cell.0.standing.is_some());
                if planned || !self.step() {
                    break;
                }
            }
        }
    }

    /// Ends planning, because the boundary that it reads is about to change.
    pub(crate) fn close(&self) {
        self.0.claimed.store(usize::MAX, Relaxed);
    }

    /// Whether a thread is partway through the first call.
    pub fn is_at_head(&self) -> bool {
        self.0.at_head.load(Relaxed)
    }

    /// Whether the first call is owed its window, and is yet to be given to [`Plan::plan_owed_head`].
    pub fn awaits_owed_head(&self) -> bool {
        self.0.owes_head && !self.0.attended.load(Relaxed) && self.0.claimed.load(Relaxed) == 0
    }

    /// Plans the first call if it is owed. Settling waits for this, so call it only on a thread
    /// that yields to no other.
    pub fn plan_owed_head(&self) {
        let _hurrying = self.0.hurrying.lock();
        if self.awaits_owed_head() {
            self.step();
        }
    }

    /// Waits for that, which ends sooner than running the call again would.
    pub(crate) fn await_owed_head(&self) {
        drop(self.0.hurrying.lock());
    }

    /// Roughly the share of it that is done. It is 1 once no step will ever find work again.
    pub fn progress(&self) -> f64 {
        if self.0.claimed.load(Relaxed) >= self.calls().len() {
            return 1.0;
        }
        self.work().schedule.lock().progress()
    }

    /// How many of the first calls were ready when settling began, or are now. It waits for no planner.
    pub fn ready_calls(&self) -> u32 {
        self.0.listed.load(Relaxed) as u32
    }

    /// The progress without which the queue would grow, or settling would run calls itself.
    pub fn needed_progress(&self) -> f64 {
        self.0.needed as f64 / self.wanted().max(1) as f64
    }

    /// Whether settling has few planned calls before it. None unless it is under way.
    pub fn is_settling_near(&self) -> Option<bool> {
        let claimed = self.0.claimed.load(Relaxed);
        let is_near = |next: usize| next.saturating_sub(claimed) <= LEAD_CALLS;
        let is_under_way = (1..self.calls().len()).contains(&claimed);
        is_under_way.then(|| self.work().schedule.lock().next().is_none_or(is_near))
    }

    /// Plans one call. False if none can start now; any that this leaves are picked up by the
    /// threads that are still inside a step, so each should go on until it gets false.
    pub fn step(&self) -> bool {
        self.plan_row(1)
    }

    /// The same for up to a few light calls of one program, which takes less time for each.
    pub fn long_step(&self) -> bool {
        self.plan_row(ROW_CALLS_MAX)
    }

    fn plan_row(&self, calls_max: usize) -> bool {
        if self.0.claimed.load(Relaxed) >= self.calls().len() {
            return false;
        }
        // A write would take this line from every other planner's cache.
        if !self.0.attended.load(Relaxed) {
            self.0.attended.store(true, Relaxed);
        }
        let work = self.work();
        let row = work.schedule.lock().take(calls_max);
        if let Some(row) = &row {
            let done = match row.is_next {
                true => (self.run_and_adopt(work, row), None),
                false => (Vec::new(), Some(self.run(work, row, row.calls[0]).into())),
            };
            let adopt = |index, planned| self.adopt(work, index, planned);
            let (calls, gas) = work.schedule.lock().finish(row, done, adopt);
            if let Some(program) = self.calls()[row.calls[0]].program().filter(|_| calls > 0) {
                self.0.lessons.write().planned(program, calls, gas);
            }
        }
        self.list_ahead(work);
        row.is_some()
    }

    /// Goes through a row, up to a call that must be planned again or that fills it.
    fn run_and_adopt(&self, work: &Work, row: &Row) -> Vec<Offered> {
        let (mut offered, mut bytes) = (Vec::with_capacity(row.calls.len()), 0);
        for &index in &row.calls {
            let note_head =
                |is_running| (index == 0).then(|| self.0.at_head.store(is_running, Relaxed));
            note_head(true);
            let last = offered.push_mut(self.adopt(work, index, self.run(work, row, index)));
            note_head(false);
            bytes += last.bytes;
            if !matches!(last.verdict, Verdict::Right { .. }) || bytes >= budget::ROW_BYTES_MAX {
                break;
            }
        }
        offered
    }

    fn run(&self, work: &Work, row: &Row, index: usize) -> Planned {
        if row.is_passed_over {
            return Planned::default();
        }
        let Shared { snapshot, calls, lessons, stopwatch, .. } = &*self.0;
        let started = stopwatch();
        let run = match work.restrained.get(index) {
            Some(true) => ahead::run_restrained,
            _ => ahead::run,
        };
        let mut planned =
            run(Basis { snapshot, forecast: &work.forecast, lessons }, &calls[index], index);
        planned.took = stopwatch().saturating_sub(started);
        planned
    }

    fn adopt(&self, work: &Work, index: usize, planned: Planned) -> Offered {
        let verdict = work.forecast.adopt(&self.0.lessons, index, &planned);
        let (gas, receipt_bytes) = (planned.trace.gas(), planned.trace.receipt_bytes());
        let has_guessed = planned.trace.stops.iter().any(|it| !matches!(it, Stop::Set { .. }));
        let offered = Offered { verdict, gas, bytes: planned.bytes, receipt_bytes, has_guessed };
        if let Verdict::Right { .. } = verdict {
            *work.cells[index].lock() = (planned.trace, planned.took);
        }
        offered
    }
}

/// Plans a call as if it were the first of its block.
pub(crate) fn alone(snapshot: &Snapshot, queued: &Queued) -> Trace {
    let (forecast, lessons) = (&Forecast::new(<_>::default(), <_>::default()), &RwLock::default());
    ahead::run(Basis { snapshot, forecast, lessons }, queued, 0).trace
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Allowance, SlowLane, ViewSource};
    use kestrel_exchange::{Exchange, Output, View};
    use kestrel_types::*;

    struct NoViews;

    impl ViewSource for NoViews {
        fn view(&self, _: Boundary, _: bool) -> Option<parking_lot::RwLockReadGuard<'_, View>> {
            None
        }
    }

    /// Each lock is held by this thread, so waiting for one would never end.
    #[test]
    fn a_trial_and_its_seal_wait_for_no_planner_that_has_lost_its_core() {
        let (mut exchange, mut out) = (Exchange::new(Millis(0)), Output::default());
        let sender = exchange.open_account().unwrap();
        exchange.credit(sender, Atoms(1 << 40), TransferReason::Gas, &mut out).unwrap();
        let mut lane = SlowLane::new(Arc::new(NoViews));
        let (target, gas_limit) = (Target::Deploy(Default::default()), Gas(100_000));
        let (input, late_gas_limit, grant) = Default::default();
        let call = Call { target, input, gas_limit, late_gas_limit, grant };
        lane.admit(sender, call, &mut exchange, &mut out).unwrap();
        lane.open(Boundary(1), &exchange);

        let plan = lane.plan().clone();
        let (work, lessons) = (plan.work(), plan.lessons());
        let _held = (work.schedule.lock(), work.cells[0].lock(), lessons.write());
        let _also_held = work.agenda.lock();
        assert!(lane.settle_next(&mut exchange, Allowance::Trial(gas_limit)).is_ok());
        assert_eq!(lane.seal(&mut exchange, 1).output.payouts().len(), 1);
    }
}
