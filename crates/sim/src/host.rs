//! A replica's machine: its disk and memory, and the processes that live and die on it.

use crate::{
    env::{Env, Event, Place, ms},
    process::{Clock, Process},
    weather, workload,
};
use kestrel_consensus::Start;
use kestrel_disk::SimDisk;
use kestrel_log::{Log, Options, Witness};
use kestrel_replica::{Config, Kind};
use kestrel_types::NodeId;
use rand::Rng;
use std::{sync::Arc, time::Duration};

/// The first voters.
pub(crate) const FOUNDERS: [NodeId; 5] = [NodeId(1), NodeId(2), NodeId(3), NodeId(4), NodeId(5)];
/// The smallest majority of any membership in a run.
pub(crate) const MAJORITY: usize = 3;
/// A machine that may join later.
pub(crate) const SPARE: NodeId = NodeId(6);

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
    /// Holds the log's witness.
    memory: SimDisk,
    pub backup: Option<SimDisk>,
    pub harm: Harm,
    /// Whether a failure to store is the simulator's doing.
    pub disk_may_fail: bool,
    /// The process dies after this many more steps of a stage.
    pub doom: Option<(Kind, u32, Death)>,
    pub process: Option<Process>,
    /// It is started as a founder until the cluster has been seen to work.
    pub founds: bool,
    pub starts_at: Duration,
}

impl Host {
    pub fn new(id: NodeId, env: &mut Env) -> Self {
        Self {
            id,
            disk: SimDisk::new(env.random.random()),
            memory: SimDisk::new(0),
            backup: None,
            harm: Harm::None,
            disk_may_fail: false,
            doom: None,
            process: None,
            founds: id != SPARE,
            starts_at: Duration::MAX,
        }
    }

    pub fn start_after(&mut self, delay: Duration, env: &mut Env) {
        self.starts_at = env.now + delay;
        env.after(delay, Place::Replica(self.id), Event::Tick);
    }

    pub fn handle(&mut self, event: Event, env: &mut Env) {
        let result = match (&mut self.process, event) {
            (None, Event::Tick) if env.now >= self.starts_at => self.start(env).map(|()| None),
            (None, _) => return,
            (Some(process), event) => process.handle(event, env),
        };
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
        tracing::info!("starts");
        let (id, seed) = (self.id, env.random.random());
        let mut consensus =
            kestrel_consensus::Config::new(id, seed, FOUNDERS.into(), workload::genesis());
        // Operators leave the flag on, too.
        if self.founds || (id != SPARE && env.chance(0.2)) {
            consensus.start = Start::Create;
        }
        let mut config = Config::new(consensus);
        weather::shrink(&mut config, &mut env.random);
        let options =
            Options { segment_bytes: env.pick(&[1_000, 8_000]), ..Options::new(id, seed) };
        let disk = Arc::new(self.disk.clone());
        let log = Log::open(disk.clone(), Witness::on(Arc::new(self.memory.clone())), options)?;
        let drift = env.weather.drift;
        let clock =
            Clock { nanos_per_micro: env.draw(1_000 - drift..=1_000 + drift), wall_error_ms: 0 };
        let stages = kestrel_replica::open(config, disk, log, clock.read(env.now))?;
        self.process = Some(Process::new(id, clock, stages, env));
        env.plug(Place::Replica(id));
        env.count("starts");
        Ok(())
    }

    /// A replica whose storage fails stops, and its supervisor starts it again.
    fn fail(&mut self, error: &kestrel_replica::Error, env: &mut Env) {
        tracing::info!(%error, "stops");
        env.count("stops on a storage error");
        if !self.disk_may_fail && self.harm != Harm::Lasting {
            env.violation(format!("replica {} stopped on a sound disk: {error}", self.id));
        }
        let death =
            Death { power: self.disk_may_fail && env.chance(0.5), down_for: env.millis(1..800) };
        self.die(death, env);
    }

    pub fn die(&mut self, death: Death, env: &mut Env) {
        tracing::info!(id = self.id.0, ?death, "dies");
        self.doom = None;
        self.repair_disk();
        if self.process.take().is_some() {
            let noticed_within = if death.power { ms(1_500) } else { env.weather.delay };
            env.unplug(Place::Replica(self.id), noticed_within);
            for peer in FOUNDERS.into_iter().chain([SPARE]).filter(|peer| *peer != self.id) {
                let delay = env.up_to(noticed_within);
                env.after(delay, Place::Replica(peer), Event::PeerLost(self.id));
            }
        }
        if death.power {
            self.disk.lose_power();
            self.memory = SimDisk::new(0);
        }
        self.start_after(death.down_for, env);
    }

    pub fn repair_disk(&mut self) {
        self.disk.fail_after(None);
        self.disk.set_capacity(None);
        self.disk_may_fail = false;
    }
}
