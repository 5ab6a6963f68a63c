//! Real sockets with a codec that does as it is told.

use super::client::{PING_EVERY, SILENCE_MAX, STALL_MAX};
use super::*;
use crate::{Codec, Ending, Phase, inbox::Input, locals::LocalInput};
use kestrel_types::{KeyInfo, Role, SessionId};
use mio::{Events, Poll};
use parking_lot::Mutex;
use std::io::{IoSlice, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::task::Waker;

const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Default)]
struct State {
    name: char,
    /// When each of its answers was asked for. A turn gives one.
    answers: VecDeque<Instant>,
    unwritten: usize,
    read: usize,
    heard_as_of: Vec<Instant>,
    is_paused: bool,
    /// Where it sends a request for whatever it reads.
    trades_at: Option<Arc<Inbox>>,
    pings: usize,
    ended: Option<Ending>,
    wakers: Vec<Waker>,
}

type Shared = Arc<Mutex<State>>;

struct Puppet {
    state: Shared,
    log: Arc<Mutex<String>>,
}

impl Codec for Puppet {
    fn phase(&self) -> Phase {
        match &*self.state.lock() {
            State { ended: Some(_), .. } => Phase::Ending,
            State { is_paused: true, .. } => Phase::Paused,
            _ => Phase::Reading,
        }
    }

    fn hear(&mut self, as_of: Instant) {
        self.state.lock().heard_as_of.push(as_of);
    }

    fn receive(&mut self, input: &mut dyn Read, _: Instant) -> bool {
        let mut buffer = [0; 4_096];
        while let Ok(count) = input.read(&mut buffer) {
            self.state.lock().read += count;
        }
        self.state.lock().trades_at.iter().for_each(|inbox| inbox.send(request()));
        false
    }

    fn waiting_since(&self) -> Option<Instant> {
        self.state.lock().answers.front().copied()
    }

    fn advance(&mut self) -> bool {
        let state = &mut *self.state.lock();
        self.log.lock().extend(state.answers.pop_front().map(|_| state.name));
        !state.answers.is_empty()
    }

    fn output<'a>(&'a mut self, pieces: &mut [IoSlice<'a>]) -> usize {
        let count = self.state.lock().unwritten.min(4_096);
        pieces[0] = IoSlice::new(&[0; 4_096][..count]);
        count.min(1)
    }

    fn wrote(&mut self, count: usize) {
        self.state.lock().unwritten -= count;
    }

    fn unblocked(&mut self, _: Duration) {}

    fn ping(&mut self) {
        self.state.lock().pings += 1;
    }

    fn end(&mut self, why: Ending) {
        self.state.lock().ended = Some(why);
    }
}

fn request() -> Input {
    let (account, id, session_floor, last_update) = Default::default();
    let key = KeyInfo { account, id, role: Role::Trader, session_floor, last_update };
    let (id, (answer, _)) = ((key, SessionId(1), 1), tokio::sync::oneshot::channel());
    Input::Local(LocalInput::Request { id, ops: [].into(), body: Vec::new(), answer })
}

struct Rig {
    coded: Coded,
    poll: Poll,
    log: Arc<Mutex<String>>,
}

impl Rig {
    fn new() -> Self {
        let poll = Poll::new().unwrap();
        let inbox = Inbox::new(mio::Waker::new(poll.registry(), Token(0)).unwrap());
        Self { coded: Coded::new(inbox.into()), poll, log: Arc::default() }
    }

    fn connect(&mut self, name: char) -> (TcpStream, Shared) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (tcp, _) = listener.accept().unwrap();
        tcp.set_nonblocking(true).unwrap();
        let state = Shared::new(State { name, ..State::default() }.into());
        let (own, log) = (state.clone(), self.log.clone());
        let codec = Box::new(move |Wakers { work, output, market_data }| {
            own.lock().wakers = vec![work, output, market_data];
            Box::new(Puppet { state: own, log }) as Box<dyn Codec>
        });
        self.coded.adopt(Arrival { tcp, tls: None, codec }, self.poll.registry()).unwrap();
        self.round();
        (client, state)
    }

    fn round(&mut self) {
        let mut events = Events::with_capacity(16);
        self.poll.poll(&mut events, Some(Duration::from_millis(1))).unwrap();
        events.iter().filter(|it| is_coded(it.token())).for_each(|it| self.coded.note(it));
        let now = Instant::now();
        (0..self.coded.readable.len()).for_each(|_| self.coded.read_next(now));
        self.coded.read_flood(now);
        self.coded.answer_bells(0);
        for _ in 0..self.coded.due.len() {
            self.coded.serve_first(now + PATIENCE);
        }
    }

    fn run_until(&mut self, is_done: impl Fn(&Coded) -> bool) {
        let deadline = Instant::now() + PATIENCE;
        while !is_done(&self.coded) {
            assert!(Instant::now() < deadline);
            self.round();
        }
    }
}

