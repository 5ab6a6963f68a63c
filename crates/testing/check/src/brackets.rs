//! A bracket's exit fires only once its entry has filled.

use crate::verdict::{Verdict, require};
use kestrel_types::*;
use std::collections::BTreeMap;

/// One account's live exits whose entries have no fill, each with its entry.
#[derive(Debug, Default)]
pub(crate) struct Brackets(BTreeMap<ClientOrderId, ClientOrderId>);

impl Brackets {
    /// Takes a request and its answer, before that answer's events.
    pub fn answered(&mut self, ops: &[Op], answer: &Update) {
        self.follow_heirs(ops, answer);
        for (at, op) in ops.iter().enumerate() {
            let Op::Bracket(bracket) = op else { continue };
            for events in answer.per_op().skip(at) {
                if let Event::Placed { order, .. } = events[0]
                    && order.market == bracket.market
                    && bracket.exits().any(|exit| exit == order.client_id)
                {
                    self.0.insert(order.client_id, bracket.entry);
                }
            }
        }
    }

    /// A wallet's numbered order takes the place of an entry that it has just cancelled.
    fn follow_heirs(&mut self, ops: &[Op], answer: &Update) {
        if self.0.is_empty() {
            return;
        }
        for ((first, next), op) in
            answer.per_op().zip(answer.per_op().skip(1)).zip(ops.iter().skip(1))
        {
            if let (Event::Cancelled { client_id, .. }, Event::Placed { order, .. }) =
                (&first[0], &next[0])
                && matches!(op, Op::Place { order: sent, .. } if sent.client_id != order.client_id)
            {
                let entries = self.0.values_mut().filter(|entry| *entry == client_id);
                entries.for_each(|entry| *entry = order.client_id);
            }
        }
    }

    /// Takes the next event of the account's stream.
    pub fn told(&mut self, account: AccountId, event: &Event, verdict: &mut Verdict) {
        match event {
            _ if self.0.is_empty() => {}
            Event::Filled(fill) => self.0.retain(|_, entry| Some(*entry) != fill.client_id),
            // Its successor is left to the model.
            Event::Removed { client_id, reason: RemoveReason::Superseded, .. } => {
                self.0.retain(|exit, entry| exit != client_id && entry != client_id);
            }
            Event::Removed { client_id, .. } | Event::Cancelled { client_id, .. } => {
                self.0.remove(client_id);
            }
            Event::Triggered { client_id, .. } => require!(
                verdict,
                Durable,
                !self.0.contains_key(client_id),
                "account {account}: {event:?}, but its bracket's entry has no fill"
            ),
            _ => {}
        }
    }
}
