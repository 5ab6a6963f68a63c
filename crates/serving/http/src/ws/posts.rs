//! Requests that are posted over a socket. Each gets one answer with its id.

#![allow(clippy::disallowed_types, reason = "each semaphore is one socket's")]

use super::outbox::{Outbox, Queued, SMALL_BYTES};
use super::{frames, leases::Leases, leases::Renewer, messages::Post, running::Running};
use crate::error::{ApiError, Result, invalid};
use crate::exchange::{Admitted, LeaseOutcome, Line, Logon, OnSocket, Outcome};
use crate::signing::{Regular, Signed};
use crate::{Caller, info, json::object};
use axum::{body::Bytes, http::StatusCode};
use futures_util::FutureExt;
use kestrel_gateway::Handle;
use kestrel_types::Precedence;
use serde::Serialize;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::{sync::Arc, time::Duration, time::Instant};
use tokio::{sync::OwnedSemaphorePermit, sync::Semaphore, task::JoinSet};

/// Reads of one socket that run or wait to be sent, since their replies can be large.
const READS_MAX: usize = 16;
const BRIEF_WAIT: Duration = Duration::from_secs(1);
const ACTIONS_MAX: usize = 8_192;
/// ccxt drops its socket at a message of 10 MiB.
const MESSAGE_BYTES_MAX: usize = 8 << 20;
/// How often, and how far apart, a moment without actions is looked for.
const LULL_LOOKS: u32 = 200;
const LULL_GAP: Duration = Duration::from_millis(10);

/// What is left to do for a posted action that could not begin at once.
pub enum Delayed {
    Action(u64, Box<Signed>),
    Refusal(u64, ApiError),
}

/// What an action has done about a lease, or the status of its failure.
type Ran = std::result::Result<Option<LeaseOutcome>, StatusCode>;

/// What a socket's posts need for as long as they run.
struct Common {
    caller: Caller,
    outbox: Outbox,
    socket: OnSocket,
    /// Set once the gateway is stopping.
    is_draining: AtomicBool,
    /// Set once all posts then have their answers. The socket closes through no doing of its client's.
    is_drained: AtomicBool,
}

pub struct Posts {
    common: Arc<Common>,
    reads: Arc<Semaphore>,
    reading: JoinSet<()>,
    actions: Arc<Semaphore>,
    running: Running,
    regular: Arc<Regular>,
    line: Line,
    leases: Leases,
    /// When the loop has no more time to check signatures.
    pub busy_from: Instant,
    /// The message that is being taken came at this time or later, when its socket was last empty.
    pub came_from: Instant,
    /// When a read last had a brief wait for its place. A client that keeps many open never lets its socket run dry.
    paced_at: Instant,
}

impl Drop for Posts {
    fn drop(&mut self) {
        if self.common.is_drained.load(SeqCst) {
            self.leases.abandon();
        }
        self.leases.disconnect(&mut self.line);
    }
}

impl Posts {
    pub fn new(caller: Caller, handle: Handle, outbox: Outbox, running: Running) -> Self {
        let [reads, actions] = [READS_MAX, ACTIONS_MAX].map(|it| Arc::new(Semaphore::new(it)));
        let (reading, line, cover, is_draining, is_drained) = Default::default();
        let socket = OnSocket { handle, cover, logon: Logon::of(&caller) };
        let leases = Leases::new(socket.handle.clone(), outbox.clone(), socket.cover.clone());
        let room = caller.api.tables.nothing(caller.sender.party);
        let regular = Arc::new(Regular::new(room, caller.api.table_pace.clone()));
        let common = Arc::new(Common { caller, outbox, socket, is_draining, is_drained });
        let [busy_from, came_from] = [Instant::now(); 2];
        Self {
            common,
            reads,
            reading,
            actions,
            running,
            regular,
            line,
            leases,
            busy_from,
            came_from,
            paced_at: came_from,
        }
    }

    pub fn renewer(&self) -> Renewer {
        self.leases.renewer.clone()
    }

