//! Decides what a leader logs next: it cuts forwards into blocks and seals boundaries.
//!
//! Forwards are logged whole and in their order of arrival, but for prices, and only ever dropped all together when
//! leadership ends. Blocks close on a fixed grid, and a stuck executor does not stop them.

mod pace;
mod prices;
mod stamps;
mod waiting;

pub(crate) use pace::Pace;

use crate::{Config, Limits, Now, Overflow, Timing};
use kestrel_log::Cursor;
use kestrel_seal::{Offer, Report, State, Window};
use kestrel_types::{
    BLOCK_MS, BlockNumber, Boundary, Entry, Genesis, Millis, Overrun, Request,
    codec::{Packed, Packer},
};
use prices::Prices;
use stamps::Stamps;
use std::time::Duration;
use waiting::Waiting;

const BLOCK: Duration = Duration::from_millis(BLOCK_MS);
/// Requests run at the time of the last close. Once that is this old, the next close goes first,
/// so that what expired during an outage does not run after it.
const CLOSE_AGE_MAX: Millis = Millis(BLOCK_MS * 3 / 2);

/// A leader's choice of entries, apart from their replication.
pub struct Sequencer {
    timing: Timing,
    limits: Limits,
    genesis: Genesis,
    /// As of the last entry in the log, committed or not.
    cursor: Cursor,
    waiting: Waiting,
    prices: Prices,
    /// The earliest time for another `Requests` or `Settle` that is not full.
    piece_at: Duration,
    close_at: Duration,
    window: Window,
    /// The calls that the executor has settled in its trial of the open boundary.
    tried: u32,
    /// What ended that trial, until it is logged.
    overrun: Option<Overrun>,
    awaits_time: bool,
    /// Whether it has yet to learn the age of a boundary that the last leader left open.
    inherits: bool,
    pub(crate) stamps: Stamps,
    pub(crate) pace: Pace,
}

impl Sequencer {
    /// Takes over a log. It finishes an open boundary, never below the count that the log gives,
    /// and closes the open block at once.
    pub fn new(config: &Config, cursor: Cursor, executed: BlockNumber, now: Duration) -> Self {
        Self {
            timing: config.timing,
            limits: config.limits,
            genesis: config.genesis.clone(),
            cursor,
            waiting: Waiting::default(),
            prices: Prices::default(),
            piece_at: now,
            close_at: now,
            window: Window::new(config.timing.windows(), config.timing.seal_grace, executed),
            tried: 0,
            overrun: None,
            awaits_time: false,
            inherits: cursor.settling.is_some(),
            stamps: Stamps::default(),
            pace: Pace::default(),
        }
    }

    pub(crate) fn cursor(&self) -> Cursor {
        self.cursor
    }

    /// The entry that puts newer rules in force.
    pub fn activate(&mut self, rules: kestrel_types::Rules) -> Entry {
        assert!(self.cursor.at_boundary && rules > self.cursor.rules, "an activation out of place");
        let entry = Entry::Activate(rules);
        self.cursor.advance(&entry);
        entry
    }

    /// Whether to give it more, if the links have room for so many bytes.
    pub(crate) fn has_room(&self, link_bytes: u64) -> bool {
        self.waiting.bytes() < link_bytes.min(self.limits.backlog_bytes / 2)
    }

    /// Queues requests to be logged.
    pub fn forward(&mut self, requests: Packed<Request>) -> Result<(), Overflow> {
        if self.waiting.bytes() >= self.limits.backlog_bytes {
            return Err(Overflow);
        }
        if !requests.is_empty() {
            self.waiting.push(requests);
        }
        Ok(())
    }

    /// Gives back the forwards that it has yet to log, oldest first.
    pub(crate) fn recall(&mut self) -> Vec<Packed<Request>> {
        self.waiting.recall().into()
    }

    /// The open boundary and the terms of its trial, if that starts now.
    pub fn open_trial(
        &mut self,
        now: Duration,
        committed: BlockNumber,
        executed: BlockNumber,
    ) -> Option<(Boundary, Offer)> {
        self.window.executed(now, executed);
        let (boundary, _) = self.cursor.settling.filter(|_| committed == self.cursor.block)?;
        Some((boundary, self.window.open(now)?))
    }

    /// Hears how far the trial has got.
    pub fn settled(&mut self, now: Duration, boundary: Boundary, report: Report) {
        if self.cursor.settling.is_some_and(|(open, _)| open == boundary) {
            self.tried = self.tried.max(report.calls);
            if let State::Blocked(overrun) = report.state {
                self.overrun = overrun.filter(|_| self.cursor.rules.charges_overruns());
            }
            self.window.heard(now, report);
        }
    }

    /// When [`Sequencer::next`] will have an entry, if no input comes.
    pub fn deadline(&self, takes_requests: bool) -> Duration {
        match self.cursor.settling {
            _ if self.awaits_time => Duration::MAX,
            Some((_, logged)) if self.tried > logged => self.window.deadline().min(self.piece_at),
            Some(_) => self.window.deadline(),
            None if self.waiting.has_close() => Duration::ZERO,
            None if takes_requests && self.waiting.has_next() => self.close_at.min(self.piece_at),
            None => self.close_at,
        }
    }

