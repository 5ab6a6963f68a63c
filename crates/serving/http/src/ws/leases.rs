//! Cancel on disconnect for a socket.
//!
//! A wallet's action takes a lease for the session of its nonce. Further requests of that session
//! renew it whenever the client shows that it is alive, and end it when the socket closes.

use super::{frames, outbox::Outbox};
use crate::exchange::{Cover, Leased, Line, Turn};
use kestrel_client::{Ack, ClientError, Doubt, Refusal};
use kestrel_gateway::Handle;
use kestrel_types::*;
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
    /// One for each account at most, with the task that pings the client for it.
    held: Vec<(Session, AbortOnDropHandle<()>)>,
    /// Those that the venue may have taken. They are not renewed, but would stand in for the others.
    doubted: Vec<Session>,
}

impl Leases {
    pub fn new(handle: Handle, outbox: Outbox) -> Self {
        Self { handle, outbox, cover: Cover::default(), held: Vec::new(), doubted: Vec::new() }
    }

    /// The last action that asked for a lease was accepted. It replaces all others of its account.
    pub fn accepted(&mut self, block: BlockHead, line: &mut Line) {
        let Some(leased) = self.cover.take_asked() else { return };
        leased.confirm(self.handle.time_of_requests_in(block));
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
        self.update_cover();
    }

    /// The last action that asked for a lease may have run.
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

    /// The client has been heard.
    pub fn renew_if_due(&mut self, line: &mut Line) {
        for (session, _) in &mut self.held {
            if session.renewed_at.elapsed() >= session.within() / (2 * PINGS) {
                tokio::spawn(session.renew(line.join(), self.outbox.clone()));
            }
        }
    }

    /// Renews those that have run out or are about to, so that the next orders do not expire with them.
    pub async fn revive(&mut self, line: &mut Line) {
        if self.held.is_empty() {
            return;
        }
        let next_close = self.handle.head().unwrap_or_default().time + Millis(BLOCK_MS);
        for (session, _) in &mut self.held {
            // The socket's later posts wait meanwhile, and its cancels with them.
            let may_wait = session.revived_at.is_none_or(|at| at.elapsed() >= session.within());
            if may_wait && session.leased.until() <= Some(next_close) {
                session.renew(line.join(), self.outbox.clone()).await;
                session.revived_at = Some(Instant::now());
            }
        }
    }

    /// Has the quotes pulled.
    pub fn disconnect(&mut self, line: &mut Line) {
        self.doubted(line);
        for session in self.doubted.drain(..) {
            session.disconnect(line.join(), false);
        }
        for (session, _) in self.held.drain(..) {
            let may_have_quotes_under_way = session.renewed_at.elapsed() < session.within();
            session.disconnect(line.join(), may_have_quotes_under_way);
        }
    }

    /// Leaves them to run out, unless the client signs new ones at another gateway first.
    pub fn abandon(&mut self) {
        self.held.clear();
        self.doubted.clear();
    }
}

/// The session of one lease.
struct Session {
    handle: Handle,
    leased: Arc<Leased>,
    lease: Lease,
    last_seq: u64,
    renewed_at: Instant,
    revived_at: Option<Instant>,
}

impl Session {
    fn new(handle: &Handle, leased: &Arc<Leased>) -> Option<Self> {
        let (handle, lease, leased) = (handle.clone(), leased.lease.clone()?, leased.clone());
        Some(Self {
            handle,
            leased,
            lease,
            last_seq: 1,
            renewed_at: Instant::now(),
            revived_at: None,
        })
    }

    fn within(&self) -> Duration {
        Duration::from_millis(self.lease.within.0)
    }

    fn renewal(&self) -> Op {
        Op::CancelOnDisconnect(Some(self.lease.clone().into()))
    }

    /// The session's next request, which is sent by each call.
    fn request(&mut self, ops: Vec<Op>) -> Request {
        self.last_seq += 1;
        let (Leased { key, session, .. }, seq) = (&*self.leased, self.last_seq);
        Request { handle: self.handle.clone(), key: *key, session: *session, seq, ops: ops.into() }
    }

    fn renew(&mut self, turn: Turn, outbox: Outbox) -> impl Future<Output = ()> + use<> {
        self.renewed_at = Instant::now();
        let (request, leased) = (self.request(vec![self.renewal()]), self.leased.clone());
        async move {
            let submitted = turn.take(|| request.send()).await.await;
            if is_over(&submitted) {
                outbox.push(frames::error(&LOST).into());
                outbox.close();
            } else if let Ok(ack) = submitted
                && ack.update.events.first() == Some(&Event::Done)
            {
                leased.confirm(request.handle.time_of_requests_in(ack.head));
            }
        }
    }

    /// Ends it, and leaves the quotes.
    fn give_up(mut self, turn: Turn) {
        self.request(vec![Op::CancelOnDisconnect(None)]).insist(None, turn);
    }

    /// After an outage, a request that begins with the end passes all orders, the socket's own too.
    /// So if it may have some, the lease is taken again, and ended once more behind them. Otherwise
    /// it may have run out long ago, and any quotes there now are a successor's.
    fn disconnect(mut self, turn: Turn, may_have_quotes_under_way: bool) {
        let (session, so_far) = (self.leased.session, self.last_seq);
        let end = |seq| Op::Disconnect { session, seq };
        let renewal = may_have_quotes_under_way.then(|| self.renewal());
        let ahead = renewal.clone().map(|renewal| self.request(vec![end(so_far), renewal]));
        self.request(renewal.into_iter().chain([end(u64::MAX)]).collect()).insist(ahead, turn);
    }
}

struct Request {
    handle: Handle,
    key: KeyInfo,
    session: SessionId,
    seq: u64,
    ops: Arc<[Op]>,
}

impl Request {
    fn send(&self) -> impl Future<Output = Submitted> + use<> {
        self.handle.submit(self.key, self.session, self.seq, None, self.ops.clone())
    }

    /// Sends it after the socket's actions and the one that goes `ahead`, until it has run.
    fn insist(self, ahead: Option<Self>, turn: Turn) {
        tokio::spawn(async move {
            let send = || {
                let (ahead, own) = (ahead.as_ref().map(Self::send), self.send());
                async move {
                    let submitted = own.await;
                    drop(ahead);
                    submitted
                }
            };
            let (start, mut submitted) = (Instant::now(), turn.take(send).await.await);
            while submitted.is_err() && !is_over(&submitted) && start.elapsed() < RETRY_MAX {
                sleep(RETRY_GAP).await;
                submitted = send().await;
            }
        });
    }
}
