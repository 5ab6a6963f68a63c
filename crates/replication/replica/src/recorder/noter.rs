//! Notes in the store what a restore must not undo, without waiting for a block's close or for the recorder.
//!
//! The store may hang, and mail would then pile up. So the blocks go to a stage that never touches it.

use crate::{Result, stage::*};
use kestrel_records::{Recent, Sieve};
use kestrel_types::Chunk;
use std::time::Duration;

/// A piece of a block that may have such events.
pub(crate) struct ToSifter(pub Chunk);

pub(crate) struct Sifter(Sieve);

/// Something has begun to wait.
pub(crate) struct ToNoter;

pub(crate) struct Noter {
    recent: Recent,
    rests_until: Duration,
}

pub(super) fn stages(recent: Recent) -> [Stage; 2] {
    [Sifter(recent.sieve()).into(), Noter { recent, rests_until: Duration::ZERO }.into()]
}

impl Logic for Sifter {
    type Mail = ToSifter;

    fn handle(&mut self, ToSifter(chunk): ToSifter, world: &mut dyn World) -> Result<()> {
        if self.0.add(&chunk) {
            world.send(ToNoter);
        }
        Ok(())
    }
}

impl Logic for Noter {
    type Mail = ToNoter;

    fn handle(&mut self, _: ToNoter, _: &mut dyn World) -> Result<()> {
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
