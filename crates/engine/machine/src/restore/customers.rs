//! What a restore does about closings and recoveries. See `docs/operators/backups.md`.
//!
//! An account that comes back with anything in it cannot stay closed: its abandoned deposits must be sent again,
//! and its positions need a closing of their own.

use crate::{Machine, key_start};
use kestrel_types::*;
use std::collections::BTreeMap;

/// How far each account's last closing and last recovery got.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Proceedings {
    /// Each with the block of its last step, which is the very first for a state's own.
    closings: BTreeMap<AccountId, (Headway, ClosingTerms, Moment)>,
    recoveries: BTreeMap<(AccountId, PublicKey), (Headway, Moment)>,
}

impl Proceedings {
    /// A state's closed accounts, and what is under way there.
    pub fn of(machine: &Machine) -> Self {
        let at = (machine.history(), BlockId::default());
        let closings = machine.operators.closings.all_terms().map(|(terms, is_closed)| {
            let headway = if is_closed { Headway::Done } else { Headway::UnderWay };
            (terms.account, (headway, terms.clone(), at))
        });
        let recoveries = machine.recovery_info(AccountId::VENUE).pending.into_iter();
        let recoveries = recoveries.map(|it| ((it.account, it.key), (Headway::UnderWay, at)));
        Self { closings: closings.collect(), recoveries: recoveries.collect() }
    }

    /// The steps that lead to those of a later state, which tells whether an account ever had a key.
    pub fn steps_to(
        &self,
        later: &Self,
        has_key: impl Fn(AccountId, PublicKey) -> bool,
    ) -> Vec<Gain> {
        let mut steps = Vec::new();
        for (account, (_, terms, _)) in &self.closings {
            let has_ended = !later.closings.contains_key(account);
            steps.extend(has_ended.then(|| Gain::Closing(Headway::Stopped, terms.clone())));
        }
        for (account, (headway, terms, _)) in &later.closings {
            let is_new =
                self.closings.get(account).is_none_or(|it| (&it.0, &it.1) != (headway, terms));
            steps.extend(is_new.then(|| Gain::Closing(*headway, terms.clone())));
        }
        for &(account, key) in self.recoveries.keys().chain(later.recoveries.keys()) {
            let headway = match later.recoveries.contains_key(&(account, key)) {
                true => Headway::UnderWay,
                false if has_key(account, key) => Headway::Done,
                false => Headway::Stopped,
            };
            steps.push(Gain::Recovery(headway, account, key));
        }
        steps
    }

    /// Adds what became of them later, and those that began later.
    ///
    /// A history that stops what another began is only doing what every restore does. The operator has yet to begin
    /// that again, so a further restore lists it once more.
    pub fn and_later(mut self, findings: &Findings) -> Self {
        for &(at, ref gain) in &findings.gains {
            let counts = |headway, last: Option<Moment>| {
                headway != Headway::Stopped || last.is_none_or(|last| last.0 == at.0)
            };
            match *gain {
                Gain::Closing(headway, ref terms) => {
                    let last = self.closings.get(&terms.account);
                    // A folder's state tells of every closed account.
                    let is_repeated = last.is_some_and(|it| [it.0, headway] == [Headway::Done; 2]);
                    if counts(headway, last.map(|it| it.2)) && !is_repeated {
                        self.closings.insert(terms.account, (headway, terms.clone(), at));
                    }
                }
                Gain::Recovery(headway, account, key) => {
                    let last = self.recoveries.get(&(account, key));
                    // A veto can come in the very block in which a recovery begins.
                    let is_vetoed = last == Some(&(Headway::Stopped, at));
                    if counts(headway, last.map(|it| it.1)) && !is_vetoed {
                        self.recoveries.insert((account, key), (headway, at));
                    }
                }
                Gain::Key(..) | Gain::Code(..) => {}
            }
        }
        // To let an account trade again ends its closing, also one that a restore has undone.
        self.closings.retain(|&account, &mut (headway, _, at)| {
            let trades = Right::Unrestricted(account, AccountStatus::ReduceOnly);
            let is_old = headway == Headway::Done && at.1 == BlockId::default();
            !is_old && findings.amends.change_of(trades).is_none_or(|it| !it.2 || it.1 < at)
        });
        self
    }

