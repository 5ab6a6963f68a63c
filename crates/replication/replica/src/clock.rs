//! The time that the voters' clocks allow, which is what a leader stamps on blocks.
//!
//! Every member keeps asking every voter for its wall clock, so a new leader knows the time before
//! it is elected. With all voters heard, the time is their median, which a minority cannot move
//! outside the right clocks. Each voter that is not heard might lie on either side, and so widens
//! the choice by one reading each way. Among those, the time goes on from where it was.
//!
//! A clock is kept as its *offset* from this process's monotonic clock, in milliseconds.
//!
//! A replica that has just started has no earlier time to go by. If the first voters to answer disagree, it waits 500
//! ms for the others, and takes the median. If that is over a minute later than another plausible reading, it cannot
//! tell two fast clocks from one slow one. It raises `wrong_clock`, and no block closes until another voter starts or
//! the clocks are set.

mod ahead;
mod steady;

pub use ahead::Boot;
pub(crate) use ahead::{Ahead, AheadWriter, WriteAhead};
pub(crate) use steady::SteadyClock;

use crate::Now;
use kestrel_types::{CLOCK_TOLERANCE, Millis, NodeId};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, time::Duration};

const ASK_EVERY: Duration = Duration::from_millis(100);
/// While the time is not known, blocks may be waiting for it.
const ASK_AGAIN: Duration = Duration::from_millis(20);
/// The longest round trip of a reading, and how long the reading then counts.
const READING_LIFE: Duration = Duration::from_secs(1);
/// How long the time runs on the monotonic clock alone, which may drift too.
const COAST_MAX: Duration = Duration::from_secs(3);
/// How long the other voters get to answer, if the first that do disagree. Those could be two
/// wrong clocks and a right one.
const STRAGGLERS_WAIT: Duration = Duration::from_millis(500);
/// A time that is so far past another that could be right waits for more voters, however long.
const LEAP_MS_MAX: i64 = 60_000;

/// A question about a clock, or its answer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Probe {
    /// Tells the asker's present process from an earlier one.
    life: u64,
    asked: Duration,
    answer: Option<Millis>,
}

#[derive(Clone, Copy)]
struct Reading {
    offset: i64,
    /// How far behind the clock it may be.
    doubt: i64,
    at: Duration,
}

/// One replica's view of the voters' clocks.
pub(crate) struct Clocks {
    id: NodeId,
    life: u64,
    readings: BTreeMap<NodeId, Reading>,
    asked_at: Option<Duration>,
    /// The reading that the time follows, as of when it was last chosen.
    chosen: Option<Reading>,
    /// Since when a majority has been heard without a break.
    majority_since: Option<Duration>,
    /// Whether the voters that answer disagree so much that the time is not known.
    pub is_torn: bool,
}

impl Clocks {
    /// `life` must be new at each start.
    pub fn new(id: NodeId, life: u64) -> Self {
        let (readings, asked_at, chosen, majority_since) = Default::default();
        Self { id, life, readings, asked_at, chosen, majority_since, is_torn: false }
    }

    /// The question for the other voters, when one is due.
    pub fn ask(&mut self, now: Duration) -> Option<Probe> {
        let gap = if self.offset(now).is_some() { ASK_EVERY } else { ASK_AGAIN };
        self.asked_at.is_none_or(|at| now >= at + gap).then(|| {
            self.asked_at = Some(now);
            Probe { life: self.life, asked: now, answer: None }
        })
    }

    /// How long an answer has taken.
    pub fn round_trip(&self, now: Duration, probe: Probe) -> Option<Duration> {
        let is_answer = probe.answer.is_some() && probe.life == self.life;
        now.checked_sub(probe.asked).filter(|_| is_answer)
    }

