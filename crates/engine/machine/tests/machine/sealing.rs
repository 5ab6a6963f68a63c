//! The seal's policy with the real sequencer and machine, on a clock that charges for gas.

use crate::venue::*;
use kestrel_consensus::{Config, Now, Sequencer, Timing};
use kestrel_examples::probe::{self, *};
use kestrel_log::Cursor;
use kestrel_machine::Allowance;
use kestrel_seal::{End, Flood, HEAD_BOUNDARIES_MAX, Lane, Report, State, Tally, Trial};
use kestrel_types::*;
use std::{cell::Cell, collections::VecDeque, time::Duration};

const TICK: Duration = Duration::from_micros(25);
const COMMIT: Duration = Duration::from_millis(5);
/// More than a window allows, and quick enough to run for real.
const HEAVY: Gas = Gas(60_000_000);

/// A leader with one planner. A call that settles unplanned is taken to use all of its gas.
struct Leader {
    venue: Venue,
    sequencer: Sequencer,
    nanos_per_gas: u64,
    commit: Duration,
    /// What settling a planned call takes.
    confirming: Duration,
    /// So many of a block's first calls take ten times as long.
    cold_calls: u32,
    after_seal: Duration,
    /// How long after its commit the matching thread gets to a boundary's close.
    lag: Duration,
    flood: Flood,
    /// The time spent on the open boundary's calls.
    settling: Duration,
    /// What planning a call takes.
    planning: Duration,
    /// How many of each block's calls its followers have planned, and what any other takes them.
    shared_plans: u32,
    followers_planning: Duration,
    time: Duration,
    /// The matching thread's own time, which work puts ahead.
    busy_until: Duration,
    uncommitted: VecDeque<(Duration, Entry)>,
    committed: VecDeque<(Duration, Entry)>,
    committed_block: BlockNumber,
    reports: VecDeque<(Duration, Boundary, Report)>,
    trial: Option<(Boundary, Trial)>,
    planned: u32,
    planner_done_at: Duration,
    closes: Vec<Duration>,
    /// Each seal's count, and how long orders waited for it.
    seals: Vec<(u32, Duration)>,
    /// Gas that the matching thread computed for calls that then settled.
    computed: Gas,
    readings: Cell<u32>,
    ends: Vec<End>,
}

impl Leader {
    /// Takes over a venue whose queued calls are all due at the next boundary.
    fn new(mut venue: Venue, nanos_per_gas: u64, planning: Duration) -> Self {
        venue.seal(0);
        let mut cursor = Cursor::default();
        venue.log.iter().for_each(|entry| cursor.advance(entry));
        let genesis = Genesis { keys: Vec::new(), time: START };
        let config = Config::new(NodeId(1), 0, vec![NodeId(1)], genesis);
        let zero = Duration::ZERO;
        Self {
            sequencer: Sequencer::new(&config, cursor, cursor.block, zero),
            venue,
            nanos_per_gas,
            commit: COMMIT,
            confirming: Duration::from_micros(10),
            cold_calls: 0,
            after_seal: Duration::from_millis(13),
            lag: zero,
            flood: Flood::default(),
            settling: zero,
            planning,
            shared_plans: u32::MAX,
            followers_planning: zero,
            time: zero,
            busy_until: zero,
            uncommitted: VecDeque::new(),
            committed: VecDeque::new(),
            committed_block: cursor.block,
            reports: VecDeque::new(),
            trial: None,
            planned: 0,
            planner_done_at: planning,
            closes: Vec::new(),
            seals: Vec::new(),
            computed: Gas::ZERO,
            readings: Cell::new(0),
            ends: Vec::new(),
        }
    }

    fn run_until_sealed(&mut self, boundaries: usize) {
        while self.seals.len() < boundaries || !self.uncommitted.is_empty() {
            self.order();
            while self.planner_done_at <= self.time && self.venue.machine.plan().step() {
                self.planned += 1;
                self.planner_done_at += self.planning;
            }
            while self.busy_until <= self.time && self.execute() {}
            self.time += TICK;
        }
    }

