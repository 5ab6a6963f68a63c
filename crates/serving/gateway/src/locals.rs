//! A shard's connections from within the process, which a [`Handle`](crate::Handle) makes. They are channels
//! that carry the native protocol.

use crate::{LineLogon, handle::TIMEOUT, pipe::Inlet};
use kestrel_gateway_core::{ConnId, Party, Shard};
use kestrel_types::{AccountId, KeyInfo, Op, SessionId};
use slotmap::SecondaryMap;
use std::collections::{BTreeSet, VecDeque};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::sync::{oneshot, watch};

/// How often full channels are tried again, and how often it looks for those that nobody reads.
const TICK: Duration = Duration::from_millis(20);
const SWEEP_EVERY: Duration = Duration::from_millis(500);

pub(crate) enum LocalInput {
    Request {
        id: (KeyInfo, SessionId, u64),
        ops: Arc<[Op]>,
        body: Vec<u8>,
        answer: oneshot::Sender<Vec<u8>>,
    },
    /// A connection that sends `frames`.
    Open { frames: Vec<u8>, party: Party, output: Output },
    /// A connection that is welcomed if a key is live, and ends with it. Then `life` is dropped.
    Watch { account: AccountId, key: [u8; 32], output: Output, life: watch::Sender<()> },
    /// A [`Line`](crate::Line), whose connection is noted in `conn`.
    Line { logon: LineLogon, output: Output, conn: Arc<OnceLock<ConnId>> },
    /// What a line sends.
    Frames(ConnId, Vec<u8>),
    /// The end of a line's lease.
    EndLease(ConnId),
    /// A line's end.
    Close(Arc<OnceLock<ConnId>>),
    /// The end of a session's lease, after its request of this number.
    Farewell((KeyInfo, SessionId, u64)),
    /// The account's requests draw on this master's share.
    SubAccount { account: AccountId, master: AccountId },
}

/// Where a connection's bytes go. It ends once the receiver is dropped.
pub(crate) enum Output {
    /// It also ends with its first write.
    Once(Option<oneshot::Sender<Vec<u8>>>),
    Stream(Inlet),
}

impl Output {
    fn is_closed(&self) -> bool {
        match self {
            Self::Once(sender) => sender.as_ref().is_none_or(oneshot::Sender::is_closed),
            Self::Stream(sender) => sender.is_closed(),
        }
    }
}

#[derive(Default)]
pub(crate) struct Locals {
    outputs: SecondaryMap<ConnId, Output>,
    lives: SecondaryMap<ConnId, watch::Sender<()>>,
    /// Those whose pipes were full, or held much.
    blocked: BTreeSet<ConnId>,
    /// The connections of requests, with the times at which they are given up.
    deadlines: VecDeque<(Duration, ConnId)>,
    tick_due: Duration,
    sweep_due: Duration,
}

impl Locals {
    pub fn take(&mut self, shard: &mut Shard, now: Duration, input: LocalInput) {
        match input {
            LocalInput::Request { id, ops, body, answer } => {
                let conn = shard.submit(now, id, &ops, &body);
                self.outputs.insert(conn, Output::Once(Some(answer)));
                self.deadlines.push_back((now + TIMEOUT, conn));
            }
            LocalInput::Open { frames, party, output } => {
                let conn = shard.connect_trusted(None);
                shard.note_party(conn, party);
                self.outputs.insert(conn, output);
                shard.receive(now, conn, &frames);
            }
            LocalInput::Watch { account, key, output, life } => {
                let conn = shard.connect_as(now, account, key);
                self.outputs.insert(conn, output);
                self.lives.insert(conn, life);
            }
            LocalInput::Line {
                logon: LineLogon { account, key, session, updates },
                output,
                conn,
            } => {
                let open = || shard.connect_proved(now, (account, key), session, updates);
                self.outputs.insert(*conn.get_or_init(open), output);
            }
            LocalInput::Frames(conn, frames) => shard.receive(now, conn, &frames),
            LocalInput::Close(conn) => self.end(shard, *conn.get().expect("it was opened first")),
            LocalInput::EndLease(conn) => shard.say_farewell(conn),
            LocalInput::Farewell(id) => shard.say_farewell_of(id),
            LocalInput::SubAccount { account, master } => shard.note_customer(account, master),
        }
    }

    pub fn tend(&mut self, shard: &mut Shard, now: Duration) {
        if now >= self.tick_due {
            self.tick_due = now + TICK;
            self.give_up_late_requests(shard, now);
            std::mem::take(&mut self.blocked).into_iter().for_each(|conn| self.write(shard, conn));
        }
        if now >= self.sweep_due {
            self.sweep_due = now + SWEEP_EVERY;
            let unread = self.outputs.iter().filter(|it| it.1.is_closed()).map(|it| it.0);
            Vec::from_iter(unread).into_iter().for_each(|conn| self.end(shard, conn));
        }
    }

