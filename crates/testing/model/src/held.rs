//! What held orders' turns add to answers, as `docs/traders/rules.md` gives it.

use crate::Model;
use kestrel_types::*;
use std::collections::BTreeMap;

impl Model {
    pub(crate) fn remove_held_of_revoked(&mut self) {
        for Update { head, events } in &self.open.updates {
            if head.answer.is_some_and(|it| self.is_dismissed(head.account, it.id.key)) {
                self.now.exchange.remove_held_among(events);
            }
        }
        self.publish();
    }

    pub(crate) fn run_held(&mut self) {
        let updates = self.open.updates.iter();
        let last_told = updates.map(|it| (it.head.account, it.events.last().cloned())).collect();
        for hold in self.now.exchange.take_turns(&last_told) {
            let mut answers = self.open.updates.iter_mut().map(|update| &mut update.events);
            let events = answers.find(|it| it.contains(&hold.first_result)).expect("it was told");
            let at = events.iter().position(|it| *it == hold.first_result).expect("it is there");
            let has_sum =
                matches!(events.get(at + 1), Some(Event::FilledSoFar(it)) if it.removed.is_none());
            let (mut told, behind) = (hold.events.into_iter(), at + 1 + usize::from(has_sum));
            events[at] = told.next().expect("the result comes first");
            events.insert_many(behind, told);
        }
        self.publish();
        self.book_fills_as_told();
    }

    fn book_fills_as_told(&mut self) {
        let mut stakes = BTreeMap::<_, Vec<&mut Fill>>::new();
        for Update { head, events } in &mut self.open.updates {
            for event in events {
                if let Event::Filled(fill) = event {
                    stakes.entry((head.account, fill.market)).or_default().push(fill);
                }
            }
        }
        stakes.into_iter().for_each(|((who, _), fills)| self.now.exchange.book_again(who, fills));
    }
}
