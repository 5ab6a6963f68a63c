//! A replica's machine: its disk and memory, and the processes that live and die on it.

use crate::{
    clocks::Clock,
    env::{Env, Event, Place, ms},
    faults::Loss,
    lobby::SimFolder,
    marks,
    process::Process,
    roster::machines,
    stores,
    weather::{self, Trouble},
    workload,
};
use kestrel_archive::Blocks;
use kestrel_consensus::Start;
use kestrel_disk::{Disk, SimDisk};
use kestrel_log::{Doubt, Finding, Log, Options, Position, Recovered, Witness};
use kestrel_replica::{Config, Kind, RecordsConfig};
use kestrel_restore::{Begun, Claim, Startup, Ticket};
use kestrel_types::{BlockId, Lane, Millis, NodeId, Rules};
use rand::Rng;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

/// Where a replica's folder is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Site {
    machine: u8,
    path: u8,
}

/// Whether a disk has lost anything that was synced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Harm {
    None,
    /// Until the replica is rebuilt.
    Passing,
    /// A flipped bit can lie unnoticed for ever.
    Lasting,
}

/// How a process ends.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Death {
    /// Whether the machine loses power too.
    pub power: bool,
    pub down_for: Duration,
}

pub(crate) struct Host {
    pub id: NodeId,
    pub disk: SimDisk,
    site: Site,
    /// The folders at the other sites.
    pub left_behind: BTreeMap<Site, SimDisk>,
    /// Holds the log's witnesses, which the product names by their folder's path.
    memory: BTreeMap<Site, SimDisk>,
    pub backup: Option<SimDisk>,
    pub harm: Harm,
    /// The blocks that a fault has damaged in any of its archives.
    pub rotten: BTreeSet<BlockId>,
    /// The blocks that this disk was seen to hold.
    pub intact: Blocks,
    /// The blocks that it has said it drops, since its last start, as no peer can confirm them.
    pub dropped: Blocks,
    /// Its log just after that was damaged beyond the budget.
    pub spoilt: Option<Recovered>,
    /// Set while the disk is full, which a restart does not cure.
    pub capacity: Option<u64>,
    /// Whether a failure to store is the simulator's doing.
    pub disk_may_fail: bool,
    /// The process dies after this many more steps of a stage.
    pub doom: Option<(Kind, u32, Death)>,
    pub process: Option<Process>,
    /// Whether it runs, but has no stages yet, for want of a history.
    pub is_in_lobby: bool,
    /// The newest rules of the build that is installed, and of any that ever was.
    pub build: Rules,
    pub best_build: Rules,
    /// What follows once the process has stopped on request.
    exit: Option<Death>,
    /// Whether it has been made to compute something wrong, so that its word proves nothing.
    pub errs: bool,
    /// Set while its wall clock is wild, which a restart does not cure.
    pub wild_error_ms: Option<i64>,
    /// It is started as a founder until it has been seen to work.
    pub founds: bool,
    /// What it tells peers of its history, once there has been a restore.
    pub claim: Claim,
    /// The ticket that it last waited with, until it joins or its folder is replaced.
    pub ticket: Option<Ticket>,
    /// Whether a fault has since taken the witness of that ticket.
    pub has_lost_witness: bool,
    /// Set while it waits for a history.
    pub startup: Option<Startup<SimFolder>>,
    /// Whether it has said that its folder must be restored again.
    pub cannot_begin: bool,
    /// Unset on a machine that was never used.
    pub starts_at: Option<Duration>,
}

