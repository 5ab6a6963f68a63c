//! Ends connections that wait in vain, so that their clients resend and resume elsewhere.
//!
//! It looks only at outcomes, so it covers a replica that never answers as well as a fault here.
//! Its time is counted in blocks, which stand still whenever the whole cluster does. Those that
//! come in a burst count once, as nobody could have been served between them.
//! One that queues for archives which do answer would only lose its place, and so stays. It is told
//! which of its streams are behind. One that waits for its own client to read stays too.

use super::{ConnId, Shard};
use kestrel_types::{BLOCK_MS, client_wire::FromGateway, client_wire::Goodbye};
use std::time::Duration;

/// The blocks between rounds. A connection goes if it has not moved for a whole such period.
const ROUND_BLOCKS: u64 = 100;
const BURST: Duration = Duration::from_millis(BLOCK_MS / 2);

#[derive(Debug, Default)]
pub(super) struct Watchdog {
    blocks: u64,
    counted_at: Duration,
}

/// What a connection waits for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Awaited {
    oldest_request: Option<u64>,
    /// The sum of the cursors of its streams that are starting or catching up.
    cursors: Option<u64>,
}

impl Shard {
    /// Called once for each block.
    pub(super) fn watch(&mut self) {
        if self.now < self.watchdog.counted_at + BURST {
            return;
        }
        self.watchdog = Watchdog { blocks: self.watchdog.blocks + 1, counted_at: self.now };
        if !self.watchdog.blocks.is_multiple_of(ROUND_BLOCKS) {
            return;
        }
        let (mut stuck, hopeful) = (Vec::<ConnId>::new(), self.reads.lookups.take_hopeful());
        let (mut behind, pace) = (Vec::new(), self.pace_bytes());
        self.spent.age();
        for (conn, connection) in &mut self.connections.all {
            for &stream in connection.streams.iter().filter(|_| !connection.trusted) {
                let notice = |after| (conn, FromGateway::Subscribed { stream, after });
                behind.extend(self.streams.lag(stream, conn).map(notice));
            }
            connection.overtaken.age(&mut self.overtaken_bytes);
            let lags =
                connection.streams.iter().filter_map(|it| self.streams.lagging_at(*it, conn));
            let awaited = Awaited {
                oldest_request: connection.pending.front().map(|(seq, _)| *seq),
                cursors: lags.reduce(u64::wrapping_add),
            };
            let awaited = if connection.unread_bytes() > pace { <_>::default() } else { awaited };
            if std::mem::replace(&mut connection.awaited, awaited) == awaited
                && awaited != Awaited::default()
                && !hopeful.contains(&conn)
            {
                stuck.push(conn);
            }
        }
        stuck.into_iter().for_each(|conn| self.shut(conn, Goodbye::Stuck));
        behind.iter().for_each(|(conn, notice)| self.connections.send(*conn, notice));
    }
}
