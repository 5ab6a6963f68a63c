//! A slow, obvious model of the whole venue, written from `docs/` and not from the engine.
//!
//! It shares only the messages and the bare interpreter with the product. It is one serial loop
//! over plain collections: it plans nothing, takes a boundary's snapshot by copying everything,
//! and reverts a call by putting a copy back. Whatever the engine does to be fast, it must give
//! exactly these results.
//!
//! It has only the newest rules, and takes over from earlier ones at an activation. Left out,
//! because no test can reach them at this speed: the caps of 2²⁴ accounts and 2²⁸ orders, and the
//! bound of 100,000 triggers that a block passes over.

mod accounts;
mod allowance;
mod closings;
mod custody;
mod debts;
mod exchange;
mod firms;
mod held;
mod host;
mod inherit;
mod keys;
mod late_settings;
mod memory;
mod movements;
mod numbering;
mod operations;
mod operators;
mod owners;
mod permissions;
mod queries;
mod recoveries;
mod restores;
mod schedules;
mod slow_lane;
mod viewers;
mod withdrawals;

use exchange::Exchange;
use kestrel_types::*;
use keys::Keys;
use slow_lane::{Lanes, SlowLane};
use std::collections::BTreeMap;

/// Everything that one block puts out.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Block {
    /// Which block it is.
    pub head: BlockHead,
    /// Account updates, each account's in order.
    pub updates: Vec<Update>,
    /// Trades, in order.
    pub trades: Vec<Trade>,
    /// Book deltas, in market order.
    pub books: Vec<BookLevels>,
    /// Resends that did not run.
    pub not_run: Vec<NotRun>,
}

/// The venue.
#[derive(Clone)]
pub struct Model {
    now: Lanes,
    slow: SlowLane,
    keys: Keys,
    allowances: allowance::Allowances,
    sessions_ahead: allowance::SessionsAhead,
    operators: operators::Operators,
    recoveries: recoveries::Recoveries,
    /// Of the masters that are closed, or being closed.
    closings: BTreeMap<AccountId, Closing>,
    /// The masters whose last closing began with a frozen account, if the operator has frozen none since.
    closed_while_frozen: std::collections::BTreeSet<AccountId>,
    /// What owners have allowed or denied.
    permissions: BTreeMap<(AccountId, Permission), bool>,
    /// What each sender has moved under a reference, oldest first.
    moved: Vec<(AccountId, Moved)>,
    /// What reversals have recovered of each deposit.
    recovered: BTreeMap<Reference, i128>,
    /// Those of sub-accounts.
    names: BTreeMap<AccountId, String>,
    /// Revoked ones too.
    agents: BTreeMap<(AccountId, KeyId), Agent>,
    deferred: Vec<(AccountId, accounts::Deferred)>,
    /// The numbers of each account's first and last update.
    updates: BTreeMap<AccountId, (u64, u64)>,
    /// Those of the last restore, unless it was a bare fork.
    cutoffs: Option<[SessionId; 2]>,
    /// The last abandoned block that it knew of, and how many accounts and markets it began with.
    amended: Option<(Moment, usize, usize)>,
    /// The same of each history as it began, unless that was by a bare fork.
    restores: BTreeMap<HistoryId, Option<(Moment, usize, usize)>>,
    numbering: numbering::Numbering,
    /// The histories that began in a generation after the first.
    renumbered: Vec<HistoryId>,
    /// The abandoned changes of rights that have counted.
    counted: Vec<(Right, Moment, bool)>,
    /// The same for settings and closings, with what requests have set since.
    settled: Vec<(late_settings::Matter, Moment)>,
    /// What the open fast block is to tell of the members and rules.
    lineup: Option<Lineup>,
    last: BlockHead,
    open: Block,
}

impl Model {
    /// A new venue, under the newest rules.
    pub fn new(genesis: &Genesis) -> Self {
        let mut model = Self::empty();
        let exchange = &mut model.now.exchange;
        (exchange.now, model.last.time) = (genesis.time, genesis.time);
        let venue = exchange.open_account();
        exchange.adopt_default_limits();
        for grant in &genesis.keys {
            model.keys.grant(venue, *grant);
        }
        model.slow.open(Boundary(0), &model.now);
        model
    }

    fn empty() -> Self {
        let now = Lanes::new(Exchange::default());
        Self {
            slow: SlowLane::new(&now),
            now,
            keys: Keys::default(),
            allowances: <_>::default(),
            sessions_ahead: <_>::default(),
            operators: operators::Operators::default(),
            recoveries: <_>::default(),
            closings: BTreeMap::new(),
            closed_while_frozen: <_>::default(),
            permissions: BTreeMap::new(),
            moved: Vec::new(),
            recovered: BTreeMap::new(),
            names: BTreeMap::new(),
            agents: BTreeMap::new(),
            deferred: Vec::new(),
            updates: BTreeMap::new(),
            cutoffs: None,
            amended: None,
            restores: BTreeMap::new(),
            numbering: numbering::Numbering::after(&[]),
            renumbered: Vec::new(),
            counted: Vec::new(),
            settled: Vec::new(),
            lineup: None,
            last: BlockHead::default(),
            open: Block::default(),
        }
    }