    /// Once the gateway stops, refuses all further posts, and closes the socket when the others have their answers.
    pub fn drain_at_stop(&self) -> impl Future<Output = ()> + use<> {
        let (common, reads, actions) =
            (self.common.clone(), self.reads.clone(), self.actions.clone());
        async move {
            common.socket.handle.stop_notice().given().await;
            common.is_draining.store(true, SeqCst);
            _ = reads.acquire_many(READS_MAX as u32).await;
            _ = actions.acquire_many(ACTIONS_MAX as u32).await;
            common.is_drained.store(true, SeqCst);
            common.outbox.close();
        }
    }

    /// Waits for one of some places. None if the gateway is stopping, and has refused the post.
    async fn place_among(&self, places: &Arc<Semaphore>, id: u64) -> Option<OwnedSemaphorePermit> {
        let is_draining = || self.common.is_draining.load(SeqCst);
        if !is_draining() {
            let place = places.clone().acquire_owned().await;
            if !is_draining() {
                return place.ok();
            }
        }
        let why = kestrel_client::ClientError::Ended(kestrel_client::Goodbye::Stopping.into());
        self.refuse(id, why.into()).await;
        None
    }

    async fn refuse(&self, id: u64, error: ApiError) {
        self.common.outbox.send_frames(refusal(id, &error)).await;
    }

    /// Waits a little for a moment at which no action is unanswered.
    pub fn lull(&self) -> impl Future<Output = ()> + use<> {
        let actions = self.actions.clone();
        async move {
            for _ in (0..LULL_LOOKS).take_while(|_| actions.available_permits() < ACTIONS_MAX) {
                tokio::time::sleep(LULL_GAP).await;
            }
        }
    }

    /// Waits until the socket has room for a post.
    pub async fn take(&mut self, id: u64, post: Result<Post>) {
        match post {
            Ok(Post::Info(request)) => self.read(id, request).await,
            Ok(Post::Action(signed)) => self.act(id, signed).await,
            Err(error) => self.refuse(id, error).await,
        }
    }

    async fn read(&mut self, id: u64, request: Box<info::Request>) {
        while self.reading.try_join_next().is_some() {}
        let waits_from = (self.reads.available_permits() == 0).then(Instant::now);
        let Some(place) = self.place_among(&self.reads, id).await else { return };
        if waits_from.is_some_and(|it| it.elapsed() < BRIEF_WAIT) {
            self.paced_at = Instant::now();
        }
        let common = self.common.clone();
        self.reading.spawn(async move {
            let Common { caller, outbox, .. } = &*common;
            let read = async {
                let info::Request { kind, info } = *request;
                let read = info::answer(caller, info).await?;
                let frames = {
                    let data = read.value.into_json()?;
                    let payload = object! {"type": kind, "data": &*data};
                    answer(id, "info", &payload.and("kestrelSince", read.since))
                };
                send_read(caller, outbox, frames).await
            };
            if let Err(error) = read.await {
                outbox.send_frames(refusal(id, &error)).await;
            }
            drop(place);
        });
    }

    /// Begins an action, or else gives what must be awaited before the socket's next message.
    pub fn act_at_once(&mut self, id: u64, signed: Box<Signed>) -> Option<Delayed> {
        let must_wait = self.common.is_draining.load(SeqCst)
            || signed.takes_lease()
            || self.leases.needs_reviving();
        let place = if must_wait { None } else { self.actions.clone().try_acquire_owned().ok() };
        let Some(place) = place else { return Some(Delayed::Action(id, signed)) };
        self.begin(id, signed, place).err().map(|error| Delayed::Refusal(id, error))
    }

    pub async fn finish(&mut self, delayed: Delayed) {
        match delayed {
            Delayed::Action(id, signed) => self.act(id, signed).await,
            Delayed::Refusal(id, error) => self.refuse(id, error).await,
        }
    }

