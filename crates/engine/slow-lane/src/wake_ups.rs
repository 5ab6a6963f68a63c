//! The calls that programs have scheduled to themselves. See `docs/programs/reference.md`.

use crate::{check, host::Host, queue::Queued, tracked::Tracked};
use kestrel_types::{table::Row, *};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

const GAS_MAX: Gas = Gas(5_000_000);
const LATE_GAS_MAX: Gas = Gas(1_000_000);
const AHEAD_MAX: Millis = Millis(366 * DAY_MS);
/// What one takes beside its input.
const ROW_BYTES: usize = 256;
/// Their share of the queue is bounded, so they need no price that rises with it.
const PRICE: u64 = 1;

/// A program, and its name for a wake-up.
pub(crate) type WakeKey = (AccountId, u64);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct WakeRow {
    /// Who deployed its program, and whose turns it takes.
    pub customer: AccountId,
    pub wake_up: WakeUp,
}

impl Row for WakeRow {
    const TABLE: u8 = 0x94;
    type Key = WakeKey;
}

impl WakeRow {
    /// Without its number.
    pub fn call(&self, program: AccountId) -> Queued {
        let WakeUp { input, gas_limit, late_gas_limit, .. } = self.wake_up.clone();
        let (target, grant) = (Target::Program(program), Grant::default());
        Queued::new(
            CallId(0),
            program,
            PRICE,
            Call { target, input, gas_limit, late_gas_limit, grant },
        )
    }

    fn escrow(&self) -> Atoms {
        crate::queue::fee(PRICE, self.wake_up.gas_limit, self.wake_up.late_gas_limit)
    }

    pub fn bytes(&self) -> i32 {
        (ROW_BYTES + self.wake_up.input.len()) as i32
    }
}

/// What replacing one wake-up by another adds to the escrow and to the memory.
fn growth([old, new]: [&Option<WakeRow>; 2]) -> (Atoms, i32) {
    let [old, new] =
        [old, new].map(|row| row.as_ref().map(|it| (it.escrow(), it.bytes())).unwrap_or_default());
    (new.0 - old.0, new.1 - old.1)
}

#[derive(Default)]
pub(crate) struct WakeUps {
    pub rows: Tracked<WakeRow>,
    /// By program, time and name.
    by_program: BTreeSet<(AccountId, Millis, u64)>,
    /// The programs whose wake-ups get no turn.
    held: BTreeSet<AccountId>,
    /// The earliest of each other program, by customer and time.
    in_order: BTreeSet<(AccountId, Millis, WakeKey)>,
    /// Each customer, by the time of its earliest.
    customers: BTreeSet<(Millis, AccountId)>,
    pub escrow: Atoms,
    pub bytes: i64,
}

impl WakeUps {
    pub fn earliest_of(&self, customer: AccountId) -> Option<(Millis, WakeKey)> {
        let first = self.in_order.range((customer, Millis::ZERO, WakeKey::default())..).next();
        first.filter(|it| it.0 == customer).map(|&(_, at, key)| (at, key))
    }

    /// Those with a wake-up that is due, and since when, the longest waiting first.
    pub fn due_customers(&self, now: Millis) -> impl Iterator<Item = (Millis, AccountId)> {
        self.customers.iter().copied().take_while(move |it| it.0 <= now)
    }

    pub fn set(&mut self, key: WakeKey, row: Option<WakeRow>) {
        let old = self.rows.set(key, row.clone());
        self.index(key, [&old, &row]);
    }

    pub fn load(&mut self, key: &[u8], value: Option<&[u8]>) -> Option<()> {
        let (key, row) = WakeRow::decode(key, value)?;
        let old = self.rows.put(key, row.clone());
        self.index(key, [&old, &row]);
        Some(())
    }

    fn index(&mut self, key: WakeKey, rows @ [old, new]: [&Option<WakeRow>; 2]) {
        let Some(&WakeRow { customer, .. }) = old.as_ref().or(new.as_ref()) else { return };
        let (escrow, bytes) = growth(rows);
        self.escrow += escrow;
        self.bytes += i64::from(bytes);
        let (program, name) = key;
        self.reorder([customer, program], |it| {
            if let Some(old) = old {
                it.by_program.remove(&(program, old.wake_up.at, name));
            }
            it.by_program.extend(new.as_ref().map(|new| (program, new.wake_up.at, name)));
        });
    }

    /// Orders all programs anew. A change of one row does that only while its program keeps its customer.
    pub fn regroup(&mut self) {
        let programs =
            BTreeMap::from_iter(self.rows.iter().map(|(key, row)| (key.0, row.customer)));
        self.in_order.clear();
        self.customers.clear();
        for (program, customer) in programs {
            self.reorder([customer, program], |_| ());
        }
    }

    /// Gives turns to all programs but these.
    pub fn hold(&mut self, held: BTreeSet<AccountId>) {
        for program in &self.held ^ &held {
            let Some((_, first)) = self.first_of(program) else { continue };
            self.reorder([self.rows[&first].customer, program], |it| {
                _ = it.held.remove(&program) || it.held.insert(program);
            });
        }
        self.held = held;
    }

    fn first_of(&self, program: AccountId) -> Option<(Millis, WakeKey)> {
        let first = self.by_program.range((program, Millis::ZERO, 0)..).next();
        first.filter(|it| it.0 == program).map(|&(_, at, name)| (at, (program, name)))
    }

    /// Makes a change to one program, and moves it and its customer to their new places.
    fn reorder(&mut self, [customer, program]: [AccountId; 2], change: impl FnOnce(&mut Self)) {
        if let Some((at, _)) = self.earliest_of(customer) {
            self.customers.remove(&(at, customer));
        }
        if let Some((at, key)) = self.first_of(program) {
            self.in_order.remove(&(customer, at, key));
        }
        change(self);
        let first = self.first_of(program).filter(|_| !self.held.contains(&program));
        self.in_order.extend(first.map(|(at, key)| (customer, at, key)));
        self.customers.extend(self.earliest_of(customer).map(|(at, _)| (at, customer)));
    }
}

impl Host<'_> {
    pub fn wake(&mut self, program: AccountId, mut wake_up: WakeUp) -> Result<(), Reject> {
        let WakeUp { name, gas_limit, late_gas_limit, .. } = wake_up;
        check(
            gas_limit <= GAS_MAX && late_gas_limit <= LATE_GAS_MAX.min(gas_limit),
            Reject::GasOutOfRange,
        )?;
        check(wake_up.at <= self.snapshot.time + AHEAD_MAX, Reject::TimeOutOfRange)?;
        // Or it could go ahead of those that have waited.
        wake_up.at = wake_up.at.max(self.snapshot.time);

        let deployer = self.snapshot.programs.read().deployer(program);
        let deployer = deployer
            .or_else(|| self.block.deployed.last()?.row.owner)
            .expect("it is being deployed");
        let customer = self.customer(deployer);
        let (key, new) =
            ((program, name), (gas_limit > Gas::ZERO).then_some(WakeRow { customer, wake_up }));
        let old = self.block.errands.wake_ups.get(&key).cloned();
        let old = old.unwrap_or_else(|| self.snapshot.wake_ups.read().rows.get(&key).cloned());
        let ((due, bytes), out) = (growth([&old, &new]), &mut self.block.output.raw);
        match due > Atoms::ZERO {
            true => self.exchange.debit(program, due, TransferReason::Gas, out)?,
            false => self.exchange.credit(program, -due, TransferReason::Gas, out)?,
        }
        self.block.agenda.writes.growth.push((program, bytes));
        self.block.errands.set_wake_up(key, new);
        Ok(())
    }
}
