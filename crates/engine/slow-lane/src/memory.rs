//! What each customer's programs keep in every replica's memory, and the deposits that pay for it.
//!
//! It is counted by customer, since only the operator can open a master's account. No call moves
//! a deposit: a program could otherwise lock up, or pocket, more than its sender had granted.

use crate::host::Host;
use kestrel_types::{
    table::{Edits, Row},
    *,
};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::collections::BTreeMap;

/// What a stored value, a program with code of its own, and a copy take beside their own bytes.
const VALUE_BYTES: usize = 96;
const PROGRAM_BYTES: usize = 4_096;
const COPY_BYTES: i64 = 768;
/// Code is kept as it came, and compiled.
pub(crate) const BYTES_PER_CODE_BYTE: usize = 8;
/// What a call may store beyond a deployer's limit, in its sender's own memory.
const SPILL_MAX: i64 = 8_192;
const DEPOSITORS_MAX: usize = 64;

/// One deployer's. The default has no record.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct MemoryRow {
    /// What its programs, and its sub-accounts', have gained since rules 4 began.
    used: u64,
    /// The bytes that each account has paid for.
    reserved: BTreeMap<AccountId, u64>,
}

impl Row for MemoryRow {
    const TABLE: u8 = 0x8c;
    type Key = AccountId;
}

impl MemoryRow {
    fn reserved(&self) -> u64 {
        self.reserved.values().sum()
    }

    fn stored(self) -> Option<Self> {
        (self != Self::default()).then_some(self)
    }
}

#[derive(Default)]
pub(crate) struct Memory {
    rows: BTreeMap<AccountId, MemoryRow>,
    reserved: u128,
    /// What is reserved for each master's sub-accounts.
    pooled: BTreeMap<AccountId, u64>,
    /// What the changed ones were at the last boundary.
    before: BTreeMap<AccountId, Option<MemoryRow>>,
}

pub(crate) fn deposit_for(bytes: impl Into<i128>) -> Atoms {
    Atoms(bytes.into() * MEMORY_BYTE_DEPOSIT.0)
}

impl Memory {
    pub fn of(&self, customer: AccountId) -> MemoryInfo {
        let (used, reserved) =
            self.rows.get(&customer).map_or((0, 0), |it| (it.used, it.reserved()));
        let pooled = self.pooled.get(&customer).copied().unwrap_or(0);
        MemoryInfo { used, limit: MEMORY_FREE + reserved + pooled }
    }

    /// Counts each reservation for its deployer's customer.
    pub fn regroup(&mut self, customer: impl Fn(AccountId) -> AccountId) {
        self.pooled.clear();
        for (deployer, row) in self.rows.iter().filter(|it| customer(*it.0) != *it.0) {
            *self.pooled.entry(customer(*deployer)).or_default() += row.reserved();
        }
    }

    /// Moves what sub-accounts have used beyond their free shares to their masters, who thus stay within their limits.
    pub fn pool(&mut self, customer: impl Fn(AccountId) -> AccountId) {
        let subs = self.rows.iter().filter(|it| customer(*it.0) != *it.0 && it.1.used > 0);
        for (sub, used) in Vec::from_iter(subs.map(|it| (*it.0, it.1.used))) {
            let master = customer(sub);
            self.set_used(master, self.of(master).used + used.saturating_sub(MEMORY_FREE));
            self.set_used(sub, 0);
        }
    }

    /// Each account that has paid a deposit, and the deployer for whom.
    pub fn depositors(&self) -> impl Iterator<Item = (AccountId, AccountId)> {
        self.rows.iter().flat_map(|(deployer, row)| {
            row.reserved.iter().filter(|it| *it.1 > 0).map(|it| (*it.0, *deployer))
        })
    }

    pub fn deposits(&self) -> Atoms {
        deposit_for(self.reserved as i128)
    }

    /// The row in which `depositor` pays for these bytes, and what that adds to its deposit.
    pub fn with_reserve(
        &self,
        [customer, deployer, depositor]: [AccountId; 3],
        bytes: u64,
    ) -> Result<(MemoryRow, Atoms), Reject> {
        if bytes > MEMORY_RESERVE_MAX || (1..MEMORY_RESERVE_MIN).contains(&bytes) {
            return Err(Reject::AmountOutOfRange);
        }
        let mut row = self.rows.get(&deployer).cloned().unwrap_or_default();
        let old = row.reserved.remove(&depositor).unwrap_or(0);
        row.reserved.extend((bytes > 0).then_some((depositor, bytes)));
        let MemoryInfo { used, limit } = self.of(customer);
        if old == 0 && row.reserved.len() > DEPOSITORS_MAX && depositor != deployer && bytes > 0 {
            Err(Reject::TableFull)
        } else if used > limit - old + bytes {
            Err(Reject::MemoryFull)
        } else {
            Ok((row, deposit_for(bytes) - deposit_for(old)))
        }
    }