impl Host {
    pub fn new(id: NodeId, env: &mut Env) -> Self {
        let founds = env.roster.founders.contains(&id);
        let is_old = env.weather.has(Trouble::Upgrade) && (founds || env.chance(0.5));
        let build = if is_old { env.weather.old_rules } else { Rules::NEWEST };
        Self {
            id,
            disk: SimDisk::new(env.random.random()),
            site: Site::default(),
            left_behind: BTreeMap::new(),
            memory: BTreeMap::new(),
            backup: None,
            harm: Harm::None,
            rotten: BTreeSet::new(),
            intact: Blocks::new(),
            dropped: Blocks::new(),
            spoilt: None,
            capacity: None,
            disk_may_fail: false,
            doom: None,
            process: None,
            is_in_lobby: false,
            build,
            best_build: build,
            exit: None,
            errs: false,
            wild_error_ms: None,
            founds,
            claim: Claim::Blank,
            ticket: None,
            has_lost_witness: false,
            startup: None,
            cannot_begin: false,
            starts_at: None,
        }
    }

    pub fn start_after(&mut self, delay: Duration, env: &mut Env) {
        self.starts_at = Some(env.now + delay);
        env.after(delay, Place::Replica(self.id), Event::Tick);
    }

    pub fn handle(&mut self, event: Event, env: &mut Env) {
        let result = match (&mut self.process, event) {
            (None, Event::Claims(claims)) if self.is_in_lobby => match self.hear(claims, env) {
                Ok(()) => self.start(env).map(|()| None),
                Err(error) => Err(error.into()),
            },
            (None, Event::Tick)
                if !self.is_in_lobby && self.starts_at.is_some_and(|at| env.now >= at) =>
            {
                self.start(env).map(|()| None)
            }
            (None, _) => return,
            (Some(process), event) => process.handle(event, env),
        };
        if self.process.as_ref().is_some_and(|process| process.shell.has_exited) {
            return self.die(self.exit.expect("it stops only on request"), env);
        }
        match (result, &mut self.doom) {
            (Ok(Some(ran)), Some((kind, steps, death))) if ran == *kind => {
                let death = *death;
                match steps.checked_sub(1) {
                    Some(left) => *steps = left,
                    None => self.die(death, env),
                }
            }
            (Ok(_), _) => {}
            (Err(error), _) => self.fail(&error, env),
        }
    }

    fn start(&mut self, env: &mut Env) -> kestrel_replica::Result<()> {
        self.is_in_lobby = self.enter_lobby(env)?;
        if self.is_in_lobby {
            env.after(Duration::ZERO, Place::Replica(self.id), Event::AskForClaims);
            return Ok(());
        }
        tracing::info!("starts");
        let (id, seed) = (self.id, env.random.random());
        // The cluster file may or may not have been brought up to date.
        let is_edited = !self.founds && env.chance(0.5);
        let peers = if is_edited { env.roster.voters.clone() } else { env.roster.founders.clone() };
        let is_listed = peers.contains(&id);
        let mut consensus =
            kestrel_consensus::Config::new(id, seed, peers, workload::genesis(&env.weather));
        // Operators leave the flag on, too.
        if self.founds || (is_listed && env.chance(0.2)) {
            consensus.start = Start::Create;
        }
        consensus.rules = self.build;
        consensus.first_entry = self.claim.begun().map(Begun::first_entry).unwrap_or_default();
        env.network.old_builds.remove(&id);
        env.network.old_builds.extend((self.build < Rules::NEWEST).then_some(id));
        let records = Some(RecordsConfig {
            store: stores::store(&self.disk),
            lineage: env.lineage.clone().unwrap_or_default(),
            given_up_before: BlockId::FIRST,
        });
        let archive_bytes = env.weather.has(Trouble::Ageing).then_some(env.weather.archive_bytes);
        let mut config =
            Config { allow_faults: true, records, archive_bytes, ..Config::new(consensus) };
        config.keeps_candles = true;
        config.backup = crate::continuous::config(env);
        weather::shrink(&mut config, &env.weather, &mut env.random);
        if weather::has_narrowest_log(&config) {
            env.count("starts with the narrowest log");
        }
        let options =
            Options { segment_bytes: env.pick(&[1_000, 8_000]), ..Options::new(id, seed) };
        self.disk.set_capacity(self.capacity);
        self.disk_may_fail |= self.capacity.is_some();
        let disk: Arc<dyn Disk> = Arc::new(self.disk.clone());
        kestrel_replica::make_room(&disk, &config)?;
        let log = Log::open(disk.clone(), self.witness(), options)?;
        if log.1.finding == Finding::Damaged && self.harm == Harm::None {
            env.violation(format!("replica {id} finds its log damaged on a sound disk"));
        }
        let mut clock = Clock::draw(env);
        clock.wall_error_ms = self.wild_error_ms.unwrap_or(clock.wall_error_ms);
        let stages = kestrel_replica::open(config, disk, log, clock.read(env.now))?;
        self.process = Some(Process::new(id, (clock, self.disk.clone()), stages, env));
        env.plug(Place::Replica(id));
        env.count("starts");
        Ok(())
    }

