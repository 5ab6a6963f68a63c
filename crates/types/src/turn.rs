//! Held orders' turns, and how they make an answer whole. See `docs/traders/native-api.md`.
//!
//! An account's stream tells things in the order in which they happen. So an answer says only that orders are held,
//! and each one's turn follows in the same block, as an update of its own. A replace that only makes a held order smaller
//! counts as held too, and its update tells what the order's turn has left.

use crate::{Answer, Event, FilledSoFar, Lots, OrderId, Reject, Update};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::collections::VecDeque;

/// Says which held order the rest of an update is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Turn {
    /// The request that the order came with, or that made it smaller.
    pub answer: Answer,
    /// The place of the order's result among the events of that request's answer, from 0.
    pub place: u32,
    /// The order's number from now on.
    pub order_id: OrderId,
    /// Why its placing has been rejected after all.
    pub rejected: Option<Reject>,
    /// Only for a replace that made the order smaller, and only if the order's turn has traded or removed it.
    pub remainder: Option<Remainder>,
}

/// What a held order's turn has made of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remainder {
    /// The sum of that turn's fills.
    pub traded: Lots,
    /// Its open size afterwards. It is zero if the order is gone.
    pub lots: Lots,
}

impl Update {
    /// How many turns this answer lacks.
    pub fn held_orders(&self) -> u32 {
        if let Some(Event::Held { orders }) = self.events.last() { *orders } else { 0 }
    }

    /// The turn that it tells of, if any.
    pub fn turn(&self) -> Option<&Turn> {
        if let Some(Event::Turn(turn)) = self.events.first() { Some(turn) } else { None }
    }

    /// The account's own request that has caused it, if any.
    pub fn cause(&self) -> Option<Answer> {
        self.head.answer.or_else(|| Some(self.turn()?.answer))
    }

    /// Whether it is only a part of a whole answer.
    pub fn is_part(&self) -> bool {
        self.held_orders() > 0 || self.turn().is_some()
    }
}

/// Joins one account's answers with their turns. It takes any updates, and passes over what does not fit.
#[derive(Debug, Default)]
pub struct Joiner {
    /// In the order of their requests.
    unfinished: VecDeque<Parts>,
}

#[derive(Debug)]
struct Parts {
    ordinal: u32,
    answer: Update,
    turns: SmallVec<[(Turn, Update); 1]>,
}

impl Joiner {
    /// Takes the stream's next update. If that is an answer's last turn, it gives the whole answer.
    pub fn take(&mut self, update: Update) -> Option<Update> {
        let ordinal = update.cause()?.ordinal;
        if update.held_orders() > 0 {
            self.unfinished.push_back(Parts { ordinal, answer: update, turns: SmallVec::new() });
            return None;
        }
        let turn = *update.turn()?;
        let at = self.unfinished.binary_search_by_key(&ordinal, |it| it.ordinal).ok()?;
        let Parts { answer, turns, .. } = &mut self.unfinished[at];
        if answer.head.answer != Some(turn.answer) {
            return None;
        }
        turns.push((turn, update));
        if turns.len() < answer.held_orders() as usize {
            return None;
        }
        self.unfinished.remove(at).map(Parts::join)
    }

    /// Whether no answer lacks a turn. That is so at the end of every block.
    pub fn is_idle(&self) -> bool {
        self.unfinished.is_empty()
    }
}

impl Parts {
    fn join(self) -> Update {
        let Self { answer: Update { head, events: mut first }, mut turns, .. } = self;
        first.pop();
        turns.sort_by_key(|(turn, _)| turn.place);
        let more: usize = turns.iter().map(|(_, update)| update.events.len()).sum();
        let mut events = SmallVec::with_capacity(first.len() + more);
        let (mut first, mut turns) = ((0..).zip(first).peekable(), turns.into_iter().peekable());
        while let Some((place, mut result)) = first.next() {
            let Some((turn, update)) = turns.next_if(|(turn, _)| turn.place == place) else {
                events.push(result);
                continue;
            };
            let mut rest = update.events.into_iter().skip(1);
            let is_sum = |it: &Event| matches!(it, Event::FilledSoFar(it) if it.removed.is_none());
            match (&mut result, turn.rejected) {
                (Event::Placed { order, extras, .. }, Some(reason)) => {
                    events.push(Event::Rejected { client_id: Some(order.client_id), reason });
                    events.push(Event::Declined { order: *order, extras: extras.take(), reason });
                    // The stream has told of the order, and so has had to remove it.
                    rest.next();
                }
                (Event::Placed { order_id, .. } | Event::Replaced { order_id, .. }, _) => {
                    *order_id = turn.order_id;
                    let sum = first.next_if(|it| is_sum(&it.1)).map(|it| it.1);
                    events.extend(restated(result, sum, turn.remainder).into_iter().flatten());
                }
                // An immediate order's turn has its result.
                _ => {}
            }
            events.extend(rest);
        }
        Update { head, events }
    }
}

/// A result and the sum of fills that follows it, as of the end of their order's turn.
fn restated(result: Event, sum: Option<Event>, remainder: Option<Remainder>) -> [Option<Event>; 2] {
    let (
        &Event::Replaced { client_id, market, order_id, price, .. },
        Some(Remainder { traded, lots }),
    ) = (&result, remainder)
    else {
        return [Some(result), sum];
    };
    let earlier = if let Some(Event::FilledSoFar(sum)) = sum { sum.lots.0 } else { 0 };
    let filled = Lots(earlier.saturating_add(traded.0));
    let sum = FilledSoFar { client_id, market, lots: filled, removed: None };
    [
        Some(Event::Replaced { client_id, market, order_id, price, lots }),
        (filled > Lots::ZERO).then(|| Event::FilledSoFar(sum.into())),
    ]
}

/// The updates of any accounts, with each answer whole, and without the turns that have gone into those.
pub fn with_whole_answers(updates: impl IntoIterator<Item = Update>) -> Vec<Update> {
    let (mut all, mut joiners) = (Vec::new(), std::collections::BTreeMap::<_, Joiner>::new());
    for update in updates {
        if update.turn().is_none() {
            all.push(update.clone());
        }
        if let Some(whole) = joiners.entry(update.head.account).or_default().take(update) {
            let first = all.iter_mut().rfind(|it: &&mut Update| it.head == whole.head);
            *first.expect("its first part was kept") = whole;
        }
    }
    all
}
