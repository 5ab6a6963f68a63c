//! Sends a stopping gateway's clients to the others, a few at a time.
//!
//! Each one costs the next gateway a logon and some resends. All at once, as after a crash, they
//! would hold up that gateway's own clients too. They go just after a close, when their answers are
//! out: a request that is a block old by the move would wait for two more.

use super::{ConnId, Shard};
use kestrel_types::{BLOCK_MS, BlockNumber, client_wire::Goodbye};
use std::time::Duration;

/// However many clients there are, all are gone after this many blocks, or five seconds.
const TURNS_MAX: usize = 50;
const PER_TURN_MIN: usize = 50;
/// While no block closes, a turn comes this often.
const TURN_GAP_MAX: Duration = Duration::from_millis(BLOCK_MS * 3 / 2);

#[derive(Debug)]
pub(super) struct Leaving {
    per_turn: usize,
    /// The last closed block at the last turn, and its time.
    last_turn: (BlockNumber, Duration),
}

impl Shard {
    /// Starts to end every connection but those from within the process. The owner should bring no new ones.
    pub fn leave(&mut self) {
        let per_turn = self.connections.all.len().div_ceil(TURNS_MAX).max(PER_TURN_MIN);
        self.leaving = Some(Leaving { per_turn, last_turn: (self.closed.number, self.now) });
    }

    /// Whether it has no connections.
    pub fn is_empty(&self) -> bool {
        self.connections.all.is_empty()
    }

    pub(super) fn send_some_away(&mut self) {
        let Some(Leaving { per_turn, last_turn }) = &mut self.leaving else { return };
        if last_turn.0 == self.closed.number && self.now < last_turn.1 + TURN_GAP_MAX {
            return;
        }
        *last_turn = (self.closed.number, self.now);
        let per_turn = *per_turn;
        let open = self.connections.all.iter().filter(|(conn, it)| {
            let is_local = (it.trusted || it.is_watch()) && !self.stand_ins.contains_key(conn);
            !is_local && !self.is_closing(*conn)
        });
        let chosen: Vec<ConnId> = open.map(|(conn, _)| conn).take(per_turn).collect();
        chosen.into_iter().for_each(|conn| self.shut(conn, Goodbye::Stopping));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ToShard;
    use kestrel_types::{BlockHead, Chunk};

    #[test]
    fn clients_are_sent_away_at_a_close_and_also_if_none_comes() {
        let (mut shard, ms) = (Shard::default(), Duration::from_millis);
        let conns: Vec<_> = (0..3 * PER_TURN_MIN).map(|_| shard.connect(ms(0), [0; 32])).collect();
        let turns_by = |shard: &mut Shard, now| {
            shard.poll(now);
            conns.iter().filter(|conn| shard.is_closing(**conn)).count() / PER_TURN_MIN
        };
        shard.leave();
        assert_eq!(turns_by(&mut shard, ms(90)), 0);
        let mut head = BlockHead::default();
        head.id.number = BlockNumber(1);
        shard.handle(ms(100), ToShard::Chunk(Chunk { close: Some(head), ..Chunk::default() }));
        assert_eq!([100, 190, 250].map(|now| turns_by(&mut shard, ms(now))), [1, 1, 2]);
    }
}
