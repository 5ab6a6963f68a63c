//! The way to a poll loop from any thread, its own included.

use crate::codec::{Arrival, CodedId, Ring};
use crate::locals::LocalInput;
use kestrel_gateway_core::ToShard;
use kestrel_types::Chunk;
use parking_lot::Mutex;
use std::sync::OnceLock;
use std::{net::TcpStream, thread::Thread};
use tokio::sync::oneshot;

pub(crate) enum Input {
    Uplink(ToShard),
    Client(TcpStream),
    Coded(Box<Arrival>),
    Local(LocalInput),
    Leave(oneshot::Sender<()>),
}

pub(crate) struct Inbox {
    mail: Mutex<Mail>,
    waker: mio::Waker,
    pub thread: OnceLock<Thread>,
}

#[derive(Default)]
struct Mail {
    inputs: Vec<Input>,
    rung: Vec<(CodedId, Ring)>,
    /// How many of all inputs so far were requests from within the process.
    requests: u64,
    /// Only then does mail cost its sender a system call.
    is_asleep: bool,
}

impl Inbox {
    pub fn new(waker: mio::Waker) -> Self {
        Self { mail: Mutex::default(), waker, thread: OnceLock::new() }
    }

    pub fn post(&self, message: ToShard) {
        let is_close = matches!(message, ToShard::Chunk(Chunk { close: Some(_), .. }));
        self.send(Input::Uplink(message));
        if is_close && let Some(thread) = self.thread.get() {
            thread.unpark();
        }
    }

    /// Sends the shard's clients to other gateways. The result ends once all have gone.
    pub fn leave(&self) -> oneshot::Receiver<()> {
        let (left, has_left) = oneshot::channel();
        self.send(Input::Leave(left));
        has_left
    }

    pub fn send(&self, input: Input) {
        self.add(|mail| {
            mail.requests += u64::from(matches!(
                input,
                Input::Local(LocalInput::Request { .. } | LocalInput::Frames(..))
            ));
            mail.inputs.push(input);
        });
    }

    pub fn requests(&self) -> u64 {
        self.mail.lock().requests
    }

    pub fn ring(&self, socket: CodedId, ring: Ring) {
        self.add(|mail| mail.rung.push((socket, ring)));
    }

    fn add(&self, add: impl FnOnce(&mut Mail)) {
        let mut mail = self.mail.lock();
        add(&mut mail);
        if std::mem::take(&mut mail.is_asleep) {
            drop(mail);
            self.waker.wake().expect("a shard's poll is open");
        }
    }

    /// Says whether the loop may wait in its poll, which the next mail then ends.
    pub fn fall_asleep(&self) -> bool {
        let mail = &mut *self.mail.lock();
        mail.is_asleep = mail.inputs.is_empty() && mail.rung.is_empty();
        mail.is_asleep
    }

    pub fn take_inputs(&self, into: &mut Vec<Input>) {
        let mail = &mut *self.mail.lock();
        mail.is_asleep = false;
        into.append(&mut mail.inputs);
    }

    /// Takes the rings, but for the newest so many.
    pub fn take_rung(&self, left: usize, into: &mut Vec<(CodedId, Ring)>) {
        let rung = &mut self.mail.lock().rung;
        into.extend(rung.drain(..rung.len().saturating_sub(left)));
    }
}
