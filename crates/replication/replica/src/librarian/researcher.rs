//! Makes the look-ups that take long, each for as long as its answer is awaited.

use super::{Lookup, turns::Turns};
use crate::{Result, stage::*};
use kestrel_archive::ArchiveReader;
use kestrel_types::QueryError;
use std::time::Duration;

pub(crate) struct Research {
    pub deadline: Duration,
    pub lookup: Box<Lookup>,
}

/// The librarian passes on only one look-up in each slice, and each is gone soon after its deadline. That bounds them.
pub(crate) struct Researcher {
    archive: ArchiveReader,
    waiting: Turns<Research>,
}

impl Researcher {
    pub fn new(archive: ArchiveReader) -> Self {
        Self { archive, waiting: Turns::default() }
    }
}

impl Logic for Researcher {
    type Mail = Research;

    fn handle(&mut self, research: Research, _: &mut dyn World) -> Result<()> {
        self.waiting.push(research.lookup.customer, research);
        Ok(())
    }

    fn work(&mut self, world: &mut dyn World) -> Result<Wake> {
        let Some(Research { deadline, lookup }) = self.waiting.pop() else { return Ok(None) };
        let (Lookup { caller, customer, head, wanted }, began) = (*lookup, world.elapsed());
        let reply = match began > deadline {
            true => Err(QueryError::Busy),
            false => wanted.look_up(&self.archive, head.id, &|| world.elapsed() > deadline),
        };
        self.waiting.charge(customer, world.elapsed().saturating_sub(began));
        caller.reply(world, reply.map(|reply| (head, reply)));
        Ok(AGAIN)
    }
}
