//! Routes queries and controls, and answers each exactly once, whatever happens to its link.

use super::{Uplink, UplinkEffect};
use crate::ToShard;
use kestrel_types::{node_wire::*, *};
use std::{cmp::Reverse, time::Duration};

const QUERY_TIMEOUT: Duration = Duration::from_millis(QUERY_TIMEOUT_MS);
const CONTROL_TIMEOUT: Duration = Duration::from_secs(60);
/// For this long after a replica could not answer, queries go to others first.
const PASS_OVER: Duration = Duration::from_secs(1);
const STATUS_EVERY: Duration = Duration::from_millis(250);
/// The id of the uplink's own requests for a replica's status. Others count from 1.
const STATUS_ID: u64 = 0;

/// A shard's question that a replica has yet to answer.
#[derive(Clone, Copy, Debug)]
pub(super) struct Ask {
    shard: usize,
    token: u64,
    is_control: bool,
    node: Option<NodeId>,
    deadline: Duration,
}

impl Uplink {
    pub(super) fn query(
        &mut self,
        now: Duration,
        (shard, token): (usize, u64),
        at_least: BlockId,
        query: Query,
    ) {
        // Even a client without a cursor reads whatever any gateway is known to have acknowledged.
        let at_least = at_least.max(self.newest(now)).max(self.head.unwrap_or_default().id);
        // A feed's source is watched for falling behind, and spares the leader where it can.
        let serving = self.links.iter().filter(|(_, link)| link.serves(now));
        let best = serving.max_by_key(|(_, link)| {
            let is_level = link.pulse.executed.number.0 + 2 >= at_least.number.0;
            let trouble = link.failed_query_at.filter(|at| now < *at + PASS_OVER);
            (is_level, Reverse(trouble), link.source.wanted, !link.pulse.leads)
        });
        let node = best.map(|(node, _)| *node);
        let ask = Ask { shard, token, is_control: false, node, deadline: now + QUERY_TIMEOUT };
        self.ask(ask, |id| ToReplica::Query { id, at_least, query });
    }

    pub(super) fn control(
        &mut self,
        now: Duration,
        (shard, token): (usize, u64),
        node: Option<NodeId>,
        control: Control,
    ) {
        let node = node.or(self.leader(now)).filter(|node| self.links.contains_key(node));
        let ask = Ask { shard, token, is_control: true, node, deadline: now + CONTROL_TIMEOUT };
        self.ask(ask, |id| ToReplica::Control { id, control });
    }

    fn ask(&mut self, ask: Ask, message: impl FnOnce(u64) -> ToReplica) {
        let Some(node) = ask.node else { return self.fail(ask) };
        self.last_ask += 1;
        self.asks.insert(self.last_ask, ask);
        self.send(node, message(self.last_ask));
    }

    fn fail(&mut self, Ask { shard, token, is_control, .. }: Ask) {
        let message = if is_control {
            ToShard::Controlled { token, result: Err("the replica does not answer".into()) }
        } else {
            ToShard::Reply { token, result: Box::new(Err(QueryError::Unavailable)) }
        };
        self.effects.push_back(UplinkEffect::Shard(shard, message));
    }

    pub(super) fn replied(&mut self, now: Duration, node: NodeId, id: u64, result: QueryResult) {
        if let (Err(QueryError::Busy | QueryError::Unavailable), Some(link)) =
            (&result, self.links.get_mut(&node))
        {
            link.failed_query_at = Some(now);
        }
        if let Some(Ask { shard, token, .. }) = self.asks.remove(&id) {
            let message = ToShard::Reply { token, result: Box::new(result) };
            self.effects.push_back(UplinkEffect::Shard(shard, message));
        }
    }

    pub(super) fn controlled(
        &mut self,
        node: NodeId,
        id: u64,
        result: Result<ControlReply, String>,
    ) {
        if let Some(Ask { shard, token, .. }) = self.asks.remove(&id) {
            self.effects
                .push_back(UplinkEffect::Shard(shard, ToShard::Controlled { token, result }));
        } else if let (STATUS_ID, Some(link)) = (id, self.links.get_mut(&node)) {
            link.awaits_status = false;
            if let Ok(ControlReply::Status(status)) = result {
                link.status = Some(*status);
            }
        }
    }

    /// Fails what is late or was asked of a replica that has gone, and keeps statuses fresh.
    pub(super) fn tend_asks(&mut self, now: Duration) {
        let links = &self.links;
        let is_lost = |_: &u64, ask: &mut Ask| {
            let link = ask.node.and_then(|node| links.get(&node));
            now >= ask.deadline || link.is_none_or(|link| !ask.is_control && !link.serves(now))
        };
        for (_, ask) in self.asks.extract_if(.., is_lost).collect::<Vec<_>>() {
            self.fail(ask);
        }
        for (node, link) in &mut self.links {
            if !link.awaits_status && now >= link.status_due {
                (link.awaits_status, link.status_due) = (true, now + STATUS_EVERY);
                let message = ToReplica::Control { id: STATUS_ID, control: Control::Status };
                self.effects.push_back(UplinkEffect::Send(*node, message));
            }
        }
    }
}
