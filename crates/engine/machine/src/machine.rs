//! The machine itself, and its path through a log: requests, closes, settling and seals.

use crate::order_times::OrderTimes;
use crate::{
    Plan, Stopwatch,
    customers::Customers,
    decoding::Requests,
    held_requests::HeldRequests,
    keeper::{BoundaryJob, Keeper},
    keys::Keys,
    leases::Leases,
    movements::Movements,
    names::NameBook,
    outbox::Outbox,
    output::Output,
    records::ClockRow,
    restore::forks::Forks,
    restore::withdrawals::Withdrawals,
    staged::Staging,
    streams::{ShardStreams, Streams},
};
use kestrel_exchange::{Exchange, Sharded, Turns};
use kestrel_slow_lane::{Allowance, BlockWork, SealedBlock, SlowLane};
use kestrel_types::{node_wire::SlowBlockCost, *};
use kestrel_workers::Workers;
use std::{sync::Arc, time::Duration};

/// The whole replicated state, and the rules that change it.
pub struct Machine {
    pub(crate) exchange: Exchange,
    pub(crate) slow: SlowLane,
    pub(crate) keys: Keys,
    pub(crate) operators: crate::operators::Operators,
    pub(crate) held: HeldRequests,
    pub(crate) leases: Sharded<Leases>,
    pub(crate) names: Sharded<NameBook>,
    pub(crate) movements: Movements,
    pub(crate) customers: Customers,
    pub(crate) withdrawals: Withdrawals,
    pub(crate) order_times: OrderTimes,
    pub(crate) streams: Streams,
    pub(crate) forks: Forks,
    pub(crate) outbox: Outbox,
    pub(crate) keeper: Arc<Keeper>,
    pub(crate) workers: Workers,
    pub(crate) staging: Option<Box<Staging>>,
    pub(crate) staged_ops: u64,
    /// The slice of turns that has been matched, and room for the next.
    pub(crate) turns: Box<[Turns; 2]>,
    pub(crate) told_abreast: Box<Sharded<crate::abreast::ShardOutput>>,
    /// The last block that was closed or sealed.
    pub(crate) head: BlockHead,
    /// The requests that have run in the open fast block.
    pub(crate) ordinal: u32,
    /// Whether that block's close has begun.
    pub(crate) is_closing: bool,
    /// What that block's close will tell the venue's account.
    pub(crate) lineup: Option<Lineup>,
    pub(crate) clock_at_boundary: Option<ClockRow>,
    /// Whether it has had its genesis, or loaded a checkpoint.
    pub(crate) started: bool,
    /// Set from an activation or a restore to the next close. Other rules, or another history's
    /// numbers, may describe the last block's state differently.
    pub(crate) is_past_head: bool,
    stopwatch: Stopwatch,
    settling: Duration,
    last_slow_block: SlowBlockCost,
    last_work: BlockWork,
}

/// What [`Machine::try_settle`] did.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trial {
    /// One more call settled.
    Settled,
    /// No further call can: the slow block has none left, or the next does not fit, perhaps for its
    /// gas. Seal.
    Stopped(Option<Overrun>),
}

/// Every log begins under the first rules. A new cluster's second entry activates the newest.
fn first_exchange(time: Millis) -> Exchange {
    let mut exchange = Exchange::new(time);
    exchange.set_rules(Rules::FIRST);
    exchange
}

impl Default for Machine {
    fn default() -> Self {
        Self::new()
    }
}

impl Machine {
    /// An empty venue, waiting for [`Entry::Genesis`] or for records.
    pub fn new() -> Self {
        let keeper = Arc::new(Keeper::default());
        Self {
            exchange: first_exchange(Millis(0)),
            slow: SlowLane::new(keeper.views.clone()),
            keys: Keys::default(),
            operators: <_>::default(),
            held: HeldRequests::default(),
            is_closing: false,
            leases: Sharded::default(),
            names: Sharded::default(),
            movements: Movements::default(),
            customers: Customers::default(),
            withdrawals: Withdrawals::default(),
            order_times: OrderTimes::default(),
            streams: Streams::default(),
            forks: Forks::default(),
            outbox: Outbox::default(),
            keeper,
            workers: Workers::INLINE,
            staging: None,
            staged_ops: 0,
            turns: Box::default(),
            told_abreast: Box::default(),
            head: BlockHead::default(),
            ordinal: 0,
            clock_at_boundary: None,
            started: false,
            is_past_head: false,
            lineup: None,
            stopwatch: || Duration::ZERO,
            settling: Duration::ZERO,
            last_slow_block: SlowBlockCost::default(),
            last_work: BlockWork::default(),
        }
    }

