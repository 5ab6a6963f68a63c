//! The measurements of the timed run. Each load thread sends its own in pieces, and they add up.
//!
//! Every time here is since time zero.

use super::Waits;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fmt::Display;
use std::ops::RangeInclusive;
use std::time::Duration;

macro_rules! counts {
    ($($(#[$doc:meta])* $name:ident { $($(#[$field_doc:meta])* $field:ident,)* })*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
        pub struct $name { $($(#[$field_doc])* pub $field: u64,)* }

        impl std::ops::AddAssign for $name {
            fn add_assign(&mut self, other: Self) { $(self.$field += other.$field;)* }
        }
    )*};
}

counts! {
    /// What became of the makers' operations.
    OpCounts {
        offered,
        acknowledged,
        refused,
        /// Known only at the end.
        unanswered,
        /// Fills that makers received, on either side of a trade.
        fills,
        /// Acknowledged, but turned down for anything other than crossing the book.
        rejected,
    }
    /// What became of the calls.
    CallCounts {
        offered,
        committed,
        reverted,
        /// By a gateway, or at admission to the queue.
        refused,
        /// Known only at the end.
        unanswered,
        /// Settled in a later slow block than the first that could have held them.
        slipped,
        /// Reverted, though neither drawn to abort nor sent by a flaky account.
        reverted_unplanned,
    }
}

/// The operations and calls that fell due in one second.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Second {
    pub acknowledged: u64,
    pub refused: u64,
    pub order_waits: Waits,
    pub call_waits: Waits,
}

/// A set of milliseconds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Moments(Vec<RangeInclusive<u32>>);

impl Moments {
    /// Adds a stretch of time. It is cheapest if stretches come in order.
    pub fn add(&mut self, from: Duration, to: Duration) {
        let (from, to) = (from.as_millis() as u32, to.as_millis() as u32);
        match self.0.last_mut() {
            Some(last) if (*last.start()..=last.end() + 1).contains(&from) => {
                *last = *last.start()..=to.max(*last.end());
            }
            _ => self.0.push(from..=to),
        }
    }

    fn iter(&self) -> impl Iterator<Item = usize> {
        self.0.iter().cloned().flatten().map(|ms| ms as usize)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    pub ops: OpCounts,
    pub calls: CallCounts,
    /// By the second in which they fell due.
    pub seconds: BTreeMap<u32, Second>,
    /// From when a request fell due until the generator had handed it to its socket.
    pub send_lateness: Waits,
    /// How long answers can have lain in a socket before the generator read them.
    pub read_lateness: Waits,
    /// Load threads that the system allowed to go before others.
    pub threads_with_precedence: u32,
    /// The bystanders' order waits.
    pub bystander_waits: Waits,
    /// How late their own thread sent and read.
    pub bystander_lateness: Waits,
    pub bystander_ops: OpCounts,
    /// The order waits of the bots alone.
    pub web_waits: Waits,
    /// From the time of each book that a bot got until it was read.
    pub book_ages: Waits,
    /// Preloaded orders.
    pub preloaded: u64,
    /// Holders whose position was smaller at the end.
    pub holders_liquidated: u64,
    /// When operations were waiting.
    pub waiting: Moments,
    /// When operations were acknowledged.
    pub acknowledging: Moments,
    /// How often each reason for a refusal, a rejection, a revert or a reconnection was given.
    pub reasons: BTreeMap<String, u64>,
}

impl Tally {
    /// The second that holds a time.
    pub fn second(&mut self, at: Duration) -> &mut Second {
        self.seconds.entry(at.as_secs() as u32).or_default()
    }

    pub fn note(&mut self, what: &str, why: impl Display, count: u64) {
        *self.reasons.entry(format!("{what}: {why}")).or_default() += count;
    }

    /// Says that all of it was measured by the bystanders' thread.
    pub fn count_as_bystanders(&mut self) {
        self.bystander_waits = self.overall(|second| &second.order_waits);
        self.bystander_lateness = self.send_lateness.clone();
        self.bystander_lateness.merge(&self.read_lateness);
        self.bystander_ops = self.ops;
    }

    pub fn merge(&mut self, other: Self) {
        self.ops += other.ops;
        self.calls += other.calls;
        for (number, second) in other.seconds {
            let sum = self.seconds.entry(number).or_default();
            sum.acknowledged += second.acknowledged;
            sum.refused += second.refused;
            sum.order_waits.merge(&second.order_waits);
            sum.call_waits.merge(&second.call_waits);
        }
        self.send_lateness.merge(&other.send_lateness);
        self.read_lateness.merge(&other.read_lateness);
        self.bystander_waits.merge(&other.bystander_waits);
        self.bystander_lateness.merge(&other.bystander_lateness);
        self.bystander_ops += other.bystander_ops;
        self.threads_with_precedence += other.threads_with_precedence;
        self.web_waits.merge(&other.web_waits);
        self.book_ages.merge(&other.book_ages);
        self.preloaded += other.preloaded;
        self.holders_liquidated += other.holders_liquidated;
        self.waiting.0.extend(other.waiting.0);
        self.acknowledging.0.extend(other.acknowledging.0);
        for (reason, count) in other.reasons {
            *self.reasons.entry(reason).or_default() += count;
        }
    }

    /// One kind of wait over the whole run.
    pub fn overall(&self, kind: fn(&Second) -> &Waits) -> Waits {
        let mut all = Waits::default();
        self.seconds.values().for_each(|second| all.merge(kind(second)));
        all
    }

    /// The longest time in which operations were waiting and none was acknowledged, rounded up
    /// to the millisecond, and the millisecond at which it ended.
    pub fn ack_gap_ms(&self) -> (u64, u64) {
        let mut starved = vec![false; self.waiting.iter().max().map_or(0, |last| last + 1)];
        self.waiting.iter().for_each(|ms| starved[ms] = true);
        let end = starved.len();
        self.acknowledging.iter().filter(|&ms| ms < end).for_each(|ms| starved[ms] = false);
        let mut length = 0;
        let gaps = (1..).zip(starved).map(|(end, starved)| {
            length = if starved { length + 1 } else { 0 };
            (length + u64::from(starved), end)
        });
        gaps.max().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use kestrel_types::codec::{decode, encode};

    const fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    #[test]
    fn a_gap_needs_someone_waiting_and_nobody_acknowledged() {
        let [mut one, mut other] = [Tally::default(), Tally::default()];
        one.waiting.add(ms(0), ms(500));
        one.acknowledging.add(ms(500), ms(500));
        other.acknowledging.add(ms(200), ms(200));
        other.waiting.add(ms(5_000), ms(5_100));
        one.merge(other);
        assert_eq!(one.ack_gap_ms(), (300, 500));
    }

    #[test]
    fn quantiles_of_merged_pieces_weigh_every_operation() {
        let mut sum = Tally::default();
        for (due, wait, count) in [(0, 10, 980), (0, 120, 19), (3_000, 9_000, 1)] {
            let mut piece = Tally::default();
            piece.second(ms(due)).order_waits.record(ms(wait), count);
            sum.merge(decode(&encode(&piece)).unwrap());
        }
        let waits = sum.overall(|second| &second.order_waits);
        for (share, expected) in [(0.5, 10.0), (0.99, 120.0), (1.0, 9_000.0)] {
            let found = waits.quantile_ms(share).unwrap();
            assert!((expected..expected * 1.001).contains(&found), "{share}: {found}");
        }
        assert_eq!(sum.overall(|second| &second.call_waits).quantile_ms(0.5), None);
    }
}
