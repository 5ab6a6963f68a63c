//! What a restore does about closings and recoveries. See `docs/operators/backups.md`.
//!
//! An account that comes back with anything in it cannot stay closed: its abandoned deposits must be sent again,
//! and its positions need a closing of their own.

use crate::{Machine, key_start};
use kestrel_types::*;
use std::collections::BTreeMap;

/// How far each account's last closing and last recovery got.
#[derive(Default)]
pub(crate) struct Proceedings {
    closings: BTreeMap<AccountId, (Headway, ClosingTerms)>,
    recoveries: BTreeMap<(AccountId, PublicKey), Headway>,
}

impl Proceedings {
    /// Those that a restore of this state stops.
    pub fn under_way(machine: &Machine) -> Self {
        let closings = machine.operators.closings.under_way();
        let recoveries = machine.recovery_info(AccountId::VENUE).pending.into_iter();
        Self {
            closings: closings.map(|it| (it.account, (Headway::UnderWay, it.clone()))).collect(),
            recoveries: recoveries.map(|it| ((it.account, it.key), Headway::UnderWay)).collect(),
        }
    }

    /// Adds what became of them later, and those that began later.
    pub fn and_later(mut self, findings: &Findings) -> Self {
        for (_, gain) in &findings.gains {
            match *gain {
                Gain::Closing(progress, ref terms) => {
                    self.closings.insert(terms.account, (progress, terms.clone()));
                }
                Gain::Recovery(progress, account, key) => {
                    self.recoveries.insert((account, key), progress);
                }
                Gain::Key(..) | Gain::Code(..) => {}
            }
        }
        self
    }

    /// Removes the completed closings that can stand. Call it once the abandoned money is booked.
    pub fn take_standing(&mut self, machine: &Machine, findings: &Findings) -> Vec<ClosingTerms> {
        let stands = |account: AccountId| {
            let family = machine.exchange.controls().with_sub_accounts(account);
            machine.rules().closes_accounts()
                && machine.check_customer(account).is_ok()
                && machine.has_nothing_left(account)
                && findings.deposits.iter().all(|it| !family.contains(&it.1))
        };
        let done = self.closings.extract_if(.., |id, it| it.0 == Headway::Done && stands(*id));
        done.map(|(_, (_, terms))| terms).collect()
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
        let recoveries = self.recoveries.iter().filter_map(|((account, key), progress)| {
            let fate = match progress {
                Headway::Stopped => return None,
                Headway::UnderWay => "CANCELLED; run `kestrel admin recover` again",
                Headway::Done => {
                    "UNDONE; run `kestrel admin recover` again, or `grant-owner` if it has no owner left"
                }
            };
            Some(format!("the recovery of account {account} for key {} is {fate}", key_start(*key)))
        });
        closings.chain(recoveries)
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
