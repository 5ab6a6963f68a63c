//! Whether money may leave the venue, and the withdrawals that a restore takes again.
//!
//! Taking one again never makes an account fail. What is not free at once is owed, and each close
//! collects what has become free. See `docs/operators/backups.md`.

use crate::Machine;
use kestrel_types::{
    table::{Edits, Row},
    *,
};
use serde::{Deserialize, Serialize};

/// It exists unless it is the default.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct WithdrawalsRow {
    hold: Option<WithdrawalHold>,
    taken_again: Atoms,
}

impl Row for WithdrawalsRow {
    const TABLE: u8 = 0x07;
    type Key = ();
}

impl WithdrawalsRow {
    fn stored(self) -> Option<Self> {
        (self != Self::default()).then_some(self)
    }
}

pub(crate) type WithdrawalEdits = Edits<WithdrawalsRow>;

#[derive(Default)]
pub(crate) struct Withdrawals {
    row: WithdrawalsRow,
    edits: WithdrawalEdits,
}

impl Withdrawals {
    /// Refuses a new withdrawal, of the venue's fees too, during a hold or if its account `owes`.
    pub fn check(&self, owes: bool) -> Result<(), Reject> {
        if self.row.hold.is_some() || owes { Err(Reject::WithdrawalsHeld) } else { Ok(()) }
    }

    /// Begins or ends the operator's hold. A restore's stays as it is until it ends.
    pub fn hold(&mut self, held: bool) {
        let hold = held.then(|| self.row.hold.unwrap_or(WithdrawalHold::Operator));
        self.set(WithdrawalsRow { hold, ..self.row });
    }

    /// The block after which a restore knew nothing, until the operator has accepted that.
    pub fn unknown_after(&self) -> Option<BlockNumber> {
        match self.row.hold {
            Some(WithdrawalHold::Restored { unknown_after }) => unknown_after,
            _ => None,
        }
    }

    /// Begins a restore's. What an earlier one did not know stays unknown until a release.
    pub fn hold_after_restore(&mut self, unknown_after: Option<BlockNumber>) {
        let hold = Some(WithdrawalHold::Restored {
            unknown_after: self.unknown_after().or(unknown_after),
        });
        self.set(WithdrawalsRow { hold, ..self.row });
    }

    fn set(&mut self, row: WithdrawalsRow) {
        if row != self.row {
            self.edits.note((), self.row.stored(), row.stored());
            self.row = row;
        }
    }

    pub fn note_taken(&mut self, amount: Atoms) {
        self.set(WithdrawalsRow { taken_again: self.row.taken_again + amount, ..self.row });
    }

    pub fn load(&mut self, key: &[u8], value: Option<&[u8]>) -> Option<()> {
        self.row = WithdrawalsRow::decode(key, value)?.1.unwrap_or_default();
        Some(())
    }

    pub fn take_edits(&mut self) -> WithdrawalEdits {
        std::mem::take(&mut self.edits)
    }

    pub fn all(&self) -> WithdrawalEdits {
        self.row.stored().map(|it| ((), it)).into_iter().collect()
    }
}

impl Machine {
    /// Whether withdrawals have yet to be released after a restore.
    pub fn awaits_release(&self) -> bool {
        matches!(self.withdrawals.row.hold, Some(WithdrawalHold::Restored { .. }))
    }

    pub(crate) fn withdrawals_info(&self) -> WithdrawalsInfo {
        let own = self.exchange.owing().map(|(account, all)| (account, all - self.surety(account)));
        let owed = own.filter(|it| it.1 > Atoms::ZERO).take(PAGE_MAX as usize).collect();
        let WithdrawalsRow { hold, taken_again } = self.withdrawals.row;
        WithdrawalsInfo {
            two_step: self.two_step().is_on,
            pending: self.customers.requests.pending_sum,
            requested_again: self.two_step().requested_again,
            hold,
            owed,
            debts: self.customers.debts.page(),
            taken_again,
            net_deposits: self.exchange.venue().net_deposits,
        }
    }

    /// Uses up a paid withdrawal's reference, and has its account owe the money. Custody is not told
    /// again, since it would pay again.
    pub(crate) fn take_again(&mut self, paid: &PaidOut) {
        if let Some(request) = self.unconfirmed(paid) {
            return self.confirm_as_paid(request);
        }
        let &PaidOut { account, ref reference, amount } = paid;
        if self.known(account).is_err() || self.movements.get(account, reference).is_some() {
            return;
        }
        self.note_movement(account, paid.movement(), account);
        if account == AccountId::VENUE {
            self.count_for_every_key(&paid.movement());
            self.exchange.take_fees_again(amount, self.slow.fees());
            self.withdrawals.note_taken(amount);
        } else {
            self.exchange.owe_withdrawal(account, amount);
        }
    }
}
