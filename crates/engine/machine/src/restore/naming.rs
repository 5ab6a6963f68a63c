//! Which movements of abandoned blocks a state lacks, and the references under which it takes them.
//!
//! A movement is its sender, its reference and its contents together, since a reference alone can be used
//! anew in each history. If another has its reference, it runs under a *stand-in* that follows from that.
//! Founders and latecomers both ask here. No replica needs this to execute an entry.

use crate::Machine;
use kestrel_types::*;
use sha2::{Digest, Sha256};
use std::collections::{BTreeMap, BTreeSet};

/// Stand-ins are [reserved](Reference::is_reserved), so nobody can use them up. The first is made from the
/// reference. The second is made from the first and the contents, for when a third movement has the reference.
const FIRST: &str = "already-paid:for-";
const SECOND: &str = "already-paid:as-";

fn stand_in(prefix: &str, of: &[u8]) -> Reference {
    let digits = String::from_iter(Sha256::digest(of).iter().map(|byte| format!("{byte:02x}")));
    format!("{prefix}{digits}").try_into().expect("it is plain")
}

fn is_stand_in(reference: &Reference) -> bool {
    [FIRST, SECOND].iter().any(|it| reference.as_str().starts_with(it))
}

/// The references under which a movement can run, best first. The last is the same from whichever it begins.
fn names(reference: &Reference, funds: &Funds) -> impl Iterator<Item = Reference> {
    let next = move |name: &Reference| match name.as_str() {
        it if it.starts_with(SECOND) => None,
        it if it.starts_with(FIRST) => Some(stand_in(SECOND, &codec::encode(&(it, gist(funds))))),
        it => Some(stand_in(FIRST, it.as_bytes())),
    };
    let stand_ins =
        [reference].into_iter().flat_map(move |it| std::iter::successors(next(it), next));
    [reference.clone()].into_iter().chain(stand_ins)
}

/// A payment is the same in one step or in two.
fn gist(funds: &Funds) -> Funds {
    match *funds {
        Funds::RequestWithdrawal { amount, .. } => Funds::Withdraw(amount),
        _ => funds.clone(),
    }
}

fn is_same(sent: &Funds, held: &Funds) -> bool {
    match (sent, held) {
        (Funds::Deposit { amount, .. }, Funds::OpenAccount { deposit, .. }) => amount == deposit,
        (Funds::RequestWithdrawal { .. }, Funds::RequestWithdrawal { .. }) => sent == held,
        _ => gist(sent) == gist(held),
    }
}

/// Where a movement stands.
enum Place {
    /// The state has it under this reference.
    Had(Reference),
    /// It will have, once the entry has run.
    Planned(Reference),
    /// It can run under this one.
    Free(Reference),
}

/// The money of one entry, while that is put together.
pub(crate) struct Naming<'a> {
    machine: &'a Machine,
    planned: BTreeMap<AccountId, BTreeMap<Reference, Funds>>,
    paid: BTreeSet<(AccountId, Reference)>,
    /// Each history's requests, and whether it confirmed them. Their ends and payments name no destination.
    requests: BTreeMap<(PaidOut, HistoryId), (Movement, bool)>,
}

fn payment(RequestedWithdrawal { account, reference, amount }: &RequestedWithdrawal) -> PaidOut {
    PaidOut { account: *account, reference: reference.clone(), amount: *amount }
}

impl<'a> Naming<'a> {
    pub fn new(machine: &'a Machine, known: &BTreeSet<PastMovement>) -> Self {
        let mut requests = BTreeMap::new();
        for &(((history, _), _), account, ref sent) in known {
            if let Funds::RequestWithdrawal { amount, .. } = sent.funds {
                let paid = PaidOut { account, reference: sent.reference.clone(), amount };
                requests.insert((paid, history), (sent.clone(), false));
            }
        }
        for (((history, _), _), _, sent) in known {
            if let Funds::ConfirmWithdrawal(it) = &sent.funds {
                requests.entry((payment(it), *history)).and_modify(|it| it.1 = true);
            }
        }
        Self { machine, planned: BTreeMap::new(), paid: BTreeSet::new(), requests }
    }