    /// Cuts each of the exchange's budgets of work to so many units.
    pub fn shrink_budgets(&mut self, most: u16) {
        self.now.exchange.budget_max = Some(most);
    }

    /// The last block that ended.
    pub fn head(&self) -> BlockHead {
        self.last
    }

    /// The number of the account that is opened next.
    pub fn next_account(&self) -> AccountId {
        self.now.exchange.next_account()
    }

    /// Begins a new history, as a restore does.
    pub fn fork(&mut self, history: HistoryId) {
        self.run_held(None);
        self.now.exchange.fork(history);
        self.restores.insert(history, None);
        self.numbering.unseen = 0;
        self.now.exchange.withdrawals.is_repeating = self.cutoffs.is_some();
        self.slow.last_call = history.floor();
    }

    fn open_block(&self) -> BlockNumber {
        BlockNumber(self.last.id.number.0 + 1)
    }

    fn next_update(&self, account: AccountId) -> u64 {
        let last = self.updates.get(&account).map_or(0, |(_, last)| *last);
        last.max(self.now.exchange.history.floor()) + 1
    }

    /// Runs the next request of the open fast block.
    pub fn request(&mut self, request: &Request) {
        let names_lease =
            matches!(request.ops[..], [.., Op::Disconnect { seq: 0, .. }, Op::Cancel(_)]);
        if request.ops.len() - usize::from(names_lease) > REQUEST_OPS_MAX || request.id.seq == 0 {
            return;
        }
        if self.admit(request) {
            self.open.head.count += 1;
            self.run(request, self.open.head.count - 1);
        } else {
            let last = self.now.exchange.order_id_after(request.ops.iter().map(ids_used_up).sum());
            self.now.exchange.use_up_order_ids(last);
        }
    }

    /// Whether a request runs.
    fn admit(&mut self, request: &Request) -> bool {
        let Request { account, id, .. } = *request;
        let next = UpdateSeq(self.next_update(account));
        let oldest = self.updates.get(&account).map_or(next, |(first, _)| UpdateSeq(*first));
        let cutoffs = self.cutoffs();
        let leased = self.now.exchange.leased(account, id.key);
        let takes_nonce = self.takes_nonce_of(request);
        let Some(key) = self.keys.get(account, id.key) else { return false };
        let ahead = key.runs_ahead(id.session, self.now.exchange.now);
        let master = self.now.exchange.head_of(account);
        let may_open = [takes_nonce, ahead.is_none() || self.sessions_ahead.has_left(master)];
        if let Err((first, last)) =
            key.admit(id, oldest, next, (cutoffs, self.now.exchange.now), &leased, may_open)
        {
            self.open.not_run.push(NotRun { account, id, first, last });
            return false;
        }
        if let Some(until) = ahead {
            self.sessions_ahead.take(master);
            let memo = Memo::Ahead { account, key: id.key, until };
            self.update(AccountId::VENUE, None, vec![Event::Memo(memo.into())]);
        }
        true
    }

    fn run(&mut self, request: &Request, ordinal: u32) {
        let Request { account, id, .. } = *request;
        let is_wallets = self.keys.is_address(account, id.key);
        let asks_for_id =
            |op: &Op| matches!(op, Op::Place { order, .. } if order.client_id.0 == u64::MAX);
        let is_numbered =
            Vec::from_iter(request.ops.iter().map(|op| is_wallets && asks_for_id(op)));
        let request = &self.numbered(request);
        if let Some(op) = request.ops.first() {
            self.now.exchange.make_way(account, op);
            self.publish();
        }
        let begun = self.now.exchange.begin_request(request);
        let (call_before, mut bracket) = (self.slow.last_call, begun.map(drop));
        if self.now.exchange.repeats_a_name(request)
            && self.check_request(request, &request.ops[0]) != Err(Reject::Expired)
        {
            bracket = bracket.and(Err(Reject::DuplicateClientId));
        }
        for (at, op) in request.ops.iter().enumerate() {
            if let [Op::Cancel(name), Op::Place { order, .. }, ..] = &request.ops[at..]
                && is_numbered[at + 1]
                && bracket.and(self.check_request(request, op)).is_ok()
            {
                self.now.exchange.bequeath(account, name, *order);
            }
            let op = &match *op {
                Op::ExpireCall { call: None, at } if self.slow.last_call > call_before => {
                    Op::ExpireCall { call: Some(CallId(self.slow.last_call)), at }
                }
                _ => op.clone(),
            };
            let last = self.now.exchange.order_id_after(ids_used_up(op));
            if let Err(reason) = bracket.and_then(|()| self.operation(request, op)) {
                let client_id = match (op, op.target()) {
                    (Op::Place { order, .. }, _) => Some(order.client_id),
                    (_, Some(OrderRef::Id(id))) => Some(*id),
                    _ => None,
                };
                self.now.exchange.tell(account, Event::Rejected { client_id, reason });
            }
            if let (Op::Bracket(_), Some((_, Event::Rejected { reason, .. }))) =
                (op, self.now.exchange.events.last())
            {
                bracket = Err(*reason);
            }
            self.now.exchange.decline_if_rejected(account, op);
            self.now.exchange.use_up_order_ids(last);
        }
        if begun == Ok(true) {
            self.now.exchange.pull_late_quotes(account, id);
        }
        self.now.exchange.end_request();
        let own = self.now.exchange.events.extract_if(.., |(who, _)| *who == account);
        let mut own = own.map(|(_, event)| event).collect();
        self.now.exchange.note_answer(request, Answer { id, ordinal }, &mut own);
        let update = UpdateSeq(self.next_update(account));
        self.keys.get(account, id.key).expect("it was admitted").answered(id.session, update);
        self.update(account, Some(Answer { id, ordinal }), own);
        self.publish();
    }