    /// Removes the completed closings that can stand, and adds those of the accounts that stand in for their
    /// sub-accounts. Call it once the abandoned money is booked.
    pub fn take_standing(&mut self, machine: &Machine, findings: &Findings) -> Vec<ClosingTerms> {
        let stand_ins = |master: AccountId| {
            machine.stand_ins(&findings.masters).filter(move |it| it.1 == master).map(|it| it.0)
        };
        let stands = |master: AccountId| {
            let mut family = machine.exchange.controls().with_sub_accounts(master);
            family.extend(findings.masters.iter().filter(|it| *it.1 == master).map(|it| *it.0));
            stand_ins(master).chain([master]).all(|it| machine.can_stay_closed(it))
                && findings.deposits.iter().all(|it| !family.contains(&it.1))
        };
        let done = self.closings.extract_if(.., |id, it| it.0 == Headway::Done && stands(*id));
        let with_stand_ins = |(master, (_, terms, _)): (_, (_, ClosingTerms, _))| {
            let all = [master].into_iter().chain(stand_ins(master));
            all.map(move |account| ClosingTerms { account, ..terms.clone() })
        };
        done.flat_map(with_stand_ins).collect()
    }

    /// Without the completed closings that a state has, or whose accounts its operator has since made active.
    pub fn open_in(mut self, machine: &Machine) -> Self {
        let is_open = |id| {
            machine.exchange.controls().own(id).status != AccountStatus::Active
                && machine.check_not_closed(id).is_ok()
        };
        self.closings.retain(|id, it| it.0 != Headway::Done || is_open(*id));
        self
    }

    /// The closings that can stand in a state whose restore has ended, as [`Amends::actions`].
    pub fn standing_late(mut self, machine: &Machine, told: &Findings) -> Vec<(Moment, Admin)> {
        let moments = BTreeMap::from_iter(self.closings.iter().map(|(id, it)| (*id, it.2)));
        let at =
            |account| moments.get(&account).or_else(|| moments.get(told.masters.get(&account)?));
        let standing = self.take_standing(machine, told).into_iter();
        let actions = standing.filter_map(|it| Some((*at(it.account)?, Admin::CloseAccount(it))));
        actions.filter(|it| machine.news_of(it).is_some()).collect()
    }

    /// What the operator has to begin again.
    pub fn describe(&self) -> impl Iterator<Item = String> {
        const CLOSE: &str = "run `kestrel admin close-account` again";
        let closings = self.closings.iter().filter_map(|(account, it)| match it.0 {
            Headway::Stopped => None,
            Headway::UnderWay => {
                Some(format!("the closing of account {account} is STOPPED; {CLOSE}"))
            }
            Headway::Done => Some(format!(
                "the closing of account {account} is UNDONE. It is frozen and has no keys, but takes \
                 deposits; send any abandoned ones, deposit what it then still owes, and {CLOSE}"
            )),
        });
        let recoveries = self.recoveries.iter().filter_map(|((account, key), it)| {
            let fate = match it.0 {
                Headway::Stopped => return None,
                Headway::UnderWay => {
                    "CANCELLED; unless its owner has vetoed it, run `kestrel admin recover` again"
                }
                Headway::Done => {
                    "UNDONE; run `kestrel admin recover` again, or `grant-owner` if it has no owner left"
                }
            };
            Some(format!("the recovery of account {account} for key {} is {fate}", key_start(*key)))
        });
        closings.chain(recoveries)
    }
}

impl Machine {
    pub(crate) fn can_stay_closed(&self, account: AccountId) -> bool {
        self.rules().closes_accounts()
            && self.check_customer(account).is_ok()
            && self.has_nothing_left(account)
    }

    /// Those of some sub-accounts, each with its master, whose numbers a restore has given to accounts of their own.
    pub(crate) fn stand_ins(
        &self,
        masters: &BTreeMap<AccountId, AccountId>,
    ) -> impl Iterator<Item = (AccountId, AccountId)> {
        let is_its_own = |it| self.known(it).is_ok() && self.exchange.controls().head_of(it) == it;
        masters.iter().map(|it| (*it.0, *it.1)).filter(move |it| is_its_own(it.0))
    }
}

/// The one of [`Restore::ops`] that upholds a closing.
pub(crate) fn upholding(terms: &ClosingTerms) -> (AccountId, Op) {
    (AccountId::VENUE, Op::Admin(Admin::CloseAccount(terms.clone()).into()))
}

/// The terms of the closing that it upholds, if it is such an operation.
pub(crate) fn closing_in(op: &Op) -> Option<&ClosingTerms> {
    let Op::Admin(admin) = op else { return None };
    let Admin::CloseAccount(terms) = &**admin else { return None };
    Some(terms)
}
