//! Reads the records for clients and for peers.

use super::PartPiece;
use crate::{Result, librarian::ToLibrarian, peer::*, stage::*};
use kestrel_archive::ArchiveReader;
use kestrel_records::Records;
use kestrel_types::*;
use std::sync::Arc;

/// How many answer clients. The librarian gives each one query at a time.
pub(crate) const READERS: usize = 4;
/// The number of one more, so that no client delays the copying of records.
pub(crate) const PEERS_READER: usize = READERS;
/// The threads that send a piece also send the log.
const PIECE_BYTES: u64 = 256 << 10;

pub(crate) enum ToRecordsReader {
    /// The archive has the block.
    Query(Caller, BlockHead, Box<RecordsQuery>),
    Part {
        from: NodeId,
        ticket: Ticket,
        block: BlockId,
        offset: u64,
    },
}

pub(crate) struct RecordsReader {
    number: usize,
    records: Arc<Records>,
    archive: ArchiveReader,
}

impl RecordsReader {
    pub(super) fn stage(number: usize, records: Arc<Records>, archive: ArchiveReader) -> Stage {
        Stage::from(Self { number, records, archive }).numbered(number)
    }

    fn piece(&self, block: BlockId, offset: u64) -> PartPiece {
        use kestrel_checkpoint::Reply;
        let piece = self.records.piece(block, offset..offset.saturating_add(PIECE_BYTES));
        let (name, reply) = piece.map_or((String::new(), Reply::Missing), |(name, bytes, last)| {
            (name, Reply::Piece { bytes, last })
        });
        PartPiece { name, offset, reply }
    }
}

impl Logic for RecordsReader {
    type Mail = ToRecordsReader;

    fn handle(&mut self, mail: ToRecordsReader, world: &mut dyn World) -> Result<()> {
        match mail {
            ToRecordsReader::Query(caller, head, query) => {
                let page = self.records.page(&query, head.id, &self.archive).map_err(|error| {
                    tracing::debug!(error = format!("{error:#}"), "cannot read the records");
                    QueryError::Unavailable
                });
                caller.reply(world, page.map(|page| (head, Reply::Records(page))));
                world.send(ToLibrarian::Idle(self.number));
            }
            ToRecordsReader::Part { from, ticket, block, offset } => {
                let piece = self.piece(block, offset);
                world.to_peer(from, PeerMessage(Body::Part(Some(ticket), piece)));
            }
        }
        Ok(())
    }
}
