//! Runs a history on the model and on the engine, and compares all that comes out.
//!
//! A plain engine only applies the log. A busy one does all that a replica may: it plans at random
//! moments and on other threads, settles on trial further than the log will say, and serves dry
//! runs. Now and then it is replaced by one loaded from its records, or by one that has caught up
//! by applying each boundary's changes. None of that may change a result or a hash.
//!
//! A staged engine gets the same requests in pieces of any size, and shares its work among shuffled tasks
//! or 1 to 8 threads.

use crate::promises::Promises;
use crate::script::{self, Step};
use crate::tally;
use crate::watching::Watcher;
use kestrel_check::{Reference, output_of};
use kestrel_machine::{Allowance, Machine, Trial, TurnCounts, Workers};
use kestrel_model::Block;
use kestrel_types::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::BTreeMap;
use std::fmt::Debug;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::{Duration, Instant};

/// How often each kind of thing happened.
pub type Tally = BTreeMap<String, u64>;

/// Gives the first difference.
pub fn run(steps: &[Step], seed: u64) -> Result<Tally, String> {
    let first =
        steps.iter().find_map(|it| if let Step::Activate(it) = it { Some(*it) } else { None });
    let mut all = Comparison::new(seed, first.unwrap_or(Rules::NEWEST));
    let run = || steps.iter().try_for_each(|step| all.step(step));
    catch_unwind(AssertUnwindSafe(run)).unwrap_or_else(|_| Err("a panic".into()))?;
    let TurnCounts { abreast, planned_in_vain, .. } = all.staged.turn_counts();
    let parked = all.staged.parked_counts();
    let runs = [
        ("Abreast", abreast),
        ("Doubted", planned_in_vain),
        ("CallSetAside", parked.calls),
        ("Resumed", parked.resumed),
    ];
    all.tally.extend(runs.into_iter().filter(|it| it.1 > 0).map(|it| (it.0.into(), it.1)));
    Ok(all.tally)
}

/// Drops whatever a failing history can do without, and describes what is left.
pub fn explain(mut steps: Vec<Step>, seed: u64) -> String {
    let deadline = Instant::now() + Duration::from_secs(20);
    // Without some steps, a restore may name an unknown account, which is another failure.
    let kind = |steps: &[Step]| {
        let why = run(steps, seed).err()?;
        let differing = why.lines().nth(1).and_then(|it| it.split('{').next()).unwrap_or_default();
        Some((why == "a panic", differing.replace(|it: char| it.is_ascii_digit(), "")))
    };
    let at_first = kind(&steps);
    let mut cut = steps.len() / 2;
    while cut > 0 {
        let mut end = steps.len();
        while end >= cut && Instant::now() < deadline {
            let shorter = [&steps[..end - cut], &steps[end..]].concat();
            if kind(&shorter) == at_first {
                steps = shorter;
            }
            end -= cut;
        }
        cut = if cut == 1 { 0 } else { (cut * 2 / 3).min(steps.len()) };
    }
    for at in (0..steps.len()).rev().take_while(|_| Instant::now() < deadline) {
        let Step::Request(request) = &steps[at] else { continue };
        for op in (0..request.ops.len()).rev().take(8) {
            let mut shorter = steps.clone();
            let Step::Request(request) = &mut shorter[at] else { unreachable!() };
            request.ops.remove(op);
            if kind(&shorter) == at_first {
                steps = shorter;
            }
        }
    }
    let lines = steps.iter().rev().take(60).rev().map(|step| match step {
        Step::Request(it) => {
            format!("{:.900}\n", format!("{} {:?} {:?}", it.account, it.id, it.ops))
        }
        close => format!("{close:?}\n"),
    });
    format!("{}\n{}", run(&steps, seed).unwrap_err(), lines.collect::<String>())
}

fn same<T: PartialEq + Debug>(what: impl Debug, engine: T, model: T) -> Result<(), String> {
    if engine == model {
        return Ok(());
    }
    Err(format!("{what:?} differs\nengine: {engine:?}\n model: {model:?}"))
}

fn same_items<T: PartialEq + Debug>(
    what: impl Debug,
    engine: &[T],
    model: &[T],
) -> Result<(), String> {
    (0..engine.len().max(model.len())).try_for_each(|at| same(&what, engine.get(at), model.get(at)))
}

