//! Notes in the store what a restore must not undo, without waiting for a block's close or for the recorder.

use crate::{Result, stage::*};
use kestrel_records::Recent;
use kestrel_types::Chunk;
use std::time::Duration;

/// A piece of a block that may have such events.
pub(crate) struct ToNoter(pub Chunk);

pub(crate) struct Noter {
    recent: Recent,
    rests_until: Duration,
}

impl Noter {
    pub(super) fn new(recent: Recent) -> Self {
        Self { recent, rests_until: Duration::ZERO }
    }
}

impl Logic for Noter {
    type Mail = ToNoter;

    fn handle(&mut self, ToNoter(chunk): ToNoter, _: &mut dyn World) -> Result<()> {
        self.recent.add(&chunk);
        Ok(())
    }

    fn work(&mut self, world: &mut dyn World) -> Result<Wake> {
        let now = world.elapsed();
        if now < self.rests_until {
            return Ok(Some(self.rests_until));
        }
        let next = now + self.recent.pause();
        // The recorder raises the alarm for a store that is away.
        if self.recent.work().unwrap_or(true) {
            self.rests_until = next;
        }
        Ok(Some(next))
    }
}
