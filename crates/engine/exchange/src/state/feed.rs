//! How the oracle keys' prices become one market's mark: a median, and then a guard on jumps.
//!
//! Pure functions of one market's state. See `docs/traders/rules.md`.

use crate::math::MILLION;
use kestrel_types::*;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// A price is compared with the marks at the start of this period and of the one before.
const PERIOD: Millis = Millis(1_000);
/// No correction can arrive while the venue is down, so a long gap does not make a jump stand.
const STOOD_PER_CLOSE_MAX: Millis = Millis(1_000);
/// How long a key that was left alone is held near the last agreed mark. Silencing the others must
/// not hand it the mark before anybody can react, but nor may dead keys make every move stale.
const LEASH_KEPT: Millis = Millis(60_000);
/// The time that an operator has to halt a market and have its earlier mark count as plausible.
const LEFT_KEPT: Millis = Millis(600_000);

/// A price, and the time as of which it is known.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quote {
    pub price: Ticks,
    pub time: Millis,
}

/// A wild price that has yet to stand.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Jump {
    /// The price nearest the mark since it began. This is what has really stood.
    nearest: Ticks,
    latest: Quote,
    stood: Millis,
}

impl Jump {
    fn new(quote: Quote) -> Self {
        Self { nearest: quote.price, latest: quote, stood: Millis(0) }
    }
}

/// The span of the marks that recent jumps and halts have left.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Left {
    span: [Ticks; 2],
    time: Millis,
}

/// All that is kept of a market's prices besides its mark. It stays empty under rules 1.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Feed {
    /// In key order.
    pub votes: Vec<Vote>,
    /// The mark when one key of several was left alone or came first, and the time of that key's vote then.
    last_agreed: Option<Quote>,
    period: u64,
    /// The marks at the start of the period before that one, and of that one.
    anchors: Option<[Ticks; 2]>,
    jump: Option<Jump>,
    /// A jump on top of `jump`, which has to stand by itself.
    further: Option<Jump>,
    left: Option<Left>,
    /// Whether a funding payment waits for the end of a halt or a jump.
    pub funding_due: bool,
}

fn is_beyond(price: Ticks, from: Ticks, share: Ppm) -> bool {
    i64::from(price.0.abs_diff(from.0)) * MILLION > i64::from(from.0) * i64::from(share.0)
}

impl Feed {
    pub fn vote(&mut self, vote: Vote) {
        match self.votes.binary_search_by_key(&vote.key, |it| it.key) {
            Ok(at) => self.votes[at] = vote,
            Err(at) => self.votes.insert(at, vote),
        }
    }

    /// Call it before a vote, if the venue has other keys. A market's first must wait for them.
    pub fn expect_others(&mut self, mark: Quote) {
        if self.votes.is_empty() {
            self.last_agreed = Some(mark);
        }
    }

    /// The mark that follows from the votes sent `since`, unless it stays as it is. A key that has
    /// long been alone is followed as far as `reach`, or anywhere without one.
    pub fn count(
        &mut self,
        mark: Ticks,
        now: Millis,
        since: Millis,
        guards: &Guards,
        reach: Option<Ppm>,
        has_other_keys: bool,
    ) -> Option<Quote> {
        match self.median(mark, since, guards.tolerance, reach, has_other_keys) {
            Some(quote) if self.is_wild(quote.price, mark, now, guards) => {
                self.hold(quote, mark, guards.jump);
                None
            }
            calm => {
                (self.jump, self.further) = (None, None);
                calm
            }
        }
    }

    fn median(
        &mut self,
        mark: Ticks,
        since: Millis,
        tolerance: Ppm,
        reach: Option<Ppm>,
        has_other_keys: bool,
    ) -> Option<Quote> {
        let is_early =
            |vote: &Vote| self.last_agreed.is_some_and(|it| vote.time < it.time + LEASH_KEPT);
        let live = self.votes.iter().filter(|vote| vote.time >= since);
        let mut live: SmallVec<[&Vote; 8]> = live.collect();
        if let [alone] = live[..]
            && (self.votes.len() > 1 || has_other_keys && is_early(alone))
        {
            let agreed = *self.last_agreed.get_or_insert(Quote { price: mark, time: alone.time });
            let leash = if alone.time < agreed.time + LEASH_KEPT { Some(tolerance) } else { reach };
            let is_followed =
                leash.is_none_or(|leash| !is_beyond(alone.price, agreed.price, leash));
            return is_followed.then_some(Quote { price: alone.price, time: alone.time });
        }
        // The mark is as old as the second key that vouches for it.
        live.sort_unstable_by_key(|vote| std::cmp::Reverse(vote.time));
        let time = live.get(1).or(live.first())?.time;
        live.sort_unstable_by_key(|vote| vote.price);
        let [low, high] = [(live.len() - 1) / 2, live.len() / 2].map(|at| live[at].price);
        // A mean of the middle two would let one of two keys move the mark by half its error.
        let price = mark.clamp(low, high);
        if price == mark && is_beyond(high, low, tolerance) {
            return None;
        }
        self.last_agreed = None;
        Some(Quote { price, time })
    }

