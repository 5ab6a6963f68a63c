//! How held orders are told, as `docs/traders/native-api.md` gives it.

use crate::Model;
use kestrel_types::*;

impl Model {
    pub(crate) fn remove_held_of_revoked(&mut self, time: Millis) {
        for (at, (account, answer)) in self.now.exchange.senders_of_held().into_iter().enumerate() {
            if self.is_dismissed(account, answer.id.key, time) {
                self.now.exchange.remove_held(at);
            }
        }
        self.publish();
    }

    /// `time` is that of the close, if there is one.
    pub(crate) fn run_held(&mut self, time: Option<Millis>) {
        self.publish();
        self.now.exchange.bar_turns(time);
        for at in 0..self.now.exchange.hold_count() {
            let (account, events) = self.now.exchange.give_turn(at);
            self.update(account, None, events);
            self.publish();
        }
        for (account, turn) in self.now.exchange.end_turns() {
            self.update(account, None, vec![Event::Turn(turn.into())]);
        }
    }
}