    /// Fills the times of [`Machine::last_slow_block`], which are otherwise zero.
    pub fn set_stopwatch(&mut self, stopwatch: Stopwatch) {
        self.stopwatch = stopwatch;
        self.slow.set_stopwatch(stopwatch);
    }

    /// Shares the work with other threads. It changes no result.
    pub fn set_workers(&mut self, workers: Workers) {
        self.exchange.set_workers(workers.clone());
        self.workers = workers;
    }

    /// For tests: cuts each of the exchange's budgets of work to so many units. It changes results.
    pub fn shrink_budgets(&mut self, most: u32) {
        self.exchange.shrink_budgets(most);
    }

    /// [`Machine::try_apply`], for an entry that this build made itself.
    pub fn apply(&mut self, entry: &Entry) -> Option<BoundaryJob> {
        self.try_apply(entry).expect("a build can execute its own entries")
    }

    /// Executes a committed entry. A seal gives the job that hashes its boundary. After an error
    /// nothing has changed, and no later entry may run.
    ///
    /// # Panics
    /// If the entry is out of place in the log. No client's input can cause that.
    pub fn try_apply(&mut self, entry: &Entry) -> Result<Option<BoundaryJob>, Unsupported> {
        assert_eq!(self.started, !matches!(entry, Entry::Genesis(_)), "genesis comes first, once");
        let for_boundary = match entry {
            Entry::Settle { boundary, .. }
            | Entry::Overran { boundary, .. }
            | Entry::Seal { boundary, .. } => Some(*boundary),
            Entry::Fork(_) | Entry::Branch(_) => self.open_boundary(),
            _ => None,
        };
        assert_eq!(for_boundary, self.open_boundary(), "entry out of place after {:?}", self.head);
        match entry {
            Entry::Genesis(genesis) => self.found(genesis),
            Entry::Requests(requests) => self.run(&Requests::decode(requests, &self.workers))?,
            Entry::Close { block, time } => self.close(*block, *time),
            Entry::Overran { overrun, .. } => self.slow.note_overrun(*overrun),
            Entry::Fork(history) => self.fork(*history),
            Entry::Branch(history) => self.branch(*history),
            Entry::Amend(amends) => self.amend(amends),
            Entry::Restore(restore) => self.restore(restore),
            Entry::Addendum(amends) => self.amend_late(amends),
            Entry::Retake(late) => self.retake(late),
            Entry::Lineup(lineup) => self.lineup = Some(lineup.clone()),
            Entry::Activate(rules) => self.activate(rules.check()?),
            Entry::Settle { calls, .. } => self.timed(|machine| {
                let calls = machine.due_of(*calls) as usize;
                machine.slow.settle_at_least(&mut machine.exchange, calls);
                if let Some(output) = machine.slow.output() {
                    let block = machine.head.id.next();
                    machine.outbox.put_out_settled(block, (output, calls), &mut machine.streams);
                }
            }),
            Entry::Seal { boundary, calls } => {
                let job = self.timed(|machine| machine.seal(*boundary, machine.due_of(*calls)));
                let cost = &mut self.last_slow_block;
                cost.settle_us = std::mem::take(&mut self.settling).as_micros() as u64;
                cost.cpu_us += cost.settle_us;
                return Ok(Some(job));
            }
        }
        Ok(None)
    }

    /// A logged count is one leader's word. If its state is wrong, or this one is, the count can be
    /// too high; the hashes then tell which, and the log must stay fit to replay.
    fn due_of(&self, calls: u32) -> u32 {
        calls.min(self.due_calls())
    }

    /// Counts some work, such as a run of [`Machine::try_settle`], as the open slow block's.
    pub fn timed<T>(&mut self, settle: impl FnOnce(&mut Self) -> T) -> T {
        let started = (self.stopwatch)();
        let result = settle(self);
        self.settling += (self.stopwatch)().saturating_sub(started);
        result
    }

