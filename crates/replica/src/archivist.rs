//! Writes the archive, and fetches from peers the blocks that this replica did not execute.

mod repair;

use crate::{Config, Result, board::*, checkpointer::ToCheckpointer, peer::*, stage::*};
use kestrel_archive::Archive;
use kestrel_types::{BlockId, Boundary, Chunk};
use std::{collections::VecDeque, time::Duration};

/// After this long among peers of which none has the missing blocks, the archive starts afresh.
const SOURCE_PATIENCE: Duration = Duration::from_secs(30);

pub(crate) enum ToArchivist {
    /// A block that was executed here.
    Block(Vec<Chunk>),
    /// No block up to this boundary will be executed here.
    Skipped(Boundary),
    /// The blocks up to this boundary will be skipped if they can be fetched first. Replaces the
    /// last such wish.
    Prefetch(Boundary),
    /// Asks for [`ToCheckpointer::Archived`] once every block up to this boundary is durable.
    Sync(Boundary),
    Answer(Ticket, Vec<Vec<Chunk>>),
}

pub(crate) struct Archivist {
    archive: Archive,
    board: Board,
    asker: Asker,
    repairer: repair::Repairer,
    executed: VecDeque<Vec<Chunk>>,
    /// Every block before this one must come from a peer, unless it is here already.
    skipped_before: BlockId,
    prefetch_before: BlockId,
    /// Blocks before this one count as present, although nobody had them.
    lost_before: BlockId,
    sourceless_since: Option<Duration>,
    sync: Option<Boundary>,
}

impl Archivist {
    pub fn new(config: &Config, board: &Board, archive: Archive) -> Self {
        let this = Self {
            archive,
            board: board.clone(),
            asker: Asker::new(board, config.consensus.seed),
            repairer: repair::Repairer::new(config, board),
            executed: VecDeque::new(),
            skipped_before: BlockId::FIRST,
            prefetch_before: BlockId::FIRST,
            lost_before: BlockId::FIRST,
            sourceless_since: None,
            sync: None,
        };
        this.report();
        this
    }

    /// Posts what the archive holds, and returns whether it has a gap.
    fn report(&self) -> bool {
        let (reader, next) = (self.archive.reader(), self.next());
        let (kept, has_gap) = (reader.first().zip(reader.next()), next < self.skipped_before);
        let mut facts = self.board.lock();
        (facts.archive, facts.archived_before, facts.archive_has_gap) = (kept, next, has_gap);
        has_gap
    }

    fn next(&self) -> BlockId {
        self.archive.reader().next().unwrap_or(BlockId::FIRST).max(self.lost_before)
    }

    /// Unlike filling a gap, this never leaves a hole, and never gives the archive up.
    fn prefetch(&mut self, world: &mut dyn World) {
        let (now, next) = (world.elapsed(), self.next());
        if !self.asker.is_waiting(now) && self.asker.choose(now, |note| note.has_block(next)) {
            self.asker.ask(Ask::Blocks(next), world);
        }
    }

    fn fetch(&mut self, world: &mut dyn World) -> Result<()> {
        let (now, next) = (world.elapsed(), self.next());
        if self.asker.is_waiting(now) {
            return Ok(());
        }
        // Of the peers that have something new, only those that leave the smallest hole will do.
        let start = |note: &Note| note.archive.filter(|it| it.1 > next).map(|it| it.0.max(next));
        let facts = self.board.lock();
        let best = facts.sound_peers(now).filter_map(|(_, note)| start(note)).min();
        let alone = facts.leader.is_none();
        drop(facts);
        if self.asker.choose(now, |note| best.is_some() && start(note) == best) {
            self.asker.ask(Ask::Blocks(next), world);
        }
        if alone {
            self.sourceless_since = None;
        } else if now > *self.sourceless_since.get_or_insert(now) + SOURCE_PATIENCE {
            tracing::error!(block = %next.number, "no peer can give the archive's missing blocks");
            self.archive.clear()?;
            self.lost_before = self.skipped_before;
        }
        Ok(())
    }
}

impl Logic for Archivist {
    type Mail = ToArchivist;

    fn handle(&mut self, mail: ToArchivist, world: &mut dyn World) -> Result<()> {
        match mail {
            ToArchivist::Block(block) => self.executed.push_back(block),
            ToArchivist::Skipped(boundary) => {
                self.skipped_before = self.skipped_before.max(last_block(boundary).next());
            }
            ToArchivist::Prefetch(boundary) => self.prefetch_before = last_block(boundary).next(),
            ToArchivist::Sync(boundary) => self.sync = Some(boundary),
            ToArchivist::Answer(ticket, blocks) if self.asker.accepts(ticket) => {
                let next = self.next();
                let leaves_hole = |block: &Vec<Chunk>| block[0].block > next;
                if blocks.first().is_none_or(|it| leaves_hole(it) && next >= self.skipped_before) {
                    self.asker.drop_source(world.elapsed());
                    return Ok(());
                }
                self.sourceless_since = None;
                blocks.iter().try_for_each(|block| self.archive.append(block))?;
                // Left unsynced, a long fetch would pile up in front of the log's syncs.
                self.archive.sync()?;
            }
            ToArchivist::Answer(ticket, blocks) => {
                self.repairer.receive(ticket, blocks, &mut self.archive, world)?;
            }
        }
        Ok(())
    }

    fn work(&mut self, world: &mut dyn World) -> Result<Wake> {
        let next = self.next();
        let ready = self.executed.pop_front_if(|block| block[0].block <= next);
        if let Some(block) = &ready {
            let started = world.elapsed();
            self.archive.append(block)?;
            self.board.time("archive_block", world.elapsed() - started);
        }
        let next = self.next();
        if let Some(boundary) = self.sync.take_if(|boundary| last_block(*boundary) < next) {
            self.archive.sync()?;
            world.send(ToCheckpointer::Archived(boundary));
        }
        let has_gap = self.report();
        if ready.is_some() {
            return Ok(AGAIN);
        }
        self.sourceless_since.take_if(|_| !has_gap);
        if has_gap {
            self.fetch(world)?;
        } else if next < self.prefetch_before {
            self.prefetch(world);
        } else {
            return self.repairer.work(&mut self.archive, world);
        }
        Ok(Some(world.elapsed() + FETCH_POLL))
    }
}
