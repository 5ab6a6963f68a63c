//! Cancel on disconnect for a socket.
//!
//! A wallet's action takes a lease for the session of its nonce. Further requests of that session
//! renew it whenever the client's [`Pulse`] shows that it is alive, and end it when the socket closes.

use super::{frames, outbox::Outbox};
use crate::exchange::{Cover, Leased, Line, Turn};
use kestrel_client::{Ack, ClientError, Doubt, Refusal};
use kestrel_gateway::{Handle, Pulse};
use kestrel_types::*;
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

/// The client is pinged so many times within a lease's time.
const PINGS: u32 = 4;
/// Well within the head start that cancels get after an outage.
const RETRY_GAP: Duration = Duration::from_millis(50);
/// No lease outlasts this by itself.
const RETRY_MAX: Duration = Duration::from_secs(60);
/// An account has no more leases.
const DOUBTED_MAX: usize = 64;
const LOST: &str =
    "This socket's cancel on disconnect has ended. Connect again, and sign a new one.";

type Submitted = Result<Ack, ClientError>;

/// Whether the session takes no more requests.
fn is_over(submitted: &Submitted) -> bool {
    match submitted {
        Ok(ack) => matches!(
            ack.update.events[..],
            [Event::Rejected { reason, .. }, ..] if reason != Reject::RateLimit
        ),
        Err(error) => matches!(
            error,
            ClientError::Refused(Refusal::Superseded) | ClientError::InDoubt(Doubt::TooOld)
        ),
    }
}

/// One socket's.
pub struct Leases {
    handle: Handle,
    outbox: Outbox,
    pub cover: Cover,
    pub renewer: Renewer,
    /// One for each account at most, with the task that pings the client for it.
    held: Vec<(Session, AbortOnDropHandle<()>)>,
    /// Those that the venue may have taken, or has found expired. They are not renewed. If none is held, orders
    /// are sent under them, so that none outlives the maker's move to another socket.
    doubted: Vec<Session>,
}

impl Leases {
    pub fn new(handle: Handle, outbox: Outbox, cover: Cover) -> Self {
        let renewer = Renewer::new(outbox.clone());
        Self { handle, outbox, cover, renewer, held: Vec::new(), doubted: Vec::new() }
    }

    /// The last action that asked for a lease was accepted. It replaces all others of its account.
    pub fn accepted(&mut self, block: BlockHead, line: &mut Line) {
        let Some(leased) = self.cover.take_asked() else { return };
        leased.confirm(self.handle.time_of_requests_in(block));
        self.renewer.set([]);
        let is_alike = |it: &Session| it.leased.key.account == leased.key.account;
        let held = self.held.extract_if(.., |it| is_alike(&it.0)).map(|it| it.0);
        let mut new = Session::new(&self.handle, &leased);
        for old in held.chain(self.doubted.extract_if(.., |it| is_alike(it))) {
            match Arc::ptr_eq(&old.leased, &leased) {
                true => new = Some(old),
                false => old.give_up(line.join()),
            }
        }
        self.held.extend(new.map(|session| {
            let (gap, outbox) = (session.within() / PINGS, self.outbox.clone());
            let pings = tokio::spawn(async move {
                loop {
                    sleep(gap).await;
                    outbox.ping();
                }
            });
            (session, AbortOnDropHandle::new(pings))
        }));
        self.renewer.set(self.held.iter().map(|it| it.0.clone()));
        self.update_cover();
    }

    /// The last action that asked for a lease may have run, or has expired.
    pub fn doubted(&mut self, line: &mut Line) {
        let asked = self.cover.take_asked();
        let new = asked.filter(|new| !self.all().any(|it| Arc::ptr_eq(&it.leased, new)));
        self.doubted.extend(new.and_then(|it| Session::new(&self.handle, &it)));
        if self.doubted.len() > DOUBTED_MAX {
            self.doubted.remove(0).give_up(line.join());
        }
        self.update_cover();
    }

    fn all(&self) -> impl Iterator<Item = &Session> {
        self.held.iter().map(|it| &it.0).chain(&self.doubted)
    }

    fn update_cover(&self) {
        self.cover.set(self.all().map(|it| it.leased.clone()).collect());
    }

    /// Whether one has run out or is about to, while the client is alive.
    pub fn needs_reviving(&self) -> bool {
        self.held.iter().any(|it| it.0.needs_reviving(&self.renewer))
    }

    /// Renews those, so that the next orders do not expire with them.
    pub async fn revive(&mut self) {
        for (session, _) in self.held.iter_mut().filter(|it| it.0.needs_reviving(&self.renewer)) {
            self.renewer.renew(session).await;
            session.revived_at = Some(Instant::now());
        }
    }

    /// Has the quotes pulled.
    pub fn disconnect(&mut self, line: &mut Line) {
        self.renewer.set([]);
        self.doubted(line);
        for session in self.doubted.drain(..).chain(self.held.drain(..).map(|it| it.0)) {
            session.disconnect(line.join());
        }
    }

    /// Leaves them to run out, unless the client signs new ones at another gateway first.
    pub fn abandon(&mut self) {
        self.renewer.set([]);
        self.held.clear();
        self.doubted.clear();
    }
}

/// Renews those that are held. The socket's loop has it too, since posts may be waiting when a pong comes.
#[derive(Clone)]
pub struct Renewer(Arc<Mutex<Renewed>>);

struct Renewed {
    outbox: Outbox,
    pulse: Pulse,
    sessions: Vec<Session>,
}

impl Renewer {
    fn new(outbox: Outbox) -> Self {
        let pulse = Pulse::new(std::time::Instant::now());
        Self(Arc::new(Mutex::new(Renewed { outbox, pulse, sessions: Vec::new() })))
    }

