//! Offers the money that the replica knows of from abandoned blocks, until its state has that.
//!
//! Its two alarms keep `kestrel admin withdrawals release` from going ahead.

use crate::{board::Board, orderer::ToOrderer, stage::World};
use kestrel_machine::{LateChanges, LateMoney, Machine};
use kestrel_types::node_wire::{CARRYING_OVER, NOT_CARRIED_OVER};
use kestrel_types::{Amends, HistoryId, Millis, PaidOut};
use std::{collections::BTreeSet, time::Duration};

const PAUSE: Duration = Duration::from_millis(1_500);
/// How many things an alarm names. The log has them all.
const NAMED_MAX: usize = 10;

/// What a replica has read so far of the blocks that its history has abandoned.
#[derive(Default)]
pub struct Evidence {
    /// Its history, which its state may have yet to reach.
    pub history: HistoryId,
    /// What it has not told before.
    pub money: LateMoney,
    /// Whether it has yet to read its records.
    pub is_unread: bool,
    /// The withdrawals without a reference, while it has yet to find out whether their requests ran here.
    pub doubtful: Vec<PaidOut>,
    /// What it could not read.
    pub damage: Vec<String>,
    /// When it read a source that no earlier start had, if it did.
    pub new_at: Option<Millis>,
}

#[derive(Default)]
pub(super) struct Payouts {
    known: Evidence,
    /// What is left to the operator.
    left: BTreeSet<String>,
    /// The deposits and the refused movements among that, which go once the state has them.
    lacking: BTreeSet<String>,
    /// Whether withdrawals were still held once that was known, so that their release had to accept it.
    was_shown: bool,
    /// What waits for the state to end its restore.
    pub changes: Option<Box<LateChanges>>,
    /// The same once its rights have been offered, and whether its closings have been too. One can stand only after
    /// its account's money has left.
    weighed: Option<(Box<LateChanges>, bool)>,
    /// Whether its state may lack some of the money.
    is_offering: bool,
    due: Duration,
}

impl Payouts {
    pub fn add(&mut self, mut more: Evidence) {
        more.money.paid.append(&mut self.known.money.paid);
        more.money.movements.append(&mut self.known.money.movements);
        more.money.deposits.append(&mut self.known.money.deposits);
        more.damage.drain(..).for_each(|it| self.leave(it));
        (self.known, self.due) = (more, Duration::ZERO);
    }

    /// Tells the operator of something that is not carried over.
    pub fn leave(&mut self, what: String) {
        if self.left.insert(what.clone()) {
            tracing::warn!(what, "this is not carried over, and is left to the operator");
        }
    }

    /// Call it at each seal.
    pub fn offer(&mut self, machine: &Machine, world: &mut dyn World) {
        if world.elapsed() < self.due
            || !machine.rules().holds_withdrawals()
            || !machine.has_ended_restore(self.known.history)
        {
            return;
        }
        self.due = world.elapsed() + PAUSE;
        self.known.money.take_out_of_reach(machine).into_iter().for_each(|it| self.leave(it));
        let doubtful = &mut self.known.doubtful;
        while doubtful.pop_if(|it| machine.has_taken(it)).is_some() {}
        let offer = self.known.money.next_entry(machine);
        self.is_offering = offer.is_some();
        offer.into_iter().for_each(|it| world.send(ToOrderer::OwnRetake(it)));

        let mut lacking = BTreeSet::from_iter(self.known.money.unsent_deposits(machine));
        if !self.is_offering {
            lacking.extend(self.known.money.refused(machine));
        }
        self.lacking.difference(&lacking).for_each(|it| _ = self.left.remove(it));
        (&lacking - &self.lacking).into_iter().for_each(|it| self.leave(it));
        self.lacking = lacking;
        if !self.awaits_operator(machine) {
            self.known.money.deposits.clear();
        }
    }

    /// The next amends to offer, once the state can tell which those are. Call it when it has all earlier ones.
    pub fn weigh_changes(&mut self, machine: &Machine) -> Option<Box<Amends>> {
        let has_money =
            !self.known.is_unread && !self.is_offering && self.known.doubtful.is_empty();
        let (amends, left) = match self.weighed.take_if(|_| has_money) {
            Some((changes, true)) => (None, changes.left(machine)),
            Some((changes, false)) => {
                (Some(self.weighed.insert((changes, true)).0.closings(machine)), Vec::new())
            }
            None => {
                let mut changes =
                    self.changes.take_if(|it| machine.has_ended_restore(it.history))?;
                let (amends, left) = changes.weigh(machine);
                self.weighed = changes.has_more().then_some((changes, false));
                (Some(amends), left)
            }
        };
        left.into_iter().for_each(|it| self.leave(it));
        amends.map(Box::new)
    }

    /// Whether no release has accepted what is left.
    fn awaits_operator(&self, machine: &Machine) -> bool {
        machine.awaits_release() || (self.known.new_at.is_some() && !self.was_shown)
    }

    /// Says what the replica has yet to carry over, and what it cannot.
    pub fn raise_alarms(&mut self, machine: &Machine, lacks_rights: bool, board: &Board) {
        let (Evidence { money, is_unread, doubtful, .. }, is_held) =
            (&self.known, machine.awaits_release());
        let work = if self.is_offering {
            let count = money.paid.len() + money.movements.len();
            Some(format!("it has up to {count} abandoned movements left to offer"))
        } else if !is_held {
            None
        } else if *is_unread || !doubtful.is_empty() {
            Some("it is searching its records for abandoned movements".into())
        } else {
            (lacks_rights || self.weighed.is_some())
                .then(|| "it has abandoned changes of rights left to offer".into())
        };
        board.alarm(CARRYING_OVER, work);

        // A replica that catches up passes through a hold that has long ended.
        self.was_shown |= is_held && self.known.new_at.is_some_and(|it| it <= machine.head().time);
        let (left, is_open) = (&self.left, self.awaits_operator(machine));
        let named = Vec::from_iter(left.iter().take(NAMED_MAX).cloned()).join("; ");
        let detail = || format!("{} left to the operator, as its log lists: {named}", left.len());
        board.alarm(NOT_CARRIED_OVER, (is_open && !left.is_empty()).then(detail));
    }
}
