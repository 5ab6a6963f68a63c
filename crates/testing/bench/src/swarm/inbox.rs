//! What has been read from sockets and not yet decoded, and when it is time to decode it.
//!
//! A block's answers come together. While they do, every core is wanted for writing and reading
//! them, so all other work waits for the lull that follows.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// With nothing read for this long, a block's answers are taken to be over.
const LULL: Duration = Duration::from_millis(5);
/// If no lull comes, as under overload, nothing waits longer than this to be decoded.
const HOLD_MAX: Duration = Duration::from_millis(50);
/// Past this much, the rest waits in the sockets.
const BYTES_MAX: usize = 64 << 20;

/// What one read of a client's connection brought.
#[derive(Debug)]
pub struct Arrival {
    pub client: usize,
    pub epoch: u32,
    pub at: Instant,
    /// How many bytes, or why the connection failed.
    pub what: Result<usize, String>,
}

/// How much the oldest arrival needs decoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    NotYet,
    Due,
    Overdue,
}

#[derive(Debug, Default)]
pub struct Inbox {
    /// Reads append to this.
    pub bytes: Vec<u8>,
    decoded: usize,
    arrivals: VecDeque<Arrival>,
    /// So many of the oldest do not wait for a lull.
    urgent: usize,
    last_at: Option<Instant>,
    /// If not, everything is decoded at once.
    pub waits_for_lulls: bool,
    pub expects_answers: bool,
}

impl Inbox {
    /// Forgets everything that has arrived.
    pub fn clear(&mut self) {
        *self = Self { waits_for_lulls: self.waits_for_lulls, ..Self::default() };
    }

    pub fn is_full(&self) -> bool {
        self.bytes.len() - self.decoded > BYTES_MAX
    }

    pub fn is_lull(&self, now: Instant) -> bool {
        let is_silent = self.last_at.is_none_or(|at| at + LULL <= now);
        !self.waits_for_lulls || (is_silent && !self.expects_answers)
    }

    /// Takes an arrival whose bytes have just been appended. One that a client needs before it can
    /// send again `is_urgent`.
    pub fn push(&mut self, arrival: Arrival, is_urgent: bool) {
        self.last_at = Some(arrival.at);
        self.arrivals.push_back(arrival);
        if is_urgent {
            self.urgent = self.arrivals.len();
        }
    }

    pub fn need(&self, now: Instant) -> Need {
        match self.arrivals.front() {
            Some(oldest) if oldest.at + HOLD_MAX <= now || self.is_full() => Need::Overdue,
            Some(_) if self.urgent > 0 || self.is_lull(now) => Need::Due,
            _ => Need::NotYet,
        }
    }

    /// Takes the oldest arrival with its bytes, or only the first `bytes_max` of them.
    pub fn pop(&mut self, bytes_max: usize) -> Option<(Arrival, &[u8])> {
        let oldest = self.arrivals.front_mut()?;
        let arrival = match &mut oldest.what {
            Ok(count) if *count > bytes_max => {
                *count -= bytes_max;
                Arrival { what: Ok(bytes_max), ..*oldest }
            }
            _ => {
                self.urgent = self.urgent.saturating_sub(1);
                self.arrivals.pop_front()?
            }
        };
        let start = self.decoded;
        self.decoded += arrival.what.as_ref().unwrap_or(&0);
        Some((arrival, &self.bytes[start..self.decoded]))
    }

    /// Drops the decoded bytes, once they are most of what it holds.
    pub fn tidy(&mut self) {
        if self.decoded > self.bytes.len() / 4 * 3 {
            self.bytes.drain(..std::mem::take(&mut self.decoded));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn push(inbox: &mut Inbox, at: Instant, bytes: &[u8], is_urgent: bool) {
        inbox.bytes.extend(bytes);
        inbox.push(Arrival { client: 0, epoch: 0, at, what: Ok(bytes.len()) }, is_urgent);
    }

    #[test]
    fn answers_wait_for_a_lull_but_not_for_long_and_a_greeting_not_at_all() {
        let mut inbox = Inbox { waits_for_lulls: true, ..Inbox::default() };
        let zero = Instant::now();
        let ms = |count| zero + Duration::from_millis(count);
        let needs = (0..=50).map(|at| {
            push(&mut inbox, ms(at), b"answer", false);
            [inbox.need(ms(at)), inbox.need(ms(at + 5))]
        });
        let needs = Vec::from_iter(needs);
        assert_eq!(needs[..45], [[Need::NotYet, Need::Due]; 45]);
        assert_eq!(needs[50], [Need::Overdue; 2]);

        inbox.clear();
        push(&mut inbox, ms(60), b"hello", true);
        push(&mut inbox, ms(60), b"answer", false);
        assert_eq!(inbox.need(ms(60)), Need::Due);
        assert_eq!(inbox.pop(9).unwrap().1, b"hello");
        assert_eq!(inbox.need(ms(60)), Need::NotYet);
        inbox.expects_answers = true;
        assert_eq!([70, 110].map(|at| inbox.need(ms(at))), [Need::NotYet, Need::Overdue]);
    }

    #[test]
    fn an_inbox_that_is_never_empty_stays_small_and_in_order() {
        let (mut inbox, mut got) = (Inbox::default(), Vec::<u8>::new());
        push(&mut inbox, Instant::now(), b"abc", false);
        for _ in 0..1_000 {
            push(&mut inbox, Instant::now(), b"abc", false);
            got.extend(inbox.pop(2).unwrap().1);
            got.extend(inbox.pop(2).unwrap().1);
            inbox.tidy();
            assert!(inbox.bytes.len() < 30);
        }
        assert_eq!(got, b"abc".repeat(1_000));
    }
}
