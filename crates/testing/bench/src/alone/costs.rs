//! What each second cost, and what it did.

use super::clocks::Clocks;
use super::replay::Outcome;
use super::traffic::Sent;
use super::waits::Timeline;
use cpu_time::ThreadTime;
use kestrel_machine::Detour;
use kestrel_machine::TurnCounts;
use kestrel_types::*;
use kestrel_workers::path::Stages;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

/// The first five are the engine's, whose threads share them.
#[derive(Clone, Copy)]
pub enum Stage {
    Orders,
    Prices,
    Close,
    /// From the end of a close until all its output is encoded and digested.
    Tail,
    Settle,
    Decode,
    Encode,
    Hash,
    Plan,
}

const STAGES: [&str; 9] =
    ["orders", "prices", "closes", "tails", "settle", "decode", "encode", "hash", "plan"];

pub const ENGINE_STAGES: usize = Stage::Settle as usize + 1;

#[derive(Clone, Default)]
struct Second {
    ms: [f64; STAGES.len()],
    /// For the engine's stages: the wall time in all, and that of the longest step.
    wall_ms: [(f64, f64); ENGINE_STAGES],
    ops: u64,
    trades: u64,
    calls: u64,
    /// The calls for which settling needed the interpreter.
    woken: u64,
    loans: Loans,
    events: BTreeMap<String, u64>,
}

impl Second {
    fn matching_ms(&self) -> f64 {
        self.ms[..ENGINE_STAGES].iter().sum()
    }
}

/// How many loans settled, and how many of those needed the interpreter to.
#[derive(Clone, Copy, Debug, Default)]
pub struct Loans {
    pub settled: u64,
    pub woken: u64,
}

pub struct Costs {
    seconds: Mutex<Vec<Second>>,
    lenders: BTreeSet<AccountId>,
    engine: Clocks,
    /// The operations that ran inside shards.
    pub staged_ops: u64,
    /// How often an operation that ran elsewhere had the books filed for it.
    pub early_filings: u64,
    pub turns: TurnCounts,
    /// Each block's critical path, with the settling before it, if that was measured.
    pub paths: Vec<Stages>,
    pub replay: Option<Outcome>,
    feed: Mutex<(Digester, BlockDigest)>,
    timeline: Mutex<Timeline>,
}

impl Costs {
    pub fn new(seconds: usize, lenders: BTreeSet<AccountId>, engine: Clocks) -> Self {
        Self {
            seconds: Mutex::new(vec![Second::default(); seconds]),
            lenders,
            engine,
            staged_ops: 0,
            early_filings: 0,
            turns: <_>::default(),
            paths: Vec::new(),
            replay: None,
            feed: Mutex::default(),
            timeline: Mutex::default(),
        }
    }

    pub fn time<T>(&self, second: usize, stage: Stage, work: impl FnOnce() -> T) -> T {
        let started = ThreadTime::now();
        let result = work();
        let ms = started.elapsed().as_secs_f64() * 1e3;
        self.seconds.lock()[second].ms[stage as usize] += ms;
        result
    }

    pub fn time_engine<T>(&self, second: usize, stage: Stage, work: impl FnOnce() -> T) -> T {
        let (cpu, started) = (self.engine.read(), Instant::now());
        let result = work();
        let [wall, cpu] =
            [started.elapsed(), self.engine.read() - cpu].map(|it| it.as_secs_f64() * 1e3);
        self.timeline.lock().steps.push((stage, wall));
        let second = &mut self.seconds.lock()[second];
        second.ms[stage as usize] += cpu;
        let (all, longest) = &mut second.wall_ms[stage as usize];
        (*all, *longest) = (*all + wall, longest.max(wall));
        result
    }

    pub fn count_ops(&self, second: usize, Sent { until, ops, .. }: Sent) {
        self.timeline.lock().pieces.push((until.as_secs_f64() * 1e3, ops));
        self.seconds.lock()[second].ops += ops;
    }

    pub fn count_woken(&self, second: usize, detours: &[Detour]) {
        let second = &mut self.seconds.lock()[second];
        second.woken += detours.len() as u64;
        second.loans.woken +=
            detours.iter().filter(|it| self.lenders.contains(&it.program)).count() as u64;
    }

    pub fn loans(&self) -> Loans {
        self.seconds.lock().iter().fold(Loans::default(), |sum, Second { loans, .. }| Loans {
            settled: sum.settled + loans.settled,
            woken: sum.woken + loans.woken,
        })
    }

    fn is_loan(&self, event: &Event) -> bool {
        matches!(event, Event::Receipt(it) if it.program.is_some_and(|it| self.lenders.contains(&it)))
    }

    /// The digest of all output.
    pub fn feed(&self) -> BlockDigest {
        self.feed.lock().1
    }

