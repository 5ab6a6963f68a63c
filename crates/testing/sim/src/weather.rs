//! What stays the same through one run's storm, and differs from seed to seed.
//!
//! Most seeds turn most troubles off. That reaches deep states which a little of everything
//! never would, because the cluster gets far enough between faults.

use crate::{Script, env::ms, network::SITES};
use kestrel_checkpoint::Tuning;
use kestrel_consensus::Limits;
use kestrel_replica::Config;
use kestrel_types::{NodeId, Rules};
use rand::{Rng, seq::IndexedRandom};
use std::time::Duration;

macro_rules! troubles {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        /// A family of faults, which a run has or lacks as a whole.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Trouble { $($(#[$doc])* $name,)* }

        impl Trouble {
            /// Every one.
            pub const ALL: &[Self] = &[$(Self::$name),*];
        }
    };
}

troubles! {
    /// Any number of replicas are killed, or lose power.
    Kill,
    /// A replica dies after a chosen step of a chosen stage.
    MidwayDeath,
    /// A disk fails after a chosen change.
    FailingDisk,
    /// A sync fails as on Linux, and the cache hides that until later.
    FailedSync,
    /// A disk fills.
    FullDisk,
    /// A disk is wiped or goes back in time.
    LostDisk,
    /// A bit flips in a log, a checkpoint or the records.
    FlippedBit,
    /// Bits flip in any number of archives.
    Rot,
    /// Folders move between paths and machines, old ones come back, and `/dev/shm` is cleared.
    Move,
    /// A process freezes.
    Pause,
    /// One stage gets no processor.
    Stall,
    /// The network splits.
    Partition,
    /// Any number of wall clocks drift, and jump by seconds.
    ClockJump,
    /// A minority of wall clocks are off by up to decades.
    WildClock,
    /// A gateway dies, or a connection breaks.
    Gateway,
    /// The operator moves the lead.
    Handover,
    /// The operator adds, promotes and removes replicas.
    Members,
    /// The operator upgrades and rolls back builds, and activates newer rules.
    Upgrade,
    /// One replica computes a wrong state, output or reply.
    WrongResult,
    /// Replicas stay away for longer than the log is kept, or than any timer waits.
    Absence,
    /// A bare majority runs alone, and then changes places with the rest.
    Turnabout,
    /// The operator restores the whole cluster from a backup.
    Restore,
    /// Archives keep only seconds, and the storm comes once they have dropped the first blocks.
    Ageing,
    /// Where a bit would flip, a sector may become unreadable instead.
    BadSector,
    /// The operator starts the cluster with `--trust-disk`, often with a majority of its disks lost.
    Trust,
    /// The nodes are in three sites, each way between two has its own delay, and whole sites go dark.
    Sites,
    /// All of one replica's links become slow.
    SlowLink,
    /// The replicas ship a continuous backup, whose store fails or hangs.
    Bucket,
    /// A process runs only part of the time, or its executor is slow.
    Limp,
    /// Any number of logs sync slowly.
    SlowDisk,
    /// The leader is killed, frozen or cut off at a chosen point of a boundary.
    Boundary,
    /// The links to any number of replicas carry little of the log, and often some of one's paths half work.
    NarrowLink,
}

