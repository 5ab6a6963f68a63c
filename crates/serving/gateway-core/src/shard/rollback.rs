//! Turns away clients that have heard of blocks which the venue has lost without knowing it, as when
//! all its volumes were rolled back. It then uses their numbers again, but never at the same times.
//!
//! Until a client's last block is checked, nothing is read for it and none of its streams resumes.
//!
//! After an outage every client needs the check, so its work belongs to blocks and not to connections.
//! The time of one block settles all earlier ones that kept pace with it.

use super::{ConnId, Shard};
use crate::ToUplink;
use kestrel_types::{client_wire::*, *};
use std::{collections::BTreeMap, time::Duration};

/// No rollback is quicker. If the blocks since the client's have kept their pace to within this,
/// there was none.
const PAUSE_MIN: Duration = Duration::from_secs(2);
/// The archives may be unable to answer. The client is then taken at its word.
const PATIENCE: Duration = Duration::from_secs(5);
/// Each costs two archives a whole block.
const SENT_MAX: usize = 2;
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(250);
/// How long a block is remembered after it was first asked about.
const KEPT_FOR: Duration = Duration::from_secs(60);
/// The most blocks without an answer that are still asked about when no client waits for them.
const UNWANTED_MAX: usize = 16;

/// A block, and the time that somebody gives for it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Dated(pub BlockId, pub Millis);

impl Dated {
    fn keeps_pace_with(self, other: Self) -> bool {
        let origin = |Self(block, time)| {
            i128::from(time.0) - i128::from(block.number.0) * i128::from(BLOCK_MS)
        };
        origin(self).abs_diff(origin(other)) < PAUSE_MIN.as_millis()
    }
}

/// A block whose time the archives have yet to give.
#[derive(Debug)]
struct Question {
    first_asked: Duration,
    /// None while it is being asked.
    again_at: Option<Duration>,
}

/// All that it knows of blocks is forgotten at a pause, which may have been a rollback.
#[derive(Debug, Default)]
pub(super) struct Checks {
    /// In the order of their logons.
    waiting: Vec<(ConnId, Dated)>,
    /// The last block, and when it was published.
    newest: Option<(Dated, Duration)>,
    /// The archives' answers, each with when it came. They no longer have a block without a time.
    found: BTreeMap<BlockId, (Option<Millis>, Duration)>,
    open: BTreeMap<BlockId, Question>,
    sent: BTreeMap<u64, BlockId>,
    answered_at: Duration,
}

impl Checks {
    pub fn published(&mut self, head: BlockHead, now: Duration) {
        let head = Dated(head.id, head.time);
        if self.newest.replace((head, now)).is_some_and(|(last, _)| !last.keeps_pace_with(head)) {
            self.found.clear();
            self.open.clear();
        }
    }

    pub fn awaits(&self, token: u64) -> bool {
        self.sent.contains_key(&token)
    }

    /// The last block, unless a rollback may have come since.
    fn present(&self, now: Duration) -> Option<Dated> {
        self.newest.filter(|(_, at)| now < *at + PAUSE_MIN).map(|(block, _)| block)
    }

    /// Whether a client's block passes, once that is known.
    fn verdict(&self, seen: Dated, now: Duration) -> Option<bool> {
        if seen.keeps_pace_with(self.present(now)?) {
            return Some(true);
        }
        let is_overdue = |it: &Question| now > it.first_asked + PATIENCE;
        let is_jammed = self.sent.len() >= SENT_MAX && now > self.answered_at + PATIENCE;
        let is_hopeless = || {
            self.open.get(&seen.0).is_some_and(is_overdue)
                || is_jammed && self.open.values().any(is_overdue)
        };
        match self.found.range(seen.0..).next() {
            Some((_, (None, _))) => Some(true),
            Some((&block, &(Some(time), _))) if block == seen.0 => Some(time == seen.1),
            Some((&block, &(Some(time), _))) if seen.keeps_pace_with(Dated(block, time)) => {
                Some(true)
            }
            _ => is_hopeless().then_some(true),
        }
    }

    /// The first client's block, so that each gets its turn, and the latest, which settles most.
    fn next_to_ask(&self, now: Duration) -> Option<BlockId> {
        let Dated(present, _) = self.present(now)?;
        let mut unasked = (self.waiting.iter().map(|(_, seen)| seen.0))
            .filter(|block| *block <= present && !self.open.contains_key(block));
        let is_latest_sent = self.sent.values().copied().max() >= unasked.clone().max();
        let new = if is_latest_sent { unasked.next() } else { unasked.max() };
        let due = self.open.iter().filter_map(|(block, it)| Some((it.again_at?, *block))).min();
        new.or(due.filter(|(at, _)| now >= *at).map(|(_, block)| block))
    }

    fn forget_old(&mut self, now: Duration) {
        self.found.retain(|_, (_, at)| now < *at + KEPT_FOR);
        self.open.retain(|_, it| now < it.first_asked + KEPT_FOR);
        while self.waiting.is_empty() && self.open.len() > UNWANTED_MAX {
            self.open.pop_first();
        }
    }
}

impl Shard {
    pub(super) fn check_seen(&mut self, conn: ConnId, seen: Dated) -> Result<(), Goodbye> {
        if !self.passes(seen)? {
            self.connections.all[conn].is_unchecked = true;
            self.checks.waiting.push((conn, seen));
        }
        Ok(())
    }

    /// False while that is not known.
    fn passes(&self, seen: Dated) -> Result<bool, Goodbye> {
        match self.checks.verdict(seen, self.now) {
            _ if self.open.is_some() && !self.route.rules.dates_blocks() => Ok(true),
            Some(false) => Err(Goodbye::Abandoned(self.history())),
            None if self.route.is_stalled => Err(Goodbye::Behind),
            verdict => Ok(verdict.is_some()),
        }
    }

    /// Ends the waits that can end, and asks the archives for the others.
    pub(super) fn tend_checks(&mut self) {
        self.checks.forget_old(self.now);
        for (conn, seen) in std::mem::take(&mut self.checks.waiting) {
            match self.passes(seen) {
                _ if self.is_closing(conn) => {}
                Ok(true) => self.connections.all[conn].is_unchecked = false,
                Ok(false) => self.checks.waiting.push((conn, seen)),
                Err(why) => self.shut(conn, why),
            }
        }
        while self.checks.sent.len() < SENT_MAX
            && let Some(block) = self.checks.next_to_ask(self.now)
        {
            let (token, query) = (self.reads.new_token(), Query::BlockTime(block).into());
            let first = Question { first_asked: self.now, again_at: None };
            self.checks.open.entry(block).or_insert(first).again_at = None;
            self.checks.sent.insert(token, block);
            self.to_uplink.push(ToUplink::Query { token, at_least: self.closed, query });
        }
    }

    pub(super) fn time_found(&mut self, token: u64, result: QueryResult) {
        let Checks { found, open, sent, answered_at, .. } = &mut self.checks;
        let Some(block) = sent.remove(&token) else { return };
        let Some(question) = open.get_mut(&block) else { return };
        let time = match result {
            Err(QueryError::Busy | QueryError::Unavailable) => {
                self.stats.counters.reads_retried += 1;
                question.again_at = Some(self.now + ASK_AGAIN_AFTER);
                return;
            }
            Ok((_, Reply::BlockTime(time))) => Some(time),
            _ => None,
        };
        open.remove(&block);
        found.insert(block, (time, self.now));
        *answered_at = self.now;
    }
}