    fn order(&mut self) {
        let now = self.time;
        while let Some((_, boundary, report)) = self.reports.pop_front_if(|it| it.0 <= now) {
            self.sequencer.settled(now, boundary, report);
        }
        let wall = START + Millis(60_000 + now.as_millis() as u64);
        while let Some(entry) = self.sequencer.next(Now { elapsed: now, wall }, true) {
            match entry {
                Entry::Close { .. } => self.closes.push(now),
                Entry::Seal { calls, .. } => {
                    self.seals.push((calls, now - self.closes[self.closes.len() - 1]))
                }
                _ => {}
            }
            self.uncommitted.push_back((now + self.commit, entry));
        }
        while let Some((_, entry)) = self.uncommitted.pop_front_if(|it| it.0 <= now) {
            let mut reached_at = now;
            if let Entry::Close { block, .. } = entry {
                self.committed_block = block;
                // It falls behind a little with each block.
                reached_at += self.lag * ((block.0 - 1) % 10 + 1) as u32 / 10;
            }
            self.committed.push_back((reached_at, entry));
        }
        let executed = self.venue.machine.head().id.number;
        if let Some((boundary, offer)) =
            self.sequencer.open_trial(now, self.committed_block, executed)
        {
            self.trial = Some((boundary, Trial::new(offer, None)));
        }
    }

    /// Does one piece of the matching thread's work, if there is any.
    fn execute(&mut self) -> bool {
        self.busy_until = self.time;
        if let Some((_, entry)) = self.committed.pop_front_if(|it| it.0 <= self.time) {
            let is_seal = matches!(entry, Entry::Seal { .. });
            self.venue.apply(entry);
            if is_seal {
                self.sealed();
            }
            return true;
        }
        let open = self.venue.machine.open_boundary();
        let Some((boundary, mut trial)) = self.trial.take_if(|it| Some(it.0) == open) else {
            return false;
        };
        let state = trial.step(self);
        self.ends.extend(trial.end(state, self));
        if !matches!(state, State::Blocked(_) | State::Done) {
            self.trial = Some((boundary, trial));
        }
        state != State::Waiting
    }

    fn sealed(&mut self) {
        (self.planned, self.planner_done_at) = (0, self.time + self.planning);
        let (work, took) = (self.venue.machine.last_work(), std::mem::take(&mut self.settling));
        let settled = self.venue.machine.last_slow_block().calls;
        let tally = Tally { due: work.due, settled, arrived: work.arrived, took };
        self.flood.note(tally, Timing::default().windows().most());
    }

    fn waits_ms(&self) -> Vec<u128> {
        self.seals.iter().map(|(_, wait)| wait.as_millis()).collect()
    }

    fn counts(&self) -> Vec<u32> {
        self.seals.iter().map(|(calls, _)| *calls).collect()
    }

    fn longest_wait(&self) -> Duration {
        self.seals.iter().map(|(_, wait)| *wait).max().unwrap()
    }
}

impl Lane for Leader {
    fn now(&self) -> Duration {
        self.readings.update(|it| it + 1);
        self.busy_until
    }

    fn queued(&self) -> u32 {
        self.venue.machine.queued_calls()
    }

    fn due(&self) -> u32 {
        self.venue.machine.due_calls()
    }

    fn is_flooded(&self) -> bool {
        self.flood.is_on()
    }

    fn next_planning(&self) -> Option<Duration> {
        self.venue.machine.next_planning().map(|_| self.followers_planning)
    }

    fn shared_plans(&self) -> u32 {
        self.shared_plans
    }

    fn after_seal(&self) -> Duration {
        self.after_seal
    }

    fn settled(&self) -> u32 {
        self.venue.machine.settled()
    }

    fn next_limit(&self) -> Option<Gas> {
        self.venue.machine.next_gas_limit()
    }