#[test]
fn the_oldest_request_is_answered_first_whoever_sent_it() {
    let (mut rig, start) = (Rig::new(), Instant::now() - Duration::from_secs(1));
    let makers = [('c', &[70][..]), ('A', &[0, 30, 60, 90]), ('b', &[40])];
    let sockets = makers.map(|(name, _)| rig.connect(name));
    for ((_, state), (_, times)) in sockets.iter().zip(makers) {
        let state = &mut *state.lock();
        state.answers.extend(times.iter().map(|ms| start + Duration::from_millis(*ms)));
        state.wakers[0].wake_by_ref();
    }
    assert!(!rig.coded.serve(PATIENCE));
    assert_eq!(*rig.log.lock(), "AAbAcA");
}

#[test]
fn market_data_is_written_only_when_the_loop_has_time_for_it() {
    let mut rig = Rig::new();
    let (_client, state) = rig.connect('a');
    state.lock().unwritten = 10;
    state.lock().wakers[2].wake_by_ref();
    rig.coded.serve(PATIENCE);
    assert_eq!(state.lock().unwritten, 10);
    assert!(!rig.coded.write_market_data(1));
    assert_eq!(state.lock().unwritten, 0);
}

#[test]
fn a_flood_gets_bounded_turns_and_none_while_its_codec_waits() {
    let mut rig = Rig::new();
    let (mut client, state) = rig.connect('a');
    state.lock().is_paused = true;
    let flood = std::thread::spawn(move || client.write_all(&vec![0; 4 << 20]).map(|()| client));
    (0..50).for_each(|_| rig.round());
    assert_eq!((state.lock().read, rig.coded.has_input()), (0, false));

    state.lock().is_paused = false;
    state.lock().wakers[0].wake_by_ref();
    let last = std::cell::Cell::new(0);
    rig.run_until(|_| {
        let read = state.lock().read;
        assert!(read - last.replace(read) <= 2 * (64 << 10), "a round here has two turns");
        read == 4 << 20
    });
    flood.join().unwrap().unwrap();
}

#[test]
fn only_turns_with_a_request_count_towards_slowing_the_books() {
    for trades in [false, true] {
        let mut rig = Rig::new();
        let (mut client, state) = rig.connect('a');
        state.lock().trades_at = trades.then(|| rig.coded.inbox.clone());
        state.lock().answers.extend(vec![Instant::now(); if trades { 1 << 20 } else { 0 }]);
        rig.coded.chatter = Duration::ZERO;
        client.write_all(&[0; 1_000]).unwrap();
        rig.run_until(|_| state.lock().read == 1_000);
        assert_eq!(rig.coded.chatter.is_zero(), trades);
    }
}

#[test]
fn a_client_that_stops_reading_is_ended_and_then_dropped_and_its_neighbour_is_not() {
    let mut rig = Rig::new();
    let [(_stalled, state), (_sound, neighbour)] = ['a', 'b'].map(|name| rig.connect(name));
    state.lock().unwritten = 1 << 30;
    state.lock().wakers[1].wake_by_ref();
    let soon = || Instant::now() + STALL_MAX;
    rig.run_until(|coded| coded.clients.values().any(|it| it.next_deadline() <= soon()));
    rig.coded.sweep(soon());
    assert_eq!([state.lock().ended, neighbour.lock().ended], [Some(Ending::Behind), None]);
    rig.coded.sweep(soon() + SWEEP_EVERY);
    assert_eq!(rig.coded.clients.len(), 1);
}

#[test]
fn a_silent_client_is_pinged_and_then_closed_after_its_last_words() {
    let mut rig = Rig::new();
    let (mut client, state) = rig.connect('a');
    rig.coded.sweep(Instant::now() + PING_EVERY);
    assert_eq!(state.lock().pings, 1);
    state.lock().unwritten = 10;
    rig.coded.sweep(Instant::now() + SILENCE_MAX);
    assert_eq!(state.lock().ended, Some(Ending::Closed));
    assert_eq!(client.read_to_end(&mut Vec::new()).unwrap(), 10);
    drop(client);
    rig.run_until(Coded::is_empty);
}

#[test]
fn input_that_has_waited_proves_life_only_as_of_when_it_began_to() {
    let mut rig = Rig::new();
    let (mut client, state) = rig.connect('a');
    let mut send = |rig: &mut Rig| {
        client.write_all(b"x").unwrap();
        let before = Instant::now();
        (0..20).for_each(|_| rig.round());
        before
    };
    state.lock().is_paused = true;
    send(&mut rig);
    let second = send(&mut rig);
    state.lock().is_paused = false;
    state.lock().wakers[0].wake_by_ref();
    while state.lock().read < 2 {
        rig.round();
    }
    assert!(state.lock().heard_as_of.last() < Some(&second));
    let third = send(&mut rig);
    while state.lock().read < 3 {
        rig.round();
    }
    assert!(state.lock().heard_as_of.last() >= Some(&third));
}
