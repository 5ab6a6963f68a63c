//! An upgrade's way from its announcement, through its delay and the queue, to the change of code.
//!
//! Code changes only at a seal, and no call can reach a program behind its upgrade's call. So no plan is
//! made on the wrong code, and no call runs old code on migrated storage.

use super::{SlowLane, managing::tell};
use crate::{check, memory::program_bytes, owners::*, queue::*};
use kestrel_exchange::{Exchange, Output};
use kestrel_types::*;
use kestrel_vm::Code;
use std::collections::BTreeMap;

/// Each boundary looks at all that are under way.
const UPGRADES_MAX: usize = 4_096;
const OWN_UPGRADES_MAX: usize = 32;
/// So many of a customer's need no place among all.
const FIRST_UPGRADES: usize = 4;

/// What an upgrade's code and its input count for in the deployer's memory.
fn bytes_of(call: &Call) -> [i64; 2] {
    [program_bytes(&call.target), call.input.len() as i64]
}

impl SlowLane {
    pub(super) fn check_not_upgrading(&self, program: AccountId) -> Result<(), Reject> {
        check(!self.snapshot.upgrading.contains(&program), Reject::Upgrading)
    }

    /// It is right even while a seal changes that.
    pub(super) fn is_upgrade_queued(&self, program: AccountId) -> bool {
        matches!(self.snapshot.owners.read().stages.get(&program), Some(Stage::Queued(_)))
    }

    pub(super) fn announce(
        &mut self,
        [owner, program]: [AccountId; 2],
        upgrade: &Upgrade,
        exchange: &mut Exchange,
        out: &mut Output,
    ) -> Result<CodeHash, Reject> {
        let now = self.ownership(program).expect("it has an owner");
        let delay = now.upgrade_delay.ok_or(Reject::NotUpgradable)?;
        let left = delay.max(self.delay_for_holders(program));
        check(now.upgrade.is_none(), Reject::Upgrading)?;
        let Upgrade { code, input, gas_limit, late_gas_limit } = upgrade.clone();
        let (target, grant) = (Target::Upgrade(program, code), Grant::default());
        let call = Call { target, input, gas_limit, late_gas_limit, grant };
        check_limits(&call)?;
        let [customer, deployer] =
            [owner, self.deployer(program)].map(|it| self.customer(it, exchange));
        check(self.has_room_for_upgrade(customer), Reject::TableFull)?;
        let (memory, bytes) = (self.memory_of(deployer, exchange), bytes_of(&call).iter().sum());
        check(memory.used.saturating_add_signed(bytes) <= memory.limit, Reject::MemoryFull)?;
        let call = Queued::new(CallId(0), owner, self.price(owner, exchange), call);
        exchange.debit(owner, call.escrow(), TransferReason::Gas, out)?;

        self.add_memory(deployer, bytes);
        *self.upgrades_by.entry(customer).or_default() += 1;
        let code_hash = Code::hash_of(&upgrade.code);
        let mut owners = self.snapshot.owners.write();
        owners.upgrades.set(program, Some(UpgradeRow { code_hash, call: call.into() }));
        owners.stages.set(program, Some(Stage::Waiting { left, at: exchange.program_time() }));
        Ok(code_hash)
    }

    fn has_room_for_upgrade(&self, customer: AccountId) -> bool {
        let own = self.upgrades_by.get(&customer).copied().unwrap_or(0);
        let is_first = own < FIRST_UPGRADES && self.row.rules.gives_quotas_to_customers();
        is_first
            || own < OWN_UPGRADES_MAX && self.snapshot.owners.read().upgrades.len() < UPGRADES_MAX
    }

    pub(super) fn put_off_upgrade(&mut self, program: AccountId, by: Millis) {
        let stages = &mut self.snapshot.owners.write().stages;
        if let Some(&Stage::Waiting { left, at }) = stages.get(&program) {
            stages.set(program, Some(Stage::Waiting { left: left + by, at }));
        }
    }