    fn next_life(&self) -> Option<Duration> {
        self.venue.machine.next_call_life().map(|it| Duration::from_millis(it.0))
    }

    fn is_planning_head(&self) -> bool {
        self.planned == 0
    }

    fn settle(&mut self, allowance: Option<Gas>) -> Result<(), Option<Overrun>> {
        let (index, limit) = (self.settled(), self.next_limit().unwrap());
        let trial =
            self.venue.machine.try_settle(allowance.map_or(Allowance::Unlimited, Allowance::Trial));
        let (gas, result) = match trial {
            kestrel_machine::Trial::Stopped(overrun) => (overrun.unwrap().gas, Err(overrun)),
            kestrel_machine::Trial::Settled if index < self.planned => (Gas::ZERO, Ok(())),
            kestrel_machine::Trial::Settled => {
                self.computed += limit;
                (limit, Ok(()))
            }
        };
        let confirming = self.confirming * if index < self.cold_calls { 10 } else { 1 };
        let took = confirming + Duration::from_nanos(gas.0 * self.nanos_per_gas);
        self.busy_until += took;
        self.settling += took;
        result
    }

    fn report(&mut self, report: Report) {
        let boundary = self.venue.machine.open_boundary().unwrap();
        self.reports.push_back((self.busy_until, boundary, report));
    }
}

fn with_calls(calls: u32, gas_limit: Gas) -> Venue {
    let mut venue = Venue::new(2);
    let program = venue.deploy(deploy(&[]));
    let call = probe::call(program, &[spin(u32::MAX)], Grant::default());
    for _ in 0..calls {
        venue.queue(BOB, Call { gas_limit, late_gas_limit: Gas::ZERO, ..call.clone() });
    }
    venue
}

/// A leader that takes this long for a heavy call, on any thread.
fn with_heavy_calls(calls: u32, millis: u64) -> Leader {
    let nanos_per_gas = millis * 1_000_000 / HEAVY.0;
    Leader::new(with_calls(calls, HEAVY), nanos_per_gas, Duration::from_millis(millis))
}

#[test]
fn the_call_at_the_head_settles_within_three_boundaries_however_slow_the_machine() {
    for millis in [1_500, 60_000] {
        let mut leader = with_heavy_calls(2, millis);
        // Its planner never gets a core.
        leader.planning = Duration::from_secs(3_600);
        leader.planner_done_at = leader.planning;
        leader.run_until_sealed(2 * HEAD_BOUNDARIES_MAX as usize);
        assert_eq!(leader.counts(), [0, 0, 1, 0, 0, 1], "at {millis} ms a call");
    }
}

/// The third boundary closes at 4.9 s, and its window opens at 6.4 s.
#[test]
fn on_slow_disks_an_owed_window_runs_no_call_that_expired_since_its_close() {
    for (calls, counts) in [(1, [0, 0, 0, 1]), (2, [0, 0, 1, 0])] {
        let mut venue = with_calls(calls, Gas(50_000));
        let (call, at) = (Some(CallId(1 + u64::from(calls))), START + Millis(65_700));
        assert_eq!(rejection(&venue.send(BOB, [Op::ExpireCall { call, at }])), None);
        let mut leader = Leader::new(venue, 1, Duration::ZERO);
        leader.commit = Duration::from_millis(1_500);
        leader.run_until_sealed(6);
        let last = leader.venue.feed.receipts().last().unwrap();
        assert_eq!((Some(last.call), &last.outcome), (call, &Err(Revert::Expired)));
        assert_eq!(leader.counts()[..4], counts);
    }
}

#[test]
fn a_plan_that_is_late_for_an_owed_window_is_waited_for_and_used() {
    let mut leader = Leader::new(with_calls(1, HEAVY), 1, Duration::from_millis(1_100));
    leader.run_until_sealed(3);
    assert_eq!((leader.counts(), leader.computed), (vec![0, 0, 1], Gas::ZERO));
}

