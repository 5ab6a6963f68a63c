//! The slow lane as the state machine drives it: admit, settle, seal.

mod call_notes;
mod credit;
mod dry_run;
mod exits;
mod holdings;
mod managing;
mod overrun;
mod quotas;
mod records;
mod settling;
mod signers;
mod stays;
mod traders;
mod upgrades;
mod waking;

use crate::{block::*, output::*, queue::*, snapshot::*, storage::*, tracked::Tracked, *};
use bytes::Bytes;
use kestrel_exchange::{Exchange, Output};
use kestrel_types::*;
use overrun::OverrunRow;
use records::LaneRow;
use std::{collections::BTreeMap, sync::Arc, time::Duration};

pub use dry_run::DryRun;
pub(crate) use quotas::customer;
pub use records::{Changes, TABLES};
pub use settling::{BlockWork, SealedBlock};

/// The call queue and the programs.
pub struct SlowLane {
    row: LaneRow,
    row_at_boundary: Option<LaneRow>,
    queue: Queue,
    stays: stays::Stays,
    traders: call_notes::CallNotes<traders::TraderRow>,
    callers: call_notes::CallNotes<signers::CallerRow>,
    woken: waking::Woken,
    called: holdings::Called,
    givers: Tracked<signers::GiverRow>,
    announcers: Tracked<signers::AnnouncerRow>,
    waivers: Tracked<exits::WaiverRow>,
    credits: Tracked<credit::CreditRow>,
    unpaid: Tracked<credit::UnpaidRow>,
    put_off: Tracked<waking::PutOffRow>,
    leads: Tracked<waking::LeadRow>,
    /// How many upgrades each customer has under way.
    upgrades_by: BTreeMap<AccountId, usize>,
    /// As of the last seal.
    overrun: Option<OverrunRow>,
    /// From its entry until the seal.
    logged_overrun: Option<Overrun>,
    snapshot: Snapshot,
    /// The calls that may settle at the next boundary.
    plan: Plan,
    horizon: plan::Horizon,
    /// Present from a slow block's first call until its seal.
    block: Option<Block>,
    spare: Spare,
    work: BlockWork,
    stopwatch: Stopwatch,
}

impl SlowLane {
    /// A lane with no programs, at boundary 0.
    pub fn new(views: Arc<dyn ViewSource>) -> Self {
        let stopwatch: Stopwatch = || Duration::ZERO;
        let snapshot = Snapshot {
            boundary: Boundary(0),
            time: Millis(0),
            rules: Rules::FIRST,
            programs: Arc::default(),
            memory: Arc::default(),
            accounts: AccountIds::venue_alone(),
            margin_stakes: 0,
            viewers: Arc::default(),
            owners: Arc::default(),
            wake_ups: Arc::default(),
            grants: Arc::default(),
            reducing: Arc::default(),
            paused: Arc::default(),
            upgrading: Arc::default(),
            storage: Storage::default(),
            views,
            recorder: None,
        };
        Self {
            row: LaneRow::default(),
            row_at_boundary: None,
            queue: Queue::default(),
            stays: <_>::default(),
            traders: <_>::default(),
            callers: <_>::default(),
            woken: <_>::default(),
            called: <_>::default(),
            givers: <_>::default(),
            announcers: <_>::default(),
            waivers: <_>::default(),
            credits: <_>::default(),
            unpaid: <_>::default(),
            put_off: <_>::default(),
            leads: <_>::default(),
            upgrades_by: <_>::default(),
            overrun: None,
            logged_overrun: None,
            plan: Plan::new(
                snapshot.clone(),
                Vec::new(),
                <_>::default(),
                Arc::default(),
                stopwatch,
            ),
            horizon: <_>::default(),
            snapshot,
            block: None,
            spare: Spare::default(),
            work: BlockWork::default(),
            stopwatch,
        }
    }

    /// Times later slow blocks with this clock.
    pub fn set_stopwatch(&mut self, stopwatch: Stopwatch) {
        self.stopwatch = stopwatch;
    }

