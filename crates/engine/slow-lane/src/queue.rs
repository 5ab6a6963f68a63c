//! The one call queue, its bounds, and the price of gas.

use crate::prefetch;
use kestrel_types::{
    record::ChangeSink,
    table::{Edits, Row},
    *,
};
use kestrel_vm::{gas, limits};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

/// The bounds for one customer and for all. Limits are several times what most calls use, so a bound
/// on everyone's late gas would refuse calls for which the window has room.
const LOADS_MAX: [Load; 2] =
    [Load::bound(10_000_000_000, 1_000_000_000), Load::bound(250_000_000_000, u64::MAX)];
/// A gas limit costs nothing unless it is used, so others' limits do not count against this many of a
/// customer's calls. Only the queue's memory does, of which small calls may have more.
const FIRST_CALLS: u64 = 8;
const BYTES_MAX: u64 = 1_000_000_000;
const BYTES_MAX_IF_SMALL: u64 = 3_000_000_000;
const SMALL_BYTES_MAX: u64 = BYTES_PER_CALL + 1_000;
/// The bounds up to rules 3.
const LOADS_MAX_3: [Load; 2] =
    [Load::bound(10_000_000_000, 2_000_000_000), Load::bound(250_000_000_000, 40_000_000_000)];
/// Counting bytes as gas lets one bound cover the queue's memory too.
const WEIGHT_PER_BYTE: u64 = 1_000;
const BYTES_PER_CALL: u64 = 200;
/// The queued weight that raises the price by one.
const WEIGHT_PER_PRICE: u64 = 10_000_000_000;
/// The gas that one atom buys at price 1.
const GAS_PER_ATOM: u64 = 100;
const LATE_PRICE_FACTOR: u64 = 10;
const SPEND_MAX: i128 = 1 << 96;

/// An admitted call.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Queued {
    pub id: CallId,
    pub sender: AccountId,
    pub price: u64,
    pub call: Call,
    /// The least that it pays for. Only a plan's copy of the head has any.
    #[serde(skip)]
    pub gas_min: Gas,
    /// These are set only in a plan's copy, too.
    #[serde(skip)]
    pub is_expired: bool,
    #[serde(skip)]
    pub is_traders: bool,
    #[serde(skip)]
    pub is_restricted: bool,
    /// Whether it is a wake-up that is to wait for the end of a pause, at no cost.
    #[serde(skip)]
    pub is_put_off: bool,
    /// A hint for planners, which a restart loses.
    #[serde(skip)]
    pub customer: Option<AccountId>,
}

fn price(weight: u64, tenths: u64) -> u64 {
    1 + weight / WEIGHT_PER_PRICE + tenths * tenths
}

pub(crate) fn fee(price: u64, gas: Gas, late: Gas) -> Atoms {
    let units = gas.0 + (LATE_PRICE_FACTOR - 1) * late.0;
    Atoms((price * units).div_ceil(GAS_PER_ATOM).into())
}

impl Queued {
    #[inline]
    pub fn new(id: CallId, sender: AccountId, price: u64, call: Call) -> Self {
        let (gas_min, is_expired, is_traders, is_restricted, is_put_off) = Default::default();
        Self {
            id,
            sender,
            price,
            call,
            gas_min,
            is_expired,
            is_traders,
            is_restricted,
            is_put_off,
            customer: None,
        }
    }

    pub fn mark_as_traders(&mut self, is_allowed: bool) {
        (self.is_traders, self.is_restricted) = (true, !is_allowed);
    }

    /// The program that it calls, unless it is a deployment.
    pub fn program(&self) -> Option<AccountId> {
        self.call.target.program()
    }

    pub fn fee(&self, gas: Gas, late: Gas) -> Atoms {
        fee(self.price, gas, late)
    }

    /// The largest possible fee.
    pub fn escrow(&self) -> Atoms {
        self.fee(self.call.gas_limit, self.call.late_gas_limit)
    }

    pub fn bytes(&self) -> u64 {
        BYTES_PER_CALL + (self.call.input.len() + code_bytes(&self.call)) as u64
    }

    fn ticket(&self, customer: AccountId) -> Ticket {
        Ticket {
            customer,
            bytes: self.bytes() as u32,
            gas_limit: self.call.gas_limit.0 as u32,
            late_gas_limit: self.call.late_gas_limit.0 as u32,
            escrow: self.escrow().0 as u64,
        }
    }
}

/// What a call counts for in the queue's sums. With it, a seal need not look at the call.
#[derive(Clone, Copy)]
struct Ticket {
    customer: AccountId,
    bytes: u32,
    gas_limit: u32,
    late_gas_limit: u32,
    escrow: u64,
}

