//! The way to one client, and what bounds the memory of a slow one.
//!
//! Its queue takes only so many small messages, and a task that has a larger one waits until that is
//! written. Whoever makes large ones first takes room from the caller's shares, and each message keeps
//! that room until it is written, even if its task has ended. Market data is shared by all
//! sockets. Once a socket is full, the small messages and those that wait for a place take room as well. Of a book or a price only the newest waits, and trades wait only for so long.

#![allow(clippy::disallowed_types, reason = "each semaphore is one socket's")]

use super::{broadcast::Topic, frames};
use crate::error::ApiError;
use axum::body::Bytes;
use foldhash::HashMap;
use kestrel_gateway::{Party, Shares};
use parking_lot::Mutex;
use serde::Serialize;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{any::Any, collections::VecDeque, sync::Arc, task::Waker};
use tokio::sync::{Semaphore, oneshot};
use tokio::time::Instant;

const QUEUED_MESSAGES_MAX: usize = 64;
const QUEUED_BYTES_MAX: usize = 4 << 10;
/// A message up to this size needs no room, so nobody else can hold it up.
pub const SMALL_BYTES: usize = 16 << 10;
/// So that one slow socket leaves its caller's other turns to its other sockets.
const TURNS_MAX: usize = 2;
/// The same for snapshots, each of which may wait for one of those turns.
const SNAPSHOTS_MAX: usize = 8;

/// A message, to be dropped once it is written.
pub struct Queued {
    pub frames: Bytes,
    /// When it was handed out, if it tells of trades.
    pub trades_at: Option<Instant>,
    _room: Option<Box<dyn Send + Sync>>,
}

impl Queued {
    pub fn keeping(frames: Bytes, room: impl Send + Sync + 'static) -> Self {
        Self { _room: Some(Box::new(room)), ..frames.into() }
    }

    /// Its memory, but for bytes that have room already or that all sockets share.
    pub fn weight(&self) -> usize {
        let is_own = self.frames.len() <= SMALL_BYTES && self.frames.is_unique();
        size_of::<Self>() + if is_own { self.frames.len() } else { 0 }
    }
}

/// Counts a message that cannot be queued yet.
struct Held<'a>(&'a Shared, usize);

impl<'a> Held<'a> {
    fn new(shared: &'a Shared, bytes: usize) -> Self {
        shared.held_bytes.fetch_add(bytes, Relaxed);
        shared.for_output.wake_by_ref();
        Self(shared, bytes)
    }
}

impl Drop for Held<'_> {
    fn drop(&mut self) {
        self.0.held_bytes.fetch_sub(self.1, Relaxed);
    }
}

impl From<Bytes> for Queued {
    fn from(frames: Bytes) -> Self {
        Self { frames, trades_at: None, _room: None }
    }
}

#[derive(Clone)]
pub struct Outbox {
    shared: Arc<Shared>,
    room: Option<Arc<dyn Any + Send + Sync>>,
}

struct Shared {
    mail: Mutex<Mail>,
    held_bytes: AtomicUsize,
    for_output: Waker,
    for_market_data: Waker,
    places: Arc<Semaphore>,
    own_turns: Arc<Semaphore>,
    own_snapshots: Arc<Semaphore>,
    turns: Shares,
    party: Party,
}

#[derive(Default)]
struct Mail {
    queue: VecDeque<Queued>,
    /// The weight of those.
    bytes: usize,
    /// The newest message of each topic other than trades.
    states: HashMap<Topic, Bytes>,
    ping: Option<Bytes>,
    pong: Option<Bytes>,
    has_market_data: bool,
    is_last: bool,
}

impl Mail {
    fn add(&mut self, message: Queued) {
        self.bytes += message.weight();
        self.queue.push_back(message);
    }
}

impl Outbox {
    pub fn new(turns: Shares, party: Party, [for_output, for_market_data]: [Waker; 2]) -> Self {
        let [places, own_turns, own_snapshots] =
            [QUEUED_MESSAGES_MAX, TURNS_MAX, SNAPSHOTS_MAX].map(|it| Semaphore::new(it).into());
        Self {
            shared: Arc::new(Shared {
                mail: Mutex::default(),
                held_bytes: 0.into(),
                for_output,
                for_market_data,
                places,
                own_turns,
                own_snapshots,
                turns,
                party,
            }),
            room: None,
        }
    }

    /// One whose messages keep some room.
    pub fn keeping(&self, room: impl Any + Send + Sync) -> Self {
        Self { room: Some(Arc::new(room)), ..self.clone() }
    }

    /// Waits for a turn to make large messages, and gives the way for those.
    pub async fn turn(&self) -> Self {
        let own = self.shared.own_turns.clone().acquire_owned().await;
        self.keeping((own, self.shared.turns.wait(self.shared.party).await))
    }

    /// Waits for one of the places in which subscriptions read their snapshots.
    pub async fn snapshot_turn(&self, places: &Shares) -> impl Sized + use<> {
        let own = self.shared.own_snapshots.clone().acquire_owned().await;
        (own, places.wait(self.shared.party).await)
    }