    async fn act(&mut self, id: u64, signed: Box<Signed>) {
        let Some(place) = self.place_among(&self.actions, id).await else { return };
        if signed.class().precedence == Precedence::Usual {
            self.leases.revive().await;
        }
        let begun = match signed.takes_lease() {
            true => self.take_lease(id, signed, place).await,
            false => self.begin(id, signed, place),
        };
        if let Err(error) = begun {
            self.refuse(id, error).await;
        }
    }

    /// An action that has begun runs, even if the socket closes.
    fn begin(&mut self, id: u64, signed: Box<Signed>, place: OwnedSemaphorePermit) -> Result<()> {
        let now = Instant::now();
        let (weight, run) = self.admit(id, signed, place, now)?;
        self.running.act(now, run.map(move |_| weight));
        Ok(())
    }

    /// Gives its weight, and what runs it and answers it.
    fn admit(
        &mut self,
        id: u64,
        mut signed: Box<Signed>,
        place: OwnedSemaphorePermit,
        now: Instant,
    ) -> Result<(usize, impl Future<Output = Ran> + use<>)> {
        signed.regular = Some(self.regular.clone());
        let (common, has_time) = (self.common.clone(), now < self.busy_from);
        let backlog = now.saturating_duration_since(self.came_from.max(self.paced_at));
        let (action, room) =
            Admitted::on(&common.socket, &common.caller, signed, has_time, backlog)?;
        let (weight, turn) = (action.weight, self.line.join());
        let run = async move {
            let Common { caller, outbox, socket, .. } = &*common;
            let (frames, outcome) = match action.run(&caller.api, Some(socket), turn).await {
                Ok(Outcome { body, lease }) => (answer(id, "action", &body), Ok(lease)),
                Err(error) => (refusal(id, &error), Err(error.status())),
            };
            outbox.push(Queued::keeping(frames, (place, room)));
            outcome
        };
        Ok((weight, run))
    }

    /// Later posts wait, since they count on the lease.
    async fn take_lease(
        &mut self,
        id: u64,
        signed: Box<Signed>,
        place: OwnedSemaphorePermit,
    ) -> Result<()> {
        let (_, run) = self.admit(id, signed, place, Instant::now())?;
        match tokio::spawn(run).await {
            Ok(Ok(Some(LeaseOutcome::TakenIn(block)))) => {
                self.leases.accepted(block, &mut self.line)
            }
            Ok(Ok(Some(LeaseOutcome::Expired)) | Err(StatusCode::GATEWAY_TIMEOUT)) => {
                self.leases.doubted(&mut self.line)
            }
            _ => drop(self.leases.cover.take_asked()),
        }
        Ok(())
    }
}

/// Sends the result of a read. A large one takes room until it is written.
pub async fn send_read(caller: &Caller, outbox: &Outbox, frames: Bytes) -> Result<()> {
    let bytes = match frames.len() {
        ..=SMALL_BYTES => 0,
        bytes if bytes <= MESSAGE_BYTES_MAX => bytes,
        _ => {
            return invalid(format!(
                "An answer of over {MESSAGE_BYTES_MAX} bytes is only sent over HTTP."
            ));
        }
    };
    let room = caller.api.unread_bytes.take_many(caller.sender.party, bytes)?;
    outbox.keeping(room).send_frames(frames).await;
    Ok(())
}

fn answer(id: u64, kind: &str, payload: &impl Serialize) -> Bytes {
    let response = object! {"type": kind, "payload": payload};
    frames::message("post", &object! {"id": id, "response": response})
}

fn refusal(id: u64, error: &ApiError) -> Bytes {
    // ccxt takes a payload of plain text for success.
    let (code, why) = (error.status(), error.to_string());
    let refusal =
        answer(id, "error", &object! {"type": "error", "code": code.as_u16(), "msg": why});
    if code != StatusCode::GATEWAY_TIMEOUT {
        return refusal;
    }
    // It takes any failed post for a rejection. Only this channel makes it say "outcome unknown".
    // nktkas keeps the text of an error that ends in an id, but not that of a payload.
    [frames::error(&format!("Post {id}: {error} id={id}")), refusal].concat().into()
}