    /// The memory that holds its witness.
    pub fn memory(&mut self) -> SimDisk {
        self.memory.entry(self.site).or_insert_with(|| SimDisk::new(0)).clone()
    }

    pub fn witness(&mut self) -> Witness {
        Witness::on(Arc::new(self.memory()))
    }

    /// A copy of the memory that holds its witness.
    pub fn witnessed(&self) -> SimDisk {
        self.memory.get(&self.site).map_or_else(|| SimDisk::new(0), SimDisk::copy)
    }

    /// What its wall clock would read if it started now.
    pub fn wall(&self, env: &Env) -> Millis {
        Millis(env.wall().0.saturating_add_signed(self.wild_error_ms.unwrap_or(0)))
    }

    /// A replica whose storage fails stops, and its supervisor starts it again.
    fn fail(&mut self, error: &kestrel_replica::Error, env: &mut Env) {
        tracing::info!(%error, "stops");
        if matches!(error, kestrel_replica::Error::Unsupported(_)) {
            env.cue("stops for want of the rules in force");
            if env.counted("an activation is asked for") == 0 {
                env.violation(format!("replica {} stopped with no activation: {error}", self.id));
            }
            self.install(Rules::NEWEST);
            return self.die(Death { power: false, down_for: env.millis(1..800) }, env);
        }
        env.count("stops on a storage error");
        if !self.disk_may_fail && self.harm != Harm::Lasting {
            env.violation(format!("replica {} stopped on a sound disk: {error}", self.id));
        }
        let death =
            Death { power: self.disk_may_fail && env.chance(0.5), down_for: env.millis(1..800) };
        self.die(death, env);
    }

    /// Takes effect at the next start.
    pub fn install(&mut self, build: Rules) {
        (self.build, self.best_build) = (build, self.best_build.max(build));
    }

    pub fn ask_to_stop(&mut self, death: Death, env: &mut Env) {
        self.exit = Some(death);
        env.after(Duration::ZERO, Place::Replica(self.id), Event::Leave);
    }

    pub fn die(&mut self, death: Death, env: &mut Env) {
        tracing::info!(id = self.id.0, ?death, "dies");
        (self.doom, self.is_in_lobby, self.startup) = (None, false, None);
        // What a failing disk reads back may never have been stored.
        if self.process.is_some() && !self.disk_may_fail {
            self.note_intact();
        }
        self.repair_disk();
        if self.process.take().is_some() {
            let noticed_within = if death.power { ms(1_500) } else { env.weather.delay };
            env.unplug(Place::Replica(self.id), noticed_within);
            for peer in machines().filter(|peer| *peer != self.id) {
                let delay = env.up_to(noticed_within);
                env.after(delay, Place::Replica(peer), Event::PeerLost(self.id));
            }
        }
        if death.power {
            self.disk.lose_power();
            self.clear_memory();
        }
        // A second death does not cut an absence short.
        let absent_for = self.starts_at.unwrap_or_default().saturating_sub(env.now);
        self.start_after(death.down_for.max(absent_for), env);
    }

