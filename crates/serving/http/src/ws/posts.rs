//! Requests that are posted over a socket. Each gets one answer with its id.

use super::outbox::{Outbox, Queued, SMALL_BYTES};
use super::{frames, leases::Leases, running::Running};
use crate::error::{ApiError, Result, invalid};
use crate::exchange::{Admitted, Line, Outcome};
use crate::signing::{Regular, Signed};
use crate::{Caller, info, json::object};
use axum::{body::Bytes, http::StatusCode};
use futures_util::FutureExt;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use std::{sync::Arc, time::Duration};
use tokio::{runtime::Handle, sync::Semaphore, task::JoinSet};

/// Reads of one socket that run or wait to be sent, since their replies can be large.
const READS_MAX: usize = 16;
const ACTIONS_MAX: usize = 8_192;
/// A socket that floods lets the others be read after so many.
const REFUSALS_PER_TURN: u64 = 8;
/// ccxt drops its socket at a message of 10 MiB.
const MESSAGE_BYTES_MAX: usize = 8 << 20;
/// How often, and how far apart, a moment without actions is looked for.
const LULL_LOOKS: u32 = 200;
const LULL_GAP: Duration = Duration::from_millis(10);

#[derive(Deserialize)]
#[serde(tag = "type", content = "payload", rename_all = "camelCase")]
enum Post {
    Info(Value),
    Action(Value),
}

/// A whole message that posts an action. It is read in one pass, and others take the slow way.
#[derive(Deserialize)]
struct Posted<'a> {
    method: &'a str,
    id: u64,
    request: PostedAction<'a>,
}

#[derive(Deserialize)]
struct PostedAction<'a> {
    r#type: &'a str,
    payload: Signed,
}

pub fn action_in(message: &str) -> Option<(u64, Signed)> {
    let Posted { method, id, request } = serde_json::from_str(message).ok()?;
    ((method, request.r#type) == ("post", "action")).then_some((id, request.payload))
}

pub struct Posts {
    caller: Caller,
    outbox: Outbox,
    reads: Arc<Semaphore>,
    reading: JoinSet<()>,
    actions: Arc<Semaphore>,
    pub running: Running,
    regular: Arc<Regular>,
    line: Line,
    leases: Leases,
    /// Set once the gateway is stopping.
    is_draining: bool,
    refusals: u64,
}

impl Drop for Posts {
    fn drop(&mut self) {
        self.leases.disconnect(&mut self.line);
    }
}

impl Posts {
    pub fn new(caller: Caller, outbox: Outbox) -> Self {
        let [reads, actions] = [READS_MAX, ACTIONS_MAX].map(|it| Arc::new(Semaphore::new(it)));
        let (reading, running, line) = Default::default();
        let leases = Leases::new(caller.api.venue.handle.clone(), outbox.clone());
        let room = caller.api.tables.nothing(caller.sender.party);
        let regular = Arc::new(Regular::new(room, caller.api.table_pace.clone()));
        Self {
            caller,
            outbox,
            reads,
            reading,
            actions,
            running,
            regular,
            line,
            leases,
            is_draining: false,
            refusals: 0,
        }
    }

    /// Call it for each sign of life, before acting on it.
    pub fn renew_leases(&mut self) {
        self.leases.renew_if_due(&mut self.line);
    }

    /// Refuses all further posts, and waits until the others have their answers.
    pub fn drain(&mut self) -> impl Future<Output = ()> + use<> {
        self.is_draining = true;
        let (reads, actions) = (self.reads.clone(), self.actions.clone());
        async move {
            _ = reads.acquire_many(READS_MAX as u32).await;
            _ = actions.acquire_many(ACTIONS_MAX as u32).await;
        }
    }

    /// The socket is about to close through no doing of its client's.
    pub fn abandon_leases(&mut self) {
        self.leases.abandon();
    }

    async fn refuse_for_stop(&mut self, id: u64) {
        let why = kestrel_client::ClientError::Ended(kestrel_client::Goodbye::Stopping.into());
        self.outbox.send_frames(refusal(id, &why.into())).await;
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
    pub async fn take(&mut self, id: u64, request: Value) {
        match serde_json::from_value(request) {
            Ok(Post::Info(request)) => self.read(id, request).await,
            Ok(Post::Action(signed)) => match serde_json::from_value(signed) {
                Ok(signed) => self.act(id, signed).await,
                Err(error) => self.outbox.send_frames(refusal(id, &error.into())).await,
            },
            Err(error) => self.outbox.send_frames(refusal(id, &error.into())).await,
        }
    }

    async fn read(&mut self, id: u64, request: Value) {
        if self.is_draining {
            return self.refuse_for_stop(id).await;
        }
        while self.reading.try_join_next().is_some() {}
        let place = self.reads.clone().acquire_owned().await;
        let (caller, outbox) = (self.caller.clone(), self.outbox.clone());
        self.reading.spawn(async move {
            let read = async {
                let kind = request["type"].clone();
                let read = info::answer(&caller, request).await?;
                let frames = {
                    let data = read.value.into_json()?;
                    let payload = object! {"type": kind, "data": &*data};
                    answer(id, "info", &payload.and("kestrelSince", read.since))
                };
                send_read(&caller, &outbox, frames).await
            };
            if let Err(error) = read.await {
                outbox.send_frames(refusal(id, &error)).await;
            }
            drop(place);
        });
    }

    /// An action that has been read runs, even if the socket closes.
    pub async fn act(&mut self, id: u64, mut signed: Signed) {
        if self.is_draining {
            return self.refuse_for_stop(id).await;
        }
        signed.regular = Some(self.regular.clone());
        let place = self.actions.clone().acquire_owned().await;
        let (api, outbox) = (self.caller.api.clone(), self.outbox.clone());
        let (action, room) = match Admitted::new(&api, self.caller.sender, signed) {
            Ok(admitted) => admitted,
            Err(error) => {
                self.refusals += 1;
                if self.refusals.is_multiple_of(REFUSALS_PER_TURN) {
                    tokio::task::yield_now().await;
                }
                return outbox.send_frames(refusal(id, &error)).await;
            }
        };
        if !action.is_cancel() {
            self.leases.revive(&mut self.line).await;
        }
        let action = action.under(self.leases.cover.clone());
        let (takes_lease, turn) = (action.takes_lease(), self.line.join());
        let elsewhere = action.runtime();
        let run = async move {
            let (frames, outcome) = match action.run(&api, turn).await {
                Ok(Outcome { body, leased_in }) => (answer(id, "action", &body), Ok(leased_in)),
                Err(error) => (refusal(id, &error), Err(error.status())),
            };
            outbox.push(Queued::keeping(frames, (place, room)));
            outcome
        };
        if elsewhere.is_none() && !takes_lease {
            return self.running.add(run.map(drop));
        }
        let task = elsewhere.cloned().unwrap_or_else(Handle::current).spawn(run);
        if !takes_lease {
            return;
        }
        // Later posts wait, since they count on the lease.
        match task.await {
            Ok(Ok(Some(block))) => self.leases.accepted(block, &mut self.line),
            Ok(Err(StatusCode::GATEWAY_TIMEOUT)) => self.leases.doubted(&mut self.line),
            _ => drop(self.leases.cover.take_asked()),
        }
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
