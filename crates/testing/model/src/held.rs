//! What held orders' turns add to answers, as `docs/traders/rules.md` gives it.

use crate::Model;
use kestrel_types::*;
use std::collections::BTreeMap;

impl Model {
    pub(crate) fn run_held(&mut self) {
        let updates = self.open.updates.iter();
        let last_told = updates.map(|it| (it.head.account, it.events.last().cloned())).collect();
        for hold in self.now.exchange.take_turns(&last_told) {
            let mut answers = self.open.updates.iter_mut().map(|update| &mut update.events);
            let events = answers.find(|it| it.contains(&hold.first_result)).expect("it was told");
            let told =
                |event| if event == hold.first_result { hold.events.clone() } else { vec![event] };
            *events = std::mem::take(events).into_iter().flat_map(told).collect();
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
