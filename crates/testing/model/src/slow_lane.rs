//! The call queue, fees and slow blocks, as `docs/programs/reference.md` gives them.

use crate::exchange::{Exchange, ceil, need};
use crate::host::{Host, LateWrites};
use crate::owners::Title;
use bytes::Bytes;
use kestrel_types::*;
use kestrel_vm::Code;
use std::collections::{BTreeMap, VecDeque};

/// Bounds on the queue's weight and late gas for one sender, and on its weight for all.
const SENDER_MAX: (u64, u64) = (10_000_000_000, 1_000_000_000);
const QUEUE_WEIGHT_MAX: u64 = 250_000_000_000;
const WEIGHT_PER_PRICE_STEP: u64 = 10_000_000_000;

/// All that a call can change, in both lanes.
#[derive(Clone)]
pub struct Lanes {
    pub exchange: Exchange,
    pub programs: BTreeMap<AccountId, Program>,
    /// Each account, and one that it has opened itself to.
    pub viewers: std::collections::BTreeSet<(AccountId, AccountId)>,
    pub paused: std::collections::BTreeSet<AccountId>,
    pub expiries: BTreeMap<CallId, Millis>,
    pub memory: crate::memory::Memory,
    /// By account and program. Some may have run out.
    pub grants: BTreeMap<(AccountId, AccountId), LastingGrant>,
    /// The key that gave each, if that is known.
    pub givers: BTreeMap<(AccountId, AccountId), KeyId>,
    pub delay_min: Millis,
    /// The masters whose closings let no program pay them.
    pub unpayable: std::collections::BTreeSet<AccountId>,
    /// Each program that has paid into another in this slow block, with that one.
    pub payers: std::collections::BTreeSet<(AccountId, AccountId)>,
}

impl Lanes {
    pub fn new(exchange: Exchange) -> Self {
        let (programs, viewers, paused, expiries, memory, grants) = Default::default();
        Self {
            exchange,
            programs,
            viewers,
            paused,
            expiries,
            memory,
            grants,
            givers: BTreeMap::new(),
            payers: <_>::default(),
            unpayable: <_>::default(),
            delay_min: Millis(DAY_MS),
        }
    }

    pub fn program_ids(&self) -> Vec<AccountId> {
        self.programs.keys().copied().collect()
    }

    pub fn program_mut(&mut self, id: AccountId) -> &mut Program {
        self.programs.get_mut(&id).expect("it exists")
    }

    /// Whether the operator has paused a program, or its upgrade is in the queue.
    pub fn is_stopped(&self, id: AccountId) -> bool {
        self.paused.contains(&id) || self.programs[&id].title.is_upgrade_queued()
    }
}

#[derive(Clone)]
pub struct Program {
    pub code: Code,
    pub code_bytes: usize,
    pub deployer: AccountId,
    pub cash: i128,
    pub storage: BTreeMap<Bytes, Bytes>,
    pub title: Title,
    pub wake_ups: BTreeMap<u64, WakeUp>,
}

impl Program {
    pub fn new(code: Code, code_bytes: usize, deployer: AccountId, title: Title) -> Self {
        let (cash, storage, wake_ups) = Default::default();
        Self { code, code_bytes, deployer, cash, storage, title, wake_ups }
    }
}

#[derive(Clone)]
pub struct Queued {
    pub id: CallId,
    pub sender: AccountId,
    pub call: Call,
    /// The key that sent it, if that is known.
    pub key: Option<KeyId>,
    pub is_traders: bool,
    /// Whether its program may write only if it checks keys.
    pub is_restricted: bool,
    pub is_on_credit: bool,
    /// Set while a wake-up gets its receipt of `Paused`.
    pub is_put_off: bool,
    price: u64,
    /// The most gas that it has been given up at.
    overran: Gas,
}

#[derive(Clone)]
pub struct SlowLane {
    pub queue: VecDeque<Queued>,
    /// The wake-ups that a pause has taken out of it.
    pub put_off: Vec<Queued>,
    /// Each account, and a program that it has called, or paid into as a program.
    pub called: std::collections::BTreeSet<(AccountId, AccountId)>,
    /// Each family's unpaid fees, by its master.
    pub unpaid: BTreeMap<AccountId, i128>,
    /// Each customer's lead in the turns of wake-ups.
    pub leads: BTreeMap<AccountId, u64>,
    pub gas_fees: i128,
    pub last_call: u64,
    /// The last boundary, a copy of its state, and how many calls were queued at it.
    boundary: Boundary,
    pub snapshot: Lanes,
    ready: u32,
}