    fn place(&self, sender: AccountId, Movement { reference, funds }: &Movement) -> Place {
        let (had, planned, mut free) = (&self.machine.movements, self.planned.get(&sender), None);
        // A request runs once, so another sum under its name is a part of it.
        let is_it = |held: &Funds| is_same(funds, held) || reference.request().is_some();
        for name in names(reference, funds) {
            match (had.get(sender, &name), planned.and_then(|it| it.get(&name))) {
                (Some(it), _) if is_it(&it.movement.funds) => return Place::Had(name),
                (_, Some(it)) if is_it(it) => return Place::Planned(name),
                (None, None) => free = free.or(Some(name)),
                _ => {}
            }
        }
        if is_stand_in(reference) {
            let is_original = |(name, held): &(&Reference, &Funds)| {
                is_it(held) && names(name, funds).any(|it| it == *reference)
            };
            if let Some((name, _)) = had.of(sender).find(is_original) {
                return Place::Had(name.clone());
            } else if let Some((name, _)) = planned.into_iter().flatten().find(is_original) {
                return Place::Planned(name.clone());
            }
        }
        // Only rules that reserved no reference can have let anybody take them all.
        free.map_or_else(|| Place::Had(reference.clone()), Place::Free)
    }

    /// The reference under which the state has a movement of some history, if it does.
    pub fn name_of(
        &self,
        history: HistoryId,
        sender: AccountId,
        sent: &Movement,
    ) -> Option<Reference> {
        match self.place(sender, &self.with_own_request(history, sent)) {
            Place::Had(name) => Some(name),
            _ => None,
        }
    }

    /// A confirmation or a void of some history, naming its request as this one does.
    pub fn with_own_request(&self, history: HistoryId, sent: &Movement) -> Movement {
        let mut sent = sent.clone();
        if let Funds::ConfirmWithdrawal(it) | Funds::VoidWithdrawal(it) = &mut sent.funds {
            let key = (payment(it), history);
            let request =
                self.requests.get(&key).map_or_else(|| key.0.movement(), |it| it.0.clone());
            let (Place::Had(name) | Place::Planned(name) | Place::Free(name)) =
                self.place(it.account, &request);
            it.reference = name;
        }
        sent
    }

    /// The movements that the state lacks and that `fits` takes, each once and after those that it depends on.
    pub fn movements(
        &mut self,
        all: &BTreeSet<PastMovement>,
        mut fits: impl FnMut(AccountId, &Movement) -> bool,
    ) -> Vec<(AccountId, Movement)> {
        let (mut lacking, mut displaced) = (Vec::new(), BTreeSet::new());
        for &(((history, _), _), sender, ref sent) in in_turn(all) {
            let mut own = self.with_own_request(history, sent);
            let Place::Free(name) = self.place(sender, &own) else { continue };
            match &sent.funds {
                // With its reversal it comes to nothing, and that must not hit the deposit which has its reference.
                Funds::Deposit { .. } if name != sent.reference => {
                    displaced.insert((history, &sent.reference));
                    continue;
                }
                Funds::ReverseDeposit(it) if displaced.contains(&(history, it)) => continue,
                _ => own.reference = name,
            }
            if fits(sender, &own) {
                let Movement { reference, funds } = own.clone();
                self.planned.entry(sender).or_default().insert(reference, funds);
                lacking.push((sender, own));
            }
        }
        lacking
    }

    /// A withdrawal as the state would take it, unless it has.
    pub fn lacking(&self, paid: &PaidOut) -> Option<PaidOut> {
        let under = |reference| PaidOut { reference, ..*paid };
        let lacking = |sent: &Movement| match self.place(paid.account, sent) {
            Place::Had(name) => {
                Some(under(name)).filter(|it| self.machine.unconfirmed(it).is_some())
            }
            Place::Planned(name) | Place::Free(name) => Some(under(name)),
        };
        let [first, last] = [0, u64::MAX].map(|it| (paid.clone(), HistoryId(it)));
        let mut confirmed = self.requests.range(first..=last).filter(|it| it.1.1).peekable();
        match confirmed.peek() {
            Some(_) => confirmed.find_map(|it| lacking(&it.1.0)),
            None => lacking(&paid.movement()),
        }
    }

    /// The withdrawals that the state lacks, each once. Call it after [`Self::movements`].
    pub fn paid(&mut self, mut all: Vec<&PaidOut>) -> impl Iterator<Item = PaidOut> {
        all.sort_by_key(|it| is_stand_in(&it.reference));
        all.into_iter().filter_map(|paid| {
            let own = self.lacking(paid)?;
            let Movement { reference, funds } = own.movement();
            self.planned.entry(own.account).or_default().insert(reference.clone(), funds);
            self.paid.insert((own.account, reference)).then_some(own)
        })
    }
}

/// Each movement after those that it depends on. A payment outweighs a void in another history.
pub(crate) fn in_turn(all: &BTreeSet<PastMovement>) -> Vec<&PastMovement> {
    let mut all = Vec::from_iter(all);
    all.sort_by_key(|(_, _, it)| match it.funds {
        Funds::Deposit { .. } | Funds::RequestWithdrawal { .. } => 0,
        Funds::ConfirmWithdrawal(_) => 1,
        Funds::VoidWithdrawal(_) => 2,
        _ => 3,
    });
    all
}