    /// The next entry that is due. Unless the log `takes_requests`, blocks close without them.
    pub fn next(&mut self, now: Now, takes_requests: bool) -> Option<Entry> {
        self.awaits_time = now.wall == Now::UNKNOWN;
        if self.awaits_time {
            return None;
        }
        // A new cluster's grid begins with its first close, which may have waited for a voter.
        if self.cursor.block == BlockNumber(0) {
            self.close_at = now.elapsed;
        }
        let due = |at: Duration| now.elapsed >= at;
        let least = self.pace.least_after(self.cursor.time, now.elapsed);
        let close_age = Millis(now.wall.max(least).0.saturating_sub(self.cursor.time.0));
        if self.cursor.settling.is_some() && due(self.close_at) && self.waiting.push_close() {
            self.pass_grid_point(now.elapsed);
        }
        let is_close_due = due(self.close_at) || self.waiting.has_close();
        let is_overdue = is_close_due && close_age > CLOSE_AGE_MAX;
        if std::mem::take(&mut self.inherits) {
            tracing::debug!("took over an open boundary");
            self.window.inherit(now.elapsed, self.cursor.block, Duration::from_millis(close_age.0));
        }
        let entry = if !self.cursor.begun {
            Entry::Genesis(Genesis { time: now.wall, ..self.genesis.clone() })
        } else if let Some((boundary, logged)) = self.cursor.settling {
            let calls = self.tried.max(logged);
            if let Some(overrun) = self.overrun.take() {
                Entry::Overran { boundary, overrun }
            } else if self.window.is_over(now.elapsed) {
                Entry::Seal { boundary, calls }
            } else if calls > logged && due(self.piece_at) {
                self.piece_at = now.elapsed + self.timing.piece_min;
                Entry::Settle { boundary, calls }
            } else {
                return None;
            }
        } else if self.prices.bytes() >= self.limits.piece_bytes {
            Entry::Requests(self.prices.take())
        } else if takes_requests
            && !is_overdue
            && self.waiting.has_next()
            && (due(self.deadline(true)) || self.waiting.bytes() >= self.limits.piece_bytes)
        {
            let Some(piece) = self.piece(now.elapsed) else {
                return self.next(now, takes_requests);
            };
            piece
        } else if is_close_due && self.prices.bytes() > 0 {
            Entry::Requests(self.prices.take())
        } else if is_close_due {
            // What has made way for it must not wait, or a slow leader would only ever close.
            self.piece_at =
                now.elapsed + if is_overdue { Duration::ZERO } else { self.timing.piece_min };
            if !self.waiting.pop_close(is_overdue) {
                self.pass_grid_point(now.elapsed);
            }
            self.close(now, least)
        } else {
            return None;
        };
        self.cursor.advance(&entry);
        trace_boundary(&entry);
        Some(entry)
    }

    /// None if all that it took up has been set aside.
    fn piece(&mut self, now: Duration) -> Option<Entry> {
        let mut piece = Packer::default();
        while self.prices.bytes().max(piece.size() as u64) < self.limits.piece_bytes
            && let Some(forward) = self.waiting.pop()
        {
            self.prices.sift(&forward, &mut piece);
        }
        // Each piece costs a sync on every replica, but only what is unmatched at the close delays
        // anyone. So pieces start long and get shorter.
        let Timing { piece_min, piece_max, .. } = self.timing;
        self.piece_at = now + (self.close_at.saturating_sub(now) / 3).clamp(piece_min, piece_max);
        (piece.size() > 0).then(|| Entry::Requests(piece.take()))
    }

    /// After a pause, it skips the grid's missed points instead of closing a burst of blocks.
    fn pass_grid_point(&mut self, now: Duration) {
        let missed = (now - self.close_at).as_millis() / BLOCK.as_millis();
        self.close_at += BLOCK * (missed as u32 + 1);
    }

    fn close(&mut self, now: Now, least: Millis) -> Entry {
        self.window.closed(now.elapsed);
        self.tried = 0;
        let block = BlockNumber(self.cursor.block.0 + 1);
        Entry::Close { block, time: self.stamps.next(&self.cursor, now, least) }
    }
}

