//! What execution puts out, under any rules.

use kestrel_book::{Resting, claim, claim_appends, coming_batch};
use kestrel_types::*;

/// What execution puts out. The exchange only appends; the caller drains.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Output {
    /// An operation's result comes first, then its consequences for any account.
    pub events: Vec<(AccountId, Event)>,
    /// Trades, in order of execution.
    pub trades: Vec<Trade>,
    /// Book deltas, in market order.
    pub books: Vec<BookLevels>,
    /// Room for fills and amounts, from earlier ones.
    pub boxes: Boxes,
}

/// Boxes whose contents mean nothing.
#[derive(Clone, Debug, Default, Eq)]
#[allow(clippy::vec_box, reason = "the boxes are what is kept")]
pub struct Boxes(Vec<Box<Fill>>, Vec<Box<Atoms>>);

impl PartialEq for Boxes {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Boxes {
    /// Takes from others what it lacks for so many fills.
    pub(crate) fn stock(&mut self, fills: usize, from: &mut Self) {
        let lacking = fills.saturating_sub(self.0.len());
        self.0.extend(from.0.drain(from.0.len().saturating_sub(lacking)..));
    }

    /// Builds a fill in its room.
    #[inline(always)]
    pub(crate) fn fill(&mut self, fill: impl FnOnce() -> Fill) -> Box<Fill> {
        reuse(&mut self.0, fill)
    }

    #[inline(always)]
    pub(crate) fn keep(&mut self, fill: Box<Fill>) {
        self.0.push(fill);
    }

    /// Takes all of others' room, up to what a crash needs.
    pub fn take_all(&mut self, from: &mut Self) {
        fn take<T>(own: &mut Vec<T>, from: &mut Vec<T>) {
            const KEPT_MAX: usize = 1 << 18;
            if own.len() < from.len() {
                std::mem::swap(own, from);
            }
            own.append(from);
            own.truncate(KEPT_MAX);
        }
        take(&mut self.0, &mut from.0);
        take(&mut self.1, &mut from.1);
    }
}

impl Output {
    /// Empties it, and keeps the memory.
    pub fn clear(&mut self) {
        self.keep_first_events(0);
        self.trades.clear();
        self.books.clear();
    }

    /// Drops the later events, and keeps their memory.
    pub fn keep_first_events(&mut self, count: usize) {
        let (Boxes(fills, amounts), most) = (&mut self.boxes, self.events.capacity());
        self.events.drain(count..).rev().for_each(|(_, event)| match event {
            Event::Filled(fill) => fills.push(fill),
            // Others make transfers too, with boxes of their own.
            Event::Transfer { amount, .. } if amounts.len() < most => amounts.push(amount),
            _ => {}
        });
    }

    /// Builds an event in place, by making room first. Building it on the stack and copying it
    /// stalls the processor, which cannot forward narrow stores to a wide load.
    #[inline(always)]
    pub(crate) fn emit(&mut self, account: AccountId, event: impl FnOnce() -> Event) {
        while self.events.len() == self.events.capacity() {
            self.events.reserve(1);
        }
        self.events.push((account, event()));
        claim_appends(&self.events, 1);
    }

    #[inline(always)]
    pub(crate) fn filled(&mut self, account: AccountId, fill: Fill) {
        let room = self.boxes.fill(|| fill);
        self.emit(account, || Event::Filled(room));
    }

    /// An account's fills among the events from `first` on.
    pub(crate) fn fills_of(&self, account: AccountId, first: usize) -> Vec<Fill> {
        let fill = |(to, event): &(AccountId, Event)| match event {
            Event::Filled(fill) if *to == account => Some(**fill),
            _ => None,
        };
        self.events[first..].iter().filter_map(fill).collect()
    }

    pub(crate) fn done(&mut self, account: AccountId) {
        self.events.push((account, Event::Done));
    }

    pub(crate) fn transfer(&mut self, account: AccountId, amount: Atoms, reason: TransferReason) {
        if amount != Atoms::ZERO {
            let amount = reuse(&mut self.boxes.1, || amount);
            self.emit(account, || Event::Transfer { amount, reason });
        }
    }

    pub(crate) fn removed(&mut self, account: AccountId, order: &Order, reason: RemoveReason) {
        self.emit(account, || removal(order, reason));
    }

    pub(crate) fn removed_live(&mut self, order: &Resting, reason: RemoveReason) {
        self.filled_so_far(order.account, &order.order(), order.filled, Some(reason));
        self.removed(order.account, &order.order(), reason);
    }

    /// Follows an order's replace, or precedes its removal. The commonest removals need no record, since readers
    /// take an order that ends untold for cancelled.
    #[inline(always)]
    pub(crate) fn filled_so_far(
        &mut self,
        account: AccountId,
        order: &Order,
        lots: Lots,
        removed: Option<RemoveReason>,
    ) {
        if let Some(event) = filled_so_far(order, lots, removed) {
            self.events.push((account, event));
        }
    }
}

#[inline(always)]
pub(crate) fn filled_so_far(
    order: &Order,
    lots: Lots,
    removed: Option<RemoveReason>,
) -> Option<Event> {
    let Order { client_id, market, .. } = *order;
    (lots > Lots::ZERO
        && !matches!(removed, Some(RemoveReason::Unfilled | RemoveReason::CancelAll)))
    .then(|| Event::FilledSoFar(FilledSoFar { client_id, market, lots, removed }.into()))
}

#[inline(always)]
pub(crate) fn removal(order: &Order, reason: RemoveReason) -> Event {
    let Order { client_id, market, lots, .. } = *order;
    Event::Removed { client_id, market, lots, reason }
}

#[inline(always)]
fn reuse<T: Copy>(boxes: &mut Vec<Box<T>>, value: impl FnOnce() -> T) -> Box<T> {
    coming_batch(boxes).iter().for_each(|later| claim::<T>(later));
    let Some(mut room) = boxes.pop() else { return Box::new(value()) };
    *room = value();
    room
}

/// What came of an operation, as its result says. A mass quote's is that of its first change that was not made.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// It was accepted.
    Done,
    /// It named an order that is not live.
    Gone,
    /// It was rejected.
    Rejected(Reject),
}

impl Outcome {
    /// That of two changes in a row.
    pub(crate) fn then(self, next: Self) -> Self {
        if self == Self::Done { next } else { self }
    }

    /// The frozen rules tell it only in their events.
    pub(crate) fn told_in(events: &[(AccountId, Event)]) -> Self {
        let told = events.iter().find_map(|it| match it.1 {
            Event::Gone(_) => Some(Self::Gone),
            Event::Rejected { reason, .. } => Some(Self::Rejected(reason)),
            _ => None,
        });
        told.unwrap_or(Self::Done)
    }
}

/// An action needed more work than it was allowed. It had no effect and put out nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OutOfWork;

/// What a program's liquidation achieved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Liquidated {
    /// How much of the position the book took.
    pub lots: Lots,
    /// Paid into the liquidator's margin.
    pub reward: Atoms,
}
