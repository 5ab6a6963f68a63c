//! Keeps on disk how far the venue's time is ahead of the voters' clocks, so that an outage counts
//! across a restart too. A venue that is not ahead has no such file, since the clocks show its outages.
//!
//! Clocks that moved by over a minute during a restart, and have reached the venue's time, may have been set. The
//! host's uptime then tells how long the outage was. If the host was restarted too, at most 90 s are counted, which
//! ends every lease but may leave a longer dead-man switch late.

use crate::{Result, small_file, stage::*};
use kestrel_consensus::{Consensus, Now};
use kestrel_disk::Disk;
use kestrel_log::Cursor;
use kestrel_types::{BlockNumber, Millis, STEP_BACK_MIN};
use serde::{Deserialize, Serialize};
use std::{sync::Arc, time::Duration};

const FILE: &str = "time_ahead";
/// When the host started, by the voters' clocks. Setting those moves it, and an outage does not.
const BOOT_FILE: &str = "time_ahead_boot";
/// How much is counted of what may be an outage or a correction. No lease outlasts 70% of it.
const DOUBTFUL_MS_MAX: u64 = 90_000;
const WRITE_EVERY: Duration = Duration::from_secs(1);

/// One run of a host, from its start.
#[derive(Clone, Debug)]
pub struct Boot {
    /// No other run of any host has it.
    pub id: String,
    /// How long it has lasted so far.
    pub uptime: fn() -> Option<Duration>,
}

/// A boot's id, and when it began.
type Booted = (String, Millis);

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
    /// The time since then, unless the venue has stepped back. `boots` are the host's then and now.
    fn age(
        &self,
        committed: &Cursor,
        clocks: Millis,
        boots: Option<(Booted, Booted)>,
    ) -> Option<Duration> {
        let (block, time) = self.block;
        let has_stepped_back = committed.block >= block && committed.time < time;
        let age = clocks.0.saturating_sub(self.clocks.0);
        // Taking slow clocks that were set for an outage would put the venue ahead by most of their error.
        let may_be_set = age > super::LEAP_MS_MAX as u64 && clocks + STEP_BACK_MIN >= time;
        let age = match boots.filter(|_| may_be_set) {
            Some((then, now)) if then.0 == now.0 => {
                age.saturating_sub(now.1.0.saturating_sub(then.1.0))
            }
            Some(_) => age.min(DOUBTFUL_MS_MAX),
            None if may_be_set => return None,
            None => age,
        };
        (!has_stepped_back).then(|| Duration::from_millis(age))
    }
}

/// The orderer's side.
#[derive(Default)]
pub(crate) struct Ahead {
    /// What an earlier process left, until the time is known.
    inherited: Option<Sighting>,
    booted_before: Option<Booted>,
    boot: Option<Boot>,
    has_file: bool,
    write_at: Duration,
}

impl Ahead {
    pub fn read(disk: &dyn Disk, boot: Option<Boot>) -> Self {
        let (inherited, booted_before) =
            (small_file::read(disk, FILE), small_file::read(disk, BOOT_FILE));
        let (has_file, write_at) = (inherited.is_some(), Duration::ZERO);
        Self { inherited, booted_before, boot, has_file, write_at }
    }

    fn booted(&self, now: Now) -> Option<Booted> {
        let Boot { id, uptime } = self.boot.clone()?;
        Some((id, Millis(now.wall.0.saturating_sub(uptime()?.as_millis() as u64))))
    }

    /// Must come before consensus is given the time.
    pub fn tick(&mut self, consensus: &mut Consensus, now: Now) -> Option<WriteAhead> {
        if now.wall == Now::UNKNOWN {
            return None;
        }
        let committed = consensus.committed_position().cursor;
        if let Some(last) = self.inherited.take()
            && let boots = self.booted_before.take().zip(self.booted(now))
            && let Some(age) = last.age(&committed, now.wall, boots)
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
            WriteAhead(Some((Sighting { block, venue, clocks: now.wall }, self.booted(now))))
        })
    }
}

/// Without a sighting, the files go.
pub(crate) struct WriteAhead(Option<(Sighting, Option<Booted>)>);

/// Writes the file, so that the orderer never waits for it.
pub(crate) struct AheadWriter(pub Arc<dyn Disk>);

impl Logic for AheadWriter {
    type Mail = WriteAhead;

    fn handle(&mut self, WriteAhead(sighting): WriteAhead, _: &mut dyn World) -> Result<()> {
        let (sighting, booted) = sighting.unzip();
        match booted.flatten() {
            Some(booted) => small_file::write_if_room(&*self.0, BOOT_FILE, &booted)?,
            None if self.0.read(BOOT_FILE)?.is_some() => self.0.remove(BOOT_FILE)?,
            None => {}
        }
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
    use std::cell::Cell;

    const HOUR: u64 = 3_600_000;

    /// The disk and the memory of a lone voter's host.
    struct Host([Arc<SimDisk>; 2], &'static str);

    thread_local!(static UPTIME_MS: Cell<u64> = const { Cell::new(0) });

    impl Host {
        /// Its venue has run at hour 9, and then for 3 s with clocks at hour 1. Gives the venue's time too.
        fn ahead() -> (Self, u64) {
            let host = Self([0, 1].map(|seed| Arc::new(SimDisk::new(seed))), "first boot");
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
            let uptime = || Some(Duration::from_millis(UPTIME_MS.get()));
            let boot = Some(Boot { id: self.1.into(), uptime });
            let (mut ahead, mut writer) = (Ahead::read(&*disk, boot), AheadWriter(disk));
            for ms in 0..3_000 {
                UPTIME_MS.set(UPTIME_MS.get() + 1);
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
    fn an_outage_that_outlasts_the_error_counts_and_after_a_reboot_still_ends_every_lease() {
        const OUTAGE: u64 = 8 * HOUR;
        for (boot, counted) in [("first boot", OUTAGE * 69 / 100), ("second boot", 60_000)] {
            let (mut host, before) = Host::ahead();
            host.1 = boot;
            UPTIME_MS.set(UPTIME_MS.get() + OUTAGE);
            assert!(host.run(HOUR + 3_000 + OUTAGE) > before + counted, "{boot}");
        }
    }

    /// A known issue. Nothing tells this from clocks that were set during the reboot.
    #[test]
    #[should_panic(expected = "the outage did not count")]
    fn known_a_long_outage_with_a_reboot_counts_only_in_part_while_the_venue_is_ahead() {
        let (mut host, before) = Host::ahead();
        host.1 = "second boot";
        assert!(host.run(9 * HOUR + 3_000) > before + HOUR, "the outage did not count");
    }

    #[test]
    fn a_file_from_before_a_step_back_is_passed_over() {
        let (block, venue) = (BlockNumber(5), Millis(9 * HOUR));
        let sighting = Sighting { block: (block, venue), venue, clocks: Millis(HOUR) };
        let counts = |block| {
            let cursor = Cursor { block: BlockNumber(block), time: Millis(HOUR), ..<_>::default() };
            sighting.age(&cursor, Millis(HOUR + 5_000), None).is_some()
        };
        assert_eq!([4, 6].map(counts), [true, false]);
    }
}