    /// Says whether an upgrade has ended. One that is in the queue is cancelled, and ends when its call settles.
    pub(super) fn call_off(
        &mut self,
        program: AccountId,
        exchange: &mut Exchange,
        out: &mut Output,
    ) -> bool {
        let stage = self.snapshot.owners.read().stages.get(&program).copied();
        if let Some(Stage::Queued(call)) = stage {
            let owner = self.snapshot.owners.read().upgrades[&program].call.sender;
            self.expire(owner, call, Millis::ZERO).expect("the call is its owner's");
            return false;
        }
        let Some(UpgradeRow { call, .. }) = self.end_upgrade(program, false, exchange) else {
            return false;
        };
        let credited = exchange.credit(call.sender, call.escrow(), TransferReason::Gas, out);
        credited.expect("an account can take back its own escrow");
        true
    }

    /// Calls off an upgrade without its owner's asking.
    pub(super) fn stop_upgrade(
        &mut self,
        program: AccountId,
        exchange: &mut Exchange,
        out: &mut Output,
    ) {
        let owner = self.snapshot.owners.read().upgrades[&program].call.sender;
        if self.call_off(program, exchange, out) {
            tell(program, owner, ProgramChange::CalledOff, out);
        }
    }

    fn end_upgrade(
        &mut self,
        program: AccountId,
        keeps_code: bool,
        exchange: &Exchange,
    ) -> Option<UpgradeRow> {
        let row = self.snapshot.owners.write().upgrades.set(program, None)?;
        self.snapshot.owners.write().stages.set(program, None);
        self.announcers.set((row.call.sender, program), None);
        self.waivers.set(program, None);
        let [code, input] = bytes_of(&row.call.call);
        let [customer, deployer] =
            [row.call.sender, self.deployer(program)].map(|it| self.customer(it, exchange));
        *self.upgrades_by.get_mut(&customer).expect("it was counted") -= 1;
        self.add_memory(deployer, if keeps_code { -input } else { -input - code });
        Some(row)
    }

    /// Ends the upgrades whose calls have left the queue. Those that committed have their `new_code`.
    pub(super) fn finish_upgrades(
        &mut self,
        mut new_code: BTreeMap<AccountId, Code>,
        exchange: &Exchange,
        out: &mut Output,
    ) {
        let queued = Vec::from_iter(self.snapshot.owners.read().queued());
        for (program, call) in queued {
            if self.queue_place(call).is_some() {
                continue;
            }
            let code = new_code.remove(&program);
            let upgrade =
                self.end_upgrade(program, code.is_some(), exchange).expect("it has a stage");
            let change = code.map_or(ProgramChange::CalledOff, |code| {
                self.snapshot.programs.write().upgrade(program, code);
                let rows = &mut self.snapshot.owners.write().rows;
                let row = rows[&program];
                rows.set(program, Some(OwnerRow { upgrades: row.upgrades + 1, ..row }));
                ProgramChange::Upgraded(upgrade.code_hash)
            });
            tell(program, upgrade.call.sender, change, out);
        }
    }

    /// Counts the time up to this boundary, and queues the upgrades whose delay has run out.
    pub(super) fn queue_upgrades(&mut self, exchange: &Exchange, out: &mut Output) {
        let (stages, now) = (self.snapshot.owners.read().stages.clone(), exchange.program_time());
        let mut asked = 0;
        let keeping_in = self.programs_keeping_users_in(exchange, &mut asked);
        self.work.users_asked = asked;
        for (program, stage) in stages {
            let Stage::Waiting { mut left, at } = stage else { continue };
            if self.exits_are_open(program, &keeping_in, exchange)
                && self.owner_may_upgrade(program, exchange)
            {
                left.0 = left.0.saturating_sub(now.0.saturating_sub(at.0));
            }
            let stage = if left > Millis::ZERO {
                Stage::Waiting { left, at: now }
            } else {
                let call = Queued::clone(&self.snapshot.owners.read().upgrades[&program].call);
                let owner = call.sender;
                let id = self.push(call, self.customer(owner, exchange));
                tell(program, owner, ProgramChange::Queued(id), out);
                Stage::Queued(id)
            };
            self.snapshot.owners.write().stages.set(program, Some(stage));
        }
    }

    fn owner_may_upgrade(&self, program: AccountId, exchange: &Exchange) -> bool {
        let owner = self.snapshot.owners.read().upgrades[&program].call.sender;
        exchange.controls().status(owner) == AccountStatus::Active
            || !self.row.rules.ends_lapsed_rights()
    }
}
