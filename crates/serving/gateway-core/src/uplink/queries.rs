//! Puts each query to two replicas, and answers it exactly once, when two say the same.
//!
//! A replica can answer only for the block at which it stands. Two that are asked together mostly
//! stand at the same one. If they did not, they are asked again for a block that none has reached,
//! and each answers as it passes that block, however far apart they are.
//!
//! That fails when thousands of queries wait, as each replica comes to them at its own pace. Logons come
//! in such crowds, so for them the same reply at two blocks is enough.

use super::{Link, Uplink, UplinkEffect};
use crate::{Leadership, ToShard};
use kestrel_types::{node_wire::*, *};
use std::{cmp::Reverse, time::Duration};

const TIMEOUT: Duration = Duration::from_millis(QUERY_TIMEOUT_MS);
/// For this long after a replica could not answer or was contradicted, queries go to others first.
const PASS_OVER: Duration = Duration::from_secs(1);
/// A replica that is more blocks behind than this is not counted on.
const LAG_BLOCKS_MAX: u64 = 2;
/// How long the replicas of a round may all be silent, before others are asked too.
const FIRST_ANSWER_PATIENCE: Duration = Duration::from_millis(800);
/// How much longer than twice the first's time the next answer may take.
const NEXT_ANSWER_PATIENCE: Duration = Duration::from_millis(200);
/// Of larger replies, only the last outlasts its round.
const KEPT_ROWS_MAX: usize = PAGE_MAX as usize;

impl Link {
    fn is_level(&self, newest: BlockId) -> bool {
        self.pulse.executed.number.0 + LAG_BLOCKS_MAX >= newest.number.0
    }
}

/// A shard's query that has no agreed answer yet.
#[derive(Debug)]
pub(super) struct Inquiry {
    shard: usize,
    token: u64,
    query: Query,
    is_logon: bool,
    deadline: Duration,
    /// Replies and rejections, of all rounds.
    answers: Vec<(NodeId, QueryResult)>,
    /// Replicas whose archives do not reach back far enough.
    too_old: Vec<NodeId>,
    round: Round,
}

/// One attempt to get answers for the same block.
#[derive(Debug, Default)]
struct Round {
    /// From 0.
    number: u64,
    started: Duration,
    at_least: BlockId,
    finish_at: BlockId,
    asked: Vec<NodeId>,
    /// Each with the time from which it could have answered.
    awaited: Vec<(NodeId, Duration)>,
    answered: usize,
    /// How long the first answer took.
    first_took: Option<Duration>,
    /// Why a replica could not answer for now.
    trouble: Option<QueryError>,
}

impl Round {
    /// Whether a replica that could have answered since then is no longer counted on.
    fn is_late(&self, since: Duration, now: Duration) -> bool {
        now > since
            + self.first_took.map_or(FIRST_ANSWER_PATIENCE, |it| 2 * it + NEXT_ANSWER_PATIENCE)
    }

    /// Stops waiting for a replica, and says since when it was awaited.
    fn cease_awaiting(&mut self, node: NodeId) -> Option<Duration> {
        let at = self.awaited.iter().position(|it| it.0 == node)?;
        Some(self.awaited.remove(at).1)
    }
}

impl Inquiry {
    /// Prepares to ask for a block beyond `newest`, and further beyond each time.
    fn next_round(&mut self, now: Duration, newest: BlockId) {
        let heads = self.answers.iter().filter_map(|(_, it)| Some(it.as_ref().ok()?.0.id));
        let ahead = |block: BlockId, count| (0..count).fold(block, |block, _| block.next());
        let number = self.round.number + 1;
        let at_least = ahead(heads.fold(newest, BlockId::max), number);
        // A dry run gets as long to compute as the slowest took.
        let took = now.saturating_sub(self.round.started).as_millis() as u64;
        let finish_at = ahead(at_least, took.div_ceil(BLOCK_MS));
        self.round = Round { number, started: now, at_least, finish_at, ..Round::default() };
        // A late reply could still match an earlier one, but large ones would pile up with the rounds.
        let newest = self.answers.pop();
        self.answers.retain(|it| !it.1.as_ref().is_ok_and(|it| it.1.rows() > KEPT_ROWS_MAX));
        self.answers.extend(newest);
    }

    /// What two replicas have told a logon, and the later of their blocks. No two vouch for either head.
    fn agreed_across_blocks(&self) -> Option<(BlockId, &Reply)> {
        let answers = self.answers.iter().filter(|_| self.is_logon);
        let replies =
            Vec::from_iter(answers.filter_map(|(node, it)| Some((*node, it.as_ref().ok()?))));
        let (_, reply) = *agreement::agreed(&replies, None, |one, other| one.1 == other.1)?;
        let blocks = replies.iter().filter(|(_, it)| it.1 == *reply).map(|(_, it)| it.0.id);
        Some((blocks.max()?, reply))
    }