fn fee(price: u64, gas: Gas, late_gas: Gas) -> i128 {
    ceil(i128::from(price) * i128::from(gas.0 + 9 * late_gas.0), 100)
}

fn code_bytes(call: &Call) -> usize {
    call.target.code().map_or(0, Bytes::len)
}

pub fn check_limits(call: &Call) -> Result<(), Reject> {
    let (gas, late) = (call.gas_limit.0, call.late_gas_limit.0);
    need((1..=250_000_000).contains(&gas) && late <= gas.min(10_000_000), Reject::GasOutOfRange)?;
    need(call.input.len() <= 64 << 10 && code_bytes(call) <= 256 << 10, Reject::TooLarge)
}

/// The weight and late gas of some calls.
fn load<'a>(calls: impl Iterator<Item = &'a Queued>) -> (u64, u64) {
    calls.fold((0, 0), |(weight, late), Queued { call, .. }| {
        let bytes = (call.input.len() + code_bytes(call)) as u64;
        (weight + call.gas_limit.0 + 1_000 * (200 + bytes), late + call.late_gas_limit.0)
    })
}

impl Queued {
    pub fn new(sender: AccountId, call: Call, price: u64) -> Self {
        let (id, is_traders, is_restricted, is_on_credit, is_put_off, overran) = Default::default();
        Self {
            id,
            sender,
            call,
            key: None,
            is_traders,
            is_restricted,
            is_on_credit,
            is_put_off,
            price,
            overran,
        }
    }

    pub fn escrow(&self) -> i128 {
        fee(self.price, self.call.gas_limit, self.call.late_gas_limit)
    }
}

impl SlowLane {
    pub fn new(now: &Lanes) -> Self {
        let (queue, snapshot) = (VecDeque::new(), now.clone());
        let (put_off, called, unpaid) = Default::default();
        Self {
            queue,
            put_off,
            called,
            unpaid,
            leads: BTreeMap::new(),
            gas_fees: 0,
            last_call: 0,
            boundary: Boundary(0),
            snapshot,
            ready: 0,
        }
    }

    pub fn ready(&self) -> u32 {
        self.ready
    }

    pub fn inherit_call(&mut self, id: CallId, row: (CallId, AccountId, u64, Call)) {
        let (_, sender, price, call) = row;
        self.queue.push_back(Queued { id, ..Queued::new(sender, call, price) });
    }

    pub fn price(&self, sender: AccountId, exchange: &Exchange) -> u64 {
        let had = load(self.queue.iter().filter(|queued| exchange.are_kin(queued.sender, sender)));
        let tenths = (had.0 * 10 / SENDER_MAX.0).max(had.1 * 10 / SENDER_MAX.1);
        1 + load(self.queue.iter()).0 / WEIGHT_PER_PRICE_STEP + tenths * tenths
    }

    /// Numbers a call, and puts it at the end.
    pub fn push(&mut self, new: Queued) -> CallId {
        self.last_call += 1;
        self.queue.push_back(Queued { id: CallId(self.last_call), ..new });
        CallId(self.last_call)
    }

    pub fn admit(
        &mut self,
        now: &mut Lanes,
        sender: AccountId,
        call: &Call,
        (is_traders, is_restricted): (bool, bool),
    ) -> Result<(), Reject> {
        check_limits(call)?;
        need((0..=1 << 96).contains(&call.grant.spend.0), Reject::AmountOutOfRange)?;
        need(!matches!(call.target, Target::Upgrade(..)), Reject::NotPermitted)?;
        if let Some(id) = call.target.program().or(call.target.original()) {
            let program = now.programs.get(&id).ok_or(Reject::UnknownProgram)?;
            need(!program.title.is_upgrade_queued(), Reject::Upgrading)?;
        }
        call.target.upgrade_delay().map_or(Ok(()), |it| Lanes::check_delay(it, now.delay_min))?;
        let new = Queued {
            is_traders,
            is_restricted,
            ..Queued::new(sender, call.clone(), self.price(sender, &now.exchange))
        };
        let all = || self.queue.iter().chain([&new]);
        let customers = || all().filter(|queued| now.exchange.are_kin(queued.sender, sender));
        let own = load(customers());
        let fits = own.0 <= SENDER_MAX.0 && own.1 <= SENDER_MAX.1;
        let bytes = |call: &Call| (200 + call.input.len() + code_bytes(call)) as u64;
        let has_room = if customers().count() <= 8 {
            let most = if bytes(call) <= 1_200 { 3_000_000_000 } else { 1_000_000_000 };
            all().map(|queued| bytes(&queued.call)).sum::<u64>() <= most
        } else {
            load(all()).0 <= QUEUE_WEIGHT_MAX
        };
        need(fits && has_room, Reject::QueueFull)?;
        let result_at = now.exchange.events.len();
        let paid = now.exchange.move_margin(sender, -new.escrow(), TransferReason::Gas);
        paid.or_else(|why| need(self.gets_credit(now, &new), why))?;
        if paid.is_ok() {
            self.collect(now, sender, 0);
        }
        self.called.extend(call.target.program().map(|it| (sender, it)));
        let (ahead, call) =
            (self.queue.len() as u32, self.push(Queued { is_on_credit: paid.is_err(), ..new }));
        now.exchange.events.insert(result_at, (sender, Event::Queued { call, ahead }));
        Ok(())
    }

