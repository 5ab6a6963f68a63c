//! Keeps a [`Session`] connected to some gateway that serves.
//!
//! It moves on when the connection fails, the gateway says that it has no leader, or the cluster file
//! no longer vouches for it. It leaves a silent gateway as soon as another greets it. It goes back
//! to its first gateway when that serves again.

use crate::connection::{Connection, Failure};
use crate::gateways::{Dial, Gateways, Greeted, SILENT};
use crate::{Itinerary, Notice, Pulse, Scout, Session, SessionError, new_session_id};
use futures_util::{StreamExt, stream::FuturesUnordered};
use kestrel_types::{KeyInfo, Role, SessionId, client_wire::*};
use std::{collections::VecDeque, io, time::Duration};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, sleep_until, timeout};

/// A quarter of a second's ids, so that clients which go above one floor do not draw the same.
const FLOOR_SPREAD: u64 = 1 << 28;
const RETIRED_MAX: usize = 16;

pub(crate) struct Link<T> {
    pub session: Session<T>,
    /// What has arrived and is not yet handled.
    pub notices: VecDeque<Notice<T>>,
    /// Why the last connection ended.
    pub last_failure: String,
    /// When the last one was made.
    pub connected_at: Instant,
    gateways: Gateways,
    itinerary: Itinerary,
    connection: Option<Connection>,
    dials: FuturesUnordered<Dial>,
    pulse: Pulse,
    /// Set while a move would lose the answer to a control, or end a lease that is being taken.
    pub must_stay: bool,
    /// The time between renewals of the session's lease, which the end of a connection would end.
    renews_every: Option<Duration>,
    /// Connections that were given up. They are not used, but closing one before the session's
    /// lease is renewed elsewhere would end that.
    retired: VecDeque<Connection>,
    /// Whether a gateway has said, since the last logon, that it has no leader.
    leaderless: bool,
}

impl<T> Link<T> {
    pub fn new(gateways: Gateways, session: Session<T>) -> Self {
        let count = gateways.sites().gateway_count();
        let home = session.account().map(|it| kestrel_types::home_of(it, count));
        let home = home.unwrap_or_else(|| rand::random_range(0..count));
        Self {
            session,
            notices: VecDeque::new(),
            last_failure: "no gateway has answered".into(),
            connected_at: Instant::now(),
            gateways,
            itinerary: Itinerary::new(home, now()),
            connection: None,
            dials: FuturesUnordered::new(),
            pulse: Pulse::default(),
            must_stay: false,
            renews_every: None,
            retired: VecDeque::new(),
            leaderless: false,
        }
    }

    /// Whether every gateway was just tried in vain, and one said that there is no majority.
    pub fn lacks_majority(&self) -> bool {
        self.leaderless && self.itinerary.has_tried_all(&self.gateways.sites())
    }

    /// Makes one step of progress. It may be cancelled. An error is final.
    pub async fn step(&mut self) -> Result<(), SessionError> {
        let was_ready = self.session.is_ready();
        let result = self.advance().await;
        if self.session.is_ready() && !was_ready {
            // All oracles have one account, and a gateway that hangs must not silence them all.
            for notice in &self.notices {
                if let Notice::Ready(Some(KeyInfo { role: Role::Oracle, id, .. })) = notice {
                    self.itinerary.set_home(id.0 as usize);
                }
            }
            self.itinerary.arrive(&self.gateways.sites(), now());
            self.dials.clear();
            self.leaderless = false;
        }
        let Err(failure) = result else { return Ok(()) };
        self.note_failure(&failure);
        if was_ready {
            self.retire_connection();
        }
        self.reconnect(matches!(failure, Failure::Session(SessionError::Bye(Goodbye::Stopping))));
        match failure {
            Failure::Io(_) => Ok(()),
            Failure::Session(SessionError::Bye(why)) if why.is_transient() => {
                self.leaderless |= why == Goodbye::NoMajority;
                Ok(())
            }
            Failure::Session(error) => Err(error),
        }
    }

    /// Waits for the connection, a dial or a timer. An error ends the connection.
    async fn advance(&mut self) -> Result<(), Failure> {
        if let Some(connection) = &self.connection
            && self.gateways.take_change()
        {
            self.gateways.check(&connection.reached)?;
        }
        let wake_at = self.keep_time(now());
        let Self { connection, session, notices, pulse, .. } = self;
        let exchange = async { Some(connection.as_mut()?.exchange(session, notices, pulse).await) };
        tokio::select! {
            // A gateway that speaks again keeps its client.
            biased;
            Some(home_serves) = exchange => {
                if home_serves? && !self.must_stay {
                    self.itinerary.go_home(now());
                    self.retire_connection();
                    self.dial_again();
                }
            }
            Some((gateway, result)) = self.dials.next(), if self.itinerary.is_seeking() => {
                self.dialled(gateway, result)?;
            }
            Some(()) = async { sleep_until(wake_at?.into()).await; Some(()) } => {}
        }
        Ok(())
    }

