//! What is kept of each held order's request until its turn. Nothing here outlives a block.

use crate::outbox::Told;
use kestrel_exchange::{Exchange, Sharded, claim_appends, prefetch_all_of};
use kestrel_types::*;
use std::collections::BTreeMap;

/// The results have waited too long for the cache. So many load ahead.
const AHEAD: usize = 4;

/// The request that an order came with.
#[derive(Clone, Copy)]
pub(crate) struct Sender {
    pub account: AccountId,
    pub answer: Answer,
    pub expires: Option<Millis>,
}

pub(crate) struct HeldResult {
    pub id: OrderId,
    pub sender: Sender,
    /// Among the events of its answer.
    pub place: u32,
    /// An immediate order's `Placed`. Nothing can name such an order, so it is first told at its turn.
    pub untold: Option<Event>,
}

/// The replaces that have made one held order smaller, each with its place among the events of its answer.
struct Shrinks {
    client_id: ClientOrderId,
    results: Vec<(Answer, u32)>,
}

/// One shard's, in the order of the exchange's turns, which is that of their ids.
#[derive(Default)]
#[repr(align(128))]
pub(crate) struct HeldResults {
    all: Vec<HeldResult>,
    /// How many of those have had their turns.
    done: usize,
    earliest_expiry: Option<Millis>,
    shrinks: BTreeMap<OrderId, Shrinks>,
    /// What those are to be told once all turns are over.
    pub restated: Vec<(AccountId, Turn)>,
}

impl HeldResults {
    /// Takes note of a held order's result. Says whether the answer is to say `Done` in its place.
    #[inline(always)]
    pub fn add(&mut self, sender: Sender, (id, place): (OrderId, u32), result: &Event) -> bool {
        let is_immediate =
            matches!(result, Event::Placed { order, .. } if order.tif.is_immediate());
        let untold = is_immediate.then(|| result.clone());
        self.all.push(HeldResult { id, sender, place, untold });
        claim_appends(&self.all, 1);
        self.earliest_expiry = self.earliest_expiry.into_iter().chain(sender.expires).min();
        is_immediate
    }

    /// Whether an order is among the first so many.
    #[inline(always)]
    pub fn has_among(&self, count: usize, id: OrderId) -> bool {
        let some = &self.left()[..count];
        some.first().is_some_and(|first| first.id <= id)
            && some.binary_search_by_key(&id, |it| it.id).is_ok()
    }

    /// Takes note of a later result of a held order.
    pub fn add_shrink(&mut self, answer: Answer, place: u32, result: &Event) {
        let Event::Replaced { client_id, order_id, .. } = *result else {
            unreachable!("only a replace keeps an order's id")
        };
        let own =
            self.shrinks.entry(order_id).or_insert(Shrinks { client_id, results: Vec::new() });
        own.results.push((answer, place));
    }

    /// Call it with the events of each turn, and its order's ids before and after it.
    #[inline(always)]
    pub fn follow_turn(&mut self, account: AccountId, [held_as, id]: [OrderId; 2], told: &[Told]) {
        if !self.shrinks.is_empty()
            && let Some(Shrinks { client_id, results }) = self.shrinks.remove(&held_as)
        {
            let own = told.iter().filter(|it| it.0 == account).map(|it| &it.1);
            let remainder = remainder_of(client_id, own);
            let turn =
                |(answer, place)| Turn { answer, place, order_id: id, rejected: None, remainder };
            self.restated.extend(results.into_iter().map(|it| (account, turn(it))));
        }
    }

    pub fn left(&self) -> &[HeldResult] {
        &self.all[self.done..]
    }

    /// Puts all but the first so many in order.
    pub fn sort_from(&mut self, first: usize) {
        self.all[self.done + first..].sort_by_key(|it| it.id);
    }

    pub fn any_expires_before(&self, time: Millis) -> bool {
        self.earliest_expiry.is_some_and(|it| it < time)
    }

    #[inline(always)]
    pub fn pop(&mut self) -> HeldResult {
        self.all.get(self.done + AHEAD).inspect(|it| prefetch_all_of(*it));
        let next = &mut self.all[self.done];
        let next = HeldResult { untold: next.untold.take(), ..*next };
        self.done += 1;
        if self.done == self.all.len() {
            self.all.clear();
            (self.done, self.earliest_expiry) = (0, None);
        }
        next
    }
}

/// None if the events of an order's turn leave its size as it was.
#[cold]
fn remainder_of<'e>(
    order: ClientOrderId,
    events: impl Iterator<Item = &'e Event>,
) -> Option<Remainder> {
    events.fold(None, |before, event| {
        let traded = before.map_or(Lots::ZERO, |it: Remainder| it.traded);
        match event {
            Event::Filled(fill) if fill.client_id == Some(order) => {
                Some(Remainder { traded: traded + fill.lots, lots: fill.lots_left })
            }
            Event::Removed { client_id, .. } if *client_id == order => {
                Some(Remainder { traded, lots: Lots::ZERO })
            }
            _ => before,
        }
    })
}

/// One for each turn that is left, if the rules tell turns apart.
pub(crate) fn senders<'a>(
    held: &'a Sharded<HeldResults>,
    exchange: &'a Exchange,
) -> impl Iterator<Item = &'a Sender> {
    let mut left = Sharded(held.0.each_ref().map(|it| it.left().iter()));
    exchange.held_orders(0).filter_map(move |(account, _)| Some(&left[account].next()?.sender))
}

/// The order that an event is the result of, if that could be held.
#[inline(always)]
pub(crate) fn accepted(event: &Event) -> Option<OrderId> {
    match event {
        Event::Placed { order_id, .. } | Event::Replaced { order_id, .. } => Some(*order_id),
        _ => None,
    }
}

/// The order that an event is the result of, if that could be a held one that has shrunk.
#[inline(always)]
pub(crate) fn replaced(event: &Event) -> Option<OrderId> {
    if let Event::Replaced { order_id, .. } = event { Some(*order_id) } else { None }
}
