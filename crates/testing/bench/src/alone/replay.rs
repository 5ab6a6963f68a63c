//! The replay of the seal: the real policy decides which calls settle, on a clock of its own.
//!
//! The clock moves by the matching thread's critical path, times a slowdown, and otherwise waits for the log.
//! Plans are always ready and there is no follower. So it shows what the policy and the engine's speed
//! do to both kinds of wait, and nothing of a lack of cores.

use super::traffic::Sent;
use super::waits::ARRIVALS;
use crate::measure::{Quantiles, Waits, show_counts};
use kestrel_consensus::Timing;
use kestrel_machine::{Allowance, BoundaryJob, Machine};
use kestrel_seal::{CatchingUp, End, Flood, Lane, Offer, Report, Tally, Trial, Window};
use kestrel_types::{BLOCK_MS, BLOCKS_PER_BOUNDARY, BlockNumber, Boundary, Entry, Gas, Overrun};
use kestrel_workers::path;
use std::collections::VecDeque;
use std::time::Duration;

/// What a quiet local cluster takes to commit an entry, and to get a block's answers to its clients.
const COMMIT: Duration = Duration::from_millis(2);
const FAN_OUT: Duration = Duration::from_millis(6);
/// How often the sequencer is asked while it waits for the matching thread.
const TICK: Duration = Duration::from_micros(500);
/// On a machine that cannot even close empty blocks in time, no call ever settles.
const DRAIN_MAX: Duration = Duration::from_secs(60);

/// What became of one boundary.
pub struct Sealed {
    pub due: u32,
    pub settled: u32,
    pub end: End,
    /// From its close until the matching thread got there, and from then until it had run the seal.
    reach: Duration,
    took: Duration,
}

#[derive(Default)]
pub struct Outcome {
    pub boundaries: Vec<Sealed>,
    pub order_waits: Waits,
    pub call_waits: Waits,
    pub calls_offered: u64,
    pub calls_left: u64,
}

/// The matching thread's time since time zero.
struct Clock {
    slowdown: f64,
    time: Duration,
    /// The path that `time` includes.
    path: Duration,
}

impl Clock {
    fn now(&self) -> Duration {
        self.time + (path::total() - self.path).mul_f64(self.slowdown)
    }

    /// Counts the work since the last call as begun no earlier than `start`. Gives its length.
    fn worked_from(&mut self, start: Duration) -> Duration {
        let before = std::mem::replace(&mut self.path, path::total());
        let took = (self.path - before).mul_f64(self.slowdown);
        self.time = self.time.max(start) + took;
        took
    }
}

pub struct Replay {
    clock: Clock,
    /// The last block before time zero.
    first: BlockNumber,
    window: Window,
    catching_up: CatchingUp,
    flood: Flood,
    /// The time spent on the last seal, and on the requests since.
    since_seal: Duration,
    /// The closes that the window has yet to hear of, and when each was executed.
    executed: VecDeque<(Duration, BlockNumber)>,
    unanswered: Vec<Sent>,
    load_end: Duration,
    /// When each queued call fell due.
    queue: VecDeque<Duration>,
    pub outcome: Outcome,
}

impl Replay {
    /// The calling thread must record its path.
    pub fn new(machine: &Machine, slowdown: f64) -> Self {
        let (first, timing) = (machine.head().id.number, Timing::default());
        Self {
            clock: Clock { slowdown, time: Duration::ZERO, path: path::total() },
            first,
            window: Window::new(timing.windows(), timing.seal_grace, first),
            catching_up: CatchingUp::default(),
            flood: Flood::default(),
            since_seal: Duration::ZERO,
            executed: VecDeque::new(),
            unanswered: Vec::new(),
            load_end: Duration::ZERO,
            queue: VecDeque::new(),
            outcome: Outcome::default(),
        }
    }

    /// Whether to go on after the load has ended.
    pub fn is_draining(&self, machine: &Machine) -> bool {
        !self.queue.is_empty()
            && self.closed_at(machine.head().id.number) < self.load_end + DRAIN_MAX
    }

    pub fn ran_orders(&mut self, machine: &Machine, sent: Sent) {
        self.since_seal += self.clock.worked_from(sent.until + COMMIT);
        self.outcome.calls_offered += sent.calls;
        self.queue.resize(machine.queued_calls() as usize, (sent.from + sent.until) / 2);
        self.unanswered.push(sent);
        self.load_end = sent.until;
    }

    pub fn ran_close(&mut self, machine: &Machine) {
        let block = machine.head().id.number;
        self.clock.worked_from(self.closed_at(block) + COMMIT);
        self.queue.resize(machine.queued_calls() as usize, self.closed_at(block));
        self.executed.push_back((self.clock.time, block));
        if block.0 % BLOCKS_PER_BOUNDARY == 1 {
            self.catching_up.note(self.since_seal);
        }
        for Sent { from, until, ops, .. } in self.unanswered.drain(..) {
            for arrival in 0..ARRIVALS {
                let due = from + (until - from).mul_f64((arrival as f64 + 0.5) / ARRIVALS as f64);
                self.outcome.order_waits.record(self.clock.time + FAN_OUT - due, ops);
            }
        }
    }

