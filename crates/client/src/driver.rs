//! The task behind a [`crate::Client`]: it matches answers to those who wait for them.

use crate::{Ack, ClientError, Notice, SessionError, link::Link};
use kestrel_types::{client_wire::*, *};
use std::{cell::Cell, collections::HashMap, time::Duration};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, MissedTickBehavior, interval};

/// How often deadlines are checked, and failed reads are tried again.
const TICK: Duration = Duration::from_millis(50);

pub(crate) type Answer<T> = oneshot::Sender<Result<T, ClientError>>;

/// Whoever waits for a request.
pub(crate) struct Waiter {
    pub outcomes: mpsc::UnboundedSender<Result<Ack, ClientError>>,
    /// Gets the receipt of the call that the request queues.
    pub receipt: Option<Answer<Receipt>>,
    /// Cleared once the waiter has been told that the request is in doubt.
    pub deadline: Cell<Option<Instant>>,
}

pub(crate) enum Command {
    Submit {
        ops: Vec<Op>,
        expires: Option<Millis>,
        waiter: Waiter,
    },
    /// Keeps renewing this lease from now on, or none.
    Renew(Option<Lease>),
    /// A query, a control or a status request. The driver fills in its id.
    Ask {
        message: ToGateway,
        deadline: Instant,
        answer: Answer<Notice<()>>,
    },
}

struct Question {
    message: ToGateway,
    deadline: Instant,
    answer: Answer<Notice<()>>,
    sent: bool,
    /// Why the last attempt failed, if a gateway said so.
    failure: Option<ReadError>,
}

fn is_control(message: &ToGateway) -> bool {
    matches!(message, ToGateway::Control { .. })
}

pub(crate) struct Driver {
    link: Link<Waiter>,
    questions: HashMap<u64, Question>,
    next_question: u64,
    receipts: HashMap<CallId, Answer<Receipt>>,
    session_floor: SessionId,
    ended: Option<SessionError>,
    /// With when it is next due, and the request that last renewed it.
    lease: Option<(Lease, Instant, u64)>,
}

impl Driver {
    /// Spawns the task, and gives the way to command it.
    pub fn start(link: Link<Waiter>) -> mpsc::UnboundedSender<Command> {
        let driver = Self {
            link,
            questions: HashMap::new(),
            next_question: 0,
            receipts: HashMap::new(),
            session_floor: SessionId(0),
            ended: None,
            lease: None,
        };
        let (commands, inbox) = mpsc::unbounded_channel();
        tokio::spawn(driver.run(inbox));
        commands
    }