impl Trouble {
    const fn bit(self) -> u64 {
        1 << self as u32
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Weather {
    pub founders: usize,
    /// The operator removes no voter below this.
    pub voters_min: usize,
    /// How long the venue runs before the first fault.
    pub youth: Duration,
    /// The archives' retention, if it is ever reached.
    pub archive_bytes: u64,
    /// The rules that an old build supports.
    pub old_rules: Rules,
    /// When faults end.
    pub storm: Duration,
    /// The storm is prolonged until replicas have started this often.
    pub starts_min: u64,
    /// The longest time between faults.
    pub fault_gap: Duration,
    /// The longest time between the operator's steps.
    pub change_gap: Duration,
    /// A bit for each [`Trouble`].
    troubles: u64,
    /// How likely a rare event is to be followed by faults, the first time that it happens.
    pub aim: f64,
    /// The run's one absence that outlasts the product's timers, until it is used.
    pub long_absence: Option<Duration>,
    /// Of each message between replicas.
    pub loss: f64,
    pub repeat: f64,
    pub straggle: f64,
    /// The longest ordinary delay of a message, a sync and any other step.
    pub delay: Duration,
    pub sync: Duration,
    pub step: Duration,
    /// What a message takes on top of that, from each site to each other.
    ways: [[Duration; SITES]; SITES],
    /// Whether those count without [`Trouble::Sites`].
    is_far_apart: bool,
    /// The site of the second gateway. The first is in site 0.
    pub second_gateway_site: usize,
    /// What a stage is charged for each message that it takes or sends, and for each kilobyte that
    /// it reads or writes.
    pub work: Duration,
    /// Whether every replica has the smallest window for the log, and keeps the most of it.
    pub has_narrow_log: bool,
    /// Whether no replica has the smallest. Between sites that carries 1,600 bytes in 70 ms, which
    /// clients can outrun, so requests would be refused without any fault.
    bars_narrow_log: bool,
    /// Whether every replica has the product's own limits on the log.
    has_usual_log: bool,
    /// Whether it has a continuous backup whatever its troubles, and any restore is from that.
    pub always_ships: bool,
    /// How far a clock's rate may be off, in thousandths.
    pub drift: u64,
    /// The replica that may compute wrong results.
    pub erring: NodeId,
    /// The replicas up to this id may have wild clocks.
    pub wild_clocks: u64,
    /// The longest time between one client's requests.
    pub think: Duration,
    /// How likely each is to be followed by one that needs rules 5.
    pub business: f64,
    /// The operator's requests of 500 deposits, each sent until it is acknowledged.
    pub deposit_batches: u32,
}

fn one_of<T: Copy>(random: &mut impl Rng, choices: &[T]) -> T {
    *choices.choose(random).expect("there are choices")
}

impl Weather {
    pub fn draw(random: &mut impl Rng) -> Self {
        let density = one_of(random, &[0.25, 0.25, 0.5, 1.0]);
        let troubles = Trouble::ALL.iter().filter(|trouble| match trouble {
            // Rare events must be common for others to be aimed at them.
            Trouble::Members | Trouble::Turnabout => random.random_bool(0.5),
            // The first rules out others, and the rest undo them.
            Trouble::WildClock | Trouble::Restore | Trouble::Trust => random.random_bool(0.25),
            // It makes a run twice as long.
            Trouble::Ageing => random.random_bool(0.3),
            _ => random.random_bool(density),
        });
        let troubles = troubles.map(|trouble| trouble.bit()).sum();
        let long_absence = match random.random_range(0..100) {
            0..2 => Some(ms(random.random_range(125_000..140_000))),
            2..30 => Some(ms(random.random_range(32_000..40_000))),
            _ => None,
        };
        let founders = one_of(random, &[5, 5, 5, 5, 5, 4, 4, 4, 4, 4, 3, 3, 2, 1]);
        let longest_way_us = one_of(random, &[5_000, 35_000, 50_000]);
        Self {
            founders,
            ways: [[(); SITES]; SITES].map(|from| {
                from.map(|()| Duration::from_micros(random.random_range(0..longest_way_us)))
            }),
            second_gateway_site: one_of(random, &[0, 0, 1, 2]),
            voters_min: founders.min(one_of(random, &[1, 2, 3, 3, 4, 4, 4, 4, 4, 4])),
            troubles,
            change_gap: ms(one_of(random, &[200, 600, 2_000])),
            aim: one_of(random, &[0.0, 0.1, 0.3, 0.6]),
            long_absence,
            youth: ms(random.random_range(11_000..20_000)),
            archive_bytes: one_of(random, &[15_000, 40_000]),
            // Half are the last release's, from which alone a real venue rolls.
            old_rules: Rules(random.random_range(1..2 * Rules::OLDEST_SERVED.0 - 1))
                .min(Rules::OLDEST_SERVED),
            storm: ms(random.random_range(3_000..9_000)),
            fault_gap: ms(one_of(random, &[300, 800, 1_500, 3_000, 3_000])),
            loss: one_of(random, &[0.0, 0.0, 0.0, 0.01, 0.1, 0.3]),
            repeat: one_of(random, &[0.0, 0.0, 0.02, 0.3]),
            straggle: one_of(random, &[0.0, 0.0, 0.002, 0.05]),
            delay: ms(one_of(random, &[1, 1, 5, 30])),
            sync: ms(one_of(random, &[1, 5, 20, 80])),
            step: Duration::from_micros(one_of(random, &[100, 1_000, 8_000])),
            work: Duration::from_micros(one_of(random, &[0, 5, 50, 200])),
            has_narrow_log: false,
            bars_narrow_log: false,
            has_usual_log: false,
            is_far_apart: false,
            drift: one_of(random, &[0, 0, 10, 250]),
            think: ms(one_of(random, &[60, 200, 400])),
            erring: NodeId(random.random_range(1..=3)),
            wild_clocks: one_of(random, &[1, 1, 1, 1, 1, 1, 1, 2]),
            business: 0.0,
            deposit_batches: 0,
            starts_min: 0,
            always_ships: random.random_bool(0.125),
        }
        .with_a_moment_to_restore()
        .with_right_clocks_in_the_majority()
        .with_a_third_to_ask()
    }

    /// The operator goes back to an earlier moment only if members and rules have not changed.
    fn with_a_moment_to_restore(mut self) -> Self {
        if !self.always_ships {
            return self;
        }
        self.troubles |= Trouble::Restore.bit() | Trouble::Bucket.bit();
        self.without(&[Trouble::Members, Trouble::Upgrade, Trouble::Trust])
    }

    /// One voter is believed, and two that differ must wait for an operator.
    fn with_a_third_to_ask(self) -> Self {
        if self.voters_min < 3 { self.without(&[Trouble::WrongResult]) } else { self }
    }

    /// The venue's time is only promised while right clocks are most of those that a leader hears.
    fn with_right_clocks_in_the_majority(mut self) -> Self {
        if !self.has(Trouble::WildClock) {
            return self;
        }
        if self.wild_clocks == 2 {
            // The other three must then all be heard.
            self.calm();
            self.troubles &= Trouble::WildClock.bit() | Trouble::Gateway.bit();
            self.founders = 5;
        }
        (self.founders, self.voters_min) = (self.founders.max(4), 4);
        self.without(&[Trouble::ClockJump])
    }

    /// Puts the youth before the storm, in a run that has one.
    pub fn begin(self) -> Self {
        let has_youth =
            self.has(Trouble::Ageing) || self.always_ships && self.has(Trouble::Restore);
        let youth = if has_youth { self.youth } else { Duration::ZERO };
        let ways =
            if self.has(Trouble::Sites) || self.is_far_apart { self.ways } else { <_>::default() };
        Self { youth, storm: youth + self.storm, ways, ..self }
    }

    pub fn has(&self, trouble: Trouble) -> bool {
        self.troubles & trouble.bit() != 0
    }

    pub fn way(&self, from_site: usize, to_site: usize) -> Duration {
        if from_site != to_site { self.ways[from_site][to_site] } else { Duration::ZERO }
    }

    pub fn without(mut self, troubles: &[Trouble]) -> Self {
        troubles.iter().for_each(|trouble| self.troubles &= !trouble.bit());
        self
    }

    /// A third of the seeds keep the light traffic, under which blocks are often empty.
    pub fn with_business(self, seed: u64) -> Self {
        Self { business: [0.0, 0.25, 0.6][seed as usize % 3], ..self }
    }

    pub fn for_deposits(self) -> Self {
        let troubles = Trouble::MidwayDeath.bit() | Trouble::FailingDisk.bit();
        let (storm, fault_gap) = (ms(8_000), ms(500));
        Self {
            storm,
            fault_gap,
            troubles,
            deposit_batches: 20,
            starts_min: 20,
            founders: 5,
            ..self
        }
    }

    /// Calm, and without random faults.
    pub fn for_script(mut self, script: Script) -> Self {
        self.calm();
        let founders = script.founders();
        if matches!(script, Script::LongWayBehind) {
            (self.has_narrow_log, self.delay, self.think) = (true, ms(30), ms(100));
            (self.sync, self.step) = (ms(20), ms(8));
        }
        if matches!(script, Script::LostSite | Script::LostSiteWithAnyLog | Script::SlowLeader) {
            (self.is_far_apart, self.ways, self.second_gateway_site) =
                (true, [[ms(35); SITES]; SITES], 0);
            // These count the moves of the lead, and clocks that are a quarter off can add one.
            self.drift = self.drift.min(10);
        }
        if script.is_of_slowness() {
            (self.delay, self.sync, self.step, self.drift) = (ms(1), ms(2), ms(1), 0);
            self.has_usual_log = true;
        }
        let breaks_boundaries = matches!(script, Script::BrokenBoundaries | Script::DyingLeaders);
        if breaks_boundaries {
            // Trials then take several entries. The dearer work also cuts some short, so that calls slip anyway.
            let work_us = if matches!(script, Script::BrokenBoundaries) { 200 } else { 20 };
            (self.think, self.work) = (ms(80), Duration::from_micros(work_us));
            (self.step, self.delay) = (self.step.min(ms(1)), self.delay.min(ms(5)));
        }
        self.bars_narrow_log = matches!(script, Script::LostSite) || breaks_boundaries;
        self.always_ships =
            matches!(script, Script::Shipped | Script::RottenShipper | Script::LongLostBucket);
        if !matches!(script, Script::Shipped) {
            self.business = 0.0;
        }
        // The operator does not get as far as activating.
        let is_old = matches!(script, Script::RestoredOldRules);
        let troubles = if is_old { Trouble::Upgrade.bit() } else { 0 };
        if is_old {
            self.change_gap = ms(1_000_000);
        }
        Self { storm: script.storm(), troubles, founders, voters_min: founders, ..self }
    }

    /// Ends the network's troubles and the slowest disks.
    pub fn calm(&mut self) {
        (self.loss, self.repeat, self.straggle) = (0.0, 0.0, 0.0);
        self.sync = self.sync.min(ms(20));
        self.work = self.work.min(Duration::from_micros(20));
    }
}

/// Whether clients can outrun it.
pub(crate) fn has_narrowest_log(config: &Config) -> bool {
    matches!(config.consensus.limits, Limits { piece_bytes: 200, appends_in_flight: 8, .. })
}

/// Shrinks a replica's sizes, so that a few seconds of light traffic cross all of them. None may
/// change a result, so each start of each replica draws its own.
pub(crate) fn shrink(config: &mut Config, weather: &Weather, random: &mut impl Rng) {
    config.consensus.limits = Limits {
        piece_bytes: one_of(random, &[200, 2_000, 256 << 10]),
        appends_in_flight: one_of(random, &[8, 64]),
        backlog_bytes: one_of(random, &[64 << 10, 32 << 20]),
        cache_bytes: one_of(random, &[0, 2_000, 64 << 20]),
        retain_bytes: one_of(random, &[0, 5_000, 256 << 20]),
        retain_entries: one_of(random, &[0, 30, 20_000]),
    };
    if weather.has_narrow_log {
        config.consensus.limits =
            Limits { piece_bytes: 200, appends_in_flight: 8, ..Limits::default() };
    }
    if weather.has_usual_log {
        config.consensus.limits = Limits::default();
    }
    if weather.bars_narrow_log && config.consensus.limits.piece_bytes == 200 {
        config.consensus.limits.appends_in_flight = 64;
    }
    let timing = &mut config.consensus.timing;
    timing.settle_window = ms(one_of(random, &[20, 72]));
    timing.settle_window_max = timing.settle_window * 3 / 2;
    config.planners = random.random_range(0..3);
    config.workers = match config.consensus.seed % 3 {
        0 => kestrel_replica::Workers::INLINE,
        _ => kestrel_replica::Workers::shuffled(config.consensus.seed),
    };
    config.hashers = config.workers.clone();
    config.checkpoint_boundaries = random.random_range(1..4);
    config.catch_up_boundaries = one_of(random, &[1, 2, 100]);
    config.feed_blocks = one_of(random, &[20, 110, 110]);
    config.archive_segment_bytes = one_of(random, &[2_000, 20_000, 32 << 20]);
    config.scrub_every = ms(one_of(random, &[200, 2_000, 60_000]));
    config.records_piece_bytes = one_of(random, &[700, 256 << 10]);
    config.ballast_bytes = one_of(random, &[0, 3_000]);
    config.checkpoint_tuning = Tuning {
        page_bytes: one_of(random, &[200, 64 << 10]),
        shard_bytes: one_of(random, &[600, 16 << 20]),
        unmerged_runs_max: one_of(random, &[1, 3, 900]),
        kept_runs: one_of(random, &[0, 2, 300]),
        ..Tuning::default()
    };
}