    /// The call as it would be queued next.
    fn check(&self, sender: AccountId, call: Call, exchange: &Exchange) -> Result<Queued, Reject> {
        check_limits(&call)?;
        let is_for_senders = !matches!(call.target, Target::Upgrade(..));
        check(is_for_senders && call.target.first_rules() <= self.row.rules, Reject::NotPermitted)?;
        if let Some(program) = call.target.program().or(call.target.original()) {
            check(self.snapshot.programs.read().exists(program), Reject::UnknownProgram)?;
            self.check_not_upgrading(program)?;
        }
        if let Some(delay) = call.target.upgrade_delay() {
            let least = self.snapshot.owners.read().delay_min();
            check((least..=UPGRADE_DELAY_MAX).contains(&delay), Reject::TimeOutOfRange)?;
        }
        let id = CallId(self.row.last_call.0 + 1);
        Ok(Queued::new(id, sender, self.price(sender, exchange), call))
    }

    fn price(&self, sender: AccountId, exchange: &Exchange) -> u64 {
        self.queue.price(self.customer(sender, exchange), self.row.rules)
    }

    /// Numbers and queues a call whose escrow is held already.
    fn push(&mut self, mut queued: Queued, customer: AccountId) -> CallId {
        self.row.last_call.0 += 1;
        queued.id = self.row.last_call;
        self.woken.note(&queued);
        self.queue.push(Arc::new(queued), customer);
        self.row.last_call
    }

    /// The programs from a number on, each with its deployer.
    pub fn deployers_from(&self, first: AccountId) -> Vec<(AccountId, AccountId)> {
        let programs = self.snapshot.programs.read();
        programs.ids_from(first).filter_map(|id| Some((id, programs.deployer(id)?))).collect()
    }

    fn deployer(&self, program: AccountId) -> AccountId {
        self.snapshot.programs.read().deployer(program).expect("the program exists")
    }

    /// Counts bytes, or frees them, in a customer's memory. No slow block may be settling.
    fn add_memory(&mut self, customer: AccountId, bytes: i64) {
        let mut memory = self.snapshot.memory.write();
        let used = memory.of(customer).used.saturating_add_signed(bytes);
        memory.set_used(customer, used);
    }

    /// The most that admitting a call would take from its sender now.
    pub fn escrow_for(&self, sender: AccountId, call: &Call, exchange: &Exchange) -> Atoms {
        escrow_at(self.price(sender, exchange), call)
    }

    /// The same for a sender of this `customer`, if it is any of the next so many `calls`.
    pub fn debit_max(&self, customer: AccountId, call: &Call, calls: usize) -> Atoms {
        escrow_at(self.queue.price_max(calls), call) + self.unpaid_by(customer)
    }

    /// Starts to load what admitting a call needs.
    pub fn expect(&self, sender: AccountId, call: &Call, exchange: &Exchange) {
        prefetch(call);
        self.queue.prefetch(sender);
        self.called.prefetch(sender);
        exchange.prefetch_account(sender);
    }

    /// Queues a call and holds its escrow. A rejection puts out nothing.
    pub fn admit(
        &mut self,
        sender: AccountId,
        call: Call,
        exchange: &mut Exchange,
        out: &mut Output,
    ) -> Result<(), Reject> {
        let queued = self.check(sender, call, exchange)?;
        let customer = self.customer(sender, exchange);
        self.work.arrived += 1;
        if !self.queue.has_room_for(&queued, customer, self.row.rules) {
            return Err(Reject::QueueFull);
        }
        let result_at = out.events.len();
        match exchange.debit(sender, queued.escrow(), TransferReason::Gas, out) {
            Ok(()) => self.collect_unpaid(sender, Atoms::ZERO, exchange, out),
            Err(short) => check(self.give_credit(&queued, exchange), short)?,
        }
        let result = Event::Queued { call: queued.id, ahead: self.queued_calls() };
        out.events.insert(result_at, (sender, result));
        self.row.last_call = queued.id;
        if let Some(program) = queued.program().filter(|_| self.row.rules.has_owners()) {
            _ = self.called.set(sender, program, true);
        }
        self.queue.push(Arc::new(Queued { customer: Some(customer), ..queued }), customer);
        Ok(())
    }

