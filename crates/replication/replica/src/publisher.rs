//! Encodes the machine's output, feeds it to gateways, and passes closed blocks to the archive.
//!
//! It touches no disk, so a block's closing piece waits for nothing but the pieces before it.

mod effort;
mod feeds;
mod journey;
mod voucher;

pub(crate) use journey::{Closes, Executed};

use crate::{
    Config, Result, archivist::ToArchivist, board::*, recorder::ToSifter, stage::*, wrong,
};
use feeds::Feeds;
use kestrel_machine::{Output, Workers};
use kestrel_types::{node_wire::FromReplica, *};
use std::collections::VecDeque;
use voucher::Voucher;

/// The most bytes of closed blocks that are kept for feeds to resume from.
const RING_BYTES_MAX: usize = 128 << 20;
/// So many are kept whatever their size, or a gateway that changes feeds after a huge one would lose its own.
const RING_BLOCKS_MIN: usize = 12;
/// It encodes so many of a fast block's events alone. That is quicker than waiting for workers, whom the close keeps busy.
const EVENTS_ALONE: usize = 32 << 10;

pub(crate) enum ToPublisher {
    Output(Box<Output>),
    Ordered(BlockNumber, journey::Ordered),
    /// Comes right before a fast block's last output.
    Executed(Executed),
    /// Output goes on after this block, which need not be where it stopped.
    Resume(BlockId),
    /// Output stops, so that every feed should move elsewhere.
    Suspend,
    Follow(LinkId, Option<BlockId>, Share),
    Unfollow(LinkId),
    /// With whether it wants each part's digest too.
    Vouch(LinkId, Option<BlockId>, bool),
    LinkClosed(LinkId),
    /// Injects a wrong update, which names this replica.
    Spoil(NodeId),
}

pub(crate) struct Publisher {
    executed: Pen<BlockId>,
    ring_blocks: usize,
    /// Consecutive closed blocks, which end right before the open one.
    ring: VecDeque<Vec<Chunk>>,
    ring_bytes: usize,
    /// None while suspended.
    open: Option<BlockId>,
    pieces: Vec<Chunk>,
    feeds: Feeds,
    voucher: Voucher,
    journeys: journey::Journeys,
    spoils: Option<NodeId>,
    workers: Workers,
    /// Those of the open block that have come to be encoded.
    events: usize,
    has_noter: bool,
}

impl Publisher {
    pub fn new(config: &Config, board: &Board) -> Self {
        Self {
            executed: board.executed.take_pen(),
            ring_blocks: config.feed_blocks,
            ring: VecDeque::new(),
            ring_bytes: 0,
            open: None,
            pieces: Vec::new(),
            feeds: Feeds::default(),
            voucher: Voucher::new(config, board),
            journeys: journey::Journeys::new(board),
            spoils: None,
            workers: config.workers.clone(),
            events: 0,
            has_noter: config.notes_recent && config.records.is_some(),
        }
    }

    /// Counts the events of the open block's next output, and gives those who are to encode it.
    fn workers_for(&mut self, events: usize, is_slow: bool) -> Workers {
        self.events += events;
        // The orders that have waited for a slow block need the workers more.
        if is_slow || self.events <= EVENTS_ALONE { Workers::INLINE } else { self.workers.clone() }
    }

    fn publish(&mut self, mut chunk: Chunk, world: &mut dyn World) {
        assert_eq!(Some(chunk.block), self.open, "a gap in the feed");
        self.spoils.take_if(|replica| wrong::spoil(&mut chunk, *replica));
        self.voucher.add(&chunk, world);
        self.feeds.send(&chunk, world);
        let close = chunk.close;
        self.pieces.push(chunk);
        let Some(head) = close else { return };
        self.open = Some(head.id.next());
        self.events = 0;
        self.executed.post(|it| *it = head.id);
        let block = std::mem::take(&mut self.pieces);
        world.send(ToArchivist::Block(block.clone()));
        self.ring_bytes += size(&block);
        self.ring.push_back(block);
        while self.ring.len() > self.ring_blocks
            || (self.ring_bytes > RING_BYTES_MAX && self.ring.len() > RING_BLOCKS_MIN)
        {
            self.ring_bytes -= self.ring.pop_front().map_or(0, |block| size(&block));
        }
    }