    fn give_up_late_requests(&mut self, shard: &mut Shard, now: Duration) {
        while let Some((_, conn)) =
            self.deadlines.pop_front_if(|it| now >= it.0 || !self.outputs.contains_key(it.1))
        {
            if self.outputs.contains_key(conn) {
                self.end(shard, conn);
            }
        }
    }

    /// Call it before anything is passed on, so that whoever gets anything of a block knows of its revocations.
    pub fn end_watches(&mut self, shard: &mut Shard) {
        while let Some(conn) = shard.next_ended_watch() {
            self.lives.remove(conn);
        }
    }

    /// Passes on all of a connection's bytes or none, and gives their count.
    pub fn send(&mut self, conn: ConnId, bytes: &[u8]) -> usize {
        match self.outputs.get_mut(conn).filter(|_| !bytes.is_empty()) {
            None => return 0,
            Some(Output::Once(output)) => _ = output.take().map(|it| it.send(bytes.to_vec())),
            Some(Output::Stream(inlet)) if inlet.send(bytes) => {}
            Some(Output::Stream(_)) => return 0,
        }
        bytes.len()
    }

    /// Does nothing unless the connection is one of these.
    pub fn write(&mut self, shard: &mut Shard, conn: ConnId) {
        if !self.outputs.contains_key(conn) {
            return;
        }
        self.end_watches(shard);
        if let (Output::Stream(inlet), true) = (&self.outputs[conn], shard.was_too_slow(conn)) {
            inlet.discard();
            return self.end(shard, conn);
        }
        let bytes = shard.output(conn);
        let count = self.send(conn, bytes);
        self.blocked.extend((count < bytes.len()).then_some(conn));
        if let Output::Stream(inlet) = &self.outputs[conn] {
            let queued = inlet.queued_bytes();
            shard.note_queued(conn, queued);
            self.blocked.extend((queued > 0).then_some(conn));
        }
        let is_ending = shard.is_closing(conn) || self.outputs[conn].is_closed();
        shard.wrote(conn, count);
        if is_ending {
            self.end(shard, conn);
        }
    }

    fn end(&mut self, shard: &mut Shard, conn: ConnId) {
        self.outputs.remove(conn);
        self.lives.remove(conn);
        shard.disconnect(conn);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use kestrel_gateway_core::{Route, ToShard};
    use kestrel_types::{ClientOrderId, Role, Rules};
    use oneshot::error::TryRecvError::{Closed, Empty};

    #[test]
    fn a_request_without_an_answer_is_given_up_at_its_own_deadline() {
        let (mut locals, mut shard) = (Locals::default(), Shard::default());
        let route = Route { rules: Rules::NEWEST, ..Route::default() };
        shard.handle(Duration::ZERO, ToShard::Route(route));
        let (account, id, session_floor, last_update) = Default::default();
        let key = KeyInfo { account, id, role: Role::Trader, session_floor, last_update };
        let mut answers = [1, 2].map(|second| {
            let (answer, answered) = oneshot::channel();
            let (id, ops) = ((key, SessionId(second), 1), [Op::cancel(ClientOrderId(1))].into());
            let request = LocalInput::Request { id, ops, body: Vec::new(), answer };
            locals.take(&mut shard, Duration::from_secs(second), request);
            answered
        });
        for (second, expected) in (0..).zip([[Empty, Empty], [Closed, Empty], [Closed, Closed]]) {
            locals.tend(&mut shard, TIMEOUT + Duration::from_secs(second));
            assert_eq!(answers.each_mut().map(|it| it.try_recv().unwrap_err()), expected);
        }
        assert!(shard.is_empty() && locals.deadlines.is_empty());
    }

    #[test]
    fn bytes_in_pipes_count_as_unread_and_go_with_the_party_that_has_most() {
        use crate::pipe::Pipe;
        use kestrel_gateway_core::Settings;
        use kestrel_types::{client_wire::ToGateway, frame};
        let settings = Settings { all_backlog_bytes_max: 100_000, ..Settings::default() };
        let (mut locals, mut shard) = (Locals::default(), Shard::new(settings));
        let mut open = |party, pings| {
            let ((inlet, pipe), mut frames) = (Pipe::with_room(2), Vec::new());
            (0..pings).for_each(|_| frame::put(&ToGateway::Ping, &mut frames));
            let input = LocalInput::Open { frames, party, output: Output::Stream(inlet) };
            locals.take(&mut shard, Duration::ZERO, input);
            pipe
        };
        let mut modest = open(Party::customer(AccountId(1)), 5_000);
        let mut hoard =
            Vec::from_iter((0..100).map(|_| open(Party::customer(AccountId(2)), 1_000)));
        for second in 0..2 {
            shard.poll(Duration::from_secs(second));
            while let Some(conn) = shard.next_dirty(kestrel_gateway_core::Urgency::Low) {
                locals.write(&mut shard, conn);
            }
        }
        let has_more =
            |pipe: &mut Pipe| futures_util::FutureExt::now_or_never(pipe.next()).unwrap().is_ok();
        assert!(has_more(&mut modest));
        assert_eq!(hoard.iter_mut().map(has_more).filter(|it| *it).count(), 11);
    }
}
