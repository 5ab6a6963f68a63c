//! Turns one account's stream into execution reports.
//!
//! An event says little of its order, so the follower keeps each order's story. It asks for any that it lacks as of
//! the block before. That is why a stream is resumed at a block's start, and is silent up to the client's cursor.

use crate::known::KnownOrders;
use crate::outgoing::{Outgoing, timestamp};
use crate::questions::{Purpose, Questions};
use crate::{cursor::Position, known::Known, markets::Markets, past, reports, tags::*};
use kestrel_types::client_wire::{FromGateway, Goodbye, ToGateway};
use kestrel_types::{
    AccountId, BlockHead, BlockId, BlockNumber, ClientOrderId, Event, GivenName, Lane, Lots,
    MarketId, OrderFate, OrderStep, OrderStory, Orders, PAGE_MAX, Query, RequestId, Update,
    UpdateSeq, frame,
};
use std::collections::{HashSet, VecDeque};
use std::task::{Context, Poll};

/// A [`kestrel_gateway::Line`], or a test's stand-in for one.
pub trait Line: Send {
    fn send(&mut self, frames: Vec<u8>);
    fn end_lease(&mut self);
    fn poll_next(&mut self, cx: &mut Context) -> Poll<Result<(BlockHead, FromGateway), Goodbye>>;
}

/// One event of the stream.
pub struct Step {
    pub head: BlockHead,
    pub position: Position,
    /// The request that it is a result or a consequence of.
    pub cause: Option<RequestId>,
    /// Whether that request has nothing more to tell.
    pub ends_request: bool,
    /// The name that it gives its order, if it is the result of a FIX cancel or replace.
    pub name: Option<Box<GivenName>>,
    pub event: Event,
}

impl Step {
    pub fn market(&self) -> Option<MarketId> {
        match &self.event {
            Event::Filled(fill) => Some(fill.market),
            Event::Declined { order, .. } => Some(order.market),
            event => Some(OrderStep::of(event)?.market),
        }
    }

    /// The order that it changes, unless it states that order whole.
    fn changes(&self) -> Option<OrderStep> {
        let is_whole = matches!(self.event, Event::Placed { .. } | Event::Declined { .. });
        OrderStep::of(&self.event).filter(|_| !is_whole)
    }
}

pub struct Follower {
    pub account: AccountId,
    line: Box<dyn Line>,
    pub is_welcome: bool,
    /// Whether the account has turned its key away.
    pub is_shut_out: bool,
    frames: Vec<u8>,
    pub questions: Questions,
    pub orders: KnownOrders,
    pub steps: VecDeque<Step>,
    /// The last event that the client has been told of, on this connection or an earlier one.
    pub told: Position,
    /// The last update of which it had been told all before this connection.
    pub resumed_from: UpdateSeq,
    /// What the venue has just said that an order has traded, before it removes that order.
    filled: Option<Lots>,
}

impl Follower {
    pub fn new(
        account: AccountId,
        line: Box<dyn Line>,
        told: Position,
        orders: KnownOrders,
    ) -> Self {
        let (is_welcome, is_shut_out, frames, steps, filled) = Default::default();
        let (questions, resumed_from) = (Questions::default(), told.last_whole());
        Self {
            account,
            line,
            is_welcome,
            is_shut_out,
            frames,
            questions,
            orders,
            steps,
            told,
            resumed_from,
            filled,
        }
    }

    pub fn poll(&mut self, cx: &mut Context) -> Poll<Result<(BlockHead, FromGateway), Goodbye>> {
        self.line.poll_next(cx)
    }

    pub fn send(&mut self, message: &ToGateway) {
        frame::put(message, &mut self.frames);
    }

    pub fn flush(&mut self) {
        if self.is_welcome && !self.frames.is_empty() {
            self.line.send(std::mem::take(&mut self.frames));
        }
    }

    pub fn end_lease(&mut self) {
        self.flush();
        self.line.end_lease();
    }