    fn is_wild(&mut self, price: Ticks, mark: Ticks, now: Millis, guards: &Guards) -> bool {
        let period = now.0 / PERIOD.0;
        let anchors = match self.anchors {
            Some(anchors) if period == self.period => anchors,
            Some([_, last]) if period == self.period + 1 => [last, mark],
            _ => [mark; 2],
        };
        (self.period, self.anchors) = (period, Some(anchors));
        let far = |from| is_beyond(price, from, guards.jump);
        guards.jump_wait > Millis(0) && (far(mark) || anchors.into_iter().any(far))
    }

    /// A jump keeps its clock while prices stay on its side of the mark, so that a crash that goes
    /// on gets through. A second wild step gets its own clock, so that a slip cannot ride on it.
    fn hold(&mut self, quote: Quote, mark: Ticks, wild: Ppm) {
        let side = quote.price.cmp(&mark);
        // Gives none if the quote is a wild step on from the jump.
        let carried = |jump: Option<Jump>| match jump.filter(|it| it.nearest.cmp(&mark) == side) {
            None => Some(Jump::new(quote)),
            Some(jump) if quote.price.cmp(&jump.nearest) != side => {
                Some(Jump { nearest: quote.price, latest: quote, ..jump })
            }
            Some(jump) if is_beyond(quote.price, jump.nearest, wild) => None,
            Some(jump) => Some(Jump { latest: quote, ..jump }),
        };
        match carried(self.jump) {
            Some(jump) => (self.jump, self.further) = (Some(jump), None),
            None => self.further = carried(self.further).or(self.further),
        }
    }

    /// The price of the jump that is next to count.
    #[inline]
    pub fn jump(&self) -> Option<Ticks> {
        self.jump.map(|jump| jump.latest.price)
    }

    /// Whether most keys with a vote since `live` have borne a jump out in a later block than its first.
    fn confirms(&self, jump: &Jump, mark: Ticks, now: Millis, live: Millis) -> bool {
        let votes = self.votes.iter().filter(|vote| vote.time >= live);
        let agrees = |vote: &&Vote| {
            vote.time + jump.stood > now
                && vote.price.0.abs_diff(jump.nearest.0) <= vote.price.0.abs_diff(mark.0)
        };
        2 * votes.clone().filter(agrees).count() > votes.count()
    }

    /// Lets time pass at a close, and gives the new mark if a jump has now stood, and the votes since
    /// `live` confirm it. Rules 2 asked for none.
    pub fn stand(
        &mut self,
        mark: Ticks,
        now: Millis,
        passed: Millis,
        wait: Millis,
        live: Option<Millis>,
    ) -> Option<Quote> {
        for jump in self.jump.iter_mut().chain(&mut self.further) {
            jump.stood += passed.min(STOOD_PER_CLOSE_MAX);
        }
        let is_confirmed = |jump| live.is_none_or(|live| self.confirms(jump, mark, now, live));
        let stood = *self.jump.as_ref().filter(|jump| jump.stood >= wait && is_confirmed(jump))?;
        self.jump = None;
        self.leave(mark, now);
        self.anchors = None;
        Some(stood.latest)
    }

    /// Remembers a trusted mark, which a jump or a halt leaves behind.
    pub fn leave(&mut self, mark: Ticks, now: Millis) {
        let [low, high] = self.left.map_or([mark; 2], |left| left.span);
        self.left = Some(Left { span: [low.min(mark), high.max(mark)], time: now });
    }

    /// The lowest and the highest of the marks that recent jumps and halts have left.
    pub fn left(&self) -> Option<[Ticks; 2]> {
        self.left.map(|left| left.span)
    }

    /// Ends a close. A jump that stood has had this one close of trust, although a further one
    /// waits: else nobody could be liquidated for as long as a crash went on.
    pub fn end_close(&mut self, now: Millis, is_halted: bool) {
        if self.jump.is_none() {
            self.jump = self.further.take();
        }
        self.left.take_if(|left| !is_halted && now.0.saturating_sub(left.time.0) > LEFT_KEPT.0);
    }

    /// The prices that may be the true one in place of the mark.
    pub fn rivals(&self, is_halted: bool) -> impl Iterator<Item = Ticks> {
        let jumps = self.jump.iter().chain(&self.further).map(|jump| jump.latest.price);
        jumps.chain(self.left.filter(|_| is_halted).into_iter().flat_map(|left| left.span))
    }

    /// When each price that may yet become the mark was sent.
    pub fn price_times(&mut self) -> impl Iterator<Item = &mut Millis> {
        let jumps = self.jump.iter_mut().chain(&mut self.further).map(|jump| &mut jump.latest.time);
        self.votes.iter_mut().map(|vote| &mut vote.time).chain(jumps)
    }

    /// Makes what was sent after `to` as old as `stale`.
    pub fn step_back(&mut self, to: Millis, stale: Millis) {
        self.price_times().filter(|time| **time > to).for_each(|time| *time = stale);
        self.left.iter_mut().filter(|left| left.time > to).for_each(|left| left.time = stale);
        // Under a long age limit `stale` is long ago, which would free a lone key.
        self.last_agreed.iter_mut().for_each(|agreed| agreed.time = agreed.time.min(to));
    }
}
