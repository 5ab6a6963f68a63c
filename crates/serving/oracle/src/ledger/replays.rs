//! Tells a stream's replay of its past from new quotes, where those have no times.
//!
//! A replay gives prices in an order in which they have come before, at any pace, and may skip some. So does a live
//! market for a few quotes, since it returns to its prices.

use super::Resumption;
use std::{collections::VecDeque, time::Duration};
use tokio::time::Instant;

/// More than a source sends to a new connection.
const PRICES_KEPT: usize = 1_024;
/// A replay that skips prices is looked for among so many. Each costs a live market that keeps to three ticks half a
/// quote after a silence. See `journal/bugs/replayed-quotes-kept-a-mark-fresh.md`.
const PRICES_SKIMMED: usize = 128;
/// A sound source has sent what it keeps for a new connection by then.
const SNAPSHOT: Duration = Duration::from_secs(1);
/// A market that had been silent for this long when a connection opened may be stuck.
const SILENCE: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Verdict {
    /// The connection's prices have never come in this order.
    New,
    /// They have, but the stream was live until a moment before it opened, or is in another market.
    Familiar,
    Replayed,
}

/// One market's.
#[derive(Default)]
pub(super) struct Replays {
    /// Its last prices, oldest first. One that stands still is there once for each connection.
    prices: VecDeque<f64>,
    /// The connection of the last, and when that came.
    last: Option<(Resumption, Instant)>,
    /// How many of them are this connection's, for as long as they only repeat earlier ones.
    repeated: Option<usize>,
    was_live: bool,
    has_moved: bool,
    was_dropped: bool,
}

impl Replays {
    /// `is_live` is whether some market has had new prices on this connection.
    pub fn judge(
        &mut self,
        price: f64,
        connection: Resumption,
        is_live: bool,
        now: Instant,
    ) -> Verdict {
        let before = self.last.replace((connection, now));
        let is_first = before.is_none_or(|it| it.0 != connection);
        if is_first {
            let was_heard = before.is_some_and(|it| connection.at < it.1 + SILENCE);
            self.was_live = was_heard && self.repeated.is_none();
            self.forget_copy();
            self.repeated = Some(0);
        }
        self.has_moved = is_first || self.prices.back() != Some(&price);
        if self.has_moved {
            self.note(price);
        }
        let verdict = match self.repeated {
            None => Verdict::New,
            Some(_) if (self.was_live || is_live) && now > connection.at + SNAPSHOT => {
                Verdict::Familiar
            }
            Some(_) => Verdict::Replayed,
        };
        self.was_dropped = verdict == Verdict::Replayed;
        verdict
    }

    /// Whether its prices on this connection have never come in that order.
    pub fn shows_life(&self, connection: Resumption) -> bool {
        self.repeated.is_none() && self.last.is_some_and(|it| it.0 == connection)
    }

    /// Whether the last price took a possible replay further. It has to be heard out.
    pub fn has_moved(&self) -> bool {
        self.has_moved && self.repeated.is_some()
    }

    fn note(&mut self, price: f64) {
        let own = self.repeated.unwrap_or(0);
        self.prices.drain(..self.prices.len().saturating_sub(PRICES_KEPT + own));
        self.prices.push_back(price);
        let prices = &*self.prices.make_contiguous();
        self.repeated = self.repeated.map(|count| count + 1).filter(|&count| {
            let (earlier, own) = prices.split_at(prices.len() - count);
            has_in_a_row(earlier, own) || ends_with_in_order(earlier, own)
        });
    }

    /// Copies of a replay would together hold its prices in any order.
    fn forget_copy(&mut self) {
        let Some(count) = self.repeated.filter(|_| self.was_dropped) else { return };
        let kept = self.prices.len() - count;
        let (earlier, own) = self.prices.make_contiguous().split_at(kept);
        if has_in_a_row(earlier, own) {
            self.prices.truncate(kept);
        }
    }
}

fn has_in_a_row(earlier: &[f64], own: &[f64]) -> bool {
    earlier.windows(own.len()).any(|run| run == own)
}

/// Whether the last of the earlier prices have these in this order, with any others between.
fn ends_with_in_order(earlier: &[f64], own: &[f64]) -> bool {
    let mut recent = earlier.iter().rev().take(PRICES_SKIMMED);
    own.iter().rev().all(|price| recent.any(|it| it == price))
}
