//! The shard behind [`crate::Handle`], on a thread of its own. Its connections are channels that
//! carry the native protocol.
//!
//! Waking it, and then the uplink, costs more than all its work on a request. So while it is busy it
//! lets inputs gather, and only the uplink wakes it.

use crate::{handle::TIMEOUT, shared::Shared};
use kestrel_gateway_core::{ConnId, Shard, ToShard, Urgency};
use kestrel_net::priority::Priority;
use kestrel_types::{AccountId, Chunk, KeyInfo, Op, SessionId};
use parking_lot::{Condvar, Mutex};
use slotmap::SecondaryMap;
use std::collections::{BTreeSet, VecDeque};
use std::task::{Context, Poll, Wake, Waker};
use std::{io, sync::Arc, time::Duration};
use tokio::sync::{mpsc, oneshot, watch};

/// How often full channels are tried again, and how often it looks for those that nobody reads.
const TICK: Duration = Duration::from_millis(20);
const SWEEP_EVERY: Duration = Duration::from_millis(500);
const UPLINK_MESSAGES_PER_ROUND: usize = 256;

pub(crate) enum LocalInput {
    Request {
        id: (KeyInfo, SessionId, u64),
        ops: Arc<[Op]>,
        body: Vec<u8>,
        answer: oneshot::Sender<Vec<u8>>,
    },
    /// A connection that sends `frames`.
    Open { frames: Vec<u8>, output: Output },
    /// A connection that is welcomed if a key is live, and ends with it. Then `life` is dropped.
    Watch { account: AccountId, key: [u8; 32], output: Output, life: watch::Sender<()> },
    /// The account's requests draw on this master's share.
    SubAccount { account: AccountId, master: AccountId },
}

/// Where a connection's bytes go. It ends once the receiver is dropped.
pub(crate) enum Output {
    /// It also ends with its first write.
    Once(oneshot::Sender<Vec<u8>>),
    Stream(mpsc::Sender<Vec<u8>>),
}

impl Output {
    fn is_closed(&self) -> bool {
        match self {
            Self::Once(sender) => sender.is_closed(),
            Self::Stream(sender) => sender.is_closed(),
        }
    }
}

#[derive(Default)]
pub(crate) struct Inbox {
    mail: Mutex<Mail>,
    bell: Condvar,
}

#[derive(Default)]
struct Mail {
    inputs: Vec<LocalInput>,
    is_gathering: bool,
    has_uplink_messages: bool,
}

impl Inbox {
    pub fn send(&self, input: LocalInput) {
        let mut mail = self.mail.lock();
        mail.inputs.push(input);
        if !mail.is_gathering {
            self.bell.notify_one();
        }
    }

    /// Waits for so long if it is to `gather`, and otherwise for the first input or a tick.
    fn take(&self, gather: Option<Duration>, inputs: &mut Vec<LocalInput>) {
        let mut mail = self.mail.lock();
        mail.is_gathering = gather.is_some();
        if !mail.has_uplink_messages && gather.map_or(mail.inputs.is_empty(), |it| !it.is_zero()) {
            self.bell.wait_for(&mut mail, gather.unwrap_or(TICK));
        }
        mail.has_uplink_messages = false;
        inputs.append(&mut mail.inputs);
    }
}

impl Wake for Inbox {
    fn wake(self: Arc<Self>) {
        self.mail.lock().has_uplink_messages = true;
        self.bell.notify_one();
    }
}

struct LocalShard {
    shard: Shard,
    outputs: SecondaryMap<ConnId, Output>,
    lives: SecondaryMap<ConnId, watch::Sender<()>>,
    /// Those whose channels were full.
    blocked: BTreeSet<ConnId>,
    /// The connections of requests, with the times at which they are given up.
    deadlines: VecDeque<(Duration, ConnId)>,
}

/// Starts the shard with this index. It runs until the uplink has ended.
pub(crate) fn spawn(
    index: usize,
    shared: Arc<Shared>,
    gather: Duration,
    mut uplink: mpsc::UnboundedReceiver<ToShard>,
) -> io::Result<Arc<Inbox>> {
    let (inbox, outputs, lives, blocked, deadlines): (Arc<Inbox>, _, _, _, _) = Default::default();
    let mut this =
        LocalShard { shard: Shard::new(shared.settings), outputs, lives, blocked, deadlines };
    let (address, waker) = (inbox.clone(), Waker::from(inbox.clone()));
    let run = move || {
        Priority::Work.take();
        let (mut inputs, mut messages, mut wait) = (Vec::new(), Vec::new(), Some(Duration::ZERO));
        let [mut report_due, mut tick_due, mut sweep_due, mut inputs_due] = [Duration::ZERO; 4];
        loop {
            inbox.take(wait, &mut inputs);
            let (now, context) = (shared.now(), &mut Context::from_waker(&waker));
            let polled = uplink.poll_recv_many(context, &mut messages, UPLINK_MESSAGES_PER_ROUND);
            if polled == Poll::Ready(0) {
                return;
            }
            messages.drain(..).for_each(|message| this.obey(now, message));
            if now >= inputs_due && !inputs.is_empty() {
                inputs_due = now + gather;
                inputs.drain(..).for_each(|input| this.take(now, input));
            }
            shared.poll(index, &mut this.shard, &mut report_due);
            this.write_dirty();
            if now >= tick_due {
                tick_due = now + TICK;
                this.give_up_late_requests(now);
                std::mem::take(&mut this.blocked).into_iter().for_each(|conn| this.write(conn));
            }
            if now >= sweep_due {
                sweep_due = now + SWEEP_EVERY;
                let unread = this.outputs.iter().filter(|it| it.1.is_closed()).map(|it| it.0);
                Vec::from_iter(unread).into_iter().for_each(|conn| this.end(conn));
            }
            // The uplink's channel wakes it only once it has been found empty.
            wait = match polled.is_ready() || this.shard.has_work() {
                true => Some(Duration::ZERO),
                false => (now < inputs_due).then(|| inputs_due.saturating_sub(shared.now())),
            };
        }
    };
    std::thread::Builder::new().name("http-shard".into()).spawn(run)?;
    Ok(address)
}

