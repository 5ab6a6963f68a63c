//! Pauses the programs that a debtor handed over in abandoned blocks. See `docs/operators/backups.md`.
//!
//! A restore puts back into a program what its owner had taken out and withdrawn, and the heir could take that
//! too. The hand-over and the debt can come to light in any order, so the state remembers the first.

use crate::Machine;
use crate::side_table::{Letter, SIDE_TABLES};
use kestrel_types::{table::Row, *};
use serde::{Deserialize, Serialize};

/// The account that a restore, or a latecomer, first took a program from.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct GiverRow(AccountId);

impl Row for GiverRow {
    const TABLE: u8 = SIDE_TABLES;
    type Key = (Letter<b'h'>, AccountId);
}

pub(crate) fn pause(program: AccountId) -> Op {
    Op::Admin(Admin::PauseProgram { program, paused: true }.into())
}

impl Machine {
    pub(crate) fn note_gift(&mut self, [giver, program]: [AccountId; 2]) {
        let key = (Letter, program);
        if self.rules().debts_bind_customers() && !self.customers.givers.contains_key(&key) {
            self.customers.givers.set(key, Some(GiverRow(giver)));
        }
    }

    /// Each once, so that the operator can resume it.
    pub(crate) fn pause_gifts_of_debtors(&mut self) {
        for (key, GiverRow(giver)) in (*self.customers.givers).clone() {
            if self.exchange.owes(giver) {
                self.customers.givers.set(key, None);
                _ = self.run_op(AccountId::VENUE, &pause(key.1), None);
            }
        }
    }
}
