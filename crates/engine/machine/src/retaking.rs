//! Withdrawals and other movements that come to light after a restore has ended. See `docs/operators/backups.md`.

use crate::redoing::{as_transfer, in_turn};
use crate::{Machine, stand_ins::is_stand_in};
use kestrel_types::*;
use std::collections::BTreeSet;

/// How many withdrawals one entry takes, and how many other movements, apart from the steps that end those.
const OFFER_MAX: usize = 1_000;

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

/// The money of abandoned blocks that one replica knows of, as far as its state may lack that.
#[derive(Default)]
pub struct LateMoney {
    /// The withdrawals, each with the history that told of it.
    pub paid: Vec<(HistoryId, PaidOut)>,
    /// As in [`Findings`].
    pub movements: BTreeSet<PastMovement>,
}

impl LateMoney {
    /// Removes the movements that are left to the operator, as [withdrawals](PaidState::OutOfReach) can be.
    pub fn take_out_of_reach(&mut self, machine: &Machine) -> Vec<PastMovement> {
        let is_out = |(((told_by, _), _), sender, _): &PastMovement| {
            !machine.retakes_from(*told_by) || machine.known(*sender).is_err()
        };
        self.movements.extract_if(.., is_out).collect()
    }

    /// Forgets the movements that a state has, and gives the others. It looks at no more transfers than fill an
    /// offer, since orders wait meanwhile.
    fn lacking_movements(&mut self, machine: &Machine) -> Vec<PastMovement> {
        let (mut lacking, mut transfers) = (Vec::new(), 0);
        // One that cannot run is kept, since its request or deposit may yet come.
        self.movements.retain(|past @ &(_, sender, ref it)| {
            let is_transfer = as_transfer(sender, &it.funds).is_some();
            if is_transfer && transfers == OFFER_MAX {
                return true;
            }
            let has_run =
                machine.movements.get(sender, &machine.late_reference(sender, it)).is_some();
            if has_run || is_stand_in(&it.reference) {
                return false;
            }
            transfers += usize::from(is_transfer && machine.check_again(sender, it).is_ok());
            lacking.push(past.clone());
            true
        });
        lacking
    }

    /// The next entry that a state needs, if any. It forgets what the state has, and gives `out_of_reach` each
    /// withdrawal that is left to the operator. Call [`Self::take_out_of_reach`] first.
    pub fn next_entry(
        &mut self,
        machine: &Machine,
        mut out_of_reach: impl FnMut(&PaidOut),
    ) -> Option<Box<Retake>> {
        let as_offered = |it: &PaidOut| PaidOut {
            reference: machine.late_reference(it.account, &it.movement()),
            ..*it
        };
        self.paid.retain(|(told_by, paid)| {
            if is_stand_in(&paid.reference) {
                return false;
            }
            let state = machine.paid_state(*told_by, &as_offered(paid));
            if state == PaidState::OutOfReach {
                out_of_reach(paid);
            }
            state == PaidState::Lacking
        });
        let (mut offered, mut put_off) = (BTreeSet::new(), BTreeSet::new());
        let mut movements = in_turn(&self.lacking_movements(machine));
        // A request comes in one entry with its end, so that custody never sees it pending.
        movements.retain_mut(|(sender, it)| {
            it.reference = machine.late_reference(*sender, it);
            let ends_one = match &it.funds {
                Funds::ConfirmWithdrawal(it) | Funds::VoidWithdrawal(it) => {
                    offered.contains(&(it.account, it.reference.clone()))
                }
                Funds::ReverseDeposit(it) => offered.contains(&(*sender, it.clone())),
                _ => false,
            };
            if ends_one || machine.check_again(*sender, it).is_err() {
                return ends_one;
            }
            let fits = offered.len() < OFFER_MAX;
            if fits { &mut offered } else { &mut put_off }.insert((*sender, it.reference.clone()));
            fits
        });
        let paid = self.paid.iter().map(|it| as_offered(&it.1));
        let paid = paid.filter(|it| !put_off.contains(&(it.account, it.reference.clone())));
        let entry = Retake { movements, paid: paid.take(OFFER_MAX).collect() };
        (entry != Retake::default()).then(|| entry.into())
    }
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
        } else if self.known(paid.account).is_ok() && self.retakes_from(told_by) {
            PaidState::Lacking
        } else {
            PaidState::OutOfReach
        }
    }

    fn retakes_from(&self, abandoned: HistoryId) -> bool {
        self.forks.generation_after(abandoned) > Generation::FIRST
    }

    pub(crate) fn retake(&mut self, Retake { movements, paid }: &Retake) {
        self.run_held();
        for account in self.book_again(movements, paid) {
            _ = self.run_op(account, &Op::CancelAll { market: None }, None);
        }
        self.exchange.answer_moves(&mut self.outbox.open.raw);
        self.outbox.number_all_but(None, &mut self.streams);
        self.is_past_head = true;
    }
}