    /// What to say when no replica is left to ask, of `replicas` in all.
    fn failure(&self, witnesses: usize, replicas: usize) -> QueryError {
        // `TooOld` is final. If one archive has the items, an absent replica may be the second.
        // But no logon waits for that replica.
        let lacking = if self.answers.is_empty() || matches!(self.query, Query::BlockTime(_)) {
            witnesses
        } else {
            witnesses.max(replicas.saturating_sub(1))
        };
        match &self.round.trouble {
            Some(trouble) => trouble.clone(),
            None if self.too_old.len() >= lacking => QueryError::TooOld,
            None => QueryError::Unavailable,
        }
    }
}

/// What two replies both say, if they may differ and yet agree. Builds may end a page of history in different places,
/// and archives reach back differently far. A sweep is the same at any block.
fn common(one: &QueryResult, other: &QueryResult) -> Option<QueryResult> {
    let (Ok((head, reply)), Ok((other_head, other_reply))) = (one, other) else {
        return None;
    };
    let shared = match (reply, other_reply) {
        (Reply::Sweep(_), _) => (reply == other_reply).then(|| reply.clone()),
        _ if head != other_head => None,
        (Reply::History(one), Reply::History(other)) => {
            let (short, long) = if one.len() < other.len() { (one, other) } else { (other, one) };
            let agree = long.starts_with(short) && short.is_empty() == long.is_empty();
            agree.then(|| Reply::History(short.clone()))
        }
        (Reply::Activity(one), Reply::Activity(other)) => one.common(other).map(Reply::Activity),
        (Reply::Stories(one), Reply::Stories(other)) => one.common(other).map(Reply::Stories),
        _ => None,
    };
    shared.map(|reply| Ok((*head, reply)))
}

fn agree(one: &QueryResult, other: &QueryResult) -> bool {
    one == other || common(one, other).is_some()
}

/// Whether one of two answers must be wrong, since they are for the same block.
fn contradict(one: &QueryResult, other: &QueryResult) -> bool {
    matches!((one, other), (Ok((a, _)), Ok((b, _))) if a.id == b.id) && !agree(one, other)
}

impl Uplink {
    /// The last block that the shards have been given.
    pub fn released(&self) -> BlockId {
        self.head.unwrap_or_default().id
    }

    pub(super) fn query(
        &mut self,
        now: Duration,
        (shard, token): (usize, u64),
        at_least: BlockId,
        query: Query,
    ) {
        let round = Round { at_least, ..Round::default() };
        let (deadline, answers, too_old) = (now + TIMEOUT, Vec::new(), Vec::new());
        self.last_ask += 1;
        let is_logon = matches!(query, Query::Logon { .. });
        let query = match query {
            Query::Logon { account, key, .. } if !self.route.rules.holds_sessions_to_leases() => {
                Query::Key { account: Some(account), key }
            }
            query => query,
        };
        let inquiry = Inquiry { shard, token, query, is_logon, deadline, answers, too_old, round };
        self.unprobed.push_back((self.last_ask, inquiry));
        self.put_queries(now);
        self.probe(now);
    }

    /// Puts the queries for which the present is known, and fails those for which it will not be.
    pub(super) fn put_queries(&mut self, now: Duration) {
        while let Some((id, Inquiry { deadline, .. })) = self.unprobed.front() {
            let is_hopeless = now >= *deadline || self.route.leadership == Leadership::NoMajority;
            let present = self.present(now, *id).filter(|_| !is_hopeless);
            let Some((id, mut inquiry)) =
                self.unprobed.pop_front_if(|_| is_hopeless || present.is_some())
            else {
                return;
            };
            let pursued = present.ok_or(QueryError::Unavailable).and_then(|present| {
                let known = self.newest(now).max(self.released());
                let round = &mut inquiry.round;
                (round.started, round.at_least) = (now, round.at_least.max(present).max(known));
                self.pursue(now, id, &mut inquiry)
            });
            match pursued {
                Ok(()) => drop(self.inquiries.insert(id, inquiry)),
                Err(error) => self.conclude(&inquiry, Err(error)),
            }
        }
    }

