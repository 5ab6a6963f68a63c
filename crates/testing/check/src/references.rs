//! One account's movements: money moves once for a reference, and a repeat moves none.

use crate::verdict::{Verdict, require};
use kestrel_types::*;
use std::collections::BTreeMap;

/// The movements that one account has sent, as first told.
#[derive(Debug, Default)]
pub(crate) struct References(BTreeMap<Reference, Moved>);

impl References {
    /// Takes an answer of the account's stream.
    pub fn answered(&mut self, update: &Update, verdict: &mut Verdict) {
        for events in update.per_op() {
            let ([.., Event::Moved(moved)] | [.., Event::Moved(moved), Event::Approved(_)]) =
                events
            else {
                continue;
            };
            let as_first = Moved { repeat: false, ..(**moved).clone() };
            let earlier = self.0.insert(moved.movement.reference.clone(), as_first.clone());
            let is_once = match earlier {
                Some(earlier) => moved.repeat && earlier == as_first,
                // The first may lie before the stream was joined.
                None => true,
            };
            require!(verdict, AtMostOnce, is_once, "{moved:?} is not its reference's first result");
            let is_idle = !events.iter().any(|it| matches!(it, Event::Transfer { .. }));
            require!(verdict, Conservation, !moved.repeat || is_idle, "{moved:?} moved money");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Rule;

    /// The rules broken by a withdrawal, and then a second answer for its reference.
    fn broken(repeat: bool, transfers: bool, block: u64) -> [bool; 2] {
        let (mut references, mut verdict) = (References::default(), Verdict::default());
        for (repeat, transfers, block) in [(false, true, 1), (repeat, transfers, block)] {
            let (account, block) = (AccountId(1), BlockNumber(block));
            let funds = Funds::Withdraw(Atoms(5));
            let movement = Movement { reference: "a".parse().unwrap(), funds };
            let reason = TransferReason::Withdrawal;
            let transfer = transfers.then(|| Event::Transfer { amount: Atoms(-5).into(), reason });
            let moved = Event::Moved(Moved { movement, account, block, repeat }.into());
            let events = [Event::Done].into_iter().chain(transfer).chain([moved]).collect();
            let head = UpdateHead { account, seq: UpdateSeq(1), answer: None };
            references.answered(&Update { head, events }, &mut verdict);
        }
        [Rule::AtMostOnce, Rule::Conservation].map(|rule| verdict.broke(rule))
    }

    #[test]
    fn only_a_repeat_that_tells_the_first_result_and_moves_nothing_passes() {
        assert_eq!(broken(true, false, 1), [false, false]);
        assert_eq!(broken(false, true, 2), [true, false]);
        assert_eq!(broken(true, false, 2), [true, false]);
        assert_eq!(broken(true, true, 1), [false, true]);
    }
}
