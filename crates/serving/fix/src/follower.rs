//! Turns one account's stream into execution reports.
//!
//! An event says little of its order, so the follower keeps each order's story. It asks for any that it lacks as of
//! the block before. That is why a stream is resumed at a block's start, and is silent up to the client's cursor.

use crate::known::{Known, KnownOrders};
use crate::outgoing::{Outgoing, timestamp};
use crate::{cursor::Position, markets::Markets, reports, tags::*};
use kestrel_types::client_wire::{FromGateway, Goodbye, ToGateway};
use kestrel_types::{
    AccountId, BlockHead, BlockId, BlockNumber, ClientOrderId, Event, Lane, Lots, MarketId,
    OrderFate, OrderStep, OrderStory, Orders, PAGE_MAX, Query, RequestId, Update, frame,
};
use std::collections::{HashSet, VecDeque};
use std::task::{Context, Poll};

/// A [`kestrel_gateway::Line`], or a test's stand-in for one.
pub trait Line: Send {
    fn send(&mut self, frames: Vec<u8>);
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

/// Why a query was put. Its number is the query's id, and one of each is under way at most.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    Markets,
    /// For the next events.
    Stories,
    /// For the client's next message.
    Named,
}

struct Question {
    purpose: Purpose,
    query: Query,
    /// False while it waits to be put again.
    is_under_way: bool,
}

pub struct Follower {
    pub account: AccountId,
    line: Box<dyn Line>,
    pub is_welcome: bool,
    frames: Vec<u8>,
    questions: Vec<Question>,
    pub orders: KnownOrders,
    pub steps: VecDeque<Step>,
    /// The last event that the client has been told of, on this connection or an earlier one.
    pub told: Position,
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
        let (is_welcome, frames, questions, steps, filled) = Default::default();
        Self { account, line, is_welcome, frames, questions, orders, steps, told, filled }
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

    pub fn ask(&mut self, purpose: Purpose, query: Query) {
        if !self.is_asking(purpose) {
            self.questions.push(Question { purpose, query, is_under_way: false });
            self.ask_again();
        }
    }

    pub fn ask_again(&mut self) {
        for it in self.questions.iter_mut().filter(|it| !it.is_under_way) {
            let (id, query) = (it.purpose as u64, it.query.clone().into());
            frame::put(
                &ToGateway::Query { id, at_least: BlockId::default(), query },
                &mut self.frames,
            );
            it.is_under_way = true;
        }
    }

    pub fn is_asking(&self, purpose: Purpose) -> bool {
        self.questions.iter().any(|it| it.purpose == purpose)
    }

    pub fn awaits_reply(&self) -> bool {
        self.questions.iter().any(|it| it.is_under_way)
    }

    /// Keeps a question for the next [`Self::ask_again`].
    pub fn put_off(&mut self, id: u64) {
        let asked = self.questions.iter_mut().filter(|it| it.purpose as u64 == id);
        asked.for_each(|it| it.is_under_way = false);
    }

    pub fn answered(&mut self, id: u64) -> Option<Query> {
        Some(self.questions.extract_if(.., |it| it.purpose as u64 == id).next()?.query)
    }

    pub fn take_update(&mut self, head: BlockHead, update: Update) {
        let (cause, is_whole) = (update.cause().map(|it| it.id), update.held_orders() == 0);
        let (seq, count) = (update.head.seq, update.events.len() as u32);
        self.steps.extend((0..).zip(update.events).map(|(place, event)| {
            let is_last = place + 1 == count;
            let position =
                Position { update: seq, place: if is_last { Position::LAST } else { place } };
            Step { head, position, cause, ends_request: is_last && is_whole, event }
        }));
    }

    /// The next event, unless a story must come first.
    pub fn next_step(&mut self) -> Option<Step> {
        let step = self.steps.front()?;
        if step.changes().is_some_and(|it| !self.orders.can_tell(it.id, step.head.id)) {
            if !self.is_asking(Purpose::Stories) {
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
        self.ask(Purpose::Stories, query);
    }

    /// Where the archive no longer has an order, its next event tells what little there is.
    pub fn take_stories(
        &mut self,
        asked: &[(ClientOrderId, BlockId)],
        found: &[Option<OrderStory>],
    ) {
        let found = found.iter().copied().chain(std::iter::repeat(None));
        let mut steps = self.steps.iter().filter_map(|it| Some((it.changes()?, &it.event)));
        for (&(id, _), story) in asked.iter().zip(found) {
            let Some((step, event)) = steps.find(|it| it.0.id == id) else { break };
            let filled = if let Event::Filled(fill) = event { fill.lots } else { Lots::ZERO };
            let (market, lots) = (step.market, step.lots.unwrap_or_default() + filled);
            let (fate, terms, stated, changed) = (OrderFate::Open, None, None, None);
            let least = OrderStory { id, market, fate, lots, terms, stated, changed };
            self.orders
                .put(Known::new(story.filter(|it| it.fate.is_live()).unwrap_or(least), None));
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