    /// Starts the dials and the scout that are due, and says when to look again.
    fn keep_time(&mut self, now: std::time::Instant) -> Option<std::time::Instant> {
        let silent_at = self.pulse.silent_at().filter(|_| !self.must_stay);
        if self.session.is_ready() && silent_at.is_some_and(|at| at <= now) {
            self.itinerary.look_around(now);
        } else if self.session.is_ready() && self.itinerary.is_seeking() {
            self.itinerary.stay();
            self.dials.clear();
        }
        if self.itinerary.is_seeking()
            && let Some(gateway) = self.itinerary.next_dial(&self.gateways.sites(), now)
        {
            self.dials.push(self.gateways.dial(gateway));
        }
        if let Some(connection) = &mut self.connection
            && self.itinerary.scout_at().is_some_and(|at| at <= now)
        {
            self.itinerary.scouted(now);
            let home = self.itinerary.home();
            // Nothing is renewed on the way home, so the way must be known to be short.
            let (scout, patience) = match self.renews_every {
                Some(gap) => (Scout::for_lease(&self.session, gap), gap.min(Scout::PATIENCE)),
                None => (Scout::new(&self.session), Scout::PATIENCE),
            };
            connection.scout = Some(Box::pin(serves(self.gateways.dial(home), scout, patience)));
        }
        let silent_at = silent_at.filter(|at| *at > now);
        [silent_at, self.itinerary.dial_at(), self.itinerary.scout_at()].into_iter().flatten().min()
    }

    fn dialled(&mut self, gateway: usize, result: io::Result<Greeted>) -> Result<(), SessionError> {
        if result.is_ok() {
            self.note_failure(&SILENT);
            self.retire_connection();
        }
        // Only the gateway that asked for an older version is offered it, and only once.
        if self.connection.is_none() && (result.is_err() || gateway != self.itinerary.current()) {
            self.session.disconnected();
        }
        match result {
            Ok(Greeted { socket, reached, first_bytes, took }) => {
                self.itinerary.greeted(gateway, now());
                self.pulse.greeted(took, now());
                self.connection = Some(Connection::new(socket, reached));
                self.connected_at = Instant::now();
                self.session.receive(&first_bytes, |notice| self.notices.push_back(notice))
            }
            Err(error) => {
                self.itinerary.missed(gateway, now());
                // That another gateway is down would hide the real cause.
                if !self.leaderless {
                    self.last_failure = error.to_string();
                }
                Ok(())
            }
        }
    }

    fn note_failure(&mut self, why: &dyn std::fmt::Display) {
        if let Some(connection) = &self.connection {
            self.last_failure = format!("{}: {why}", connection.reached.gateway.address);
        }
    }

    /// Tries another gateway, if there is one, although this one says that it serves.
    pub fn leave(&mut self) {
        if self.session.is_ready() && !self.must_stay && self.gateways.sites().gateway_count() > 1 {
            self.retire_connection();
            self.reconnect(false);
        }
    }

    /// Notes that the session has taken a lease, or given it up.
    pub fn set_lease(&mut self, renews_every: Option<Duration>) {
        let before = std::mem::replace(&mut self.renews_every, renews_every);
        if let Some(connection) = &mut self.connection
            && before != renews_every
        {
            connection.scout = None;
        }
    }

    fn retire_connection(&mut self) {
        if let Some(connection) = self.connection.take().filter(|_| self.renews_every.is_some()) {
            self.retired.push_front(connection);
            self.retired.truncate(RETIRED_MAX);
        }
    }

    /// Closes the connections that were kept only for the session's lease.
    pub fn close_retired(&mut self) {
        self.retired.clear();
    }

    /// Reconnects under a new session id, above `floor` even if this machine's clock is behind.
    pub fn renew_above(&mut self, floor: SessionId) {
        let above = SessionId(floor.0.saturating_add(rand::random_range(1..FLOOR_SPREAD)));
        self.session.renew(new_session_id().max(above));
        self.dial_again();
    }

    /// Drops the connection, and tries the next gateway.
    fn reconnect(&mut self, is_stopping: bool) {
        self.connection = None;
        self.session.disconnected();
        self.itinerary.move_on(is_stopping, now());
    }

    /// Drops the connection, and tries the same gateway.
    fn dial_again(&mut self) {
        self.connection = None;
        self.session.disconnected();
        self.dials.clear();
        self.itinerary.dial_again(now());
    }
}

fn now() -> std::time::Instant {
    Instant::now().into_std()
}

async fn serves(dial: Dial, mut scout: Scout, patience: Duration) -> bool {
    let ask = async {
        let (mut socket, mut bytes) = dial.await.1.ok().map(|it| (it.socket, it.first_bytes))?;
        loop {
            if let Some(verdict) = scout.receive(&std::mem::take(&mut bytes)) {
                return Some(verdict);
            }
            socket.write_all(scout.session.output()).await.ok()?;
            socket.flush().await.ok()?;
            scout.session.wrote(scout.session.output().len());
            socket.read_buf(&mut bytes).await.ok().filter(|count| *count > 0)?;
        }
    };
    timeout(patience, ask).await == Ok(Some(true))
}