    pub(crate) fn may_have_chosen(&self, now: &Lanes, who: AccountId, id: AccountId) -> bool {
        self.called.contains(&(who, id))
            || now.programs[&id].deployer == who
            || now.programs[&id].title.is_old
            || self.called.iter().filter(|it| it.0 == who).count() >= 256
    }

    fn gets_credit(&self, now: &Lanes, Queued { sender, call, .. }: &Queued) -> bool {
        let family = |who| now.exchange.master(who).unwrap_or(who);
        call.grant.spend.0 == 0
            && call.target.program().is_some_and(|id| self.may_have_chosen(now, *sender, id))
            && !self.queue.iter().any(|it| it.is_on_credit && family(it.sender) == family(*sender))
            && self.unpaid.get(&family(*sender)).is_none_or(|it| *it < 5_000_000)
    }

    fn collect(&mut self, now: &mut Lanes, sender: AccountId, fee: i128) {
        let unpaid = self.unpaid.entry(now.exchange.master(sender).unwrap_or(sender)).or_default();
        *unpaid += fee;
        if now.exchange.move_margin(sender, -*unpaid, TransferReason::Gas).is_ok() {
            now.exchange.note_away(sender, -*unpaid);
            self.gas_fees += std::mem::take(unpaid);
        }
    }

    /// Runs the first `calls` calls, one at a time.
    pub fn settle(&mut self, now: &mut Lanes, calls: u32) {
        let mut late = LateWrites::default();
        let mut settled: Vec<Queued> = self.queue.drain(..calls as usize).collect();
        for wake_up in settled.iter_mut().filter(|it| it.call.target == Target::Program(it.sender))
        {
            if self.snapshot.paused.contains(&wake_up.sender)
                || self.put_off.iter().any(|it| it.sender == wake_up.sender)
            {
                self.put_off.push(Queued { overran: Gas::ZERO, ..wake_up.clone() });
                (wake_up.is_put_off, wake_up.price) = (true, 0);
            }
        }
        let receipts: Vec<_> = settled.iter().map(|call| self.run(now, &mut late, call)).collect();
        for (queued, receipt) in settled.iter().zip(&receipts).filter(|it| it.0.is_on_credit) {
            self.collect(now, queued.sender, receipt.fee.0);
        }
        let upgrades = settled.iter().zip(&receipts).filter_map(|(queued, receipt)| {
            match queued.call.target {
                Target::Upgrade(program, _) => Some((program, receipt.outcome.is_ok())),
                _ => None,
            }
        });
        BTreeMap::from_iter(upgrades)
            .into_iter()
            .for_each(|(id, is_ok)| now.end_upgrade(id, is_ok));
        self.called.append(&mut now.payers);
        self.queue_wake_ups(now);
        self.queue_upgrades(now);
        now.exchange.effects.clear();
        now.paused.iter().for_each(|program| now.exchange.pull_orders(*program));
        now.exchange.finish_pulls();
        for (queued, receipt) in settled.iter().zip(receipts) {
            if !queued.is_on_credit {
                self.gas_fees += receipt.fee.0;
                now.exchange.note_away(queued.sender, -receipt.fee.0);
                let unused = queued.escrow() - receipt.fee.0;
                let returned = now.exchange.move_margin(queued.sender, unused, TransferReason::Gas);
                returned.expect("a sender can always be paid");
            }
            now.exchange.tell(queued.sender, Event::Receipt(receipt.into()));
        }
    }