impl LocalShard {
    fn take(&mut self, now: Duration, input: LocalInput) {
        match input {
            LocalInput::Request { id, ops, body, answer } => {
                let conn = self.shard.submit(now, id, &ops, &body);
                self.outputs.insert(conn, Output::Once(answer));
                self.deadlines.push_back((now + TIMEOUT, conn));
            }
            LocalInput::Open { frames, output } => {
                let conn = self.shard.connect_trusted(None);
                self.outputs.insert(conn, output);
                self.shard.receive(now, conn, &frames);
            }
            LocalInput::Watch { account, key, output, life } => {
                let conn = self.shard.connect_as(now, account, key);
                self.outputs.insert(conn, output);
                self.lives.insert(conn, life);
            }
            LocalInput::SubAccount { account, master } => self.shard.note_customer(account, master),
        }
    }

    fn give_up_late_requests(&mut self, now: Duration) {
        while let Some((_, conn)) =
            self.deadlines.pop_front_if(|it| now >= it.0 || !self.outputs.contains_key(it.1))
        {
            if self.outputs.contains_key(conn) {
                self.end(conn);
            }
        }
    }

    fn obey(&mut self, now: Duration, message: ToShard) {
        if matches!(message, ToShard::Chunk(Chunk { close: Some(_), .. })) {
            // So that the watches that earlier blocks ended are known to have.
            self.write_dirty();
        }
        let outputs = &mut self.outputs;
        self.shard
            .handle_and_write(now, message, &mut |conn, bytes| Some(send(outputs, conn, bytes)));
    }

    fn write_dirty(&mut self) {
        let dirty = Vec::from_iter(std::iter::from_fn(|| self.shard.next_dirty(Urgency::Low)));
        // Watches end first, so that whoever gets anything of a block knows of its revocations.
        for conn in dirty.iter().filter(|conn| self.shard.is_closing(**conn)) {
            self.lives.remove(*conn);
        }
        dirty.into_iter().for_each(|conn| self.write(conn));
    }

    fn write(&mut self, conn: ConnId) {
        let bytes = self.shard.output(conn);
        let count = send(&mut self.outputs, conn, bytes);
        self.blocked.extend((count < bytes.len()).then_some(conn));
        let is_ending =
            self.shard.is_closing(conn) || self.outputs.get(conn).is_none_or(Output::is_closed);
        self.shard.wrote(conn, count);
        if is_ending {
            self.end(conn);
        }
    }

    fn end(&mut self, conn: ConnId) {
        self.outputs.remove(conn);
        self.lives.remove(conn);
        self.shard.disconnect(conn);
    }
}

/// Passes on all of a connection's bytes or none, and gives their count.
fn send(outputs: &mut SecondaryMap<ConnId, Output>, conn: ConnId, bytes: &[u8]) -> usize {
    if bytes.is_empty() {
    } else if let Some(Output::Stream(output)) = outputs.get(conn) {
        let Ok(slot) = output.try_reserve() else { return 0 };
        slot.send(bytes.to_vec());
    } else if let Some(Output::Once(output)) = outputs.remove(conn) {
        _ = output.send(bytes.to_vec());
    }
    bytes.len()
}

#[cfg(test)]
mod tests {
    use super::*;
    use kestrel_types::{ClientOrderId, Role};
    use oneshot::error::TryRecvError::{Closed, Empty};

    #[test]
    fn a_request_without_an_answer_is_given_up_at_its_own_deadline() {
        let (outputs, lives, blocked, deadlines) = Default::default();
        let mut local = LocalShard { shard: Shard::default(), outputs, lives, blocked, deadlines };
        let (account, id, session_floor, last_update) = Default::default();
        let key = KeyInfo { account, id, role: Role::Trader, session_floor, last_update };
        let mut answers = [1, 2].map(|second| {
            let (answer, answered) = oneshot::channel();
            let (id, ops) = ((key, SessionId(second), 1), [Op::cancel(ClientOrderId(1))].into());
            let request = LocalInput::Request { id, ops, body: Vec::new(), answer };
            local.take(Duration::from_secs(second), request);
            answered
        });
        for (second, expected) in (0..).zip([[Empty, Empty], [Closed, Empty], [Closed, Closed]]) {
            local.write_dirty();
            local.give_up_late_requests(TIMEOUT + Duration::from_secs(second));
            assert_eq!(answers.each_mut().map(|it| it.try_recv().unwrap_err()), expected);
        }
        assert!(local.shard.is_empty() && local.deadlines.is_empty());
    }
}