struct Comparison {
    model: Reference,
    plain: Machine,
    busy: Machine,
    staged: Machine,
    /// The requests that it has yet to get, and how many make a piece on average.
    piece: codec::Packer<Request>,
    piece_size: u32,
    /// Executes nothing, and takes each boundary's changes.
    lagging: Machine,
    random: ChaCha8Rng,
    cuts: ChaCha8Rng,
    last_call: Option<(AccountId, Call)>,
    queued_in: BTreeMap<CallId, BlockNumber>,
    activates: bool,
    promises: Promises,
    watcher: Watcher,
    budget_max: Option<u16>,
    tally: Tally,
}

impl Comparison {
    fn new(seed: u64, rules: Rules) -> Self {
        let mut all = Self {
            model: Reference::under(rules, &script::genesis()),
            plain: Machine::new(),
            busy: Machine::new(),
            staged: Machine::new(),
            piece: codec::Packer::default(),
            piece_size: [1, 4, 20, 10_000, 10_000][seed as usize % 5],
            lagging: Machine::new(),
            random: ChaCha8Rng::seed_from_u64(seed),
            cuts: ChaCha8Rng::seed_from_u64(!seed),
            last_call: None,
            queued_in: BTreeMap::new(),
            activates: false,
            promises: Promises::default(),
            watcher: Watcher::default(),
            budget_max: None,
            tally: Tally::new(),
        };
        all.staged.set_workers(workers(seed));
        all.apply(&Entry::Genesis(script::genesis()));
        if rules > Rules::FIRST {
            all.apply(&Entry::Activate(rules));
        }
        all
    }

    fn apply(&mut self, entry: &Entry) {
        self.plain.apply(entry);
        self.busy.apply(entry);
        if let Entry::Requests(requests) = entry {
            self.piece.append(requests);
        }
        let is_request = matches!(entry, Entry::Requests(_));
        if self.piece.size() > 0 && (!is_request || self.cuts.random_ratio(1, self.piece_size)) {
            self.staged.apply(&Entry::Requests(self.piece.take()));
        }
        if !is_request {
            self.staged.apply(entry);
        }
    }

    fn restore(&mut self, entry: &Entry) -> Result<(), String> {
        self.promises.restore();
        self.model.restore(entry);
        self.apply(entry);
        Ok(())
    }

    /// An engine that was loaded, or a model that has taken over, knows nothing of it.
    fn keep_budgets_small(&mut self) {
        let Some(most) = self.budget_max else { return };
        for machine in [&mut self.plain, &mut self.busy, &mut self.staged] {
            machine.shrink_budgets(most.into());
        }
        match &mut self.model {
            Reference::Model(model) => model.shrink_budgets(most),
            Reference::Engine(machine, _) => machine.shrink_budgets(most.into()),
        }
    }

    fn step(&mut self, step: &Step) -> Result<(), String> {
        self.keep_budgets_small();
        match *step {
            Step::ShrinkBudgets(most) => {
                self.budget_max = Some(most);
                Ok(())
            }
            // A leader keeps it out of the log.
            Step::Request(ref request) if Rules::needed_for(&request.ops) > self.plain.rules() => {
                Ok(())
            }
            Step::Request(ref request) => {
                if let Some(Op::Call(call)) = request.ops.first() {
                    self.last_call = Some((request.account, (**call).clone()));
                }
                self.model.request(request);
                self.promises.request(request);
                self.apply(&Entry::Requests([request].into_iter().collect()));
                Ok(())
            }
            Step::Fork(history) => self.restore(&Entry::Fork(history)),
            Step::Branch(history) => self.restore(&Entry::Branch(history)),
            Step::Restore(ref entry) => self.restore(&Entry::Restore(entry.clone())),
            Step::Amend(ref amends) => self.restore(&Entry::Amend(amends.clone())),
            Step::Addendum(ref amends) => self.restore(&Entry::Addendum(amends.clone())),
            Step::Retake(ref paid) => self.restore(&Entry::Retake(paid.clone())),
            Step::Activate(_) => {
                self.activates = true;
                Ok(())
            }
            Step::Close { after_ms, calls } => {
                while self.plain.rules() == Rules::NEWEST && self.random.random_ratio(1, 20) {
                    let voters = [NodeId(self.random.random_range(1..9))].into_iter().collect();
                    let lineup =
                        Lineup { rules: Rules::NEWEST, voters, observers: Default::default() };
                    self.model.line_up(&lineup);
                    self.apply(&Entry::Lineup(lineup));
                }
                let block = self.model.close(script::after(self.model.head(), after_ms));
                let BlockHead { id, time, .. } = block.head;
                self.apply(&Entry::Close { block: id.number, time });
                self.compare(&block)?;
                let plan = self.busy.plan();
                let steps = [0, 0, 0, 1, 3, 1_000][self.random.random_range(0..6)];
                (0..steps).take_while(|_| plan.step()).for_each(drop);
                let Some(boundary) = id.number.boundary() else { return Ok(()) };
                std::thread::scope(|scope| {
                    for _ in 0..[0, 0, 0, 2][self.random.random_range(0..4)] {
                        scope.spawn(|| while plan.step() {});
                    }
                    self.seal(boundary, calls)
                })
            }
        }
    }

