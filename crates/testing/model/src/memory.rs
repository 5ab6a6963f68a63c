//! What programs keep and who pays a deposit for it, as `docs/programs/reference.md` gives it.

use crate::{exchange::need, slow_lane::Lanes};
use kestrel_types::*;
use std::collections::BTreeMap;

const FREE_BYTES: u64 = 16 << 20;
const DEPOSIT_PER_BYTE: i128 = 10;
const DEPOSITORS_MAX: usize = 64;

#[derive(Clone, Default)]
pub struct Memory {
    /// By master.
    used: BTreeMap<AccountId, u64>,
    /// By deployer and depositor.
    reserved: BTreeMap<(AccountId, AccountId), u64>,
}

impl Memory {
    pub fn inherit(&mut self, deployer: AccountId, (used, reserved): (u64, Vec<(AccountId, u64)>)) {
        self.used.insert(deployer, used);
        self.reserved.extend(reserved.into_iter().map(|(who, bytes)| ((deployer, who), bytes)));
    }

    fn reservations(&self, deployer: AccountId) -> impl Iterator<Item = u64> {
        self.reserved.iter().filter(move |(key, _)| key.0 == deployer).map(|(_, bytes)| *bytes)
    }

    /// The deployers for whom an account has paid.
    pub fn paid_for_by(&self, who: AccountId) -> impl Iterator<Item = AccountId> {
        self.reserved
            .iter()
            .filter(move |(key, bytes)| key.1 == who && **bytes > 0)
            .map(|it| it.0.0)
    }

    pub fn deposits(&self) -> i128 {
        self.reserved.values().map(|bytes| i128::from(*bytes) * DEPOSIT_PER_BYTE).sum()
    }
}

impl Lanes {
    /// That of an account's customer.
    pub fn memory_info(&self, who: AccountId) -> MemoryInfo {
        let master = self.exchange.head_of(who);
        let family = self.exchange.with_sub_accounts(master).into_iter();
        let reserved: u64 = family.flat_map(|it| self.memory.reservations(it)).sum();
        let used = self.memory.used.get(&master).copied().unwrap_or(0);
        MemoryInfo { used, limit: FREE_BYTES + reserved }
    }

    /// At an activation, what a sub-account has used beyond its free share becomes its master's.
    pub fn pool_memory(&mut self) {
        for (who, used) in std::mem::take(&mut self.memory.used) {
            let forgiven = self.exchange.master(who).map_or(0, |_| FREE_BYTES);
            self.add_memory(who, used.saturating_sub(forgiven) as i64);
        }
    }

    pub fn add_memory(&mut self, deployer: AccountId, bytes: i64) {
        let used = self.memory.used.entry(self.exchange.head_of(deployer)).or_default();
        *used = used.saturating_add_signed(bytes);
    }

    pub fn reserve(
        &mut self,
        who: AccountId,
        deployer: AccountId,
        bytes: u64,
    ) -> Result<(), Reject> {
        self.exchange.check_account(deployer)?;
        need(bytes == 0 || (1 << 20..=1 << 40).contains(&bytes), Reject::AmountOutOfRange)?;
        let had = self.memory.reserved.get(&(deployer, who)).copied().unwrap_or(0);
        let is_new = had == 0 && bytes > 0 && who != deployer;
        need(
            !is_new || self.memory.reservations(deployer).count() < DEPOSITORS_MAX,
            Reject::TableFull,
        )?;
        let MemoryInfo { used, limit } = self.memory_info(deployer);
        need(used <= limit - had + bytes, Reject::MemoryFull)?;
        let (result_at, returned) =
            (self.exchange.events.len(), i128::from(had) - i128::from(bytes));
        self.exchange.move_margin(who, returned * DEPOSIT_PER_BYTE, TransferReason::Gas)?;
        self.exchange.events.insert(result_at, (who, Event::Done));
        self.memory.reserved.insert((deployer, who), bytes);
        self.memory.reserved.retain(|_, bytes| *bytes > 0);
        Ok(())
    }

    /// What each customer's programs keep, code aside.
    fn footprints(&self) -> BTreeMap<AccountId, i64> {
        let mut bytes = BTreeMap::new();
        for program in self.programs.values() {
            let values = program.storage.iter().map(|(key, value)| 96 + key.len() + value.len());
            let values = values.chain(program.wake_ups.values().map(crate::schedules::memory_of));
            *bytes.entry(self.exchange.head_of(program.deployer)).or_default() +=
                768 + values.sum::<usize>() as i64;
        }
        bytes
    }

    /// Counts what a call has changed since `before`, and the code that it has deployed.
    pub fn count_memory(
        &mut self,
        before: &Self,
        sender: AccountId,
        code: usize,
    ) -> Result<(), Revert> {
        let had = before.footprints();
        let payer =
            self.exchange.head_of(self.programs.get(&sender).map_or(sender, |it| it.deployer));
        let sender = self.exchange.head_of(sender);
        let mut footprints = Vec::from_iter(self.footprints());
        footprints.sort_by_key(|it| it.0 != sender);
        for (deployer, bytes) in footprints {
            let code =
                if deployer == sender && code > 0 { 4_096 - 768 + 8 * code as i64 } else { 0 };
            let more = bytes + code - had.get(&deployer).unwrap_or(&0);
            let MemoryInfo { used, limit } = self.memory_info(deployer);
            let used = used.saturating_add_signed(more);
            if used <= limit {
                self.memory.used.insert(deployer, used);
                continue;
            }
            let own = self.memory_info(payer);
            let used = own.used.saturating_add_signed(more);
            need(more <= 8_192 && used <= own.limit / 2, Reject::MemoryFull)
                .map_err(Revert::Refused)?;
            self.memory.used.insert(payer, used);
        }
        Ok(())
    }
}
