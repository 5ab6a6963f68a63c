//! Bounds what a customer can add to the permanent records for free. See `docs/traders/rules.md`.

use crate::Machine;
use crate::side_table::{Letter, SIDE_TABLES};
use kestrel_types::{table::Row, *};
use serde::{Deserialize, Serialize};

const CHANGES_MAX: u64 = 10_000;
/// How long one takes to come back.
const REFILL: Millis = Millis(1_000);
const SMALL_WITHDRAWAL: Atoms = Atoms(10 * 10_i128.pow(Atoms::DECIMALS));

/// When a customer's allowance is whole again, on the programs' clock.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct AllowanceRow(Millis);

impl Row for AllowanceRow {
    const TABLE: u8 = SIDE_TABLES;
    type Key = (Letter<b'x'>, AccountId);
}

/// What takes a right away must never be refused. It leaves a record only once for each of these.
fn is_change(op: &Op) -> bool {
    match op {
        Op::Permit { allowed: gives, .. } | Op::SetViewer { sees: gives, .. } => *gives,
        Op::Grant { grant, .. } => grant.is_some(),
        Op::ApproveAgent(agent) => agent.key.is_some(),
        Op::ReserveMemory { bytes, .. } => *bytes > 0,
        Op::Withdraw(amount) => **amount < SMALL_WITHDRAWAL,
        Op::Manage { action, .. } => matches!(
            **action,
            Manage::Resume | Manage::HandOver(Some(_)) | Manage::SetDelay(_) | Manage::Announce(_)
        ),
        _ => false,
    }
}

impl Machine {
    /// Counts an operation against its customer's allowance, if it is of a kind that does.
    pub(crate) fn count_change(&mut self, account: AccountId, op: &Op) -> Result<(), Reject> {
        if !is_change(op) || !self.rules().bounds_free_records() {
            return Ok(());
        }
        let key = (Letter, self.exchange.controls().head_of(account));
        let (rows, now) = (&mut self.customers.allowances, self.exchange.program_time());
        let whole_at = rows.get(&key).map_or(now, |row| row.0.max(now)) + REFILL;
        if whole_at > now + Millis(CHANGES_MAX * REFILL.0) {
            return Err(Reject::RateLimit);
        }
        rows.set(key, Some(AllowanceRow(whole_at)));
        Ok(())
    }
}
