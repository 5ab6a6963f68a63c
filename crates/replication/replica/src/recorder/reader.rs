//! Reads the records for clients, for peers, and for the cheaper store that old ones move to.

use super::PartPiece;
use crate::{Result, board::Board, librarian::ToLibrarian, peer::*, stage::*};
use kestrel_archive::ArchiveReader;
use kestrel_records::Records;
use kestrel_types::*;
use std::{ops::Range, sync::Arc, time::Duration};

/// How many answer clients. The librarian gives each one query at a time.
pub(crate) const READERS: usize = 4;
/// The number of one more, so that no client delays the copying of records.
pub(crate) const PEERS_READER: usize = READERS;
/// And of the one that moves files, since that store may hang while the replica's own works.
const MOVER: usize = PEERS_READER + 1;
const MOVE_EVERY: Duration = Duration::from_secs(1);

pub(crate) enum ToRecordsReader {
    /// The archive has the block.
    Query(Caller, BlockHead, Box<RecordsScan>, crate::librarian::RecordsReply),
    Part {
        from: NodeId,
        ticket: Ticket,
        block: BlockId,
        bytes: Range<u64>,
    },
}

pub(crate) struct RecordsReader {
    number: usize,
    records: Arc<Records>,
    archive: ArchiveReader,
    /// Only the mover has it, to see whether room is short.
    board: Option<Board>,
}

impl RecordsReader {
    pub(super) fn stage(number: usize, records: Arc<Records>, archive: ArchiveReader) -> Stage {
        Stage::from(Self { number, records, archive, board: None }).numbered(number)
    }

    pub(super) fn mover(records: Arc<Records>, archive: ArchiveReader, board: &Board) -> Stage {
        Stage::from(Self { number: MOVER, records, archive, board: Some(board.clone()) })
            .numbered(MOVER)
    }

    fn piece(&self, ticket: Ticket, block: BlockId, bytes: Range<u64>) -> Body {
        use kestrel_checkpoint::Reply;
        let (offset, end) = (bytes.start, bytes.end);
        let (name, reply, size) = match self.records.piece(block, bytes) {
            Some((name, bytes, size)) => (name, Reply::Piece { bytes, last: end >= size }, size),
            None => (String::new(), Reply::Missing, 0),
        };
        Body::SizedPart(ticket, PartPiece { name, offset, reply }, size)
    }
}

impl Logic for RecordsReader {
    type Mail = ToRecordsReader;

    fn handle(&mut self, mail: ToRecordsReader, world: &mut dyn World) -> Result<()> {
        match mail {
            ToRecordsReader::Query(caller, head, query, reply) => {
                let page = self.records.scan(&query, head.id, &self.archive).map_err(|error| {
                    tracing::debug!(error = format!("{error:#}"), "cannot read the records");
                    QueryError::Unavailable
                });
                caller.reply(world, page.map(|(page, keys)| (head, reply(page, keys))));
                world.send(ToLibrarian::Idle(self.number));
            }
            ToRecordsReader::Part { from, ticket, block, bytes } => {
                world.to_peer(from, PeerMessage(self.piece(ticket, block, bytes)));
            }
        }
        Ok(())
    }

    fn work(&mut self, world: &mut dyn World) -> Result<Wake> {
        let Some(board) = &self.board else { return Ok(None) };
        let may_move = board.ordering.get().pulse.rules.moves_records();
        let is_tight = board.space.get().records.is_tight;
        if !may_move {
            self.records.await_cold(world.elapsed());
        }
        let has_more = may_move && self.records.move_next(is_tight, world.elapsed());
        Ok(if has_more { AGAIN } else { Some(world.elapsed() + MOVE_EVERY) })
    }
}
