//! Keeps the audit trail of orders up with the archive, and raises its alarms.

use crate::{Result, board::Board, stage::*};
use kestrel_records::{Trail, TrailSource, Watch};
use std::time::Duration;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Two minutes.
const BLOCKS_BEHIND_MAX: u64 = 1_200;
const BEHIND: &str = "order_records_behind";

pub(crate) struct ToTrailWriter(pub TrailSource);

pub(crate) struct TrailWriter {
    trail: Trail,
    board: Board,
    source: TrailSource,
    look_at: Duration,
}

/// The recorder's part, which goes on while the writer's store hangs.
pub(super) struct TrailWatcher {
    place: String,
    watch: Watch,
    told: TrailSource,
}

fn failure(place: &str, error: &anyhow::Error) -> Option<String> {
    Some(format!("cannot store order records in {place}: {error:#}"))
}

impl TrailWatcher {
    pub fn of(trail: &Trail) -> Self {
        Self { place: trail.place(), watch: trail.watch.clone(), told: TrailSource::default() }
    }

    pub fn work(&mut self, source: TrailSource, board: &Board, world: &mut dyn World) {
        let fail = |error| board.alarm(BEHIND, failure(&self.place, &error));
        self.watch.check(world.elapsed(), Watch::PATIENCE, fail);
        if source != self.told {
            self.told = source.clone();
            world.send(ToTrailWriter(source));
        }
    }
}

impl TrailWriter {
    pub(super) fn new(trail: Trail, board: &Board) -> Self {
        let (source, look_at) = Default::default();
        Self { trail, board: board.clone(), source, look_at }
    }

    fn lag(&self) -> Option<String> {
        let (end, archived) = (self.trail.end()?.number, self.source.confirmed.last()?.end.number);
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

    fn handle(&mut self, ToTrailWriter(source): ToTrailWriter, _: &mut dyn World) -> Result<()> {
        self.source = source;
        Ok(())
    }

    fn work(&mut self, world: &mut dyn World) -> Result<Wake> {
        let now = world.elapsed();
        if now < self.look_at {
            return Ok(Some(self.look_at));
        }
        match self.trail.advance(&self.source, now) {
            Ok(has_more) => {
                self.board.alarm(BEHIND, self.lag());
                if has_more {
                    return Ok(AGAIN);
                }
                // Only what the archive cannot fill is a gap.
                self.board.alarm("order_records_gap", self.gap());
            }
            Err(error) => self.board.alarm(BEHIND, failure(&self.trail.place(), &error)),
        }
        self.look_at = world.elapsed() + LOOK_EVERY;
        Ok(Some(self.look_at))
    }
}