    /// Settles as many calls as a leader would, and seals the boundary.
    pub fn settle(&mut self, machine: &mut Machine, boundary: Boundary) -> BoundaryJob {
        let (due, reached_at) = (machine.due_calls(), self.clock.time);
        let end = match self.await_offer(boundary.block()) {
            Some(offer) => self.try_calls(machine, offer),
            None => End::Missed,
        };
        let settled = machine.settled();
        let job = machine.apply(&Entry::Seal { boundary, calls: settled });
        self.since_seal = self.clock.worked_from(Duration::ZERO);
        for due_at in self.queue.drain(..settled as usize) {
            self.outcome.call_waits.record(self.clock.time + FAN_OUT - due_at, 1);
        }
        self.outcome.calls_left = self.queue.len() as u64;
        let (reach, took) =
            (reached_at - self.closed_at(boundary.block()), self.clock.time - reached_at);
        let tally = Tally { due, settled, arrived: machine.last_work().arrived, took };
        self.flood.note(tally, Timing::default().windows().most());
        self.outcome.boundaries.push(Sealed { due, settled, end, reach, took });
        job.expect("a seal gives a job")
    }

    fn closed_at(&self, block: BlockNumber) -> Duration {
        Duration::from_millis((block.0 - self.first.0) * BLOCK_MS)
    }

    /// Plays the sequencer from the block's close on. None if it seals before a trial can begin.
    fn await_offer(&mut self, block: BlockNumber) -> Option<Offer> {
        let (closed_at, mut offer) = (self.closed_at(block), None);
        self.window.closed(closed_at);
        let mut now = closed_at + COMMIT;
        loop {
            while let Some((at, executed)) = self.executed.pop_front_if(|it| it.0 <= now) {
                self.window.executed(at, executed);
            }
            offer = offer.or_else(|| self.window.open(now));
            if self.window.is_over(now) {
                return None;
            }
            if offer.is_some() && now >= self.clock.time {
                self.clock.worked_from(now);
                return offer;
            }
            now += TICK;
        }
    }

    fn try_calls(&mut self, machine: &mut Machine, offer: Offer) -> End {
        let mut trial = Trial::new(offer, None);
        let lane = &mut Trying { machine, replay: self };
        let end = loop {
            let state = trial.step(lane);
            if let Some(end) = trial.end(state, lane) {
                break end;
            }
        };
        self.clock.worked_from(Duration::ZERO);
        self.clock.time += COMMIT;
        end
    }
}

impl Outcome {
    pub fn print(&self) {
        println!("second     due settled   reach    took  end  (ms)");
        for (second, Sealed { due, settled, end, reach, took }) in (1..).zip(&self.boundaries) {
            let [reach, took] = [reach, took].map(|it| it.as_secs_f64() * 1e3);
            println!("{second:6}{due:8}{settled:8}{reach:8.1}{took:8.1}  {}", end.name());
        }
        println!("windows     {}", show_counts(self.boundaries.iter().map(|it| it.end.name())));
        println!("order wait  {}", Quantiles::from(&self.order_waits));
        println!("call wait   {}", Quantiles::from(&self.call_waits));
        let (offered, left) = (self.calls_offered, self.calls_left);
        let refused = offered.saturating_sub(self.call_waits.count() + left);
        println!("calls       {offered} offered, {refused} refused, {left} never settled");
    }
}

struct Trying<'a> {
    machine: &'a mut Machine,
    replay: &'a mut Replay,
}

impl Lane for Trying<'_> {
    fn now(&self) -> Duration {
        self.replay.clock.now()
    }

    fn queued(&self) -> u32 {
        self.machine.queued_calls()
    }

    fn due(&self) -> u32 {
        self.machine.due_calls()
    }

    fn is_flooded(&self) -> bool {
        self.replay.flood.is_on()
    }

    fn next_planning(&self) -> Option<Duration> {
        self.machine.next_planning()
    }

    fn shared_plans(&self) -> u32 {
        u32::MAX
    }

    fn after_seal(&self) -> Duration {
        self.replay.catching_up.expected()
    }

    fn settled(&self) -> u32 {
        self.machine.settled()
    }

    fn next_limit(&self) -> Option<Gas> {
        self.machine.next_gas_limit()
    }

    /// No call of a scenario expires.
    fn next_life(&self) -> Option<Duration> {
        None
    }

    fn is_planning_head(&self) -> bool {
        false
    }

    fn settle(&mut self, allowance: Option<Gas>) -> Result<(), Option<Overrun>> {
        match self.machine.try_settle(allowance.map_or(Allowance::Unlimited, Allowance::Trial)) {
            kestrel_machine::Trial::Settled => Ok(()),
            kestrel_machine::Trial::Stopped(overrun) => Err(overrun),
        }
    }

    fn report(&mut self, report: Report) {
        self.replay.window.heard(self.replay.clock.now(), report);
    }
}