    /// Warns the planner that an account moves its money out. This changes no result.
    pub fn note_withdrawal(&self, account: AccountId) {
        self.plan.teach(|lessons| lessons.doubt(account));
    }

    /// The work of running the next slow block ahead.
    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    /// Starts the slow block that reads `boundary`, from the calls queued now.
    pub fn open(&mut self, boundary: Boundary, exchange: &Exchange) {
        self.plan.close();
        (self.snapshot.boundary, self.snapshot.time) = (boundary, exchange.program_time());
        self.snapshot.accounts.clone_from(exchange.account_ids());
        self.snapshot.margin_stakes =
            kestrel_vm::gas::margin_stakes(exchange.market_count(), self.row.rules);
        self.snapshot.paused = self.stays.paused.clone();
        self.snapshot.rules = self.row.rules;
        let upgrading = self.snapshot.owners.read().queued().map(|(program, _)| program).collect();
        self.snapshot.upgrading = Arc::new(upgrading);
        let mut calls = self.queue.first(BLOCK_CALLS_MAX);
        if let (Some(overrun), Some(head)) = (self.overrun, calls.first_mut()) {
            *head = overrun.charge(head);
        }
        self.stays.mark_expired(&mut calls, exchange.time());
        self.mark_traders_calls(&mut calls);
        self.mark_put_off(&mut calls);
        self.plan = Plan::new(
            self.snapshot.clone(),
            calls,
            self.horizon,
            self.plan.lessons().clone(),
            self.stopwatch,
        );
    }

    /// Puts rules in force, right after [`SlowLane::open`]. The calls that wait will settle under
    /// them, so whatever was planned is dropped.
    pub fn activate(&mut self, rules: Rules, exchange: &Exchange) {
        assert!(self.block.is_none(), "rules change only between slow blocks");
        self.row.rules = rules;
        self.note_unknown_announcers();
        self.pool_quotas(exchange);
        self.count_quotas(exchange);
        self.snapshot.programs.read().compile(rules);
        self.open(self.snapshot.boundary, exchange);
    }

    /// A deployed program.
    pub fn program(&self, program: AccountId) -> Option<ProgramInfo> {
        self.snapshot.programs.read().info(program)
    }

    /// The schema that is stored with a program's code.
    pub fn schema(&self, program: AccountId) -> Option<bytes::Bytes> {
        self.snapshot.programs.read().code(program)?.schema()
    }

    /// The memory of the programs that an account and the rest of its family have deployed.
    pub fn memory_of(&self, deployer: AccountId, exchange: &Exchange) -> MemoryInfo {
        self.snapshot.memory.read().of(self.customer(deployer, exchange))
    }

    /// Takes or returns a deposit, and emits the result unless it fails.
    pub fn reserve_memory(
        &mut self,
        [deployer, depositor]: [AccountId; 2],
        bytes: u64,
        exchange: &mut Exchange,
        out: &mut Output,
    ) -> Result<(), Reject> {
        let (customer, first) = (self.customer(deployer, exchange), out.events.len());
        let mut memory = self.snapshot.memory.write();
        let (row, due) = memory.with_reserve([customer, deployer, depositor], bytes)?;
        match due > Atoms::ZERO {
            true => exchange.debit(depositor, due, TransferReason::Gas, out)?,
            false => exchange.credit(depositor, -due, TransferReason::Gas, out)?,
        }
        out.events.insert(first, (depositor, Event::Done));
        memory.reserve([customer, deployer], row);
        Ok(())
    }

    /// Gives or revokes a lasting grant, and emits the result unless it fails.
    pub fn grant(
        &mut self,
        [by, program]: [AccountId; 2],
        grant: Option<&LastingGrant>,
        exchange: &Exchange,
        out: &mut Output,
    ) -> Result<(), Reject> {
        self.program(program).ok_or(Reject::UnknownProgram)?;
        if let Some(grant) = grant {
            self.check_not_upgrading(program)?;
            self.snapshot.give_grant((by, program), grant, exchange)?;
        } else {
            self.givers.set((by, program), None);
        }
        let is_change =
            grant.is_some() || self.snapshot.revoke_grant((by, program), exchange.time());
        out.events.push((by, Event::Done));
        if is_change {
            let change = ProgramChange::Granted(grant.cloned());
            out.events
                .push((by, Event::ProgramChanged(ProgramChanged { program, by, change }.into())));
        }
        Ok(())
    }