    fn found(&mut self, genesis: &Genesis) {
        self.started = true;
        self.exchange = first_exchange(genesis.time);
        self.exchange.set_workers(self.workers.clone());
        self.head.time = genesis.time;
        for grant in &genesis.keys {
            self.keys.add_unchecked(AccountId::VENUE, *grant);
        }
    }

    fn activate(&mut self, rules: Rules) {
        let at_boundary = self.head.id.number.0.is_multiple_of(BLOCKS_PER_BOUNDARY);
        assert!(at_boundary && self.ordinal == 0, "rules change only at a boundary");
        assert!(rules > self.rules(), "rules never go back");
        if rules.keeps_ledger() && !self.rules().keeps_ledger() {
            self.exchange.open_ledger();
        }
        if rules.names_orders_across_accounts() && !self.rules().names_orders_across_accounts() {
            self.order_times.begin_naming(OrderNames::after(self.forks.histories()));
        }
        let lacks_credits = rules.reckons_every_flow() && !self.rules().reckons_every_flow();
        self.exchange.activate(rules, &mut self.outbox.open.raw);
        if lacks_credits {
            self.inherit_credits();
        }
        self.outbox.number_all_but(None, &mut self.streams);
        self.slow.activate(rules, &self.exchange);
        self.is_past_head = self.head.id >= BlockId::FIRST;
    }

    /// For test benches, in place of so many closes: lets time pass for programs.
    pub fn skip_program_time(&mut self, by: Millis) {
        self.exchange.advance_program_time(by);
    }

    /// For test benches: has every interval pay an hour's funding.
    pub fn fund_an_hour_each_time(&mut self) {
        self.exchange.fund_an_hour_each_time();
    }

    /// The rules in force.
    pub fn rules(&self) -> Rules {
        self.exchange.rules()
    }

    fn close(&mut self, number: BlockNumber, time: Millis) {
        let id = self.head.id.next();
        assert_eq!(number, id.number, "fast block gap");
        self.is_past_head = false;
        self.work_towards_close(time);
        self.run_held();
        self.advance_recoveries();
        self.advance_a_closing();
        self.end_due_agents(time);
        self.deliver_arrivals();
        self.exchange.close_block(time, &mut self.outbox.open.raw);
        if self.exchange.time() < self.head.time {
            self.step_back(StepBack { from: self.head.time, to: self.exchange.time() });
        }
        self.follow_the_debt();
        self.collect_at_close();
        self.drop_internal_debts();
        self.move_cutoff(self.exchange.time());
        if let Some(lineup) = self.lineup.take() {
            self.emit(AccountId::VENUE, Event::Lineup(lineup.into()));
        }
        self.head =
            BlockHead { id, time: self.exchange.time(), count: std::mem::take(&mut self.ordinal) };
        self.outbox.close(self.head, self.exchange.rules(), &mut self.streams);
        self.date_orders();
    }

    fn date_orders(&mut self) {
        if self.rules().dates_orders() {
            self.order_times.end_block(self.exchange.last_order(), self.head);
        }
    }

    fn seal(&mut self, boundary: Boundary, calls: u32) -> BoundaryJob {
        let SealedBlock { mut output, changes, work } =
            self.slow.seal(&mut self.exchange, calls as usize);
        self.exchange.note_deployers(|first| self.slow.deployers_from(first));
        if self.rules().serves_funds() {
            // A call that was under way at a pause has run all the same.
            self.slow
                .paused()
                .for_each(|program| self.exchange.pull_orders(program, &mut output.raw));
            output.keep_events();
        }
        self.exchange.finish_pulls();
        self.exchange.anchor_loss_limits();
        self.exchange.publish_books(&mut output.raw);
        self.head = BlockHead { id: self.head.id.next(), count: calls, ..self.head };
        self.outbox.close_slow(self.head, output, &mut self.streams);
        self.date_orders();

        let own = self.take_own_changes();
        let job = self.keeper.sealed(boundary, own, self.exchange.take_changes(), changes);
        self.slow.open(boundary, &self.exchange);
        let (cpu_us, reruns) = (work.cpu.as_micros() as u64, work.reruns);
        self.last_slow_block = SlowBlockCost { boundary, calls, cpu_us, settle_us: 0, reruns };
        self.last_work = work;
        job
    }

