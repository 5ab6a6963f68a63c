//! Paid withdrawals that come to light after a restore has ended. See `docs/backups.md`.

use crate::Machine;
use kestrel_types::*;
use std::collections::BTreeSet;

/// Where a state stands with a withdrawal of an abandoned block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PaidState {
    /// Its reference is used up.
    Taken,
    /// An [`Entry::Retake`] is due.
    Lacking,
    /// It has been left to the operator: its account is unknown, or a restore before rules 5 abandoned it.
    OutOfReach,
}

impl Machine {
    /// Whether it has run the last entry of the restore that began a history. Rules 1 to 3 leave no trace of that.
    pub fn has_ended_restore(&self, history: HistoryId) -> bool {
        self.forks.rights.restores_from(history).next().is_some()
    }

    /// Where it stands with a withdrawal that another history tells of. Of one without a reference, the caller
    /// must know that its request has not run here.
    pub fn paid_state(&self, told_by: HistoryId, paid: &PaidOut) -> PaidState {
        if !self.lacks(paid) {
            PaidState::Taken
        } else if self.known(paid.account).is_ok()
            && self.forks.generation_after(told_by) > Generation::FIRST
        {
            PaidState::Lacking
        } else {
            PaidState::OutOfReach
        }
    }

    pub(crate) fn retake(&mut self, paid: &[PaidOut]) {
        self.run_held();
        let accounts =
            BTreeSet::from_iter(paid.iter().filter(|it| self.lacks(it)).map(|it| it.account));
        paid.iter().for_each(|it| self.take_again(it));
        self.collect_owed();
        for account in accounts {
            if self.exchange.owed(account) > Atoms::ZERO {
                _ = self.run_op(account, &Op::CancelAll { market: None }, None);
            }
        }
        self.exchange.answer_moves(&mut self.outbox.open.raw);
        self.outbox.number_all_but(None, &mut self.streams);
        self.is_past_head = true;
    }
}
