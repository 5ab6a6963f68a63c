//! Offers the money that the replica knows of from abandoned blocks, until its state has that.
//!
//! Its two alarms keep `kestrel admin withdrawals release` from going ahead.

use crate::{board::Board, orderer::ToOrderer, stage::World};
use kestrel_machine::{LateMoney, Machine};
use kestrel_types::node_wire::{CARRYING_OVER, NOT_CARRIED_OVER};
use kestrel_types::{HistoryId, PaidOut};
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
}

#[derive(Default)]
pub(super) struct Payouts {
    known: Evidence,
    /// What is left to the operator.
    left: BTreeSet<String>,
    /// The deposits among that, which go once they are sent again.
    deposits: BTreeSet<String>,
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
        let deposits = BTreeSet::from_iter(self.known.money.unsent_deposits(machine));
        self.deposits.difference(&deposits).for_each(|it| _ = self.left.remove(it));
        (&deposits - &self.deposits).into_iter().for_each(|it| self.leave(it));
        self.deposits = deposits;
        if !machine.awaits_release() {
            self.known.money.deposits.clear();
        }
        let doubtful = &mut self.known.doubtful;
        while doubtful.pop_if(|it| machine.has_taken(it)).is_some() {}
        let offer = self.known.money.next_entry(machine);
        self.is_offering = offer.is_some();
        offer.into_iter().for_each(|it| world.send(ToOrderer::OwnRetake(it)));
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
            lacks_rights.then(|| "it has abandoned changes of rights left to offer".into())
        };
        board.alarm(CARRYING_OVER, work);

        let left = &self.left;
        let named = Vec::from_iter(left.iter().take(NAMED_MAX).cloned()).join("; ");
        let detail = || format!("{} left to the operator, as its log lists: {named}", left.len());
        board.alarm(NOT_CARRIED_OVER, (is_held && !left.is_empty()).then(detail));
    }
}