    pub fn send<T: Serialize>(
        &self,
        channel: &str,
        data: &T,
    ) -> impl Future<Output = ()> + use<'_, T> {
        self.send_frames(frames::message(channel, data))
    }

    /// For a message whose size shows only once it is made. A large one is made again in its turn.
    pub async fn send_any_size<T: Serialize>(&self, channel: &str, data: impl Fn() -> T) {
        let make = || frames::message(channel, &data());
        let frames = make();
        if frames.len() <= SMALL_BYTES {
            return self.send_frames(frames).await;
        }
        // What it is made from is about as large.
        let _held = Held::new(&self.shared, { frames }.len());
        self.turn().await.send_frames(make()).await;
    }

    pub async fn send_frames(&self, frames: Bytes) {
        let (tell, written) =
            (frames.len() > QUEUED_BYTES_MAX).then(oneshot::channel::<()>).unzip();
        let place = match self.shared.places.clone().try_acquire_owned() {
            Ok(place) => Some(place),
            Err(_) => {
                let _held = Held::new(&self.shared, frames.len());
                self.shared.places.clone().acquire_owned().await.ok()
            }
        };
        self.push(Queued::keeping(frames, (place, self.room.clone(), tell)));
        if let Some(written) = written {
            _ = written.await;
        }
    }

    pub async fn fail(&self, error: &ApiError) {
        self.send_frames(frames::error(error)).await;
    }

    /// For messages of which something else bounds the number.
    pub fn push(&self, message: Queued) {
        self.post(|mail| mail.add(message));
    }

    pub fn ping(&self) {
        self.post(|mail| mail.ping = Some(frames::ping()));
    }

    pub fn pong(&self, frame: Bytes) {
        self.post(|mail| mail.pong = Some(frame));
    }

    /// Has the socket closed after what is waiting now.
    pub fn close(&self) {
        self.post(|mail| mail.is_last = true);
    }

    /// Frees what is waiting, and takes no more.
    pub fn discard(&self) {
        *self.shared.mail.lock() = Mail { is_last: true, ..Mail::default() };
    }

    fn post(&self, add: impl FnOnce(&mut Mail)) {
        Some(&mut *self.shared.mail.lock()).filter(|mail| !mail.is_last).map(add);
        self.shared.for_output.wake_by_ref();
    }

    /// Adds market data without telling the loop. True if it is the first since the last write.
    pub fn leave(&self, topic: Topic, messages: &[Bytes], now: Instant) -> bool {
        let mut mail = self.shared.mail.lock();
        if mail.is_last {
            return false;
        }
        for frames in messages.iter().cloned() {
            match topic {
                Topic::Trades(_) | Topic::Candles(..) => {
                    mail.add(Queued { trades_at: Some(now), ..frames.into() })
                }
                _ => _ = mail.states.insert(topic, frames),
            }
        }
        !std::mem::replace(&mut mail.has_market_data, true)
    }

    pub fn announce_market_data(&self) {
        self.shared.for_market_data.wake_by_ref();
    }

    /// Takes all that is waiting. True if the socket is then to be closed.
    pub fn take(&self, into: &mut VecDeque<Queued>) -> bool {
        let Mail { queue, bytes, states, ping, pong, has_market_data, is_last } =
            &mut *self.shared.mail.lock();
        into.extend([ping.take(), pong.take()].into_iter().flatten().map(Queued::from));
        into.append(queue);
        if !states.is_empty() {
            into.extend(states.drain().map(|(_, frames)| frames.into()));
        }
        queue.shrink_to(QUEUED_MESSAGES_MAX);
        (*bytes, *has_market_data) = (0, false);
        *is_last
    }

    pub fn waiting_bytes(&self) -> usize {
        self.shared.mail.lock().bytes + self.shared.held_bytes.load(Relaxed)
    }

    pub fn has_states(&self) -> bool {
        !self.shared.mail.lock().states.is_empty()
    }

    pub fn oldest_trades(&self) -> Option<Instant> {
        self.shared.mail.lock().queue.iter().find_map(|it| it.trades_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::FutureExt;

    const PARTY: Party = Party::VENUE;

    fn outbox(turns: &Shares) -> Outbox {
        Outbox::new(turns.clone(), PARTY, [(); 2].map(|()| Waker::noop().clone()))
    }

    fn large() -> String {
        "x".repeat(SMALL_BYTES)
    }

    #[test]
    fn a_large_message_holds_its_task_and_its_turn_until_it_is_written() {
        let turns = Shares::new(1);
        let (outbox, mut queue) = (outbox(&turns), VecDeque::new());
        assert!(outbox.send_any_size("a", large).now_or_never().is_none());
        assert!(turns.take(PARTY).is_err(), "its task has ended, but it is still queued");
        assert!(outbox.send_any_size("b", || 1).now_or_never().is_some());
        assert!(outbox.send_any_size("c", large).now_or_never().is_none());
        outbox.take(&mut queue);
        assert_eq!(queue.drain(..).count(), 2);
        assert!(turns.take(PARTY).is_ok());
    }

    #[test]
    fn a_slow_socket_leaves_turns_to_its_callers_others() {
        let turns = Shares::new(TURNS_MAX + 1);
        let [slow, sound] = [(); 2].map(|()| outbox(&turns));
        let held = Vec::from_iter(std::iter::from_fn(|| slow.turn().now_or_never()));
        assert_eq!(held.len(), TURNS_MAX);
        assert!(sound.turn().now_or_never().is_some());
    }

    #[test]
    fn a_slow_socket_leaves_places_for_the_snapshots_of_its_callers_others() {
        let places = Shares::new(64);
        let [slow, sound] = [(); 2].map(|()| outbox(&Shares::new(1)));
        let _held =
            Vec::from_iter(std::iter::from_fn(|| slow.snapshot_turn(&places).now_or_never()));
        assert!(sound.snapshot_turn(&places).now_or_never().is_some());
    }
}
