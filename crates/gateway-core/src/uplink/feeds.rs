//! Chooses the replicas whose feeds the gateway takes, and replaces those that fall behind.

use super::{Uplink, UplinkEffect, merge::Place};
use crate::ToShard;
use kestrel_types::{node_wire::ToReplica, *};
use std::{cmp::Reverse, time::Duration};

/// How long a feed may lack a block that another replica has closed.
const BEHIND_MAX: Duration = Duration::from_millis(80);
/// How long a replica is passed over after it could not give the feed.
const SHUN: Duration = Duration::from_millis(500);
/// How long every replica must fail to give the open block before the feed skips ahead.
const LOST_AFTER: Duration = Duration::from_millis(200);

/// One link's part in the feed.
#[derive(Debug, Default)]
pub(super) struct Source {
    pub wanted: bool,
    /// `Follow`s without an answer. Until there are none, chunks belong to an earlier feed.
    unconfirmed: u32,
    place: Option<Place>,
    /// A block that another replica has closed and this one has not, and since when.
    chasing: Option<(BlockId, Duration)>,
    /// The block that it last could not give, and since when.
    lacks: Option<(Option<BlockId>, Duration)>,
    shunned_until: Duration,
}

impl Uplink {
    fn open_block(&self) -> Option<BlockId> {
        self.merged.map(|place| place.block)
    }

    pub(super) fn feed_started(
        &mut self,
        now: Duration,
        node: NodeId,
        start: Result<BlockId, QueryError>,
    ) {
        let open = self.open_block();
        let Some(link) = self.links.get_mut(&node) else { return };
        let source = &mut link.source;
        source.unconfirmed = source.unconfirmed.saturating_sub(1);
        if source.unconfirmed > 0 || !source.wanted {
            return;
        }
        match start {
            Ok(block) if open.is_none_or(|open| block <= open) => {
                (source.place, source.lacks) = (Some(Place::start_of(block)), None);
                if open.is_none() {
                    self.merged = source.place;
                    self.effects.push_back(UplinkEffect::Broadcast(ToShard::FeedStart(block)));
                }
            }
            _ => self.feed_failed(now, node),
        }
    }

    pub(super) fn chunk(&mut self, now: Duration, node: NodeId, chunk: Chunk) {
        let source = self.links.get_mut(&node).and_then(|link| link.source.place.as_mut());
        let (Some(source), Some(merged)) = (source, &mut self.merged) else { return };
        if chunk.block != source.block {
            return self.feed_failed(now, node);
        }
        if let Some(chunk) = merged.merge(source, chunk) {
            self.head = chunk.close.or(self.head);
            self.effects.push_back(UplinkEffect::Broadcast(ToShard::Chunk(chunk)));
        }
    }

    fn feed_failed(&mut self, now: Duration, node: NodeId) {
        self.unfollow(node);
        let open = self.open_block();
        if let Some(link) = self.links.get_mut(&node) {
            link.source.lacks.take_if(|(block, _)| *block != open);
            link.source.lacks.get_or_insert((open, now));
            link.source.shunned_until = now + SHUN;
        }
    }

    fn unfollow(&mut self, node: NodeId) {
        if let Some(link) = self.links.get_mut(&node) {
            (link.source.wanted, link.source.place, link.source.chasing) = (false, None, None);
            self.send(node, ToReplica::Unfollow);
        }
    }

    fn follow(&mut self, node: NodeId) {
        if let Some(link) = self.links.get_mut(&node) {
            link.source.wanted = true;
            link.source.unconfirmed += 1;
            self.send(node, ToReplica::Follow { from: self.open_block() });
        }
    }

    /// The best replica whose feed is not taken: level, a follower, and in this gateway's own
    /// order, so that gateways spread over the replicas.
    fn spare_source(&self, now: Duration) -> Option<(NodeId, BlockId)> {
        let spare = self.links.iter().filter(|(_, link)| {
            link.serves(now) && !link.source.wanted && now >= link.source.shunned_until
        });
        let newest = spare.clone().map(|(_, link)| link.pulse.executed.number.0).max()?;
        let replicas = self.replicas.len().max(1) as u64;
        let offset = u64::from(self.id) * self.settings.feeds as u64 % replicas;
        let best = spare.max_by_key(|(node, link)| {
            let is_level = link.pulse.executed.number.0 + 1 >= newest;
            (
                is_level,
                !link.pulse.leads,
                Reverse((node.0 % replicas + replicas - offset) % replicas),
            )
        });
        best.map(|(node, link)| (*node, link.pulse.executed))
    }

    pub(super) fn tend_feeds(&mut self, now: Duration) {
        let newest = self.newest(now);
        let (mut unfit, mut late) = (Vec::new(), Vec::new());
        for (node, link) in self.links.iter_mut().filter(|(_, link)| link.source.wanted) {
            let (executed, chasing) = (link.pulse.executed, &mut link.source.chasing);
            chasing.take_if(|(block, _)| *block <= executed);
            if executed < newest && now >= chasing.get_or_insert((newest, now)).1 + BEHIND_MAX {
                late.push((*node, executed));
            }
            if !link.pulse.serves {
                unfit.push(*node);
            }
        }
        unfit.into_iter().for_each(|node| self.unfollow(node));
        for (node, executed) in late {
            if let Some((spare, _)) = self.spare_source(now).filter(|spare| spare.1 > executed) {
                self.unfollow(node);
                self.follow(spare);
            }
        }
        self.skip_ahead_if_lost(now, newest);
        // The first feed decides where the merged one starts.
        let wanted = if self.merged.is_some() { self.settings.feeds } else { 1 };
        while self.links.values().filter(|link| link.source.wanted).count() < wanted {
            let Some((spare, _)) = self.spare_source(now) else { break };
            self.follow(spare);
        }
    }

    /// Starts the feed afresh if every replica that is past the open block has failed to give it.
    fn skip_ahead_if_lost(&mut self, now: Duration, newest: BlockId) {
        let Some(open) = self.open_block().filter(|open| *open <= newest) else { return };
        let mut past = self.links.values().filter(|it| it.serves(now) && it.pulse.executed >= open);
        let has_failed = |(block, at)| block == Some(open) && now >= at + LOST_AFTER;
        if past.all(|link| link.source.lacks.is_some_and(has_failed)) {
            let sources = self.sources().collect::<Vec<_>>();
            sources.into_iter().for_each(|node| self.unfollow(node));
            self.links
                .values_mut()
                .for_each(|link| (link.source.lacks, link.source.shunned_until) = (None, now));
            self.merged = None;
        }
    }

    pub(super) fn sources(&self) -> impl Iterator<Item = NodeId> {
        self.links.iter().filter(|(_, link)| link.source.wanted).map(|(node, _)| *node)
    }
}
