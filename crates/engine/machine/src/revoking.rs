//! Keeps what a revoked key has sent from running afterwards. See `docs/traders/native-api.md`.
//!
//! Nothing that waits runs before the close, so one pass there serves all of a block's revocations.

use crate::{Machine, customers::Customers, held_results, keys::KeyRef, waiting::Queued};
use itertools::Itertools;
use kestrel_types::*;

impl Machine {
    /// Whether a key is revoked, or the close is about to revoke it: at a request, or as an agent that ends by `due`.
    fn is_dismissed(&self, key: KeyRef, due: Millis) -> bool {
        let master = self.exchange.controls().own(key.0).master;
        let original = master.and_then(|it| self.keys.find(it, self.keys.get(key)?.grant.key));
        let Customers { revoked, key_notes, .. } = &self.customers;
        let mut both = std::iter::once(key).chain(original.map(|it| it.0));
        both.any(|it| revoked.contains(&it) || key_notes.ends_by(it, due))
    }

    /// Call it before the first held order has its turn in a close at `time`.
    pub(crate) fn remove_held_orders_of_revoked(&mut self, time: Millis) {
        let due = match self.rules().keeps_deadlines_before_turns() {
            true => time.max(self.exchange.time()),
            false => Millis::ZERO,
        };
        let is_any =
            !self.customers.revoked.is_empty() || self.customers.key_notes.any_ends_by(due);
        if !is_any || !self.rules().stops_revoked_keys() {
            return;
        }
        let answers = self.outbox.waiting.updates().iter();
        let waiting = answers.flat_map(|Queued { head, turns, .. }| {
            std::iter::repeat_n(head.answer.map(|it| (head.account, it.id.key)), *turns as usize)
        });
        // Which of the two has them depends on the rules.
        let held = held_results::senders(&self.outbox.held, &self.exchange);
        let held = held.map(|it| Some((it.account, it.answer.id.key)));
        let senders = waiting.chain(held);
        for turn in Vec::from_iter(
            senders.positions(|key| key.is_some_and(|it| self.is_dismissed(it, due))),
        ) {
            self.exchange.remove_held(turn, RemoveReason::Disconnected, &mut self.outbox.open.raw);
        }
        self.outbox.number_all_but(None, &mut self.streams);
    }

    pub(crate) fn cancel_calls_of_revoked(&mut self) {
        let revoked = std::mem::take(&mut self.customers.revoked);
        if !revoked.is_empty() && self.rules().stops_revoked_keys() {
            self.slow.cancel_calls_signed(&revoked, &self.exchange);
        }
    }
}