    pub fn staged_percent(&self) -> f64 {
        100.0 * self.staged_ops as f64
            / self.seconds.lock().iter().map(|it| it.ops).sum::<u64>() as f64
    }

    pub fn count(&self, second: usize, chunk: &Chunk, by_kind: bool) {
        let (digester, feed) = &mut *self.feed.lock();
        *feed = digester.add(chunk).map_or(*feed, |block| feed.then(block));
        let of_calls =
            chunk.updates.iter().take_while(|_| chunk.block.lane == Lane::Slow).flatten();
        let loans = of_calls.flat_map(|it| it.events).filter(|it| self.is_loan(it)).count();
        let updates = chunk.updates.iter().take_while(|_| by_kind).flatten();
        let kinds: Vec<String> = updates.flat_map(|it| it.events).map(|it| kind(&it)).collect();
        let second = &mut self.seconds.lock()[second];
        second.loans.settled += loans as u64;
        second.trades += chunk.trades.raw().count() as u64;
        let slow = chunk.close.filter(|head| head.id.lane == Lane::Slow);
        second.calls += slow.map_or(0, |head| u64::from(head.count));
        kinds.into_iter().for_each(|kind| *second.events.entry(kind).or_default() += 1);
    }

    pub fn print(&self, hash: StateHash) {
        let Loans { settled: loans, woken: woken_loans } = self.loans();
        let (staged, feed) = (self.staged_percent(), self.feed().0 as u32);
        let seconds = self.seconds.lock();
        let heads = STAGES.map(|name| format!("{name:>8}")).concat();
        println!("second     ops  trades   calls   woken{heads}  (ms of CPU time)");
        for (at, Second { ms, ops, trades, calls, woken, events, .. }) in seconds.iter().enumerate()
        {
            let ms = ms.map(|ms| format!("{ms:8.1}")).concat();
            println!("{at:6}{ops:8}{trades:8}{calls:8}{woken:8}{ms}");
            events.iter().for_each(|(kind, count)| println!("{count:22} {kind}"));
        }
        self.timeline.lock().print(&STAGES[..ENGINE_STAGES]);
        let total = |stage: Stage| seconds.iter().map(|it| it.ms[stage as usize]).sum::<f64>();
        let ops: u64 = seconds.iter().map(|it| it.ops).sum();
        let mut settling: Vec<_> = seconds.iter().map(|it| it.ms[Stage::Settle as usize]).collect();
        settling.sort_by(f64::total_cmp);
        println!(
            "{staged:.1}% of the operations ran in shards, and {} had the books filed early; feed {feed:08x}",
            self.early_filings
        );
        let TurnCounts { abreast, serial, planned_in_vain } = self.turns;
        println!(
            "{abreast} turns were side by side and {serial} serial; {planned_in_vain} were planned in vain"
        );
        println!("stage     CPU ms   wall ms   longest step");
        let mut order_wall_ms = 0.0;
        for stage in [Stage::Orders, Stage::Prices, Stage::Close, Stage::Tail, Stage::Settle] {
            let walls = seconds.iter().map(|it| it.wall_ms[stage as usize]);
            let (wall, longest) = walls.fold((0.0, 0.0), |sum, it| (sum.0 + it.0, it.1.max(sum.1)));
            println!("{:6}{:10.1}{wall:10.1}{longest:15.1}", STAGES[stage as usize], total(stage));
            order_wall_ms += if matches!(stage, Stage::Tail | Stage::Settle) { 0.0 } else { wall };
        }
        for stage in [Stage::Decode, Stage::Encode, Stage::Hash] {
            println!("{:6}{:10.1}", STAGES[stage as usize], total(stage));
        }
        println!(
            "{:.2} million operations a second, without settling",
            ops as f64 / order_wall_ms / 1e3
        );
        println!("settling interpreted {woken_loans} of {loans} loans");
        println!(
            "{:.0} ns an operation; median settling {:.1} ms; worst second {:.0} ms; in all {:.0} ms; \
             hash {:08x}",
            total(Stage::Orders) * 1e6 / ops as f64,
            settling.get(settling.len() / 2).unwrap_or(&0.0),
            seconds.iter().map(Second::matching_ms).fold(0.0, f64::max),
            seconds.iter().map(Second::matching_ms).sum::<f64>(),
            hash.0 as u32,
        );
    }
}

fn kind(event: &Event) -> String {
    let first_word = |text: String| text.split([' ', '(']).next().unwrap_or_default().to_owned();
    match event {
        Event::Filled(fill) => format!("Filled {:?}", fill.kind),
        Event::Removed { reason, .. } => format!("Removed {reason:?}"),
        Event::Rejected { reason, .. } => format!("Rejected {reason:?}"),
        Event::Receipt(receipt) if receipt.outcome.is_err() => "Receipt of a revert".into(),
        other => first_word(format!("{other:?}")),
    }
}
