//! Offers the paid withdrawals that the replica knows of from abandoned blocks, until its state has them.

use crate::{orderer::ToOrderer, stage::World};
use kestrel_machine::{Machine, PaidState};
use kestrel_types::{HistoryId, PaidOut, decimal::Scale};
use std::time::Duration;

const PAUSE: Duration = Duration::from_millis(1_500);
/// How many one entry takes.
const OFFER_MAX: usize = 1_000;

#[derive(Default)]
pub(super) struct Payouts {
    /// The replica's history, which its state may have yet to reach.
    history: HistoryId,
    /// Each with the history that told of it.
    lacking: Vec<(HistoryId, PaidOut)>,
    due: Duration,
}

impl Payouts {
    pub fn add(&mut self, history: HistoryId, paid: Vec<(HistoryId, PaidOut)>) {
        self.history = history;
        self.lacking.extend(paid);
    }

    pub fn offer(&mut self, machine: &Machine, world: &mut dyn World) {
        if self.lacking.is_empty()
            || world.elapsed() < self.due
            || !machine.has_ended_restore(self.history)
        {
            return;
        }
        self.lacking.retain(|(told_by, paid @ PaidOut { account, reference, amount })| {
            let state = machine.paid_state(*told_by, paid);
            if state == PaidState::OutOfReach {
                tracing::warn!(
                    %account, %reference, amount = Scale::MONEY.format(amount.0),
                    "an abandoned withdrawal is not taken again, since this history lacks its account \
                     or it was abandoned before rules 5"
                );
            }
            state == PaidState::Lacking
        });
        let offer = Vec::from_iter(self.lacking.iter().take(OFFER_MAX).map(|it| it.1.clone()));
        if !offer.is_empty() {
            self.due = world.elapsed() + PAUSE;
            world.send(ToOrderer::OwnPaidOut(offer));
        }
    }
}