#[test]
fn calls_that_compute_all_the_time_keep_no_block_from_closing_on_time() {
    // The third call of each second is still being planned when its window ends.
    let mut leader = Leader::new(with_calls(6, HEAVY), 1, Duration::from_millis(400));
    leader.run_until_sealed(3);
    assert_eq!((leader.counts(), leader.computed), (vec![2, 2, 2], Gas::ZERO));
    assert!(leader.longest_wait() < Duration::from_millis(BLOCK_MS), "{:?}", leader.seals);
}

#[test]
fn blocks_keep_closing_during_a_900_ms_slow_block_whether_or_not_it_is_planned() {
    for (planning_ms, counts) in [(25, [36, 0]), (3_600_000, [2, 2])] {
        let calls = with_calls(36, Gas(25_000_000));
        let mut leader = Leader::new(calls, 1, Duration::from_millis(planning_ms));
        leader.run_until_sealed(2);
        assert_eq!(leader.counts(), counts);
        let grid = (0..20).map(|block| Duration::from_millis(block * BLOCK_MS));
        assert_eq!(leader.closes, grid.collect::<Vec<_>>());
        assert!(leader.busy_until < leader.closes[19] + Duration::from_millis(BLOCK_MS));
    }
}

const A_SECOND: u32 = 100;

/// Ten seconds after an outage of eight, with calls that take `confirming` µs each.
fn after_an_outage(confirming: u64, after_seal: u64) -> Leader {
    after_an_outage_with(COMMIT, confirming, after_seal)
}

fn after_an_outage_with(commit: Duration, confirming: u64, after_seal: u64) -> Leader {
    let mut leader = Leader::new(with_calls(8 * A_SECOND, Gas(50_000)), 1, Duration::ZERO);
    (leader.commit, leader.confirming) = (commit, Duration::from_micros(confirming));
    leader.after_seal = Duration::from_millis(after_seal);
    ten_seconds_of(leader)
}

fn ten_seconds_of(mut leader: Leader) -> Leader {
    (0..10).for_each(|_| a_second_of(&mut leader));
    leader
}

fn a_second_of(leader: &mut Leader) {
    let call = probe::call(AccountId(3), &[spin(u32::MAX)], Grant::default());
    let call = Call { gas_limit: Gas(50_000), late_gas_limit: Gas::ZERO, ..call };
    (0..A_SECOND).for_each(|_| leader.venue.queue(BOB, call.clone()));
    leader.run_until_sealed(leader.seals.len() + 1);
}

/// A leader without a backlog, whose calls take `confirming` µs each.
fn keeping_up(confirming: u64, after_seal: u64) -> Leader {
    let mut leader = Leader::new(with_calls(A_SECOND, Gas(50_000)), 1, Duration::ZERO);
    leader.confirming = Duration::from_micros(confirming);
    leader.after_seal = Duration::from_millis(after_seal);
    leader
}

#[test]
fn a_window_ends_in_time_for_its_orders_however_late_it_begins_but_calls_keep_42_ms() {
    let cases = [(0, 40, 110), (30, 40, 110), (30, 60, 90), (60, 60, 107), (180, 60, 227)];
    for (late, after_seal, sealed) in cases {
        let mut leader = keeping_up(1_250, after_seal);
        leader.lag = Duration::from_millis(late);
        leader.run_until_sealed(1);
        assert_eq!((leader.waits_ms(), leader.ends), (vec![sealed], vec![End::Timeout]));
    }
}

#[test]
fn in_a_crash_every_call_settles_that_orders_have_time_for() {
    for (late, confirming) in [(0, 900), (30, 600), (180, 400)] {
        let mut leader = keeping_up(confirming, 50);
        leader.lag = Duration::from_millis(late);
        assert_eq!(ten_seconds_of(leader).counts(), [A_SECOND; 10], "{late} ms late");
    }
}

