//! What a socket has taken from its [`Outbox`]: all that waits leaves in one write, without a copy for each socket.

use super::frames::{self, FRAGMENT_BYTES};
use super::lag::{BEHIND_MAX, Stalls};
use super::outbox::{Outbox, Queued};
use crate::error::ApiError;
use axum::body::Bytes;
use std::{collections::VecDeque, io::IoSlice, time::Duration};
use tokio::time::Instant;

/// The room for messages that a socket keeps after a burst.
const MESSAGES_KEPT: usize = 64;
/// A backlog up to this size needs no room, so nobody else can get its socket closed.
const FREE_BYTES: usize = 4 << 10;

pub struct Wire {
    pub outbox: Outbox,
    unwritten: VecDeque<Queued>,
    /// What those weighed when they were taken.
    taken_bytes: usize,
    /// Whether a part of the first has been written.
    is_cut: bool,
    stalls: Stalls,
}

impl Wire {
    pub fn new(outbox: Outbox) -> Self {
        let (unwritten, stalls) = (VecDeque::new(), Stalls::new(Instant::now()));
        Self { outbox, unwritten, taken_bytes: 0, is_cut: false, stalls }
    }

    /// Takes the outbox's messages once the earlier ones are written. False if the socket is to end, as it
    /// does unless its client `may_read` what has been taken.
    pub fn refill(&mut self, may_read: impl FnOnce() -> bool) -> bool {
        if !self.unwritten.is_empty() {
            return true;
        }
        self.unwritten.shrink_to(MESSAGES_KEPT);
        let is_last = self.outbox.take(&mut self.unwritten);
        self.taken_bytes = self.unwritten.iter().map(Queued::weight).sum();
        if self.unwritten.is_empty() { !is_last } else { may_read() }
    }

    /// The memory that needs room because the client has not taken the last write whole.
    pub fn backlog_bytes(&self) -> usize {
        match self.unwritten.is_empty() {
            true => 0,
            false => (self.taken_bytes + self.outbox.waiting_bytes()).saturating_sub(FREE_BYTES),
        }
    }

    pub fn name<'a>(&'a self, pieces: &mut [IoSlice<'a>]) -> usize {
        let next = self.unwritten.iter().flat_map(|it| it.frames.chunks(FRAGMENT_BYTES));
        pieces.iter_mut().zip(next).map(|(piece, bytes)| *piece = IoSlice::new(bytes)).count()
    }

    pub fn wrote(&mut self, mut count: usize) {
        while let Some(whole) = self.unwritten.pop_front_if(|it| it.frames.len() <= count) {
            (count, self.is_cut) = (count - whole.frames.len(), false);
        }
        if let (Some(first), 1..) = (self.unwritten.front_mut(), count) {
            (first.frames, self.is_cut) = (first.frames.slice(count..), true);
        }
    }

    /// Takes the time for which the socket was full. False if its client has left trades waiting.
    pub fn keeps_up(&mut self, stall: Duration) -> bool {
        if self.outbox.has_states() && self.stalls.add(stall, Instant::now()) {
            self.unwritten.push_back(frames::error(&ApiError::Behind).into());
        }
        let oldest = self.unwritten.iter().find_map(|it| it.trades_at);
        oldest.or_else(|| self.outbox.oldest_trades()).is_none_or(|at| at.elapsed() <= BEHIND_MAX)
    }

    /// Drops what waits, and adds the socket's last frames.
    pub fn end(&mut self, last_words: Bytes) {
        self.outbox.discard();
        self.unwritten.truncate(self.is_cut.into());
        self.unwritten.push_back(last_words.into());
    }
}