    /// Runs until every handle is dropped.
    async fn run(mut self, mut commands: mpsc::UnboundedReceiver<Command>) {
        let mut ticks = interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                command = commands.recv() => match command {
                    Some(command) => self.obey(command),
                    None => return,
                },
                result = self.link.step(), if self.ended.is_none() => self.ended = result.err(),
                _ = ticks.tick() => self.tick(Instant::now()),
            }
            while let Some(notice) = self.link.notices.pop_front() {
                self.notice(notice);
            }
            if self.link.session.has_retired() {
                self.link.renew_above(self.session_floor);
            }
        }
    }

    fn obey(&mut self, command: Command) {
        match command {
            Command::Submit { ops, expires, waiter } => {
                self.link.session.submit(&ops, expires, waiter);
            }
            Command::Renew(lease) => self.lease = lease.map(|it| (it, Instant::now(), 0)),
            Command::Ask { mut message, deadline, answer } => {
                self.next_question += 1;
                self.link.must_stay |= is_control(&message);
                if let ToGateway::Query { at_least, .. } = &mut message {
                    *at_least = self.link.session.seen();
                }
                if let ToGateway::Query { id, .. }
                | ToGateway::Control { id, .. }
                | ToGateway::Status { id } = &mut message
                {
                    *id = self.next_question;
                }
                self.link.session.send(&message);
                let sent = self.link.session.is_ready();
                let question = Question { message, deadline, answer, sent, failure: None };
                self.questions.insert(self.next_question, question);
            }
        }
    }

    fn notice(&mut self, notice: Notice<Waiter>) {
        match notice {
            Notice::Ready(key) => {
                self.session_floor = key.map_or(self.session_floor, |key| key.session_floor);
                self.repeat_questions();
                self.lease.iter_mut().for_each(|it| (it.1, it.2) = (Instant::now(), 0));
            }
            Notice::Item { head, item: StreamItem::Update(update), answers } => {
                for event in &update.events {
                    if let Event::Receipt(receipt) = event
                        && let Some(waiter) = self.receipts.remove(&receipt.call)
                    {
                        _ = waiter.send(Ok((**receipt).clone()));
                    }
                }
                if let Some((_, waiter)) = answers {
                    self.acknowledge(waiter, Ack { head, update });
                }
            }
            Notice::Answered { tag, head, update, .. } => {
                self.acknowledge(tag, Ack { head, update })
            }
            Notice::Refused { tag, why, .. } => self.give_up(tag, ClientError::Refused(why)),
            Notice::InDoubt { tag: Some(tag), why, .. } => {
                self.give_up(tag, ClientError::InDoubt(why));
            }
            Notice::Reply { id, result } => match (&*result, self.questions.get_mut(&id)) {
                (
                    Err(why @ ReadError::Query(QueryError::Busy | QueryError::Unavailable)),
                    Some(question),
                ) => (question.sent, question.failure) = (false, Some(why.clone())),
                _ => self.answer(id, Notice::Reply { id, result }),
            },
            Notice::Controlled { id, result } => self.answer(id, Notice::Controlled { id, result }),
            Notice::Status { id, status } => self.answer(id, Notice::Status { id, status }),
            _ => {}
        }
    }

    fn acknowledge(&mut self, waiter: Waiter, ack: Ack) {
        if let (Some(receipt), Some(Event::Queued { call, .. })) =
            (waiter.receipt, ack.update.events.first())
        {
            self.receipts.insert(*call, receipt);
        }
        _ = waiter.outcomes.send(Ok(ack));
    }

    fn give_up(&mut self, waiter: Waiter, error: ClientError) {
        // A key remembers only so many sessions. If this one was forgotten, it can run nothing.
        if let ClientError::Refused(Refusal::Superseded) | ClientError::InDoubt(Doubt::TooOld) =
            error
        {
            self.link.session.retire();
        }
        _ = waiter.outcomes.send(Err(error));
    }

    fn answer(&mut self, id: u64, notice: Notice<()>) {
        if let Some(question) = self.questions.remove(&id) {
            _ = question.answer.send(Ok(notice));
        }
    }

    /// After a logon: reads are sent again, but a control may already have had its effect.
    fn repeat_questions(&mut self) {
        let is_lost_control = |_: &u64, it: &mut Question| it.sent && is_control(&it.message);
        for (_, question) in self.questions.extract_if(is_lost_control) {
            _ = question.answer.send(Err(ClientError::Control(CONTROL_UNANSWERED.into())));
        }
        for question in self.questions.values_mut() {
            self.link.session.send(&question.message);
            question.sent = true;
        }
    }

    fn tick(&mut self, now: Instant) {
        self.expire_requests(now);
        let over = self.ended.is_some();
        for (_, question) in self.questions.extract_if(|_, it| over || it.deadline <= now) {
            _ = question.answer.send(Err(match (&self.ended, question.failure) {
                (Some(error), _) => error.clone().into(),
                (None, Some(why)) => why.into(),
                (None, None) => ClientError::Unreachable(self.link.last_failure.clone()),
            }));
        }
        for question in self.questions.values_mut().filter(|question| !question.sent) {
            self.link.session.send(&question.message);
            question.sent = self.link.session.is_ready();
        }
        self.renew_lease(now);
        // A move to another gateway would look like the end of the session.
        self.link.must_stay =
            self.lease.is_some() || self.questions.values().any(|it| is_control(&it.message));
        if let Some(error) = &self.ended {
            self.receipts
                .drain()
                .for_each(|(_, waiter)| _ = waiter.send(Err(error.clone().into())));
        }
    }

    fn renew_lease(&mut self, now: Instant) {
        let session = &mut self.link.session;
        if let Some((lease, due, last)) = &mut self.lease
            && *due <= now
            && session.is_ready()
            && !session.unanswered().any(|(seq, _)| seq == *last)
        {
            let outcomes = mpsc::unbounded_channel().0;
            let waiter = Waiter { outcomes, receipt: None, deadline: Cell::new(None) };
            *due = now + Duration::from_millis(lease.within.0 / 4);
            *last =
                session.submit(&[Op::CancelOnDisconnect(Some(lease.clone().into()))], None, waiter);
        }
    }

    /// Refuses what was never sent and cannot be, and says that the rest is in doubt once late.
    fn expire_requests(&mut self, now: Instant) {
        let (hopeless, over) = (self.link.lacks_majority(), self.ended.is_some());
        let is_late = |waiter: &Waiter| waiter.deadline.get().is_some_and(|at| over || at <= now);
        let session = &mut self.link.session;
        let due = session.unanswered().filter(|(_, waiter)| hopeless || is_late(waiter));
        for seq in due.map(|(seq, _)| seq).collect::<Vec<_>>() {
            let Some(waiter) = session.withdraw(seq) else { continue };
            let why = if hopeless { Refusal::NoMajority } else { Refusal::Unreachable };
            let error = self.ended.clone().map_or(ClientError::Refused(why), ClientError::Ended);
            _ = waiter.outcomes.send(Err(error));
        }
        for (_, waiter) in session.unanswered().filter(|(_, waiter)| is_late(waiter)) {
            waiter.deadline.set(None);
            let why = if hopeless { Doubt::NoMajority } else { Doubt::TimedOut };
            let error = self.ended.clone().map_or(ClientError::InDoubt(why), ClientError::Ended);
            _ = waiter.outcomes.send(Err(error));
        }
    }
}
