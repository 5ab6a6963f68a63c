//! The task behind a [`crate::Client`]: it matches answers to those who wait for them.

use crate::{Ack, ClientError, Notice, Session, SessionError};
use crate::{link::Link, renewal::Renewal, venue_clock::SharedClock};
use kestrel_types::{client_wire::*, node_wire::QUERY_TIMEOUT_MS, *};
use std::sync::{Arc, OnceLock};
use std::{cell::Cell, collections::HashMap, time::Duration};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, MissedTickBehavior, interval};

/// How often deadlines are checked, and failed reads are tried again.
const TICK: Duration = Duration::from_millis(50);

/// How long a gateway may take to fail a read, and answer no other, before another is tried.
const UNANSWERED_MAX: Duration = Duration::from_millis(QUERY_TIMEOUT_MS * 3 / 2);

pub(crate) type Answer<T> = oneshot::Sender<Result<T, ClientError>>;

/// Why the session has ended. It is set before any waiter hears of it.
pub(crate) type End = Arc<OnceLock<SessionError>>;

/// Whoever waits for a request.
pub(crate) struct Waiter {
    pub outcomes: mpsc::UnboundedSender<Result<Ack, ClientError>>,
    /// Gets the receipt of the call that the request queues.
    pub receipt: Option<Answer<Receipt>>,
    /// The lease to renew once the request has been accepted, or that there is then none.
    pub sets_lease: Option<Option<Lease>>,
    pub made: Instant,
    /// Cleared once the waiter has been told that the request is in doubt.
    pub deadline: Cell<Option<Instant>>,
}

pub(crate) enum Command {
    Submit {
        ops: Vec<Op>,
        expires: Option<Millis>,
        waiter: Waiter,
    },
    /// Somebody has noted the first request's identity, so it must not run under another.
    PinFirst,
    TellEnd(oneshot::Sender<ClientError>),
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
    made: Instant,
    sent: bool,
    /// Why the last attempt failed, if a gateway said so.
    failure: Option<ReadError>,
}

impl Question {
    /// Sends it if the session is ready.
    fn send(&mut self, session: &mut Session<Waiter>) {
        self.sent = session.is_ready();
        session.send(&self.message);
    }
}

fn is_control(message: &ToGateway) -> bool {
    matches!(message, ToGateway::Control { .. })
}

pub(crate) struct Driver {
    link: Link<Waiter>,
    clock: SharedClock,
    questions: HashMap<u64, Question>,
    next_question: u64,
    /// When a read was last answered, or the connection logged on.
    answered_at: Instant,
    receipts: HashMap<CallId, Answer<Receipt>>,
    session_floor: SessionId,
    ended: End,
    /// Those who wait for the end.
    mourners: Vec<oneshot::Sender<ClientError>>,
    lease: Option<Renewal>,
}