    pub fn gas_of_call_after(&self, mut now: Lanes, calls: u32) -> Gas {
        let (mut late, mut gas) = (LateWrites::default(), Gas::ZERO);
        for queued in self.queue.iter().take(calls as usize + 1) {
            gas = self.run(&mut now, &mut late, queued).gas;
        }
        gas
    }

    fn run(&self, now: &mut Lanes, late: &mut LateWrites, queued: &Queued) -> Receipt {
        let before = now.clone();
        let mut host = Host::new(now, &self.snapshot, late, queued);
        let outcome = host.run(self.boundary);
        let Host { meter, mut program, mut fills, wrote, .. } = host;
        let has_expired = now.expiries.get(&queued.id).is_some_and(|at| *at < now.exchange.now);
        let outcome = if has_expired { Err(Revert::Expired) } else { outcome };
        let events = &now.exchange.events[before.exchange.events.len()..];
        let gains = |who| gain_from_programs(events, who) > 0;
        let owes = |who| now.exchange.withdrawals.owed_by(who) > 0;
        let sender_may = !owes(queued.sender) || {
            let mut all = now.exchange.account_ids().into_iter();
            all.all(|who| gains(who) == (who == queued.sender))
        };
        let takes = |fund| {
            let paid_to = |who| {
                let amount = |it: &(AccountId, Event)| match it.1 {
                    Event::Transfer { ref amount, reason }
                        if it.0 == who && reason == TransferReason::Program(fund) =>
                    {
                        amount.0
                    }
                    _ => 0,
                };
                events.iter().map(amount).sum::<i128>()
            };
            events.iter().any(|it| it.0 != fund && paid_to(it.0) < 0)
        };
        let mut funds = self.snapshot.programs.iter().filter(|it| it.1.is_fund());
        let stands = sender_may && !funds.any(|(id, _)| owes(*id) && takes(*id));
        let outcome = outcome.and_then(|it| {
            need(stands, Reject::OwesWithdrawal).map(|()| it).map_err(Revert::Refused)
        });
        // An upgrade's code was counted when it was announced.
        let code =
            if queued.call.target.program().is_some() { 0 } else { code_bytes(&queued.call) };
        let outcome = outcome
            .and_then(|output| now.count_memory(&before, queued.sender, code).map(|()| output));
        if meter.is_late() {
            late.keys.extend(wrote.keys);
        }
        late.cash.extend(wrote.cash);
        if outcome.is_err() {
            *now = before;
            fills.clear();
            program = program.filter(|program| now.programs.contains_key(program));
        }
        late.accounts.extend(now.exchange.events.iter().map(|(who, _)| *who));
        let gas = meter.used().max(queued.overran);
        Receipt {
            call: queued.id,
            program,
            read: self.boundary,
            settled: Boundary(self.boundary.0 + 1),
            gas,
            late_gas: meter.late(),
            fee: Atoms(fee(queued.price, gas, meter.late())),
            events: outcome.as_ref().map_or(Vec::new(), |output| output.events.clone()),
            outcome: outcome.map(|output| output.output),
            fills,
        }
    }

    pub fn expire(
        &self,
        now: &mut Lanes,
        sender: AccountId,
        call: Option<CallId>,
        at: Millis,
    ) -> Result<(), Reject> {
        let own = self.queue.iter().find(|it| Some(it.id) == call && it.sender == sender);
        let expiry = now.expiries.entry(own.ok_or(Reject::UnknownCall)?.id).or_insert(at);
        *expiry = at.min(*expiry);
        now.exchange.tell(sender, Event::Done);
        Ok(())
    }

    /// Has a call pay for an overrun, if it is at the head.
    pub fn overran(&mut self, Overrun { call, gas }: Overrun) {
        if let Some(head) = self.queue.front_mut().filter(|head| head.id == call) {
            head.overran = head.overran.max(gas).min(head.call.gas_limit);
        }
    }

    /// Makes the present the boundary that the next slow block reads.
    pub fn open(&mut self, boundary: Boundary, now: &Lanes) {
        self.boundary = boundary;
        self.snapshot = now.clone();
        self.ready = self.queue.len() as u32;
    }
}

/// What programs paid an account, less what they took, and the opposite for what it did as a program.
fn gain_from_programs(events: &[(AccountId, Event)], who: AccountId) -> i128 {
    let gain = |(account, event): &(AccountId, Event)| match event {
        Event::Transfer { amount, reason: TransferReason::Program(by) } => {
            amount.0 * (i128::from(*account == who) - i128::from(*by == who))
        }
        _ => 0,
    };
    events.iter().map(gain).sum()
}
