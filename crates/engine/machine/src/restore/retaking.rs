//! Withdrawals and other movements that come to light after a restore has ended. See `docs/operators/backups.md`.

use crate::{Machine, restore::naming::Naming};
use kestrel_types::*;
use std::collections::BTreeSet;

/// How many withdrawals one entry takes, and how many other movements, apart from the steps that end those.
const OFFER_MAX: usize = 1_000;

/// The money of abandoned blocks that one replica knows of, as far as its state may lack that.
#[derive(Default)]
pub struct LateMoney {
    /// The withdrawals, each with the block that told of it.
    pub paid: Vec<(Moment, PaidOut)>,
    /// As in [`Findings`].
    pub movements: BTreeSet<PastMovement>,
    /// The deposits, which are only listed.
    pub deposits: BTreeSet<PastDeposit>,
    /// The block, sender and reference of each movement that may not have been committed.
    pub unsure: BTreeSet<(Moment, AccountId, Reference)>,
    /// Whether the replica has a source that the last restore did not read.
    pub is_latecomers: bool,
}

impl LateMoney {
    /// Removes what a state can never take. Describes what is left to the operator, unless a restore has listed it.
    pub fn take_out_of_reach(&mut self, machine: &Machine) -> Vec<String> {
        let settled = self.unsure.extract_if(.., |it| machine.forks.has_read(it.0));
        let settled = BTreeSet::from_iter(settled);
        if !settled.is_empty() {
            self.paid
                .retain(|(at, it)| !settled.contains(&(*at, it.account, it.reference.clone())));
            self.movements.retain(|(at, sender, it)| {
                !settled.contains(&(at.0, *sender, it.reference.clone()))
            });
        }
        let may_have_missed = |at| machine.may_have_missed(at, self.is_latecomers);
        let paid = self.paid.extract_if(.., |(at, it)| !machine.can_reach(*at, it.account));
        let paid = paid.map(|(at, it)| (at, it.account, it.movement()));
        let moved = self.movements.extract_if(.., |(at, sender, it)| {
            let payer = it.funds.as_transfer(*sender).map_or(*sender, |((from, _), _)| from);
            [*sender, payer].iter().any(|it| !machine.can_reach(at.0, *it))
        });
        let all = paid.chain(moved.map(|((at, _), sender, it)| (at, sender, it)));
        let lacks = |(_, sender, it): (Moment, _, Movement)| {
            format!("{}, since this history lacks that account", it.describe(sender))
        };
        let mut left = Vec::from_iter(all.filter(|it| may_have_missed(it.0)).map(lacks));
        for ((at, _), sender, it) in &self.movements {
            if matches!(it.funds, Funds::Transfer { to, .. } if machine.known(to).is_err())
                && may_have_missed(*at)
            {
                left.push(format!(
                    "{}, which the venue collects for want of that receiver",
                    it.describe(*sender)
                ));
            }
        }
        left.extend(self.unsure_to_book(machine));
        left.extend(self.lacking_fees(machine));
        left
    }

    /// Describes the withdrawals of fees that a state has yet to book, if its fees do not cover them.
    fn lacking_fees(&self, machine: &Machine) -> Option<String> {
        let all = self.paid.iter().map(|it| &it.1).filter(|it| it.account == AccountId::VENUE);
        let due = Vec::from_iter(Naming::new(machine, &BTreeSet::new()).paid(all.collect()));
        let sum = due.iter().map(|it| it.amount).sum();
        let lacking = machine.exchange.fees_lacking(sum, machine.slow.fees());
        (lacking > Atoms::ZERO).then(|| {
            format!(
                "the withdrawals of fees {}, of which the fees LACK {}; return that to custody{}",
                Vec::from_iter(due.iter().map(|it| it.reference.as_str())).join(", "),
                decimal::Scale::MONEY.format(lacking.0),
                match machine.rules().insures_lacking_fees() {
                    true => ", and then to the insurance fund, which pays it",
                    false => "",
                }
            )
        })
    }

    /// Describes the movements that a state has yet to book, and that no custody feed may ever have shown.
    fn unsure_to_book(&self, machine: &Machine) -> Vec<String> {
        if self.unsure.is_empty() {
            return Vec::new();
        }
        let naming = Naming::new(machine, &self.movements);
        let paid = self.paid.iter().map(|(at, it)| (*at, it.account, it.movement()));
        let moved = self.movements.iter().map(|(at, sender, it)| (at.0, *sender, it.clone()));
        let is_to_book = |(at, sender, it): &(Moment, _, Movement)| {
            self.unsure.contains(&(*at, *sender, it.reference.clone()))
                && naming.name_of(at.0, *sender, it).is_none()
        };
        let describe = |(_, sender, it): (_, _, Movement)| {
            format!(
                "{}, which is booked although custody may never have been told",
                it.describe(sender)
            )
        };
        paid.chain(moved).filter(is_to_book).map(describe).collect()
    }

    /// Describes the deposits that the operator may not know of, and forgets those that have been sent again.
    pub fn unsent_deposits(&mut self, machine: &Machine) -> Vec<String> {
        let naming = Naming::new(machine, &BTreeSet::new());
        self.deposits.retain(|&(at, account, amount, ref reference)| match reference.clone() {
            None => machine.may_have_missed(at, self.is_latecomers),
            // The restore that listed it may have been done again since.
            Some(reference) => {
                let sent = Movement { reference, funds: Funds::Deposit { account, amount } };
                machine.may_have_missed(at, true)
                    && naming.name_of(at.0, AccountId::VENUE, &sent).is_none()
            }
        });
        let describe = |(_, account, amount, reference)| {
            format!(
                "{}, which is abandoned",
                Custody { account, amount, reference }.describe_deposit()
            )
        };
        self.deposits.iter().cloned().map(describe).collect()
    }

