//! Puts off a skip ahead in the log while that log is the last witness of some archived blocks.
//!
//! A process that dies leaves its newest blocks unconfirmed. If no peer has them any more, only
//! executing them again can confirm them, and after a skip they would have to go.

use crate::board::Board;
use kestrel_types::BlockId;
use std::time::Duration;

/// The executor may be unable to get there, and the leader may need this replica for a majority.
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Skipping {
    waits_since: Option<Duration>,
}

impl Skipping {
    pub fn must_wait(&mut self, board: &Board, now: Duration) -> bool {
        let waits =
            is_last_witness(board, now) && now < *self.waits_since.get_or_insert(now) + PATIENCE;
        if waits {
            tracing::debug!("keeping its log, for archived blocks that no peer offers");
        }
        waits
    }
}

fn is_last_witness(board: &Board, now: Duration) -> bool {
    let (ordering, mut blocks) = (board.ordering.get(), board.archiving.get().inherited.clone());
    for (_, note) in board.notes.get().sound(now) {
        // What has aged out there comes as records.
        let aged_out = Some(BlockId::default()..note.archive_start).filter(|it| !it.is_empty());
        note.archive.iter().cloned().chain(aged_out).for_each(|run| blocks.remove(run));
    }
    let joins_checkpoint = ordering.log_start.1 <= board.saving.get().checkpoint.block();
    joins_checkpoint && blocks.first().is_some_and(|run| run.start.number <= ordering.committed)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{board::last_block, peer::Note};
    use kestrel_types::{BlockNumber, Boundary, NodeId};

    fn after(boundary: u64) -> BlockId {
        last_block(Boundary(boundary)).next()
    }

    /// It has no checkpoint, and has inherited the second boundary's blocks.
    fn board(peer: Option<Note>, log_after: u64, committed: u64) -> Board {
        let board = Board::default();
        board.archiving.take_pen().post(|it| it.inherited = [after(1)..after(2)].into());
        board.ordering.take_pen().post(|it| {
            (it.log_start.1, it.committed) = (BlockNumber(log_after), BlockNumber(committed));
        });
        let heard = peer.map(|note| (NodeId(2), (Duration::ZERO, note)));
        board.notes.take_pen().post(|it| it.0.extend(heard));
        board
    }

    #[test]
    fn a_skip_waits_only_for_blocks_that_the_log_alone_can_confirm() {
        let waits = |board| Skipping::default().must_wait(&board, Duration::ZERO);
        let has_from = |first| Note { archive: [after(first)..after(4)].into(), ..Note::default() };
        let has_aged = Note { archive_start: after(2), ..has_from(2) };
        assert!(waits(board(Some(has_from(2)), 0, 20)));
        assert!(waits(board(None, 0, 20)), "no peer has been heard");
        assert!(!waits(board(Some(has_from(1)), 0, 20)), "the peer has them");
        assert!(!waits(board(Some(has_aged), 0, 20)), "they have aged out");
        assert!(!waits(board(None, 5, 20)), "the log has been cut already");
        assert!(!waits(board(None, 0, 10)), "the log ends before them");
    }

    #[test]
    fn a_skip_does_not_wait_for_ever() {
        let (board, mut skipping) = (board(None, 0, 20), Skipping::default());
        let waits = [10, 14, 15].map(|at| skipping.must_wait(&board, Duration::from_secs(at)));
        assert_eq!(waits, [true, true, false]);
    }
}
