//! Since when a socket has had input without a break.
//!
//! The kernel here holds only one window of it, and the rest waits in the client's. So a socket that is never level
//! still runs dry for a moment after each window. One that holds less than a window has nothing waiting in the client,
//! so whatever lies beyond that comes later, even if the socket never runs dry.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// No receive window is smaller.
const WINDOW_BYTES_MIN: usize = 60 << 10;
/// A socket that has had a window is level only if it then stays empty for this fraction of the time that took.
const BREAK_DIVISOR: u32 = 4;
const MARK_EVERY: Duration = Duration::from_millis(50);
const MARKS_MAX: usize = 32;

pub(super) struct Backlog {
    /// What is read now came at this time or later.
    pub since: Instant,
    /// When input last came to the empty socket, and how much has been read since.
    spell: (Instant, usize),
    pub heard_at: Instant,
    bytes_read: u64,
    /// Times, each with how many bytes had come by then.
    marks: VecDeque<(Instant, u64)>,
}

impl Backlog {
    pub fn new(now: Instant) -> Self {
        Self { since: now, spell: (now, 0), heard_at: now, bytes_read: 0, marks: VecDeque::new() }
    }

    /// Notes that input has come to the empty socket.
    pub fn refilled(&mut self, now: Instant) {
        let (began, bytes) = std::mem::replace(&mut self.spell, (now, 0));
        let least_break = self.heard_at.saturating_duration_since(began) / BREAK_DIVISOR;
        if bytes < WINDOW_BYTES_MIN || now >= self.heard_at + least_break {
            self.since = now;
        }
    }

    pub fn read(&mut self, now: Instant, bytes: usize) {
        (self.heard_at, self.spell.1) = (now, self.spell.1 + bytes);
        self.bytes_read += bytes as u64;
        while let Some((at, _)) = self.marks.pop_front_if(|it| it.1 < self.bytes_read) {
            self.since = self.since.max(at);
        }
    }

    /// Notes what the kernel still holds after a turn that has not taken all.
    pub fn left(&mut self, now: Instant, unread_bytes: impl FnOnce() -> Option<u64>) {
        let is_due = self.marks.len() < MARKS_MAX
            && self.marks.back().is_none_or(|it| now >= it.0 + MARK_EVERY);
        if is_due && let Some(bytes) = unread_bytes().filter(|it| *it < WINDOW_BYTES_MIN as u64 / 2)
        {
            self.marks.push_back((now, self.bytes_read + bytes));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The milliseconds of backlog after 2 s, if so many bytes come every 100 ms and take so long to be read.
    fn backlog_ms(bytes: usize, takes_ms: u64) -> u128 {
        let start = Instant::now();
        let (mut backlog, at) = (Backlog::new(start), |ms| start + Duration::from_millis(ms));
        for ms in (0..=2_000).step_by(100) {
            backlog.refilled(at(ms));
            backlog.read(at(ms + takes_ms), bytes);
        }
        (at(2_000) - backlog.since).as_millis()
    }

    #[test]
    fn a_socket_that_is_never_dry_but_always_nearly_has_only_the_backlog_of_what_it_holds() {
        let backlog_ms = |unread: u64| {
            let start = Instant::now();
            let (mut backlog, at) = (Backlog::new(start), |ms| start + Duration::from_millis(ms));
            for ms in (0..=5_000).step_by(100) {
                backlog.read(at(ms), 2_000);
                backlog.left(at(ms), || Some(unread));
            }
            (at(5_000) - backlog.since).as_millis()
        };
        assert_eq!([5_000, 100_000].map(backlog_ms), [300, 5_000]);
    }

    #[test]
    fn window_after_window_is_one_backlog_but_bursts_and_a_slow_loops_few_messages_are_none() {
        assert_eq!(backlog_ms(128 << 10, 95), 2_000);
        assert_eq!([backlog_ms(128 << 10, 60), backlog_ms(10 << 10, 99)], [0, 0]);
    }
}
