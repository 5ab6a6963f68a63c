//! Bounds what a customer can add to the permanent records for free. See `docs/traders/rules.md`.

use crate::Machine;
use crate::side_table::{Letter, SIDE_TABLES, SideTable};
use kestrel_types::{table::Row, *};
use serde::{Deserialize, Serialize};

const CHANGES_MAX: u64 = 10_000;
/// How long one takes to come back.
const REFILL: Millis = Millis(1_000);
/// The same for a [`Memo::Ahead`], of which a busy key with a fast clock needs one in 10 s.
const MEMO_REFILL: Millis = Millis(100);
const SMALL_WITHDRAWAL: Atoms = Atoms(10 * 10_i128.pow(Atoms::DECIMALS));

/// When each of a customer's allowances is whole again, on the programs' clock.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct AllowanceRow {
    changes: Millis,
    memos: Millis,
    last_memo: Millis,
}

/// The allowances at a time on that clock.
#[derive(Clone, Copy)]
pub(crate) struct Allowances<'a>(pub &'a SideTable<AllowanceRow>, pub Millis);

impl Allowances<'_> {
    /// Whether a customer had a [`Memo::Ahead`] left as the block began. So shards need not know each other's.
    pub fn has_memo_left(self, customer: AccountId) -> bool {
        let Self(rows, now) = self;
        let used_up = now + Millis(CHANGES_MAX * MEMO_REFILL.0);
        rows.get(&(Letter, customer)).is_none_or(|it| it.memos < used_up || it.last_memo == now)
    }
}

impl Row for AllowanceRow {
    const TABLE: u8 = SIDE_TABLES;
    type Key = (Letter<b'x'>, AccountId);
}

/// What takes a right away must never be refused. It leaves a record only once for each of these.
fn is_change(op: &Op) -> bool {
    match op {
        Op::Permit { allowed: gives, .. } | Op::SetViewer { sees: gives, .. } => *gives,
        Op::Grant { grant, .. } => grant.is_some(),
        Op::SetFirmLimits { .. } => !op.is_kill(),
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
        self.change_allowance(account, |row, now| {
            row.changes = row.changes.max(now) + REFILL;
            row.changes <= now + Millis(CHANGES_MAX * REFILL.0)
        })
        .then_some(())
        .ok_or(Reject::RateLimit)
    }

    /// Counts a [`Memo::Ahead`], even if that overdraws the allowance.
    pub(crate) fn count_memo(&mut self, account: AccountId) {
        let is_counted = self.rules().bounds_free_records();
        self.change_allowance(account, |row, now| {
            (row.memos, row.last_memo) = (row.memos.max(now) + MEMO_REFILL, now);
            is_counted
        });
    }

    /// `change` gets the time, and says whether its change is to be kept.
    fn change_allowance(
        &mut self,
        account: AccountId,
        change: impl FnOnce(&mut AllowanceRow, Millis) -> bool,
    ) -> bool {
        let key = (Letter, self.exchange.controls().head_of(account));
        let mut row = self.customers.allowances.get(&key).copied().unwrap_or_default();
        let is_kept = change(&mut row, self.exchange.program_time());
        if is_kept {
            self.customers.allowances.set(key, Some(row));
        }
        is_kept
    }
}