    /// Settles one more call of the open boundary as a trial, if it fits.
    ///
    /// Nothing of a trial is put out. The seal confirms it, or undoes what goes beyond its count.
    pub fn try_settle(&mut self, allowance: Allowance) -> Trial {
        if self.next_gas_limit().is_none() {
            return Trial::Stopped(None);
        }
        self.slow
            .settle_next(&mut self.exchange, allowance)
            .map_or_else(Trial::Stopped, |()| Trial::Settled)
    }

    /// The gas limit of the call that a trial would settle next, if there is one.
    pub fn next_gas_limit(&self) -> Option<Gas> {
        self.open_boundary().and_then(|_| self.slow.next_gas_limit())
    }

    /// How long that call took to plan, if settling has begun and it is planned.
    pub fn next_planning(&self) -> Option<Duration> {
        self.slow.next_planning()
    }

    /// How long after the block's time that call expires. None if it never does, or already has.
    pub fn next_call_life(&self) -> Option<Millis> {
        self.slow.next_expiry()?.0.checked_sub(self.head.time.0).map(Millis)
    }

    /// The calls settled at the open boundary so far, on trial or for good.
    pub fn settled(&self) -> u32 {
        self.slow.settled() as u32
    }

    /// The next piece of output, oldest first. Call it until it gives `None`.
    pub fn take_output(&mut self) -> Option<Output> {
        self.outbox.take(self.head.id.next(), self.rules())
    }

    /// The last block that was closed or sealed.
    pub fn head(&self) -> BlockHead {
        self.head
    }

    /// The boundary that waits for its seal, if any.
    pub fn open_boundary(&self) -> Option<Boundary> {
        let next = self.head.id.next();
        next.number.boundary().filter(|_| next.lane == Lane::Slow)
    }

    /// The work of running the next slow block ahead. Fetch it again after each seal,
    /// activation or load.
    pub fn plan(&self) -> Plan {
        self.slow.plan().clone()
    }

    /// Whether the state is exactly that of [`Machine::head`], so that queries can be answered.
    pub fn at_rest(&self) -> bool {
        self.started && self.ordinal == 0 && self.slow.settled() == 0 && !self.is_past_head
    }

    /// Those of the queued calls that the open slow block may settle.
    pub fn due_calls(&self) -> u32 {
        self.slow.due_calls()
    }

    /// Calls that wait to settle.
    pub fn queued_calls(&self) -> u32 {
        self.slow.queued_calls()
    }

    /// What the last sealed slow block cost here.
    pub fn last_slow_block(&self) -> SlowBlockCost {
        self.last_slow_block
    }

    /// How its calls settled here.
    pub fn last_work(&self) -> &BlockWork {
        &self.last_work
    }

    /// The size of the state in memory.
    pub fn state_bytes(&self) -> u64 {
        let own = self.keys.bytes()
            + self.operators.bytes()
            + self.leases.iter().map(Leases::bytes).sum::<usize>()
            + self.names.iter().map(NameBook::bytes).sum::<usize>()
            + self.movements.bytes()
            + self.customers.bytes()
            + self.order_times.bytes()
            + self.streams.iter().map(ShardStreams::bytes).sum::<usize>();
        own as u64 + self.exchange.state_bytes() + self.slow.state_bytes()
    }

    /// An injected fault: changes the state so that only its hash shows it, differently for each `salt`.
    pub fn corrupt(&mut self, salt: u64) {
        self.outbox.digest.add(kestrel_slow_lane::Digest(salt.into()));
    }

    /// Checks that all money equals deposits less withdrawals. Scans every account.
    pub fn check_conservation(&self) -> Result<(), String> {
        let (fast, mut slow) = (self.exchange.money(), VenueInfo::default());
        self.slow.add_totals(&mut slow);
        let VenueInfo { fees, cash, escrow, .. } = slow;
        if fast.held() + fees + cash + escrow + self.money_in_transit() == fast.net_deposits {
            return Ok(());
        }
        Err(format!(
            "money is not conserved: {fast:?}, gas fees {fees}, cash {cash}, escrow {escrow}"
        ))
    }
}
