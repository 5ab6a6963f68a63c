//! The share of the output that a shard needs, and what it does when the feed's share changes.

use super::{Shard, streams::Position};
use crate::ToUplink;
use kestrel_types::*;
use std::time::Duration;

/// A part is wanted for at least this many of the uplink's periods after its last follower has left, so
/// that clients who drop and return find their past in memory.
const LINGER_PERIODS: u32 = 3;

#[derive(Debug, Default)]
pub(super) struct Wants {
    /// What the uplink was last told.
    told: Share,
    /// What has been followed since the last review.
    recent: Share,
    review_at: Duration,
}

impl Shard {
    pub(super) fn want(&mut self, stream: Stream) {
        self.want_share(Share::of(stream));
    }

    pub(super) fn want_share(&mut self, share: Share) {
        self.wants.recent = self.wants.recent | share;
        self.tell_wants(self.wants.told | share);
    }

    pub(super) fn review_wants(&mut self) {
        if self.now >= self.wants.review_at {
            self.wants.review_at = self.now + LINGER_PERIODS * self.settings.share_period;
            let streams = self.streams.channels.keys();
            let followed = streams.fold(self.watches.share(), |all, it| all | Share::of(*it));
            let recent = std::mem::replace(&mut self.wants.recent, followed);
            self.tell_wants(recent);
        }
    }

    fn tell_wants(&mut self, share: Share) {
        if std::mem::replace(&mut self.wants.told, share) == share {
            return;
        }
        match self.to_uplink.last_mut() {
            Some(ToUplink::Wants(last)) => *last = share,
            _ => self.to_uplink.push(ToUplink::Wants(share)),
        }
    }

    /// Those who follow a part that was missing may have a gap that no later item would show. So they
    /// go on as if they had only just joined.
    pub(super) fn set_share(&mut self, share: Share) {
        let (old, mut followers) = (self.recent.set_share(share), Vec::new());
        for (stream, channel) in &mut self.streams.channels {
            if !old.has(Part::of(*stream)) && share.has(Part::of(*stream)) {
                channel.last = 0;
                followers
                    .extend(channel.followers.iter().map(|it| (*stream, it.conn, it.position)));
            }
        }
        followers.sort_unstable_by_key(|(stream, conn, _)| (*stream, *conn));
        for (stream, conn, position) in followers {
            self.join(conn, stream, position);
            match position {
                Position::Aside => {}
                Position::Starting { after } => self.begin(conn, stream, after),
                Position::At { cursor, .. } => self.start_at(conn, stream, cursor, true),
            }
        }
    }
}