    /// Stores a row that [`Memory::with_reserve`] gave.
    pub fn reserve(&mut self, [customer, deployer]: [AccountId; 2], row: MemoryRow) {
        if customer != deployer {
            let pooled = self.pooled.entry(customer).or_default();
            *pooled += row.reserved();
            *pooled -= self.rows.get(&deployer).map_or(0, MemoryRow::reserved);
        }
        self.put(deployer, row);
    }

    pub fn set_used(&mut self, deployer: AccountId, used: u64) {
        let row = self.rows.get(&deployer).cloned().unwrap_or_default();
        self.put(deployer, MemoryRow { used, ..row });
    }

    fn put(&mut self, deployer: AccountId, row: MemoryRow) {
        let old = self.load(deployer, row.stored());
        self.before.entry(deployer).or_insert(old);
    }

    /// Sets or deletes a row without noting the change, and returns the old one.
    pub fn load(&mut self, deployer: AccountId, row: Option<MemoryRow>) -> Option<MemoryRow> {
        let reserved = |row: &Option<MemoryRow>| row.as_ref().map_or(0, |it| it.reserved().into());
        let old = self.rows.remove(&deployer);
        self.reserved = self.reserved + reserved(&row) - reserved(&old);
        self.rows.extend(row.map(|row| (deployer, row)));
        old
    }

    pub fn take_edits(&mut self) -> Edits<MemoryRow> {
        let mut edits = Edits::default();
        for (deployer, old) in std::mem::take(&mut self.before) {
            edits.note(deployer, old, self.rows.get(&deployer).cloned());
        }
        edits
    }

    pub fn all(&self) -> Edits<MemoryRow> {
        self.rows.clone().into_iter().collect()
    }
}

impl Host<'_> {
    /// Counts what a call that is about to commit has stored and freed. False if there is no room.
    pub fn count_memory(&mut self, sender: AccountId, target: &Target) -> bool {
        // A planned call is not in this core's cache, so only a deployment's is looked at.
        let target = self.block.being_deployed().map(|_| target);
        if target.is_none() && self.block.agenda.writes.growth.is_empty() {
            return true;
        }
        let mut gains = SmallVec::<[(AccountId, i64); 2]>::new();
        let mut gain = |customer, bytes| match gains.iter_mut().find(|it| it.0 == customer) {
            Some(sum) => sum.1 += bytes,
            None => gains.push((customer, bytes)),
        };
        let sender = self.customer(sender);
        if let Some(target) = target {
            gain(sender, program_bytes(target));
        }
        for writes in self.block.agenda.writes.growth.chunk_by(|one, next| one.0 == next.0) {
            // A program that is being deployed has no row yet.
            let (program, programs) = (writes[0].0, &self.snapshot.programs);
            let known = self.block.deployers.entry(program);
            let deployer = known.or_insert_with(|| programs.read().deployer(program));
            let deployer = deployer.unwrap_or(sender);
            gain(self.customer(deployer), writes.iter().map(|it| i64::from(it.1)).sum());
        }
        gains.sort_unstable_by_key(|it| (it.0 != sender, it.0));
        // Or whoever filled a program's memory could keep its users from leaving it.
        gains.into_iter().filter(|it| it.1 != 0).all(|(customer, bytes)| {
            self.add_memory(customer, bytes, 1)
                || bytes <= SPILL_MAX && self.add_memory(self.spills_into(sender), bytes, 2)
        })
    }

    pub fn customer(&self, account: AccountId) -> AccountId {
        crate::lane::customer(account, self.exchange, self.snapshot.rules)
    }

    /// The sender of a wake-up is a program, which has only its customer's memory.
    fn spills_into(&self, sender: AccountId) -> AccountId {
        let deployer = self.snapshot.programs.read().deployer(sender);
        let deployer = deployer.filter(|_| self.snapshot.rules.gives_quotas_to_customers());
        deployer.map_or(sender, |it| self.customer(it))
    }

    /// Counts bytes for an account, unless it would then use more than one part in `ratio` of its limit.
    fn add_memory(&mut self, account: AccountId, bytes: i64, ratio: u64) -> bool {
        let place = self.block.memory.place(&account, || self.snapshot.memory.read().of(account));
        let MemoryInfo { used, limit } = self.block.memory[place].value;
        let used = used.saturating_add_signed(bytes);
        if used <= limit / ratio {
            self.block.memory.set(place, MemoryInfo { used, limit });
        }
        used <= limit / ratio
    }
}

/// The bytes that a stored value counts for.
pub(crate) fn value_bytes(key_length: usize, length: usize) -> i32 {
    (VALUE_BYTES + key_length + length) as i32
}

/// The bytes that a deployment or an upgrade counts for.
pub(crate) fn program_bytes(target: &Target) -> i64 {
    target
        .code()
        .map_or(COPY_BYTES, |code| (PROGRAM_BYTES + BYTES_PER_CODE_BYTE * code.len()) as i64)
}