impl Ticket {
    fn load(self) -> Load {
        let weight = u64::from(self.gas_limit) + WEIGHT_PER_BYTE * u64::from(self.bytes);
        Load { weight, late: self.late_gas_limit.into(), calls: 1 }
    }
}

fn code_bytes(call: &Call) -> usize {
    call.target.code().map_or(0, |code| code.len())
}

/// The checks of a call that need no state.
pub(crate) fn check_limits(call: &Call) -> Result<(), Reject> {
    if !(Gas(1)..=gas::CALL_MAX).contains(&call.gas_limit)
        || call.late_gas_limit > gas::LATE_MAX.min(call.gas_limit)
    {
        Err(Reject::GasOutOfRange)
    } else if call.input.len() > limits::INPUT_MAX || code_bytes(call) > limits::CODE_MAX {
        Err(Reject::TooLarge)
    } else if !(0..=SPEND_MAX).contains(&call.grant.spend.0) {
        Err(Reject::AmountOutOfRange)
    } else {
        Ok(())
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct QueueRow(pub Arc<Queued>);

impl Row for QueueRow {
    const TABLE: u8 = 0x85;
    type Key = CallId;
}

/// What some queued calls may cost to run.
#[derive(Clone, Copy, Default)]
struct Load {
    weight: u64,
    late: u64,
    calls: u64,
}

impl Load {
    const fn bound(weight: u64, late: u64) -> Self {
        Self { weight, late, calls: 0 }
    }

    fn plus(self, other: Self) -> Self {
        Self {
            weight: self.weight + other.weight,
            late: self.late + other.late,
            calls: self.calls + other.calls,
        }
    }

    fn minus(self, other: Self) -> Self {
        Self {
            weight: self.weight - other.weight,
            late: self.late - other.late,
            calls: self.calls - other.calls,
        }
    }

    fn tenths_of(self, bound: Self) -> u64 {
        (10 * self.weight / bound.weight).max(10 * self.late / bound.late)
    }

    fn within(self, bound: Self) -> bool {
        self.weight <= bound.weight && self.late <= bound.late
    }
}

/// The calls that have not settled, oldest first. Their ids have no gaps.
#[derive(Default)]
pub(crate) struct Queue {
    calls: VecDeque<Arc<Queued>>,
    /// One for each call.
    tickets: VecDeque<Ticket>,
    /// The calls that have come since a plan last took its own. Counting a reference later would
    /// wait for each call's memory.
    newest: Vec<Arc<Queued>>,
    // Sums over `calls`.
    load: Load,
    /// By account.
    by_customer: Vec<Load>,
    escrow: Atoms,
    bytes: u64,
    edits: QueueEdits,
}

/// The calls that came and went since the last boundary.
#[derive(Default)]
pub(crate) struct QueueEdits {
    pushed: Vec<Arc<Queued>>,
    popped: Vec<Arc<Queued>>,
}

impl QueueEdits {
    pub fn net(self, sink: &mut dyn ChangeSink) {
        let mut edits: Edits<_> = self.pushed.into_iter().map(|it| (it.id, QueueRow(it))).collect();
        self.popped.into_iter().for_each(|it| edits.note(it.id, Some(QueueRow(it)), None));
        edits.net(sink);
    }
}

impl Queue {
    pub fn calls(&self) -> &VecDeque<Arc<Queued>> {
        &self.calls
    }

    /// Those of some customers. It reads no other call.
    pub fn calls_of(&self, customers: &BTreeSet<AccountId>) -> impl Iterator<Item = &Queued> {
        let all = self.tickets.iter().zip(&self.calls);
        all.filter(|(ticket, _)| customers.contains(&ticket.customer)).map(|(_, call)| &**call)
    }

    /// Its oldest calls, for a plan.
    pub fn first(&mut self, most: usize) -> Vec<Arc<Queued>> {
        const AHEAD: usize = 16;
        let share = |(at, call): (usize, &Arc<Queued>)| {
            if let Some(later) = self.calls.get(at + AHEAD) {
                // The counts lie just before the value.
                kestrel_exchange::prefetch_line(Arc::as_ptr(later).cast::<u8>().wrapping_sub(1));
            }
            call.clone()
        };
        let older = (self.calls.len() - self.newest.len()).min(most);
        let mut first = Vec::with_capacity(self.calls.len().min(most));
        first.extend(self.calls.iter().take(older).enumerate().map(share));
        first.extend(self.newest.drain(..).take(most - older));
        first
    }

    pub fn escrow(&self) -> Atoms {
        self.escrow
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The price for a customer's next call. A tenth of its bound on late gas is about one window, and
    /// each call waits for all before it, so the harm of a flood grows with the square.
    pub fn price(&self, customer: AccountId, rules: Rules) -> u64 {
        let tenths =
            if rules.prices_floods() { self.own_load(customer).tenths_of(LOADS_MAX[0]) } else { 0 };
        price(self.load.weight, tenths)
    }

    /// The most that any of the next so many calls can pay, if it finds room.
    pub fn price_max(&self, calls: usize) -> u64 {
        let bytes_max = BYTES_PER_CALL + (limits::INPUT_MAX + limits::CODE_MAX) as u64;
        let more = calls as u64 * (gas::CALL_MAX.0 + WEIGHT_PER_BYTE * bytes_max);
        price(self.load.weight + more, 10)
    }

    pub fn has_room_for(&self, call: &Queued, customer: AccountId, rules: Rules) -> bool {
        let [own_max, all_max] = if rules.prices_floods() { LOADS_MAX } else { LOADS_MAX_3 };
        let own = self.own_load(customer);
        let is_first = own.calls < FIRST_CALLS && rules.prices_floods();
        let bytes_max =
            if call.bytes() <= SMALL_BYTES_MAX { BYTES_MAX_IF_SMALL } else { BYTES_MAX };
        let fits = match is_first {
            true => self.bytes + call.bytes() <= bytes_max,
            false => self.load.plus(call.ticket(customer).load()).within(all_max),
        };
        fits && own.plus(call.ticket(customer).load()).within(own_max)
    }

    fn own_load(&self, customer: AccountId) -> Load {
        self.by_customer.get(customer.slot()).copied().unwrap_or_default()
    }

    /// Starts to load what queueing or removing one of this customer's calls needs.
    pub fn prefetch(&self, customer: AccountId) {
        self.by_customer.get(customer.slot()).into_iter().for_each(prefetch);
    }

    fn load_of(&mut self, customer: AccountId) -> &mut Load {
        let at = customer.slot();
        if self.by_customer.len() <= at {
            self.by_customer.resize(at + 1, Load::default());
        }
        &mut self.by_customer[at]
    }

    pub fn push(&mut self, call: Arc<Queued>, customer: AccountId) {
        self.edits.pushed.push(call.clone());
        self.newest.push(call.clone());
        self.count_in(customer, call);
    }

    /// Adds a call without noting the change. [`Queue::regroup`] follows the last.
    pub fn load(&mut self, call: Arc<Queued>) {
        self.newest.clear();
        self.count_in(call.sender, call);
    }

    /// Counts each call for its sender's customer.
    pub fn regroup(&mut self, customer: impl Fn(AccountId) -> AccountId) {
        self.by_customer.clear();
        for at in 0..self.tickets.len() {
            self.tickets[at].customer = customer(self.tickets[at].customer);
            self.count_own(self.tickets[at]);
        }
    }

    fn count_own(&mut self, ticket: Ticket) {
        let own = self.load_of(ticket.customer);
        *own = own.plus(ticket.load());
    }

    fn count_in(&mut self, customer: AccountId, call: Arc<Queued>) {
        let ticket = call.ticket(customer);
        self.count_own(ticket);
        self.load = self.load.plus(ticket.load());
        self.escrow += Atoms(ticket.escrow.into());
        self.bytes += u64::from(ticket.bytes);
        self.tickets.push_back(ticket);
        self.calls.push_back(call);
    }

    /// Takes so many calls off its head, all of which a plan has had.
    pub fn pop(&mut self, count: usize) {
        self.count_out(count);
        self.edits.popped.extend(self.calls.drain(..count));
    }

    /// Takes one call off without noting the change.
    pub fn unload(&mut self) -> Option<Arc<Queued>> {
        self.newest.clear();
        self.calls.pop_front().inspect(|_| self.count_out(1))
    }

    fn count_out(&mut self, count: usize) {
        const AHEAD: usize = 24;
        for _ in 0..count {
            self.tickets.get(AHEAD).inspect(|ahead| self.prefetch(ahead.customer));
            let ticket = self.tickets.pop_front().expect("a settled call was queued");
            let own = self.load_of(ticket.customer);
            *own = own.minus(ticket.load());
            self.load = self.load.minus(ticket.load());
            self.escrow -= Atoms(ticket.escrow.into());
            self.bytes -= u64::from(ticket.bytes);
        }
    }

    pub fn take_edits(&mut self) -> QueueEdits {
        std::mem::take(&mut self.edits)
    }

    pub fn all(&self) -> QueueEdits {
        QueueEdits { pushed: self.calls.clone().into(), popped: Vec::new() }
    }
}