/// This is what orders' going first costs calls. A window of 130 ms settled all of these.
#[test]
fn calls_fall_behind_while_orders_leave_them_only_their_42_ms() {
    let mut crash = keeping_up(1_200, 80);
    crash.lag = Duration::from_millis(90);
    let counts = [ten_seconds_of(crash), after_an_outage(425, 500)].map(|it| it.counts());
    assert_eq!(counts, [[36; 10], [100; 10]]);
}

#[test]
fn a_backlog_drains_in_the_time_that_orders_can_spare() {
    let [light, heavy] = [13, 60].map(|after_seal| after_an_outage(425, after_seal));
    assert_eq!(light.counts()[..5], [306, 306, 306, 182, 100]);
    assert_eq!(light.waits_ms()[..5], [135, 135, 135, 82, 47]);
    assert_eq!(heavy.counts(), [200, 200, 200, 200, 200, 200, 200, 100, 100, 100]);
    assert_eq!(heavy.longest_wait().as_millis(), 90);
}

#[test]
fn a_flood_that_no_window_could_keep_up_with_leaves_orders_their_time() {
    let leader = after_an_outage(2_000, 40);
    assert!(leader.waits_ms()[2..].iter().all(|wait| *wait <= 62), "{:?}", leader.seals);
    assert!(leader.counts().iter().all(|calls| *calls >= 22), "{:?}", leader.seals);
    assert_eq!(after_an_outage(2_000, 500).counts()[2..], [22; 8], "calls keep 42 ms");
}

#[test]
fn calls_get_their_time_back_once_a_flood_is_over() {
    let mut leader = after_an_outage(2_000, 40);
    leader.confirming = Duration::from_micros(700);
    (0..5).for_each(|_| a_second_of(&mut leader));
    assert_eq!(leader.counts()[10..], [79, 79, 79, 150, 150]);
}

#[test]
fn a_block_whose_first_calls_are_slow_is_not_taken_for_a_flood() {
    let mut leader = Leader::new(with_calls(8 * A_SECOND, Gas(50_000)), 1, Duration::ZERO);
    (leader.confirming, leader.cold_calls) = (Duration::from_micros(520), 5);
    leader.after_seal = Duration::from_millis(45);
    let leader = ten_seconds_of(leader);
    assert!(leader.ends.iter().all(|end| *end == End::Timeout), "{:?}", leader.ends);
    assert_eq!(leader.counts(), [146; 10]);
}

#[test]
fn a_distant_majority_leaves_calls_their_whole_time_except_in_a_flood() {
    let [able, flooded] =
        [450, 2_000].map(|it| after_an_outage_with(Duration::from_millis(70), it, 13));
    assert_eq!(able.queued(), A_SECOND, "{:?}", able.seals);
    assert!(flooded.waits_ms()[2..].iter().all(|wait| *wait <= 115), "{:?}", flooded.seals);
}

#[test]
fn calls_without_plans_make_orders_at_most_ten_milliseconds_later() {
    let mut leader = Leader::new(with_calls(200, Gas(1_000_000)), 1, Duration::from_secs(9));
    leader.run_until_sealed(1);
    assert_eq!((leader.waits_ms(), leader.ends), (vec![96], vec![End::Unplanned]));
}

/// Followers take 5 ms for each call that they have not planned, and orders' turn comes at 60 ms.
#[test]
fn calls_that_only_the_leader_has_planned_make_its_followers_orders_no_later_than_that() {
    for (shared, settled) in [(0, 13), (50, 58), (90, 95), (100, 100)] {
        let mut leader = keeping_up(400, 40);
        (leader.shared_plans, leader.followers_planning) = (shared, Duration::from_millis(5));
        leader.run_until_sealed(1);
        assert_eq!(leader.counts(), [settled]);
        let on_followers = leader.longest_wait() + leader.followers_planning * (settled - shared);
        assert!(on_followers.as_millis() <= 75, "{on_followers:?}");
    }
}