    pub fn clear_memory(&mut self) {
        self.memory.retain(|site, _| site.machine != self.site.machine);
        self.has_lost_witness = true;
    }

    /// Goes on with a copy of the folder at another site, in place of any that was there.
    pub fn move_folder(&mut self, env: &mut Env) {
        let to = Site { machine: env.draw(0..2), path: env.draw(0..2) };
        if to != self.site {
            self.go(to, self.disk.copy());
        }
    }

    fn go(&mut self, to: Site, folder: SimDisk) {
        tracing::info!(id = self.id.0, from = ?self.site, ?to, "moves");
        self.left_behind.remove(&to);
        self.left_behind.insert(self.site, std::mem::replace(&mut self.disk, folder));
        (self.site, self.has_lost_witness) = (to, true);
    }

    /// Copies the disk, for a later rollback.
    pub fn keep_image(&mut self) {
        self.backup = Some(self.disk.copy());
    }

    /// Moves every folder of the old history away.
    pub fn replace_folders(&mut self, folder: SimDisk, harm: Harm) {
        (self.disk, self.harm, self.founds, self.backup) = (folder, harm, false, None);
        (self.left_behind, self.rotten, self.intact, self.ticket, self.cannot_begin) =
            Default::default();
    }

    pub fn lose(&mut self, loss: Loss, env: &mut Env) {
        self.harm = self.harm.max(Harm::Passing);
        (self.intact, self.ticket, self.cannot_begin) = Default::default();
        match (loss, &self.backup) {
            (Loss::OldFolder, _) => {
                let site = env.pick(&Vec::from_iter(self.left_behind.keys().copied()));
                self.go(site, self.left_behind[&site].clone());
            }
            (Loss::Rollback, Some(backup)) => self.disk = backup.copy(),
            (Loss::Records, _) => stores::remove(&self.disk),
            (Loss::Data, _) => {
                let old = std::mem::replace(&mut self.disk, SimDisk::new(env.random.random()));
                stores::copy(&old, &self.disk);
            }
            _ => self.disk = SimDisk::new(env.random.random()),
        }
    }

    /// The last block in a disk's log, and the doubt that is stored with it.
    pub fn logged(&self) -> (BlockId, Doubt) {
        let log = self.log();
        let mut end = log.base;
        log.entries.iter().for_each(|entry| end.advance(entry));
        (last_closed(&end), log.state.doubt)
    }

    /// The first place in a disk's log at which a block is closed, which may be the log's start.
    /// That case comes with `true`.
    pub fn closing(&self, block: BlockId) -> Option<(Position, bool)> {
        let Recovered { base: mut at, entries, .. } = self.log();
        let (is_trimmed, mut entries) = (last_closed(&at) >= block, entries.iter());
        while last_closed(&at) < block {
            at.advance(entries.next()?);
        }
        Some((at, is_trimmed))
    }

    /// The term and the index that its log ends with.
    pub fn last_entry(&self) -> (u64, u64) {
        let Recovered { base, entries, .. } = self.log();
        entries.last().map_or((base.term, base.index), |entry| (entry.term, entry.index))
    }

    pub fn log(&self) -> Recovered {
        marks::unheard(|| Log::inspect(Arc::new(self.disk.clone()))).expect("reads do not fail").0
    }

    /// Ends the failures that were set. The disk stays full until its time is up.
    pub fn repair_disk(&mut self) {
        self.disk.fail_after(None);
        self.disk.fail_sync_after(None);
        self.disk.set_capacity(None);
        self.disk_may_fail = false;
    }
}

pub(crate) fn last_closed(Position { cursor, .. }: &Position) -> BlockId {
    let is_sealed = cursor.settling.is_none() && cursor.block.boundary().is_some();
    BlockId { number: cursor.block, lane: if is_sealed { Lane::Slow } else { Lane::Fast } }
}
