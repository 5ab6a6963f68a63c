//! The connections that have yet to log on, and how much of a round they get.
//!
//! A handshake and a logon cost as much as a hundred requests. So they wait in a line of their own, and a
//! crowd that returns at once takes only a part of each round from those who are trading.

use std::{collections::VecDeque, time::Duration};

/// They get this much of a round, or half as much as the others took if that is more.
const TIME_MIN: Duration = Duration::from_millis(1);

pub(crate) struct Newcomers<T> {
    pub line: VecDeque<T>,
    until: Duration,
}

impl<T> Newcomers<T> {
    pub fn new() -> Self {
        Self { line: VecDeque::new(), until: Duration::ZERO }
    }

    /// Begins their part of a round, and gives the first step.
    pub fn first(&mut self, round_start: Duration, now: Duration) -> Option<T> {
        self.until = now + TIME_MIN.max((now - round_start) / 2);
        self.next(now)
    }

    pub fn next(&mut self, now: Duration) -> Option<T> {
        self.line.pop_front_if(|_| now < self.until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_gets_a_bounded_part_of_each_round_and_is_never_starved() {
        let mut crowd = Newcomers::new();
        crowd.line.extend(0..5_000);
        let mut steps = |others_us, step_us| {
            let mut now = Duration::from_micros(others_us);
            let first = crowd.first(Duration::ZERO, now);
            let next = |_: &_| {
                now += Duration::from_micros(step_us);
                crowd.next(now)
            };
            std::iter::successors(first, next).count()
        };
        assert_eq!([steps(0, 250), steps(20_000, 250), steps(0, 9_000)], [4, 40, 1]);
    }
}