    /// Takes a peer's question or answer, and gives what to send back.
    pub fn hear(&mut self, now: Now, from: NodeId, probe: Probe) -> Option<Probe> {
        let Some(wall) = probe.answer else {
            return Some(Probe { answer: Some(now.wall), ..probe });
        };
        let round_trip = self.round_trip(now.elapsed, probe).filter(|it| *it <= READING_LIFE)?;
        // The clock was read at some moment of the round trip. An earlier reading that still fits
        // is kept, so that a slow answer does not set the time back.
        let earliest = offset_of(wall, now.elapsed);
        let latest = earliest + round_trip.as_millis() as i64;
        let known = self.readings.get(&from).map(|it| it.offset);
        let offset = known.filter(|it| (earliest..=latest).contains(it)).unwrap_or(earliest);
        self.readings.insert(from, Reading { offset, doubt: latest - offset, at: now.elapsed });
        None
    }

    /// Chooses the time afresh. `logged` is the venue's time so far, which breaks a tie and rules out slow clocks.
    pub fn update(&mut self, now: Now, voters: &[NodeId], logged: Millis) {
        let (own, now) = (offset_of(now.wall, now.elapsed), now.elapsed);
        self.readings.insert(self.id, Reading { offset: own, doubt: 0, at: now });
        self.readings.retain(|_, reading| now <= reading.at + READING_LIFE);
        let mut heard: Vec<_> =
            voters.iter().filter_map(|id| self.readings.get(id).copied()).collect();
        heard.sort_unstable_by_key(|reading| reading.offset);
        let majority = voters.len() / 2 + 1;
        self.is_torn = false;
        if heard.len() < majority {
            self.majority_since = None;
            return;
        }
        let since = *self.majority_since.get_or_insert(now);
        let expected = self.chosen.map_or(offset_of(logged, now), |it| it.offset);
        let median = nearest(&heard[(heard.len() - 1) / 2..=heard.len() / 2], expected);
        let allowed = &heard[heard.len() - majority..majority];
        let is_plain = agree(allowed[0].offset, allowed[allowed.len() - 1].offset);
        let choice = if is_plain || agree(median.offset, expected) {
            median
        } else if self.offset(now).is_some() {
            nearest(allowed, expected)
        } else if now >= since + STRAGGLERS_WAIT {
            // Two fast clocks and a right one look just like two right ones and a slow one.
            let credible =
                offset_of(logged, now) - CLOCK_TOLERANCE.0 as i64..median.offset - LEAP_MS_MAX;
            self.is_torn = heard.len() < voters.len()
                && allowed.iter().any(|it| credible.contains(&it.offset));
            if self.is_torn {
                return;
            }
            median
        } else {
            return;
        };
        self.chosen = Some(Reading { at: now, ..choice });
    }

    fn offset(&self, now: Duration) -> Option<i64> {
        self.chosen.filter(|it| now <= it.at + COAST_MAX).map(|it| it.offset)
    }

    /// The time, unless too few voters have been heard lately.
    pub fn time(&self, now: Duration) -> Option<Millis> {
        Some(Millis((now.as_millis() as u64).saturating_add_signed(self.offset(now)?)))
    }

    /// Whether there is no time to go on from, as at a start.
    pub fn is_at_a_loss(&self) -> bool {
        self.chosen.is_none() || self.is_torn
    }

    /// How many milliseconds this replica's own clock is ahead, if that is past the tolerance. That
    /// clock is `skipped_ms` ahead of what the replica shows.
    pub fn own_error(&self, now: Duration, skipped_ms: i64) -> Option<i64> {
        let error = self.readings.get(&self.id)?.offset + skipped_ms - self.offset(now)?;
        (!agree(error, error.clamp(0, self.chosen?.doubt))).then_some(error)
    }
}

fn offset_of(wall: Millis, elapsed: Duration) -> i64 {
    wall.0 as i64 - elapsed.as_millis() as i64
}

fn agree(one: i64, other: i64) -> bool {
    one.abs_diff(other) <= CLOCK_TOLERANCE.0
}

fn nearest(readings: &[Reading], to: i64) -> Reading {
    *readings.iter().min_by_key(|it| it.offset.abs_diff(to)).expect("a majority was heard")
}

#[cfg(test)]
mod tests;
