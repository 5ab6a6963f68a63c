//! Since when a socket has had input without a break.
//!
//! The kernel here holds only one window of it, and the rest waits in the client's. So a socket that is never level
//! still runs dry for a moment after each window.

use std::time::Instant;

/// No receive window is smaller.
const WINDOW_BYTES_MIN: usize = 60 << 10;
/// A socket that has had a window is level only if it then stays empty for this fraction of the time that took.
const BREAK_DIVISOR: u32 = 4;

pub(super) struct Backlog {
    /// What is read now came at this time or later.
    pub since: Instant,
    /// When input last came to the empty socket, and how much has been read since.
    spell: (Instant, usize),
    pub heard_at: Instant,
}

impl Backlog {
    pub fn new(now: Instant) -> Self {
        Self { since: now, spell: (now, 0), heard_at: now }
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
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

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
    fn window_after_window_is_one_backlog_but_bursts_and_a_slow_loops_few_messages_are_none() {
        assert_eq!(backlog_ms(128 << 10, 95), 2_000);
        assert_eq!([backlog_ms(128 << 10, 60), backlog_ms(10 << 10, 99)], [0, 0]);
    }
}