#[test]
fn a_trial_says_why_it_ended() {
    assert_eq!(after_an_outage(10, 13).ends, [End::Done; 10]);
    assert_eq!(after_an_outage(2_000, 40).ends[..3], [End::Timeout, End::Timeout, End::Ceded]);
    let mut leader = Leader::new(with_calls(2, HEAVY), 1, Duration::from_secs(9));
    leader.run_until_sealed(1);
    assert_eq!(leader.ends, [End::Blocked]);
}

#[test]
fn quick_calls_share_their_readings_of_the_clock() {
    let mut leader = Leader::new(with_calls(800, Gas(50_000)), 1, Duration::ZERO);
    leader.confirming = Duration::from_micros(2);
    leader.run_until_sealed(1);
    assert_eq!(leader.counts(), [800]);
    assert!(leader.readings.get() < 80, "{:?}", leader.readings);
}

/// Pairs of a tiny action and a call that is heavy only in that action's block, and then a bystander's.
/// The heavy part follows a read that the action puts in doubt.
fn with_pairs(pairs: u8) -> Venue {
    let mut venue = Venue::new(3);
    let program = venue.deploy(deploy(&[]));
    for pair in 0..pairs {
        venue.queue_script(
            BOB,
            program,
            &[get(b"doubted"), set(&[pair], &[0]), orders(program, &[])],
        );
        let script = [
            get_at_boundary(&[pair]),
            skip_if_odd(1),
            abort("it is first"),
            spin(10_000),
            get(b"doubted"),
            spin(u32::MAX),
        ];
        venue.queue(BOB, Call { gas_limit: HEAVY, ..call(program, &script, Grant::default()) });
    }
    venue.queue_script(CAROL, program, &[]);
    venue
}

fn heavy_receipts(leader: &Leader) -> Vec<&Receipt> {
    leader.venue.feed.receipts().skip(2).step_by(2).collect()
}

#[test]
fn a_call_that_ends_a_block_pays_for_what_it_had_used_although_it_then_needs_less() {
    let mut leader = Leader::new(with_pairs(1), 1, Duration::ZERO);
    leader.run_until_sealed(2);
    assert_eq!(leader.counts(), [1, 2]);
    let [receipt] = heavy_receipts(&leader)[..] else { panic!() };
    assert!(receipt.gas > Gas(45_000_000), "{receipt:?}");
    assert_eq!(receipt.outcome, Err(Revert::Aborted("it is first".into())));
    assert_eq!(receipt.fee, Atoms(receipt.gas.0.div_ceil(100).into()));
}

#[test]
fn calls_that_are_heavy_only_behind_others_do_not_cost_a_bystander_a_second_each() {
    let mut leader = Leader::new(with_pairs(8), 1, Duration::from_millis(60));
    leader.run_until_sealed(2);
    assert_eq!(leader.counts(), [1, 16]);
    assert!(heavy_receipts(&leader).iter().all(|receipt| receipt.gas > Gas(45_000_000)));
}

#[test]
fn a_call_that_slips_and_then_does_the_same_pays_once() {
    let mut leader = with_heavy_calls(1, 1_500);
    leader.run_until_sealed(3);
    let overruns = leader.venue.log.iter().filter(|it| matches!(it, Entry::Overran { .. }));
    let receipt = leader.venue.feed.receipts().last().unwrap();
    assert_eq!((overruns.count(), receipt.gas, receipt.fee), (2, HEAVY, Atoms(600_000)));
}

#[test]
fn no_overrun_is_logged_where_an_older_build_may_read_the_log() {
    let mut venue = Venue::under(Rules(2), 2);
    let program = venue.deploy(deploy(&[]));
    venue.queue(
        BOB,
        Call { gas_limit: HEAVY, ..call(program, &[spin(u32::MAX)], Grant::default()) },
    );
    let mut leader = Leader::new(venue, 1, Duration::from_secs(60));
    leader.run_until_sealed(3);
    assert_eq!(leader.counts(), [0, 0, 1]);
    assert!(!leader.venue.log.iter().any(|it| matches!(it, Entry::Overran { .. })));
}
