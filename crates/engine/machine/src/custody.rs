//! Puts the operator's actions, and all money that enters or leaves, into the venue's own stream.

use crate::Machine;
use kestrel_types::{AccountId, Admin, Atoms, Custody, Event, Op, Reference};

/// Whether the custody feed shows an event.
pub fn is_custody_line(event: &Event) -> bool {
    matches!(event, Event::Custody(_) | Event::CustodyStep(_))
}

impl Machine {
    /// Whether it is between a branch and the end of its restore, where custody may know of each movement already.
    pub(crate) fn repeats_last_entries(&self) -> bool {
        self.rules().tells_custody_once()
            && self.forks.has_branched()
            && !self.has_ended_restore(self.history())
    }

    /// Takes all its output, and gives the custody feed's lines in that and in what it has yet to put out.
    pub(crate) fn take_custody_lines(&mut self) -> Vec<Event> {
        // Only numbered events can be encoded, and the last may be a close's work that no close has followed.
        self.outbox.number_all_but(None, &mut self.streams);
        let mut events = Vec::new();
        while let Some(output) = self.take_output() {
            events.extend(output.encode().updates.iter().flatten().flat_map(|it| it.events));
        }
        events.extend(self.outbox.open.raw.events.iter().map(|it| it.1.clone()));
        events.retain(is_custody_line);
        events
    }

    /// Tells of an operation that has just run, and whose result is the event at `result_at`.
    #[cold]
    pub(crate) fn tell_venue(
        &mut self,
        sender: AccountId,
        op: &Op,
        reference: Option<&Reference>,
        result_at: usize,
    ) {
        let (account, amount) = match (&self.outbox.open.raw.events[result_at].1, op) {
            (Event::Rejected { .. }, _) => return,
            (_, Op::Withdraw(amount)) => (sender, -**amount),
            (result, Op::Admin(admin)) => {
                let moved = match (result, &**admin) {
                    (Event::AccountOpened(account), Admin::OpenAccount { deposit: amount, .. })
                    | (_, Admin::Deposit { account, amount }) => (*account, *amount),
                    (_, Admin::FundInsurance(amount)) => (sender, *amount),
                    (_, Admin::WithdrawFees(amount)) => (sender, -*amount),
                    _ => (sender, Atoms::ZERO),
                };
                self.emit(sender, Event::Administered(admin.clone()));
                moved
            }
            _ => return,
        };
        if amount < Atoms::ZERO && self.repeats_last_entries() {
            self.withdrawals.note_taken(-amount);
        } else if amount != Atoms::ZERO {
            let custody = Custody { account, amount, reference: reference.cloned() };
            self.emit(AccountId::VENUE, Event::Custody(custody.into()));
        }
    }
}