    fn follow(&mut self, link: LinkId, from: Option<BlockId>, share: Share, world: &mut dyn World) {
        self.feeds.remove(link);
        let start = self.open.ok_or(QueryError::Unavailable).and_then(|open| {
            let oldest = self.ring.front().map_or(open, |block| block[0].block);
            Some(from.unwrap_or(open)).filter(|from| *from >= oldest).ok_or(QueryError::TooOld)
        });
        world.to_link(link, FromReplica::Feed(start.clone()));
        let Ok(start) = start else { return };
        let blocks = self.ring.iter().skip_while(|block| block[0].block < start);
        let missed = blocks.flatten().chain(&self.pieces).filter(|chunk| chunk.block >= start);
        self.feeds.add((link, share, start), missed, world);
    }
}

fn size(block: &[Chunk]) -> usize {
    block.iter().map(Chunk::item_bytes).sum()
}

impl Logic for Publisher {
    type Mail = ToPublisher;

    fn handle(&mut self, mail: ToPublisher, world: &mut dyn World) -> Result<()> {
        match mail {
            ToPublisher::Output(output) => {
                let workers = self.workers_for(output.events(), output.is_slow());
                let is_noted = self.has_noter && output.has_event(Event::outlasts_a_restore);
                let mut publish = |part: Chunk| {
                    if is_noted {
                        world.send(ToSifter(part.clone()));
                    }
                    self.publish(part, world)
                };
                let last = output.encode_in_parts(Output::PART_BYTES, &workers, &mut publish);
                let closed = last.close.map(|head| head.id).filter(|id| id.lane == Lane::Fast);
                publish(last);
                if let Some(id) = closed {
                    world.block_published(id.number);
                    self.journeys.finish(id.number, world.elapsed());
                }
            }
            ToPublisher::Ordered(block, ordered) => self.journeys.ordered(block, ordered),
            ToPublisher::Executed(executed) => self.journeys.executed = executed,
            ToPublisher::Resume(executed) => {
                self.open = Some(executed.next());
                self.voucher.resume();
                self.executed.post(|it| *it = executed);
            }
            ToPublisher::Suspend => {
                for link in std::mem::take(&mut self.feeds).links() {
                    world.to_link(link, FromReplica::Feed(Err(QueryError::Unavailable)));
                }
                (self.open, self.ring_bytes) = (None, 0);
                self.ring.clear();
                self.pieces.clear();
            }
            ToPublisher::Follow(link, from, share) => self.follow(link, from, share, world),
            ToPublisher::Unfollow(link) => self.feeds.remove(link),
            ToPublisher::Vouch(link, from, parts) => {
                self.voucher.subscribe(link, from, parts, world)
            }
            ToPublisher::LinkClosed(link) => {
                self.feeds.remove(link);
                self.voucher.unsubscribe(link);
            }
            ToPublisher::Spoil(replica) => self.spoils = Some(replica),
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_large_fast_block_takes_the_workers() {
        let genesis = Genesis { keys: Vec::new(), time: Millis::ZERO };
        let config = Config::new(kestrel_consensus::Config::new(NodeId(1), 0, vec![], genesis));
        let config = Config { workers: Workers::shuffled(0), ..config };
        let mut publisher = Publisher::new(&config, &Board::default());
        publisher.open = Some(BlockId::FIRST);
        for _ in 0..2 {
            let is_alone = [false, false, true]
                .map(|is_slow| publisher.workers_for(20_000, is_slow).is_inline());
            assert_eq!(is_alone, [true, false, true]);
            let head = BlockHead { id: publisher.open.unwrap(), ..BlockHead::default() };
            publisher.publish(
                Chunk { block: head.id, close: Some(head), ..Chunk::default() },
                &mut Idle,
            );
        }
    }
}