fn trace_boundary(entry: &Entry) {
    match *entry {
        Entry::Close { block, .. } if block.boundary().is_some() => {
            tracing::debug!(%block, "logged a boundary's close");
        }
        Entry::Settle { calls, .. } => tracing::debug!(calls, "logged settled calls"),
        Entry::Seal { calls, .. } => tracing::debug!(calls, "logged a seal"),
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use kestrel_types::{AccountId, KeyId, Op, RequestId, SessionId};

    fn after_a_block_at(time: Millis) -> Sequencer {
        let genesis = Genesis { keys: Vec::new(), time: Millis::ZERO };
        let config = Config::new(kestrel_types::NodeId(1), 0, Vec::new(), genesis);
        let cursor = Cursor { begun: true, block: BlockNumber(1), time, ..Cursor::default() };
        Sequencer::new(&config, cursor, BlockNumber(0), Duration::ZERO)
    }

    #[test]
    fn no_two_blocks_share_a_millisecond_while_the_clocks_catch_up() {
        let mut sequencer = after_a_block_at(Millis(10_400));
        let times = [1, 2, 3, 4, 5].map(|n| {
            let now = Now { elapsed: BLOCK * n, wall: Millis(10_000 + 100 * u64::from(n)) };
            let Some(Entry::Close { time, .. }) = sequencer.next(now, true) else { panic!() };
            time.0
        });
        assert_eq!(times, [10_401, 10_476, 10_551, 10_626, 10_701]);
    }

    /// The second request has no price, but is behind one in its session. The last close is overdue.
    #[test]
    fn prices_are_the_last_requests_of_their_block() {
        let at = |ms| Now { elapsed: Duration::from_millis(ms), wall: Millis(10_000 + ms) };
        let cancel = || Op::CancelAll { market: None };
        for (close, takes_requests) in [(100, true), (100, false), (900, true)] {
            let mut sequencer = after_a_block_at(Millis(9_900));
            assert!(matches!(sequencer.next(at(0), true), Some(Entry::Close { .. })));
            let sent = [
                (0, 1, Op::SetPrices(<_>::default())),
                (0, 1, cancel()),
                (0, 2, cancel()),
                (7, 1, cancel()),
            ];
            let mut log = Vec::new();
            for (seq, (account, session, op)) in (1..).zip(sent) {
                let id = RequestId { key: KeyId(0), session: SessionId(session), seq };
                let request =
                    Request { account: AccountId(account), id, expires: None, ops: [op].into() };
                sequencer.forward([&request].into_iter().collect()).unwrap();
                log.extend((20 * seq..20 * seq + 20).filter_map(|ms| sequencer.next(at(ms), true)));
            }
            log.extend(std::iter::from_fn(|| sequencer.next(at(close), takes_requests)));
            assert!(matches!(log.pop(), Some(Entry::Close { .. })));
            let logged = log.iter().flat_map(|entry| {
                let Entry::Requests(piece) = entry else { panic!("{entry:?}") };
                piece.iter().map(|it| it.unwrap().id.seq)
            });
            assert_eq!(Vec::from_iter(logged), [3, 4, 1, 2]);
        }
    }

    /// The log from a boundary's close until 50 ms after its seal, with a request every 40 ms.
    fn after_a_window_of(length: u64) -> String {
        let at = |ms| Now { elapsed: Duration::from_millis(ms), wall: Millis(10_000 + ms) };
        let mut sequencer = after_a_block_at(Millis(9_900));
        sequencer.cursor.block = BlockNumber(9);
        let mut log = String::new();
        for ms in 0..length + 50 {
            if ms % 40 == 10 {
                let id = RequestId { key: KeyId(0), session: SessionId(1), seq: ms };
                let request =
                    Request { account: AccountId(1), id, expires: None, ops: <_>::default() };
                sequencer.forward([&request].into_iter().collect()).unwrap();
            }
            sequencer.open_trial(at(ms).elapsed, BlockNumber(10), BlockNumber(10));
            let state = if ms < length { State::Settling } else { State::Done };
            sequencer.settled(at(ms).elapsed, Boundary(1), Report { calls: 0, state });
            for entry in std::iter::from_fn(|| sequencer.next(at(ms), true)) {
                log += &match entry {
                    Entry::Requests(it) => {
                        it.iter().map(|it| format!("{} ", it.unwrap().id.seq)).collect()
                    }
                    Entry::Close { .. } => format!("close@{ms} "),
                    _ => String::new(),
                };
            }
        }
        log
    }

    #[test]
    fn closes_that_fall_due_in_a_window_keep_their_places_among_the_requests() {
        assert_eq!(after_a_window_of(60), "close@0 10 50 90 close@100 ");
        assert_eq!(after_a_window_of(140), "close@0 10 50 90 close@140 130 170 ");
        assert_eq!(
            after_a_window_of(340),
            "close@0 close@340 10 50 90 close@340 130 170 close@340 210 250 290 330 370 "
        );
        assert_eq!(after_a_window_of(2_000).matches("close").count(), 6);
    }

    /// However slowly the leader wakes, it also logs the request.
    #[test]
    fn after_a_short_pause_the_time_moves_before_a_request_runs() {
        for pause in [160, 550, 800, 1_300] {
            let mut sequencer = after_a_block_at(Millis(10_000));
            let now = Now { elapsed: Duration::from_millis(pause), wall: Millis(10_000 + pause) };
            let id = RequestId { key: KeyId(0), session: SessionId(1), seq: 1 };
            let request = Request { account: AccountId(1), id, expires: None, ops: <_>::default() };
            sequencer.forward([&request].into_iter().collect()).unwrap();
            let entries = Vec::from_iter(std::iter::from_fn(|| sequencer.next(now, true)));
            assert!(
                matches!(entries[..], [Entry::Close { time, .. }, Entry::Requests(_)] if time == now.wall),
                "{entries:?} after {pause} ms"
            );
        }
    }
}