    /// Describes the movements that a state refuses. Call it once there is no [next entry](Self::next_entry).
    pub fn refused(&mut self, machine: &Machine) -> Vec<String> {
        let naming = Naming::new(machine, &self.movements);
        let describe = |((at, _), sender, sent): PastMovement| {
            let why = machine.check_again(sender, &naming.with_own_request(at.0, &sent)).err()?;
            Some((at, format!("{}, which is refused: {why}", sent.describe(sender))))
        };
        let refused = self.lacking_movements(machine, &naming).into_iter().filter_map(describe);
        refused
            .filter(|it| machine.may_have_missed(it.0, self.is_latecomers))
            .map(|it| it.1)
            .collect()
    }

    /// Forgets the movements that a state has, and gives the others. It looks at no more transfers than fill an
    /// offer, since orders wait meanwhile.
    fn lacking_movements(&mut self, machine: &Machine, naming: &Naming) -> BTreeSet<PastMovement> {
        let (mut lacking, mut transfers) = (BTreeSet::new(), 0);
        // One that cannot run is kept, since its request or deposit may yet come.
        self.movements.retain(|past @ &(((history, _), _), sender, ref it)| {
            let is_transfer = it.funds.as_transfer(sender).is_some();
            if is_transfer && transfers == OFFER_MAX {
                return true;
            } else if let Some(name) = naming.name_of(history, sender, it) {
                // Only the steps of a request that has a stand-in tell its payment from its namesake's.
                return !is_transfer
                    && (name != it.reference || naming.with_own_request(history, it) != *it);
            }
            transfers += usize::from(is_transfer && machine.check_again(sender, it).is_ok());
            lacking.insert(past.clone())
        });
        lacking
    }

    /// The next entry that a state needs, if any. It forgets what the state has. Call
    /// [`Self::take_out_of_reach`] first.
    pub fn next_entry(&mut self, machine: &Machine) -> Option<Box<Retake>> {
        let (mut naming, mut found) = (Naming::new(machine, &self.movements), 0);
        self.paid.retain(|(_, paid)| {
            let is_kept = found >= OFFER_MAX || naming.lacking(paid).is_some();
            found += usize::from(is_kept);
            is_kept
        });
        let (mut offered, mut put_off) = (BTreeSet::new(), BTreeSet::new());
        // A request comes in one entry with its end, so that custody never sees it pending.
        let lacking = self.lacking_movements(machine, &naming);
        let movements = naming.movements(&lacking, |sender, it| {
            let ends_one = match &it.funds {
                Funds::ConfirmWithdrawal(it) | Funds::VoidWithdrawal(it) => {
                    offered.contains(&(it.account, it.reference.clone()))
                }
                Funds::ReverseDeposit(it) => offered.contains(&(sender, it.clone())),
                _ => false,
            };
            if ends_one || machine.check_again(sender, it).is_err() {
                return ends_one;
            }
            let fits = offered.len() < OFFER_MAX;
            if fits { &mut offered } else { &mut put_off }.insert((sender, it.reference.clone()));
            fits
        });
        let paid = naming.paid(self.paid.iter().take(OFFER_MAX).map(|it| &it.1).collect());
        let paid = paid.filter(|it| !put_off.contains(&(it.account, it.reference.clone())));
        let entry = Retake { movements, paid: paid.collect() };
        (entry != Retake::default()).then(|| entry.into())
    }
}

impl Machine {
    /// Whether it has run the last entry of the restore that began a history. Rules 1 to 3 leave no trace of that.
    pub fn has_ended_restore(&self, history: HistoryId) -> bool {
        self.forks.rights.restores_from(history).next().is_some()
    }

    /// Whether it has a withdrawal under a reference. One that had none may have run all the same.
    pub fn has_taken(&self, paid: &PaidOut) -> bool {
        Naming::new(self, &BTreeSet::new()).lacking(paid).is_none()
    }

    /// Whether the restore that abandoned a block may not have read it. That has noted only the last which it read.
    fn may_have_missed(&self, at: Moment, is_latecomers: bool) -> bool {
        let is_unsure = is_latecomers || self.withdrawals.unknown_after().is_some();
        self.forks
            .restore_after(at.0)
            .is_some_and(|it| it.to < at || (is_unsure && it.to.0 != at.0))
    }

    /// Whether it can book what an account sent in an abandoned block. A restore before rules 5 left what it knew
    /// to the operator, and let new accounts have abandoned numbers.
    fn can_reach(&self, at: Moment, sender: AccountId) -> bool {
        match self.forks.generation_after(at.0) > Generation::FIRST {
            true => self.known(sender).is_ok(),
            false => self.forks.restore_after(at.0).is_some_and(|it| it.to < at && it.had(sender)),
        }
    }

    pub(crate) fn retake(&mut self, Retake { movements, paid }: &Retake) {
        self.run_held();
        for account in self.book_again(movements, paid) {
            _ = self.run_op(account, &Op::CancelAll { market: None }, None);
        }
        self.pause_gifts_of_debtors();
        self.exchange.answer_moves(&mut self.outbox.open.raw);
        self.outbox.number_all_but(None, &mut self.streams);
        self.is_past_head = true;
    }
}