impl Driver {
    /// Spawns the task, and gives the way to command it.
    pub fn start(
        link: Link<Waiter>,
        clock: SharedClock,
        ended: End,
    ) -> mpsc::UnboundedSender<Command> {
        let driver = Self {
            link,
            clock,
            questions: HashMap::new(),
            next_question: 0,
            answered_at: Instant::now(),
            receipts: HashMap::new(),
            session_floor: SessionId(0),
            ended,
            mourners: Vec::new(),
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
                result = self.link.step(), if self.ended.get().is_none() => if let Err(why) = result {
                    self.ended.get_or_init(|| why);
                },
                _ = ticks.tick() => self.tick(Instant::now()),
            }
            while let Some(notice) = self.link.notices.pop_front() {
                self.notice(notice);
            }
            if self.link.session.has_retired() {
                while let Some(waiter) = self.link.session.take_overtaken() {
                    _ = waiter.outcomes.send(Err(ClientError::Refused(Refusal::Superseded)));
                }
                self.link.renew_above(self.session_floor);
            }
        }
    }

    fn obey(&mut self, command: Command) {
        match command {
            Command::Submit { ops, expires, waiter } => {
                self.link.must_stay |= waiter.sets_lease.is_some();
                self.link.session.submit(&ops, expires, waiter);
            }
            Command::PinFirst => self.link.session.carry_from(2),
            Command::TellEnd(answer) => self.mourners.push(answer),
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
                let (made, sent) = (Instant::now(), false);
                let mut question =
                    Question { message, deadline, answer, made, sent, failure: None };
                question.send(&mut self.link.session);
                self.questions.insert(self.next_question, question);
            }
        }
    }

    fn notice(&mut self, notice: Notice<Waiter>) {
        match notice {
            Notice::Ready(key) => {
                self.session_floor = key.map_or(self.session_floor, |key| key.session_floor);
                self.answered_at = Instant::now();
                self.repeat_questions();
                self.lease = self.lease.take().map(|it| it.again(Instant::now()));
                if key.is_some() {
                    self.clock.see(self.link.session.welcomed_at(), self.link.connected_at);
                }
            }
            // It watches no blocks, so the venue's time has stepped back.
            Notice::Closed(head) => self.clock.see(head.time, Instant::now()),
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
            Notice::Refused { seq, tag, why } => self.give_up(seq, tag, ClientError::Refused(why)),
            Notice::InDoubt { seq, tag: Some(tag), why } => {
                self.give_up(seq, tag, ClientError::InDoubt(why));
            }
            Notice::Reply { id, result } => match (&*result, self.questions.get_mut(&id)) {
                (
                    Err(why @ ReadError::Query(QueryError::Busy | QueryError::Unavailable)),
                    Some(question),
                ) => {
                    (question.sent, question.failure) = (false, Some(why.clone()));
                    let is_late = question.made.max(self.answered_at).elapsed() > UNANSWERED_MAX;
                    if is_late && *why == QueryError::Unavailable.into() {
                        self.link.leave();
                    }
                }
                (Ok((head, _)), Some(question)) => {
                    self.clock.see(head.time, question.made);
                    self.answered_at = Instant::now();
                    self.answer(id, Notice::Reply { id, result });
                }
                _ => self.answer(id, Notice::Reply { id, result }),
            },
            Notice::Controlled { id, result } => self.answer(id, Notice::Controlled { id, result }),
            Notice::Status { id, status } => self.answer(id, Notice::Status { id, status }),
            _ => {}
        }
    }

    fn acknowledge(&mut self, waiter: Waiter, ack: Ack) {
        self.clock.see(ack.head.time, waiter.made);
        if let (Some(lease), Some(Event::Done)) = (waiter.sets_lease, ack.update.events.first()) {
            self.lease = lease.map(|it| Renewal::new(it, waiter.made.elapsed(), Instant::now()));
            self.link.set_lease(self.lease.as_ref().map(Renewal::gap));
        }
        if let (Some(receipt), Some(Event::Queued { call, .. })) =
            (waiter.receipt, ack.update.events.first())
        {
            self.receipts.insert(*call, receipt);
        }
        _ = waiter.outcomes.send(Ok(ack));
    }

    fn give_up(&mut self, seq: u64, waiter: Waiter, error: ClientError) {
        // A key remembers only so many sessions. If this one was forgotten, it can run nothing.
        if let ClientError::Refused(Refusal::Superseded) | ClientError::InDoubt(Doubt::TooOld) =
            error
            && !self.link.session.is_overtaken(seq)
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
        self.questions.values_mut().for_each(|question| question.sent = false);
        self.send_questions();
    }

    fn send_questions(&mut self) {
        let session = &mut self.link.session;
        self.questions.values_mut().filter(|it| !it.sent).for_each(|it| it.send(session));
    }

    fn tick(&mut self, now: Instant) {
        match self.ended.get() {
            None => self.expire_requests(now),
            Some(error) => {
                while let Some(waiter) = self.link.session.abandon() {
                    _ = waiter.outcomes.send(Err(error.clone().into()));
                }
            }
        }
        let over = self.ended.get().is_some();
        for (_, question) in self.questions.extract_if(|_, it| over || it.deadline <= now) {
            _ = question.answer.send(Err(match (self.ended.get(), question.failure) {
                (Some(error), _) => error.clone().into(),
                (None, Some(why)) => why.into(),
                (None, None) => ClientError::Unreachable(self.link.last_failure.clone()),
            }));
        }
        self.send_questions();
        self.lease.iter_mut().for_each(Renewal::hear);
        let session = &self.link.session;
        if over || self.lease.as_ref().is_none_or(|it| session.is_ready() && it.is_held()) {
            self.link.close_retired();
        }
        self.renew_lease(now);
        if !over && self.lease.as_ref().is_some_and(|it| it.is_late(now)) {
            self.link.leave();
        }
        self.link.must_stay = self.questions.values().any(|it| is_control(&it.message))
            || self.link.session.unanswered().any(|(_, it)| it.sets_lease.is_some());
        if let Some(error) = self.ended.get() {
            self.mourners.drain(..).for_each(|it| _ = it.send(error.clone().into()));
            self.receipts
                .drain()
                .for_each(|(_, waiter)| _ = waiter.send(Err(error.clone().into())));
        }
    }

    fn renew_lease(&mut self, now: Instant) {
        let session = &mut self.link.session;
        if let Some(renewal) = &mut self.lease
            && session.is_ready()
            // A renewal would undo a change that is under way.
            && !session.unanswered().any(|(_, it)| it.sets_lease.is_some())
            && let Some(outcomes) = renewal.begin(now)
        {
            let (receipt, sets_lease, deadline) = Default::default();
            let waiter = Waiter { outcomes, receipt, sets_lease, made: now, deadline };
            let lease = Some(renewal.lease.clone().into());
            session.submit(&[Op::CancelOnDisconnect(lease)], None, waiter);
        }
    }

    /// Refuses what was never sent and cannot be, and says that the rest is in doubt once late.
    fn expire_requests(&mut self, now: Instant) {
        let hopeless = self.link.lacks_majority();
        let is_late = |waiter: &Waiter| waiter.deadline.get().is_some_and(|at| at <= now);
        let session = &mut self.link.session;
        let due = session.unanswered().filter(|(_, waiter)| hopeless || is_late(waiter));
        for seq in due.map(|(seq, _)| seq).collect::<Vec<_>>() {
            let Some(waiter) = session.withdraw(seq) else { continue };
            let why = if hopeless { Refusal::NoMajority } else { Refusal::Unreachable };
            _ = waiter.outcomes.send(Err(ClientError::Refused(why)));
        }
        for (_, waiter) in session.unanswered().filter(|(_, waiter)| is_late(waiter)) {
            waiter.deadline.set(None);
            let why = if hopeless { Doubt::NoMajority } else { Doubt::TimedOut };
            _ = waiter.outcomes.send(Err(ClientError::InDoubt(why)));
        }
    }
}
