//! Offers the money that the replica knows of from abandoned blocks, until its state has that.

use crate::{orderer::ToOrderer, stage::World};
use kestrel_machine::{LateMoney, Machine};
use kestrel_types::{HistoryId, PaidOut, decimal::Scale};
use std::time::Duration;

const PAUSE: Duration = Duration::from_millis(1_500);
const OUT_OF_REACH: &str =
    "since this history lacks its account or it was abandoned before rules 5";

#[derive(Default)]
pub(super) struct Payouts {
    /// The replica's history, which its state may have yet to reach.
    history: HistoryId,
    lacking: LateMoney,
    due: Duration,
}

impl Payouts {
    pub fn add(&mut self, history: HistoryId, LateMoney { paid, movements }: LateMoney) {
        self.history = history;
        self.lacking.paid.extend(paid);
        self.lacking.movements.extend(movements);
    }

    pub fn offer(&mut self, machine: &Machine, world: &mut dyn World) {
        if (self.lacking.paid.is_empty() && self.lacking.movements.is_empty())
            || world.elapsed() < self.due
            || !machine.has_ended_restore(self.history)
        {
            return;
        }
        self.due = world.elapsed() + PAUSE;
        for (_, sender, it) in self.lacking.take_out_of_reach(machine) {
            tracing::warn!(
                %sender, reference = %it.reference, funds = ?it.funds,
                "an abandoned movement is not made again, {OUT_OF_REACH}"
            );
        }
        let offer = self.lacking.next_entry(machine, |PaidOut { account, reference, amount }| {
            tracing::warn!(
                %account, %reference, amount = Scale::MONEY.format(amount.0),
                "an abandoned withdrawal is not taken again, {OUT_OF_REACH}"
            );
        });
        if let Some(offer) = offer {
            world.send(ToOrderer::OwnRetake(offer));
        }
    }
}