    /// Mostly of the call that a seal leaves at the head. A new leader may seal before it.
    fn any_overrun(&mut self, calls: u32) -> Option<Overrun> {
        let waits = |call: &&CallId| {
            matches!(
                self.plain.query(&Query::QueuePlace(**call)),
                Ok((_, Reply::QueuePlace(Some(_))))
            )
        };
        let place = calls as usize + self.random.random_range(0..3) / 2;
        let call = *self.queued_in.keys().filter(waits).nth(place)?;
        let gas = Gas(1 << self.random.random_range(10..30));
        (self.plain.rules().charges_overruns() && self.random.random())
            .then_some(Overrun { call, gas })
    }

    fn seal(&mut self, boundary: Boundary, calls: u32) -> Result<(), String> {
        let ready = self.model.calls_ready();
        let calls = calls.min(ready);
        for _ in 0..self.random.random_range(0..=ready + 1) {
            if self.busy.try_settle(Allowance::Trial(Gas(u64::MAX))) != Trial::Settled {
                break;
            }
        }
        if self.busy.settled() > ready {
            return Err(format!("{} calls settled on trial, of {ready}", self.busy.settled()));
        }
        if self.random.random() {
            self.busy
                .apply(&Entry::Settle { boundary, calls: self.random.random_range(0..=calls) });
        }
        let overrun = self.any_overrun(calls);
        if let Some(overrun) = overrun {
            self.apply(&Entry::Overran { boundary, overrun });
        }
        let seal = Entry::Seal { boundary, calls };
        let [plain, busy, staged] = [&mut self.plain, &mut self.busy, &mut self.staged]
            .map(|machine| machine.apply(&seal).expect("a seal gives a job"));
        let (plain, busy) = (plain.run(), busy.run());
        let staged = staged.run_on(&Workers::shuffled(boundary.0), &|| ());
        let block = self.model.seal(calls, overrun);
        self.compare(&block)?;
        same("the busy engine's hash", busy.hash, plain.hash)?;
        same("the staged engine's hash and changes", &staged, &plain)?;
        same("the hash from scratch", self.plain.hash_from_scratch(), plain.hash)?;
        self.plain.check_conservation()?;
        same("the busy engine's changes", &busy.changes, &plain.changes)?;
        load(&mut self.lagging, &plain.changes, plain.hash)?;
        match self.random.random_range(0..6) {
            0 => {
                let records = std::mem::replace(&mut self.busy, Machine::new()).all_records();
                load(&mut self.busy, &records, busy.hash)?;
            }
            1 => std::mem::swap(&mut self.busy, &mut self.lagging),
            _ => {}
        }
        if std::mem::take(&mut self.activates) {
            let plan = self.busy.plan();
            while plan.step() {}
            self.model.activate(Rules::NEWEST);
            self.apply(&Entry::Activate(Rules::NEWEST));
            if self.model.calls_ready() > 0 {
                *self.tally.entry("CallsAcrossActivation".into()).or_default() += 1;
            }
        }
        Ok(())
    }

