//! Keeps on disk how far the venue's time is ahead of the voters' clocks, so that an outage counts
//! across a restart too. A venue that is not ahead has no such file, since the clocks show its outages.

use crate::{Result, small_file, stage::*};
use kestrel_consensus::{Consensus, Now};
use kestrel_disk::Disk;
use kestrel_log::Cursor;
use kestrel_types::{BlockNumber, Millis, STEP_BACK_MIN};
use serde::{Deserialize, Serialize};
use std::{sync::Arc, time::Duration};

const FILE: &str = "time_ahead";
const WRITE_EVERY: Duration = Duration::from_secs(1);

/// One moment, by both times.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Sighting {
    /// The last committed block, and its time.
    block: (BlockNumber, Millis),
    /// How far the venue's time had got, which in an outage is further.
    venue: Millis,
    clocks: Millis,
}

impl Sighting {
    /// The time since then, unless the venue has stepped back or the clocks seem to have been set.
    fn age(&self, committed: &Cursor, clocks: Millis) -> Option<Duration> {
        let (block, time) = self.block;
        let has_stepped_back = committed.block >= block && committed.time < time;
        let age = clocks.0.saturating_sub(self.clocks.0);
        // Taking slow clocks that were set for an outage would put the venue ahead by most of their error.
        let were_set = age > super::LEAP_MS_MAX as u64 && clocks + STEP_BACK_MIN >= time;
        (!has_stepped_back && !were_set).then(|| Duration::from_millis(age))
    }
}

/// The orderer's side.
#[derive(Default)]
pub(crate) struct Ahead {
    /// What an earlier process left, until the time is known.
    inherited: Option<Sighting>,
    has_file: bool,
    write_at: Duration,
}

impl Ahead {
    pub fn read(disk: &dyn Disk) -> Self {
        let inherited = small_file::read(disk, FILE);
        Self { inherited, has_file: inherited.is_some(), write_at: Duration::ZERO }
    }

    /// Must come before consensus is given the time.
    pub fn tick(&mut self, consensus: &mut Consensus, now: Now) -> Option<WriteAhead> {
        if now.wall == Now::UNKNOWN {
            return None;
        }
        let committed = consensus.committed_position().cursor;
        if let Some(last) = self.inherited.take()
            && let Some(age) = last.age(&committed, now.wall)
        {
            consensus.recall_time(now, last.venue, age);
        }
        let venue = consensus.least_time(now);
        if venue <= now.wall + STEP_BACK_MIN {
            return std::mem::take(&mut self.has_file).then_some(WriteAhead(None));
        }
        (now.elapsed >= self.write_at).then(|| {
            (self.has_file, self.write_at) = (true, now.elapsed + WRITE_EVERY);
            let block = (committed.block, committed.time);
            WriteAhead(Some(Sighting { block, venue, clocks: now.wall }))
        })
    }
}

/// Without a sighting, the file goes.
pub(crate) struct WriteAhead(Option<Sighting>);

/// Writes the file, so that the orderer never waits for it.
pub(crate) struct AheadWriter(pub Arc<dyn Disk>);

impl Logic for AheadWriter {
    type Mail = WriteAhead;

    fn handle(&mut self, WriteAhead(sighting): WriteAhead, _: &mut dyn World) -> Result<()> {
        Ok(match sighting {
            Some(sighting) => small_file::write_if_room(&*self.0, FILE, &sighting),
            None => self.0.remove(FILE),
        }?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use kestrel_consensus::{Config, Effect, Start};
    use kestrel_disk::SimDisk;
    use kestrel_log::{Log, Options, Position, Witness};
    use kestrel_types::{Genesis, NodeId};

    const HOUR: u64 = 3_600_000;

    /// The disk and the memory of a lone voter's host.
    struct Host([Arc<SimDisk>; 2]);

    impl Host {
        /// Its venue has run at hour 9, and then for 3 s with clocks at hour 1. Gives the venue's time too.
        fn ahead() -> (Self, u64) {
            let host = Self([0, 1].map(|seed| Arc::new(SimDisk::new(seed))));
            host.run(9 * HOUR);
            let time = host.run(HOUR);
            (host, time)
        }

        /// Runs a new process for 3 s from this time, and gives the venue's.
        fn run(&self, from: u64) -> u64 {
            let (id, [disk, memory]) = (NodeId(1), self.0.clone());
            let genesis = Genesis { keys: Vec::new(), time: Millis::ZERO };
            let config = Config { start: Start::Create, ..Config::new(id, 0, vec![id], genesis) };
            let (mut log, found) =
                Log::open(disk.clone(), Witness::on(memory), Options::new(id, from)).unwrap();
            let mut consensus = Consensus::new(config, found, &Position::default(), Now::default());
            let (mut ahead, mut writer) = (Ahead::read(&*disk), AheadWriter(disk));
            for ms in 0..3_000 {
                let now = Now { elapsed: Duration::from_millis(ms), wall: Millis(from + ms) };
                if let Some(write) = ahead.tick(&mut consensus, now) {
                    writer.handle(write, &mut Idle).unwrap();
                }
                consensus.tick(now);
                while let Some(effect) = consensus.poll() {
                    let Effect::Write(write) = effect else { continue };
                    log.write(std::slice::from_ref(&write)).unwrap();
                    consensus.written(now, write.number);
                }
            }
            consensus.committed_position().cursor.time.0
        }
    }

    #[test]
    fn an_outage_counts_across_restarts_while_the_venue_is_ahead() {
        let (host, mut time) = Host::ahead();
        for start in [100_000, 200_000] {
            let before = std::mem::replace(&mut time, host.run(HOUR + start));
            assert!((69_500..71_000).contains(&(time - before)), "{}", time - before);
        }
    }

    #[test]
    fn slow_clocks_that_were_set_during_a_restart_are_no_outage() {
        let (host, _) = Host::ahead();
        assert!(host.run(9 * HOUR + 10_000) <= 9 * HOUR + 13_000);
        assert_eq!(host.0[0].read(FILE).unwrap(), None);
    }

    #[test]
    fn a_file_from_before_a_step_back_is_passed_over() {
        let (block, venue) = (BlockNumber(5), Millis(9 * HOUR));
        let sighting = Sighting { block: (block, venue), venue, clocks: Millis(HOUR) };
        let counts = |block| {
            let cursor = Cursor { block: BlockNumber(block), time: Millis(HOUR), ..<_>::default() };
            sighting.age(&cursor, Millis(HOUR + 5_000)).is_some()
        };
        assert_eq!([4, 6].map(counts), [true, false]);
    }
}