    pub(super) fn replied(&mut self, now: Duration, node: NodeId, id: u64, result: QueryResult) {
        if matches!(result, Err(QueryError::Busy | QueryError::Unavailable)) {
            self.pass_over(now, node);
        }
        let Some(mut inquiry) = self.inquiries.remove(&id) else { return };
        let took = inquiry.round.cease_awaiting(node).map(|since| now.saturating_sub(since));
        match result {
            // One that stays behind counts as absent, whether its patience or the gateway's ends first.
            Err(QueryError::Unavailable)
                if self.links.get(&node).is_some_and(|link| !link.is_level(self.newest(now))) => {}
            Err(trouble @ (QueryError::Busy | QueryError::Unavailable)) => {
                inquiry.round.trouble = Some(trouble);
            }
            Err(QueryError::TooOld) if inquiry.too_old.contains(&node) => {}
            Err(QueryError::TooOld) => inquiry.too_old.push(node),
            result => {
                inquiry.answers.push((node, result));
                if agreement::agreed(&inquiry.answers, self.sole_voter(), agree).is_some() {
                    // Only the newest answer can have brought that about.
                    let (_, result) = inquiry.answers.pop().expect("it was just added");
                    self.note_outvoted(&inquiry, (node, &result));
                    let result = inquiry.answers.iter().fold(result, |it, (_, other)| {
                        if it == *other { it } else { common(&it, other).unwrap_or(it) }
                    });
                    return self.conclude(&inquiry, result);
                }
                let (_, result) = inquiry.answers.last().expect("it was just added");
                // Either may be the wrong one, and other replicas can spare later queries the delay.
                for (other, _) in inquiry.answers.iter().filter(|it| contradict(result, &it.1)) {
                    tracing::debug!(%node, %other, "two replicas gave different replies");
                    self.pass_over(now, node);
                    self.pass_over(now, *other);
                }
                inquiry.round.answered += 1;
                inquiry.round.first_took = inquiry.round.first_took.or(took);
            }
        }
        match self.pursue(now, id, &mut inquiry) {
            Ok(()) => drop(self.inquiries.insert(id, inquiry)),
            Err(error) => self.conclude(&inquiry, Err(error)),
        }
    }

    /// Of two replies that differed at one block, one is wrong if the other is what was then agreed on.
    /// Archives may rightly differ in what they can tell.
    fn note_outvoted(&mut self, inquiry: &Inquiry, agreed: (NodeId, &QueryResult)) {
        let Ok((_, reply)) = agreed.1 else { return };
        if matches!(
            reply,
            Reply::History(_)
                | Reply::Sweep(_)
                | Reply::Activity(_)
                | Reply::Stories(_)
                | Reply::Records(_)
                | Reply::Scan(..)
                | Reply::Candles(_)
                | Reply::Days(_)
        ) {
            return;
        }
        let all = || inquiry.answers.iter().map(|(node, it)| (*node, it)).chain([agreed]);
        for (right, said) in all().filter(|it| it.1.as_ref().is_ok_and(|it| it.1 == *reply)) {
            let wrong = all().filter(|it| contradict(said, it.1));
            self.outvoted.extend(wrong.map(|(wrong, _)| [right, wrong]));
        }
    }

    /// Has the status name a replica that was [outvoted](Self::outvoted), unless by another build.
    pub fn blame(&mut self, now: Duration, [right, wrong]: [NodeId; 2]) {
        let now = { self.clock }.at(now);
        let build = |node| Some(&self.links.get(&node)?.status.as_ref()?.build);
        if build(right) == build(wrong) {
            self.links.entry(wrong).and_modify(|link| link.outvoted_at = Some(now));
        }
    }

    /// A link is gone, with the queries that were under way on it.
    pub(super) fn forget_queries_to(&mut self, node: NodeId) {
        for Inquiry { round, .. } in self.inquiries.values_mut() {
            if round.cease_awaiting(node).is_some() {
                round.asked.retain(|other| *other != node);
            }
        }
    }

    /// Replaces replicas that have gone or fallen behind, and fails what is late.
    pub(super) fn tend_queries(&mut self, now: Duration) {
        self.put_queries(now);
        let mut inquiries = std::mem::take(&mut self.inquiries);
        inquiries.retain(|id, inquiry| {
            if let Some(((block, reply), head)) = inquiry.agreed_across_blocks().zip(self.head)
                && block <= head.id
            {
                self.conclude(inquiry, Ok((head, reply.clone())));
                return false;
            }
            let pursued = self.pursue(now, *id, inquiry);
            pursued.map_err(|error| self.conclude(inquiry, Err(error))).is_ok()
        });
        self.inquiries = inquiries;
    }