    pub fn take_update(&mut self, head: BlockHead, update: Update) {
        let (cause, is_whole) = (update.cause().map(|it| it.id), update.held_orders() == 0);
        let (seq, count) = (update.head.seq, update.events.len() as u32);
        let mut name = update.events.iter().rev().take(2).find_map(|it| match it {
            Event::Named(name) => Some(name.clone()),
            _ => None,
        });
        self.steps.extend((0..).zip(update.events).map(|(place, event)| {
            let is_last = place + 1 == count;
            let position =
                Position { update: seq, place: if is_last { Position::LAST } else { place } };
            Step {
                head,
                position,
                cause,
                ends_request: is_last && is_whole,
                name: name.take(),
                event,
            }
        }));
    }

    /// The next event, unless a story must come first.
    pub fn next_step(&mut self) -> Option<Step> {
        let step = self.steps.front()?;
        if step.changes().is_some_and(|it| !self.orders.can_tell(it.id, step.head.id)) {
            if !self.questions.is_asking(Purpose::Stories) {
                self.ask_for_stories();
            }
            return None;
        }
        self.steps.pop_front()
    }

    fn ask_for_stories(&mut self) {
        let (mut met, mut lacking) = (HashSet::new(), Vec::new());
        for step in self.steps.iter().take(PAGE_MAX as usize) {
            if let Event::Placed { order, .. } = step.event {
                met.insert(order.client_id);
            } else if let Some(OrderStep { id, .. }) = step.changes()
                && met.insert(id)
                && !self.orders.can_tell(id, step.head.id)
            {
                lacking.push((id, block_before(step.head.id)));
            }
        }
        let query = Query::Stories { account: self.account, orders: Orders::AsOf(lacking) };
        self.questions.ask(Purpose::Stories, query);
    }

    /// Takes the archive's stories of the orders that the next events change.
    pub fn take_stories(
        &mut self,
        asked: &[(ClientOrderId, BlockId)],
        found: &[Option<OrderStory>],
    ) {
        let mut ahead = past::events_by_order(self.steps.iter().map(|it| &it.event));
        let found = found.iter().copied().chain(std::iter::repeat(None));
        for (&(id, as_of), told) in asked.iter().zip(found) {
            let (present, ahead) = (self.orders.get(id), ahead.remove(&id).unwrap_or_default());
            if let Some(order) = past::before(&ahead, as_of, told, present) {
                self.orders.put(order);
            }
        }
    }

    /// Takes the event that [`Self::next_step`] gave. Gives its report, if it has one.
    pub fn report(&mut self, step: &Step, markets: &Markets) -> Option<Outgoing> {
        let (Step { head, event, .. }, account) = (step, self.account);
        let filled = match (event, self.steps.front().map(|it| &it.event)) {
            (Event::FilledSoFar(sum), _) => {
                self.filled = sum.removed.map(|_| sum.lots);
                return None;
            }
            (Event::Replaced { .. }, Some(Event::FilledSoFar(sum))) if sum.removed.is_none() => {
                Some(sum.lots)
            }
            _ => self.filled.take(),
        };
        let (kind, market) = (reports::exec_type(event)?, markets.get(step.market()?)?);
        let report = match event {
            Event::Declined { order, extras, reason } => {
                self.orders.note_taken(order.client_id);
                let placed = Event::Placed {
                    order: *order,
                    order_id: Default::default(),
                    extras: extras.clone(),
                };
                let story = OrderStory::after(None, *head, &placed)?;
                let order =
                    Known::new(OrderStory { fate: OrderFate::Rejected(*reason), ..story }, None);
                reports::of_order(account, kind, &order, market).with(ORDER_ID, reports::NO_ORDER)
            }
            Event::Filled(fill) if fill.client_id.is_none() => {
                reports::of_forced_trade(account, fill, market)
                    .with(TRANSACT_TIME, timestamp(head.time))
            }
            _ => reports::of_order(account, kind, self.orders.take(*head, event, filled)?, market),
        };
        let mut id = String::with_capacity(24);
        step.position.write(account, &mut id);
        Some(match event {
            Event::Filled(fill) => reports::with_fill(report.with(EXEC_ID, id), fill, market),
            _ => report.with(EXEC_ID, id),
        })
    }
}

/// A block that is later than all before this one.
fn block_before(block: BlockId) -> BlockId {
    match block.lane {
        Lane::Slow => BlockId { lane: Lane::Fast, ..block },
        Lane::Fast => BlockId { number: BlockNumber(block.number.0 - 1), lane: Lane::Slow },
    }
}
