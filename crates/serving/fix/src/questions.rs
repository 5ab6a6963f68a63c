//! A session's queries about one account.
//!
//! They have a line of their own, which is opened for the first. On the stream's, a reply would come only behind
//! all the updates that are waiting there.

use crate::follower::Line;
use kestrel_types::client_wire::{FromGateway, ReadError, ToGateway};
use kestrel_types::{BlockHead, BlockId, Orders, Query, QueryError, Reply, frame};
use std::task::{Context, Poll, ready};

/// Why a query was put. Its number is the query's id, and one of each is under way at most.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    Markets,
    /// For the next events.
    Stories,
    /// For the client's next messages.
    Named,
}

/// The client's later requests wait for [`Purpose::Named`], so that is put only so often.
const NAMED_TRIES_MAX: u32 = 3;

struct Question {
    purpose: Purpose,
    query: Query,
    failures: u32,
    state: State,
}

#[derive(PartialEq, Eq)]
enum State {
    Due,
    UnderWay,
    /// Until the next tick.
    PutOff,
}

/// A question that is over.
pub struct Answered {
    pub purpose: Purpose,
    pub query: Query,
    /// None if it has been given up.
    pub reply: Option<(BlockHead, Reply)>,
}

#[derive(Default)]
pub struct Questions {
    all: Vec<Question>,
    line: Option<Box<dyn Line>>,
    is_welcome: bool,
}

impl Questions {
    pub fn ask(&mut self, purpose: Purpose, query: Query) {
        if !self.is_asking(purpose) {
            self.all.push(Question { purpose, query, failures: 0, state: State::Due });
        }
    }

    pub fn is_asking(&self, purpose: Purpose) -> bool {
        self.all.iter().any(|it| it.purpose == purpose)
    }

    /// Whether one waits for the next [`Self::poll`] to be sent.
    pub fn is_any_due(&self) -> bool {
        (self.line.is_none() || self.is_welcome) && self.all.iter().any(|it| it.state == State::Due)
    }

    pub fn ask_again(&mut self) {
        let put_off = self.all.iter_mut().filter(|it| it.state == State::PutOff);
        put_off.for_each(|it| it.state = State::Due);
    }

    /// Sends those that are due, and gives the next that is over.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        open: impl FnOnce() -> Box<dyn Line>,
    ) -> Poll<Result<Answered, ReadError>> {
        if let Some(Question { purpose, query, .. }) =
            self.all.extract_if(.., |it| it.is_hopeless()).next()
        {
            return Poll::Ready(Ok(Answered { purpose, query, reply: None }));
        } else if self.all.iter().all(|it| it.state == State::PutOff) {
            return Poll::Pending;
        }
        let line = self.line.get_or_insert_with(open);
        loop {
            for it in self.all.iter_mut().filter(|it| self.is_welcome && it.state == State::Due) {
                let (id, query, mut frames) = (it.purpose as u64, it.query.clone().into(), vec![]);
                frame::put(
                    &ToGateway::Query { id, at_least: BlockId::default(), query },
                    &mut frames,
                );
                line.send(frames);
                it.state = State::UnderWay;
            }
            match ready!(line.poll_next(cx)).map(|it| it.1) {
                Ok(FromGateway::Welcome(_)) => self.is_welcome = true,
                Ok(FromGateway::Reply { id, result }) => {
                    let Some(at) = self.all.iter().position(|it| it.purpose as u64 == id) else {
                        continue;
                    };
                    if let Err(ReadError::Query(QueryError::Busy | QueryError::Unavailable)) =
                        *result
                    {
                        self.all[at].put_off();
                        continue;
                    }
                    let Question { purpose, query, .. } = self.all.remove(at);
                    return Poll::Ready(result.map(|it| Answered {
                        purpose,
                        query,
                        reply: Some(it),
                    }));
                }
                Ok(_) => {}
                // None can be opened in an outage. If the session must end, the stream's line says so too.
                Err(_) => {
                    (self.line, self.is_welcome) = (None, false);
                    self.all.iter_mut().for_each(Question::put_off);
                    return Poll::Pending;
                }
            }
        }
    }
}

impl Question {
    fn is_hopeless(&self) -> bool {
        self.purpose == Purpose::Named && self.failures >= NAMED_TRIES_MAX
    }

    /// It then asks for less, in case that was more than an archive can do in time.
    fn put_off(&mut self) {
        (self.state, self.failures) = (State::PutOff, self.failures + 1);
        if let (Purpose::Stories, Query::Stories { orders: Orders::AsOf(ids), .. }) =
            (self.purpose, &mut self.query)
        {
            ids.truncate(ids.len().div_ceil(4));
        }
    }
}