    /// Sees to it that enough answers can be expected, or says why there will be none.
    fn pursue(&mut self, now: Duration, id: u64, inquiry: &mut Inquiry) -> Result<(), QueryError> {
        let (newest, witnesses) = (self.newest(now), 2 - usize::from(self.sole_voter().is_some()));
        let members = self.replicas.len().saturating_sub(self.removed);
        self.time_answers(now, &mut inquiry.round);
        loop {
            let round = &inquiry.round;
            let awaited =
                round.awaited.iter().filter_map(|it| Some((self.links.get(&it.0)?, it.1)));
            let awaited = awaited.filter(|(link, _)| link.serves(now));
            let level = awaited.clone().filter(|(link, _)| link.is_level(newest));
            let expected = level.clone().filter(|(_, since)| !round.is_late(*since, now)).count();
            let none_awaited = awaited.count() == 0;
            // The answers so far may differ because a replica is wrong, so each round asks more.
            let wanted = witnesses + round.number as usize;
            if now >= inquiry.deadline {
                // One that stays behind, as a removed replica does, counts as absent.
                let why = inquiry.failure(witnesses, members);
                let is_final = level.count() == 0 && why == QueryError::TooOld;
                return Err(if is_final { why } else { QueryError::Unavailable });
            } else if inquiry.agreed_across_blocks().is_some_and(|it| it.0 <= newest.next()) {
                // The feed is about to bring a head for it.
                return Ok(());
            } else if round.answered >= 2 && expected == 0 {
                inquiry.next_round(now, newest);
            } else if round.answered + expected >= wanted && expected > 0 {
                return Ok(());
            } else if let Some(node) = self.best_unasked(now, inquiry, newest) {
                let Round { at_least, finish_at, asked, awaited, .. } = &mut inquiry.round;
                asked.push(node);
                awaited.push((node, now));
                let (at_least, finish_at, query) = (*at_least, *finish_at, inquiry.query.clone());
                self.send(node, ToReplica::Query { id, at_least, finish_at, query });
            } else if none_awaited {
                return Err(inquiry.failure(witnesses, members));
            } else {
                return Ok(());
            }
        }
    }

    /// Starts each replica's time once it has the block, and passes over those that are late.
    fn time_answers(&mut self, now: Duration, round: &mut Round) {
        for at in 0..round.awaited.len() {
            let (node, since) = round.awaited[at];
            let due = round.at_least.max(round.finish_at);
            if self.links.get(&node).is_some_and(|link| link.pulse.executed < due) {
                round.awaited[at].1 = now;
            } else if round.is_late(since, now) {
                self.pass_over(now, node);
            }
        }
    }

    fn best_unasked(&self, now: Duration, inquiry: &Inquiry, newest: BlockId) -> Option<NodeId> {
        let unasked = self.links.iter().filter(|(node, link)| {
            link.serves(now)
                && !inquiry.round.asked.contains(node)
                && !inquiry.too_old.contains(node)
        });
        // A feed's source is watched for falling behind. Ranks spare the leader, and spread the rest.
        let best = unasked.max_by_key(|(node, link)| {
            let trouble = link.failed_query_at.filter(|at| now < *at + PASS_OVER);
            (
                link.is_sole_voter,
                link.is_level(newest),
                Reverse(trouble),
                link.source.wanted,
                Reverse(self.rank(now, **node)),
            )
        });
        best.map(|(node, _)| *node)
    }

    fn pass_over(&mut self, now: Duration, node: NodeId) {
        if let Some(link) = self.links.get_mut(&node) {
            link.failed_query_at = Some(now);
        }
    }

    fn conclude(&mut self, &Inquiry { shard, token, .. }: &Inquiry, result: QueryResult) {
        let message = ToShard::Reply { token, result: Box::new(result) };
        self.effects.push_back(UplinkEffect::Shard(shard, message));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_replies_do_not_pile_up_with_the_rounds() {
        let reply = |rows| {
            let stories = Stories { orders: vec![None; rows], since: None, next: None };
            (NodeId(1), Ok((BlockHead::default(), Reply::Stories(stories))))
        };
        let (deadline, answers, too_old, round) = Default::default();
        let query = Query::Rules;
        let mut inquiry = Inquiry {
            shard: 0,
            token: 0,
            query,
            is_logon: false,
            deadline,
            answers,
            too_old,
            round,
        };
        for _ in 0..5 {
            inquiry.answers.extend([1, 20_000, 20_000].map(reply));
            inquiry.next_round(Duration::ZERO, BlockId::default());
        }
        let rows = inquiry.answers.iter().map(|it| it.1.as_ref().unwrap().1.rows());
        assert_eq!(rows.sum::<usize>(), 20_005);
    }
}
