//! Keeps the audit trail of orders up with the archive, and raises its alarms.

use crate::{Result, board::Board, stage::*};
use kestrel_archive::Blocks;
use kestrel_records::Trail;
use std::time::Duration;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// While the trail has a gap, somebody else may fill it.
const LIST_EVERY: Duration = Duration::from_secs(60);
/// Two minutes.
const BLOCKS_BEHIND_MAX: u64 = 1_200;

/// The blocks of the archive that a second replica agrees with.
pub(crate) struct ToTrailWriter(pub Blocks);

pub(crate) struct TrailWriter {
    trail: Trail,
    board: Board,
    confirmed: Blocks,
    look_at: Duration,
    listed_at: Duration,
}

impl TrailWriter {
    pub(super) fn new(trail: Trail, board: &Board) -> Self {
        let (confirmed, look_at, listed_at) = Default::default();
        Self { trail, board: board.clone(), confirmed, look_at, listed_at }
    }

    fn lag(&self) -> Option<String> {
        let (end, archived) = (self.trail.end()?.number, self.confirmed.last()?.end.number);
        (archived.0 > end.0 + BLOCKS_BEHIND_MAX).then(|| {
            format!("its order records end before block {end}, and its archive before {archived}")
        })
    }

    fn gap(&self) -> Option<String> {
        let gaps = self.trail.gaps();
        let (from, to) = (gaps.first()?.start.number, gaps.last()?.end.number);
        Some(format!(
            "the order records in {} lack blocks between {from} and {to}. It writes those that its \
             archive gains. Else give the same place to a replica whose archive has them, or accept \
             the gap with --order-records-lost-before {to}",
            self.trail.place()
        ))
    }
}

impl Logic for TrailWriter {
    type Mail = ToTrailWriter;

    fn handle(&mut self, ToTrailWriter(blocks): ToTrailWriter, _: &mut dyn World) -> Result<()> {
        self.confirmed = blocks;
        Ok(())
    }

    fn work(&mut self, world: &mut dyn World) -> Result<Wake> {
        let now = world.elapsed();
        if now < self.look_at {
            return Ok(Some(self.look_at));
        }
        if now >= self.listed_at + LIST_EVERY && !self.trail.gaps().is_empty() {
            self.trail.forget_the_store();
            self.listed_at = now;
        }
        match self.trail.advance(&self.confirmed) {
            Ok(has_worked) => {
                self.board.alarm("order_records_behind", self.lag());
                self.board.alarm("order_records_gap", self.gap());
                if has_worked {
                    return Ok(AGAIN);
                }
            }
            Err(error) => {
                let why =
                    format!("cannot store order records in {}: {error:#}", self.trail.place());
                self.board.alarm("order_records_behind", Some(why));
            }
        }
        self.look_at = world.elapsed() + LOOK_EVERY;
        Ok(Some(self.look_at))
    }
}
