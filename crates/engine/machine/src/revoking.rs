//! Keeps what a revoked key has sent from running afterwards. See `docs/traders/native-api.md`.
//!
//! Nothing that waits runs before the close, so one pass there serves all of a block's revocations.

use crate::{Machine, customers::Customers, keys::KeyRef};
use itertools::Itertools;
use kestrel_types::*;

impl Machine {
    /// Whether a key is revoked, or the close is about to carry out a request that revokes it.
    fn is_dismissed(&self, key: KeyRef) -> bool {
        let master = self.exchange.controls().own(key.0).master;
        let original = master.and_then(|it| self.keys.find(it, self.keys.get(key)?.grant.key));
        let Customers { revoked, key_notes, .. } = &self.customers;
        let mut both = std::iter::once(key).chain(original.map(|it| it.0));
        both.any(|it| revoked.contains(&it) || key_notes.is_replaced(it))
    }

    /// Call it before the first held order has its turn.
    pub(crate) fn remove_held_orders_of_revoked(&mut self) {
        let is_any = !self.customers.revoked.is_empty() || self.customers.key_notes.has_replaced();
        if !is_any || !self.rules().stops_revoked_keys() {
            return;
        }
        let answers = self.outbox.waiting.queue.updates().iter();
        let senders = answers.flat_map(|update| {
            let key = update.head.and_then(|it| Some((it.account, it.answer?.id.key)));
            std::iter::repeat_n(key, update.turns as usize)
        });
        for turn in
            Vec::from_iter(senders.positions(|key| key.is_some_and(|it| self.is_dismissed(it))))
        {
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
