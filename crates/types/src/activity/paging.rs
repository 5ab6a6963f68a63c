//! Which events make a page. Clients page by time, and the venue's time can step back, so order
//! comes from blocks, and a time only says where to begin and end.
//!
//! A page has the events of its range, in the order of their blocks. But if it starts at an event's
//! time or the next millisecond, it *resumes* at that event. It then has all that follow, whatever
//! their times, until one is beyond the range and none after that is within it.
//!
//! A page of the newest is the same, backwards.

use super::Activity;
use crate::{query::PAGE_MAX, units::Millis};
use std::ops::RangeInclusive;

/// How far past its limit a page goes in search of a time that the venue has not had before.
const OVERRUN_MAX: usize = 4 * PAGE_MAX as usize;

impl Activity {
    /// The times of its range.
    pub fn times(&self) -> RangeInclusive<Millis> {
        self.from..=self.to
    }

    /// The page resumes at the first event, in its own order, that has one of these times.
    pub fn cursor(&self) -> Option<RangeInclusive<Millis>> {
        Some(match self.newest {
            true => self.to..=Millis(self.to.0.checked_add(1)?),
            false => Millis(self.from.0.checked_sub(1)?)..=self.from,
        })
    }

    /// Whether a page that resumes passes over this time as long as it is empty.
    pub fn was_seen(&self, time: Millis) -> bool {
        self.cursor().is_some_and(|it| time == *if self.newest { it.end() } else { it.start() })
    }

    /// Whether a time is past the end towards which the page goes.
    pub fn is_beyond(&self, time: Millis) -> bool {
        if self.newest { time < self.from } else { time > self.to }
    }

    /// A page that resumes takes events that are beyond its range on the way to one of these times.
    /// They are its range, unless it starts at a time from which the asker's clock has stepped back.
    pub fn goal(&self) -> RangeInclusive<Millis> {
        match (self.from > self.to, self.newest) {
            (false, _) => self.times(),
            (true, false) => Millis::ZERO..=self.to,
            (true, true) => self.from..=Millis(u64::MAX),
        }
    }
}

/// Says where a page ends, so that asking again from its last time loses nothing and gets further.
#[derive(Clone, Copy, Debug)]
pub struct Paging {
    wanted: Activity,
    last: Option<Millis>,
    has_two_times: bool,
    /// The greatest time from which the page has stepped back.
    peak: Option<Millis>,
}

impl Paging {
    /// For an empty page.
    pub fn new(wanted: Activity) -> Self {
        Self { wanted, last: None, has_two_times: false, peak: None }
    }

    /// Whether the page, which has `count` events, takes the next. If not, it has ended.
    pub fn takes(&mut self, count: usize, next: Millis) -> bool {
        let (limit, last) = (self.wanted.limit as usize, self.last.unwrap_or(self.wanted.from));
        // A time that has been before would resume at its first coming.
        let is_behind = self.peak.is_some_and(|peak| last.0 <= peak.0.saturating_add(1));
        let goes_on = !self.has_two_times || (is_behind && count < limit + OVERRUN_MAX);
        if count >= limit && next != last && (self.wanted.newest || !goes_on) {
            return false;
        }
        self.has_two_times |= self.last.is_some_and(|last| last != next);
        self.peak = self.peak.max((next < last).then_some(last));
        self.last = Some(next);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::activity::Topic;

    fn length(newest: bool, limit: u32, times: impl IntoIterator<Item = u64>) -> usize {
        let (from, to) = (Millis::ZERO, Millis(u64::MAX));
        let mut paging = Paging::new(Activity { topic: Topic::Fills, from, to, newest, limit });
        (0..).zip(times).take_while(|&(count, time)| paging.takes(count, Millis(time))).count()
    }

    #[test]
    fn a_page_ends_with_a_whole_time_that_is_not_its_first() {
        assert_eq!(length(false, 1, [1, 1, 2, 2, 3]), 4);
        assert_eq!(length(true, 1, [3, 3, 2, 2, 1]), 2);
    }

    #[test]
    fn a_page_that_steps_back_goes_on_to_a_new_time_if_that_is_near() {
        assert_eq!(length(false, 3, [10, 30, 10, 20, 30, 31, 40, 50]), 7);
        assert_eq!(length(false, 3, [u64::MAX].into_iter().chain(1..)), 3 + OVERRUN_MAX);
    }
}
