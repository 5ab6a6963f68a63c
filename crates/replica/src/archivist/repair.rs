//! Looks for rot in the archive, and mends it with a peer's copy of the blocks around it.

use crate::{Config, Result, board::Board, peer::*, stage::*};
use kestrel_archive::Archive;
use kestrel_types::{BlockId, Chunk};
use std::time::Duration;

/// One segment is checked this often, so that rot is found before other copies have it too.
const SCRUB_EVERY: Duration = Duration::from_secs(60);
const LOOK_EVERY: Duration = Duration::from_millis(100);

pub(super) struct Repairer {
    asker: Asker,
    /// The first block of the run under repair, and the peers' blocks from there so far.
    fetched: (BlockId, Vec<Vec<Chunk>>),
    wanted: BlockId,
    scrub_at: Option<Duration>,
    look_at: Duration,
}

impl Repairer {
    pub fn new(config: &Config, board: &Board) -> Self {
        let asker = Asker::new(board, config.consensus.seed ^ 1 << 63);
        let (fetched, wanted, scrub_at, look_at) = Default::default();
        Self { asker, fetched, wanted, scrub_at, look_at }
    }

    pub fn work(&mut self, archive: &mut Archive, world: &mut dyn World) -> Result<Wake> {
        let now = world.elapsed();
        if now < self.look_at || self.asker.is_waiting(now) {
            return Ok(Some(self.look_at.max(now + FETCH_POLL)));
        }
        self.look_at = now + LOOK_EVERY;
        if now >= *self.scrub_at.get_or_insert(now + SCRUB_EVERY) {
            self.scrub_at = None;
            archive.scrub()?;
        }
        for run in archive.damaged()? {
            let has_run = |(first, end)| first <= run.start && run.end <= end;
            if self.asker.choose(now, |note| note.archive.is_some_and(has_run)) {
                if self.fetched.0 != run.start || self.fetched.1.is_empty() {
                    (self.fetched, self.wanted) = ((run.start, Vec::new()), run.start);
                }
                self.asker.ask(Ask::Blocks(self.wanted), world);
                break;
            }
        }
        Ok(Some(self.look_at))
    }

    pub fn receive(
        &mut self,
        ticket: Ticket,
        blocks: Vec<Vec<Chunk>>,
        archive: &mut Archive,
        world: &mut dyn World,
    ) -> Result<()> {
        if !self.asker.accepts(ticket) {
            return Ok(());
        }
        let run = archive.damaged()?.into_iter().find(|run| run.start == self.fetched.0);
        let joins = blocks.first().is_some_and(|block| block[0].block == self.wanted);
        let Some(run) = run.filter(|_| joins) else {
            self.asker.drop_source(world.elapsed());
            return Ok(());
        };
        self.wanted = blocks.iter().fold(self.wanted, |wanted, _| wanted.next());
        self.fetched.1.extend(blocks);
        if self.wanted < run.end {
            self.asker.ask(Ask::Blocks(self.wanted), world);
        } else if archive.repair(&std::mem::take(&mut self.fetched.1))? {
            tracing::warn!(block = %run.start.number, "repaired damage in the archive");
        } else {
            self.asker.drop_source(world.elapsed());
        }
        Ok(())
    }
}