    fn compare(&mut self, due: &Block) -> Result<(), String> {
        let mut queries = Vec::new();
        if due.head.id.lane == Lane::Slow || self.random.random_ratio(1, 3) {
            queries = match &self.model {
                Reference::Model(model) => model.queries_of_everything(),
                Reference::Engine(..) => (0..20).map(|id| Query::Account(AccountId(id))).collect(),
            };
        }
        if let Some((sender, call)) = self.last_call.take_if(|_| self.random.random_ratio(1, 4)) {
            _ = self.busy.query(&Query::DryRun { sender, call });
        }
        let replies: Vec<_> = queries.iter().map(|query| self.model.query(query)).collect();
        let mut outputs = Vec::new();
        for (name, machine) in
            [("plain", &mut self.plain), ("busy", &mut self.busy), ("staged", &mut self.staged)]
        {
            let got = output_of(machine);
            outputs.push(got.clone());
            let (got, what) = (by_account(got), (name, due.head.id));
            let due = &by_account(due.clone());
            // A receipt says more about a difference than the events that come before it.
            same_items(what, &receipts(&got), &receipts(due))?;
            same_items(what, &got.updates, &due.updates)?;
            same_items(what, &got.trades, &due.trades)?;
            same_items(what, &got.books, &due.books)?;
            same_items(what, &got.not_run, &due.not_run)?;
            same(what, got.head, due.head)?;
            for (query, due) in queries.iter().zip(&replies) {
                let got = machine.query(query).ok().map(|(_, reply)| reply);
                same((what, query), &got, due)?;
            }
        }
        // The rules leave the order among accounts open, but it must not differ between replicas.
        for (name, output) in ["busy", "staged"].into_iter().zip(&outputs[1..]) {
            let what = (name, "against plain", due.head.id);
            same_items(what, &output.updates, &outputs[0].updates)?;
            same_items(what, &output.not_run, &outputs[0].not_run)?;
        }
        let broken = self.promises.broken_by(&outputs[0], &mut self.plain);
        if self.plain.rules() == Rules::NEWEST && !broken.is_empty() {
            return Err(format!("{:?} breaks {broken:?}", due.head.id));
        }
        self.tally.extend(broken.into_iter().map(|it| (format!("Broken:{it}"), 1)));
        if self.plain.rules().has_watches() {
            for name in self.watcher.follow(&outputs[0], &mut self.plain)? {
                *self.tally.entry(name.into()).or_default() += 1;
            }
        }
        self.count(due, &replies);
        // Only what the model has judged counts as covered.
        if matches!(self.model, Reference::Engine(..)) {
            self.tally.retain(|name, _| name.starts_with("Broken:"));
        }
        Ok(())
    }

    fn count(&mut self, block: &Block, replies: &[Option<Reply>]) {
        let mut names = tally::names(block, replies);
        for event in block.updates.iter().flat_map(|update| &update.events) {
            match event {
                Event::Queued { call, .. } => {
                    _ = self.queued_in.insert(*call, block.head.id.number)
                }
                Event::ProgramChanged(it) if let ProgramChange::Queued(call) = it.change => {
                    _ = self.queued_in.insert(call, block.head.id.number)
                }
                Event::Receipt(it) if self.queued_in[&it.call].0 + 10 <= it.read.block().0 => {
                    names.push("Slipped".into());
                }
                _ => {}
            }
        }
        names.into_iter().for_each(|name| *self.tally.entry(name).or_default() += 1);
    }
}

fn workers(seed: u64) -> Workers {
    match seed as usize % 12 {
        few @ 0..4 => {
            let threads = 1 + few + seed as usize / 12 % 2 * 4;
            Workers::pool(threads.try_into().unwrap(), || ()).unwrap().eager()
        }
        _ => Workers::shuffled(seed),
    }
}

fn load(machine: &mut Machine, records: &record::Records, hash: StateHash) -> Result<(), String> {
    machine.apply_records(records).map_err(|error| error.to_string())?;
    machine.finish_records(hash);
    same("the hash after a load", machine.hash_from_scratch(), hash)
}

/// In a fast block, only each account's own updates have a fixed order.
fn by_account(mut block: Block) -> Block {
    if block.head.id.lane == Lane::Fast {
        block.updates.sort_by_key(|update| update.head.account);
        block.not_run.sort_by_key(|it| it.account);
    }
    block
}

fn receipts(block: &Block) -> Vec<&Event> {
    let events = block.updates.iter().flat_map(|update| &update.events);
    events.filter(|event| matches!(event, Event::Receipt(_))).collect()
}