    /// What is left of an account's live grants, by program.
    pub fn grants(&self, account: AccountId, now: Millis) -> Vec<(AccountId, LastingGrant)> {
        self.snapshot
            .grants_of(account, now)
            .into_iter()
            .filter_map(|(to, left)| Some((to, left?)))
            .collect()
    }

    /// Opens an account to a viewer, or closes it again.
    pub fn set_viewer(
        &mut self,
        account: AccountId,
        viewer: AccountId,
        sees: bool,
    ) -> Result<(), Reject> {
        self.snapshot.viewers.write().set(account, viewer, sees)
    }

    /// Whom an account has opened itself to.
    pub fn viewers(&self, account: AccountId) -> Vec<AccountId> {
        self.snapshot.viewers.read().of(account).to_vec()
    }

    /// Whether an account is a program's, or has opened itself to `viewer`.
    pub fn is_open(&self, account: AccountId, viewer: Option<AccountId>) -> bool {
        self.snapshot.is_open(account, viewer)
    }

    /// One value of a program's storage.
    pub fn storage(&self, program: AccountId, key: &[u8]) -> Option<Bytes> {
        self.snapshot.storage.get(&StorageKey::new(program, key))
    }

    /// Calls that wait to settle.
    pub fn queued_calls(&self) -> u32 {
        self.queue.calls().len() as u32
    }

    /// The oldest and the newest call in the queue.
    pub fn queue_ends(&self) -> Option<(CallId, CallId)> {
        Some((self.queue.calls().front()?.id, self.queue.calls().back()?.id))
    }

    /// How many calls wait ahead of one that is queued.
    pub fn queue_place(&self, call: CallId) -> Option<u32> {
        let ahead = self.queue.calls().binary_search_by_key(&call, |queued| queued.id).ok()?;
        Some(ahead as u32)
    }

    /// The highest call number so far.
    pub fn last_call(&self) -> CallId {
        self.row.last_call
    }

    /// Numbers the next call above `floor` at least.
    pub fn number_above(&mut self, floor: u64) {
        self.row.last_call = self.row.last_call.max(CallId(floor));
    }

    /// All the gas fees that calls have ever paid.
    pub fn fees(&self) -> Atoms {
        self.row.fees
    }

    /// Adds the slow lane's money and queue to the venue's totals.
    pub fn add_totals(&self, venue: &mut VenueInfo) {
        venue.fees += self.row.fees;
        venue.cash += self.snapshot.programs.read().total_cash();
        venue.escrow += self.queue.escrow() + self.snapshot.memory.read().deposits();
        venue.escrow += self.snapshot.owners.read().escrow() + self.snapshot.wake_ups.read().escrow;
        venue.escrow += self.escrow_put_off() - self.escrow_on_credit();
        venue.queued_calls += self.queued_calls();
    }

    /// The size of its state in memory.
    pub fn state_bytes(&self) -> u64 {
        self.queue.bytes()
            + (self.snapshot.viewers.read().bytes() + self.called.bytes()) as u64
            + self.snapshot.wake_ups.read().bytes as u64
            + (self.givers.bytes() + self.unpaid.bytes() + self.put_off.bytes()) as u64
            + (self.snapshot.owners.read().bytes() + self.snapshot.grants.read().bytes()) as u64
            + (self.snapshot.programs.read().bytes() + self.snapshot.storage.bytes()) as u64
    }
}

fn escrow_at(price: u64, call: &Call) -> Atoms {
    let escrow = |()| crate::queue::fee(price, call.gas_limit, call.late_gas_limit);
    check_limits(call).map_or(Atoms::ZERO, escrow)
}