    fn set(&self, sessions: impl IntoIterator<Item = Session>) {
        self.0.lock().sessions = sessions.into_iter().collect();
    }

    pub fn has_any(&self) -> bool {
        !self.0.lock().sessions.is_empty()
    }

    /// Takes a sign of life. One that says nothing new renews nothing.
    pub fn hear(&self, sign: impl FnOnce(&mut Pulse)) {
        let Renewed { outbox, pulse, sessions } = &mut *self.0.lock();
        let before = *pulse;
        sign(pulse);
        for it in sessions.iter_mut().filter(|it| *pulse != before && it.is_alive(*pulse)) {
            if it.renewed_at.elapsed() >= it.within() / (2 * PINGS) {
                tokio::spawn(it.renew(outbox.clone()));
            }
        }
    }

    /// The lock keeps a session's renewals in the order of their numbers.
    fn renew(&self, session: &mut Session) -> impl Future<Output = ()> + use<> {
        let renewed = self.0.lock();
        session.renew(renewed.outbox.clone())
    }
}

/// The session of one lease.
#[derive(Clone)]
struct Session {
    handle: Handle,
    leased: Arc<Leased>,
    lease: Lease,
    last_seq: Arc<Mutex<u64>>,
    renewed_at: Instant,
    revived_at: Option<Instant>,
}

impl Session {
    fn new(handle: &Handle, leased: &Arc<Leased>) -> Option<Self> {
        let (handle, lease, leased) = (handle.clone(), leased.lease.clone()?, leased.clone());
        let last_seq = Arc::new(Mutex::new(1));
        Some(Self { handle, leased, lease, last_seq, renewed_at: Instant::now(), revived_at: None })
    }

    fn within(&self) -> Duration {
        Duration::from_millis(self.lease.within.0)
    }

    fn is_alive(&self, pulse: Pulse) -> bool {
        pulse.silence(std::time::Instant::now()) < self.within()
    }

    fn needs_reviving(&self, renewer: &Renewer) -> bool {
        let next_close = self.handle.head().unwrap_or_default().time + Millis(BLOCK_MS);
        // The socket's later posts wait meanwhile, and its cancels with them.
        let may_wait = self.revived_at.is_none_or(|at| at.elapsed() >= self.within());
        may_wait && self.leased.until() <= Some(next_close) && self.is_alive(renewer.0.lock().pulse)
    }

    fn renewal(&self) -> Op {
        Op::CancelOnDisconnect(Some(self.lease.clone().into()))
    }

    /// The session's next request.
    fn request(&self, expires: Option<Millis>, ops: &[Op]) -> Request {
        let mut last = self.last_seq.lock();
        *last = Lease::first_seq_after(self.leased.last_order()).max(*last + 1);
        let Leased { key, session, .. } = *self.leased;
        Request { handle: self.handle.clone(), key, session, seq: *last, expires, ops: ops.into() }
    }

    /// It goes ahead of the socket's actions that have yet to be sent.
    fn renew(&mut self, outbox: Outbox) -> impl Future<Output = ()> + use<> {
        self.renewed_at = Instant::now();
        let (this, sent) = (self.clone(), self.request(None, &[self.renewal()]).send());
        async move {
            let submitted = sent.await;
            if is_over(&submitted) {
                outbox.push(frames::error(&LOST).into());
                outbox.close();
            } else if let Ok(ack) = submitted
                && ack.update.events.first() == Some(&Event::Done)
            {
                this.leased.confirm(this.handle.time_of_requests_in(ack.head));
            }
        }
    }

    /// Ends it, and leaves the quotes.
    fn give_up(self, turn: Turn) {
        insist(turn, move || (None, self.request(None, &[Op::CancelOnDisconnect(None)])));
    }

    /// After an outage, a request that begins with the end passes all orders, the socket's own too.
    /// So the lease is taken again, and ended once more behind them. That first request expires with the
    /// lease, since any quotes there after it has run out are another's.
    fn disconnect(self, turn: Turn) {
        insist(turn, move || {
            let (session, so_far) = (self.leased.session, *self.last_seq.lock());
            let end = |seq| Op::Disconnect { session, seq };
            let Some(until) = self.leased.until() else {
                return (None, self.request(None, &[end(u64::MAX)]));
            };
            let ahead = self.request(Some(Millis(until.0 - 1)), &[end(so_far), self.renewal()]);
            let nothing = Op::cancel(ClientOrderId::TO_BE_NUMBERED);
            (Some(ahead), self.request(None, &[nothing, end(u64::MAX)]))
        });
    }
}

struct Request {
    handle: Handle,
    key: KeyInfo,
    session: SessionId,
    seq: u64,
    expires: Option<Millis>,
    ops: Arc<[Op]>,
}

impl Request {
    fn send(&self) -> impl Future<Output = Submitted> + use<> {
        self.handle.submit(self.key, self.session, self.seq, self.expires, self.ops.clone())
    }
}

/// Sends a request after the socket's actions and any that goes ahead of it, until it has run.
fn insist(turn: Turn, make: impl FnOnce() -> (Option<Request>, Request) + Send + 'static) {
    let send = |(ahead, own): &(Option<Request>, Request)| {
        let (ahead, own) = (ahead.as_ref().map(Request::send), own.send());
        async move {
            let submitted = own.await;
            drop(ahead);
            submitted
        }
    };
    tokio::spawn(async move {
        let first = || {
            let requests = make();
            (send(&requests), requests)
        };
        let (sent, requests) = turn.take(first).await;
        let (start, mut submitted) = (Instant::now(), sent.await);
        while submitted.is_err() && !is_over(&submitted) && start.elapsed() < RETRY_MAX {
            sleep(RETRY_GAP).await;
            submitted = send(&requests).await;
        }
    });
}