    /// Has the open fast block end by telling this.
    pub fn line_up(&mut self, lineup: Lineup) {
        self.lineup = Some(lineup);
    }

    /// Closes the open fast block.
    pub fn close(&mut self, time: Millis) -> Block {
        assert_eq!(self.last.id.next().lane, Lane::Fast, "a boundary is open");
        self.sessions_ahead.close_block();
        self.remove_held_of_revoked(time);
        self.now.exchange.end_leases(time);
        self.now.exchange.fire_dead_man_switches(time);
        self.run_held(Some(time));
        self.close_for_recoveries();
        self.give_a_closing_its_turn();
        self.do_what_waits(time);
        let step_back = self.last.time.0.saturating_sub(time.0);
        self.now.expiries.values_mut().for_each(|at| at.0 = at.0.saturating_sub(step_back));
        self.now
            .grants
            .values_mut()
            .for_each(|it| it.until.0 = it.until.0.saturating_sub(step_back));
        let agents = self.agents.values_mut().flat_map(|it| &mut it.until);
        agents.for_each(|at| at.0 = at.0.saturating_sub(step_back));
        self.operators.step_back(step_back, time);
        self.now.exchange.close(time);
        self.follow_time(time);
        self.now.exchange.follow_the_debt();
        self.now.exchange.collect_what_is_owed();
        self.now.exchange.drop_internal_debts();
        if let Some(lineup) = self.lineup.take() {
            self.now.exchange.tell(AccountId::VENUE, Event::Lineup(lineup.into()));
        }
        self.end_block()
    }

    /// How many calls may settle at the open boundary.
    pub fn calls_ready(&self) -> u32 {
        self.slow.ready()
    }

    /// The gas that the call after the first `calls` would use, if it settled at the open boundary.
    pub fn gas_of_call_after(&self, calls: u32) -> Gas {
        self.slow.gas_of_call_after(self.now.clone(), calls)
    }

    /// Settles the first `calls` calls, and seals the open boundary. `overrun` is what the leader
    /// logged before the seal.
    pub fn seal(&mut self, calls: u32, overrun: Option<Overrun>) -> Block {
        assert_eq!(self.last.id.next().lane, Lane::Slow, "no boundary is open");
        assert!(calls <= self.calls_ready(), "the slow block has fewer calls");
        self.slow.settle(&mut self.now, calls);
        self.now.exchange.age_dooms();
        self.now.exchange.anchor_loss_limits();
        overrun.into_iter().for_each(|overrun| self.slow.overran(overrun));
        self.open.head.count = calls;
        let block = self.end_block();
        self.slow.open(self.last.id.number.boundary().expect("it was sealed"), &self.now);
        block
    }

    fn update(&mut self, account: AccountId, answer: Option<Answer>, events: Vec<Event>) {
        let next = self.next_update(account);
        self.updates.entry(account).or_insert((next, next)).1 = next;
        let head = UpdateHead { account, seq: UpdateSeq(next), answer };
        self.open.updates.push(Update { head, events: events.into() });
    }

    /// Makes each event that no answer has taken an update of its own.
    fn publish(&mut self) {
        for (account, event) in std::mem::take(&mut self.now.exchange.events) {
            self.update(account, None, vec![event]);
        }
        self.open.trades.append(&mut self.now.exchange.trades);
    }

    fn end_block(&mut self) -> Block {
        self.publish();
        self.open.books = self.now.exchange.book_deltas();
        self.open.head.id = self.last.id.next();
        self.open.head.time = self.now.exchange.now;
        self.last = self.open.head;
        std::mem::take(&mut self.open)
    }
}

fn ids_used_up(op: &Op) -> usize {
    match op {
        Op::Place { .. } | Op::Replace { .. } | Op::Modify(_) | Op::Supersede(_) => 1,
        Op::Quote(ladder) => ladder.levels().min(LADDER_LEVELS_MAX),
        _ => 0,
    }
}
