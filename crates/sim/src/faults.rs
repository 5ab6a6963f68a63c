//! The faults, how they are drawn, and what each does.
//!
//! Any number of processes may be down or cut off. The one limit is the one that the promises
//! state: at most two disks at a time have lost synced data.

use crate::{
    env::{Env, Event, Place, ms},
    gateway::GATEWAYS,
    host::{Death, FOUNDERS, Harm, SPARE},
    simulation::Simulation,
    workload::PARTS,
};
use kestrel_disk::{Disk, SimDisk};
use kestrel_replica::Kind;
use kestrel_types::{NodeId, node_wire::Control};
use rand::{Rng, seq::SliceRandom};
use std::time::Duration;

/// The kinds in [`draw`] that end a process at a chosen step of a stage or of its disk.
pub(crate) const MIDWAY_DEATHS: u32 = 0b11_1100;
const HARMED_MAX: usize = 2;
const STAGES: [Kind; 8] = [
    Kind::Orderer,
    Kind::LogWriter,
    Kind::Executor,
    Kind::Executor,
    Kind::Publisher,
    Kind::Keeper,
    Kind::Checkpointer,
    Kind::Archivist,
];

#[derive(Clone, Debug)]
pub(crate) enum Fault {
    Kill(Vec<NodeId>, Death),
    /// Kills after this many more steps of a stage.
    Doom(NodeId, Kind, u32, Death),
    /// Fails the disk after this many more changes.
    FailDisk(NodeId, u64),
    FillDisk(NodeId, u64),
    /// Copies every disk, for a later rollback.
    Backup,
    Harm(NodeId, Loss, Death),
    FlipBit(NodeId, &'static str),
    Pause(Place, Duration),
    Resume(Place),
    Stall(Vec<NodeId>, Kind, Duration),
    /// Cuts what the first places send to the second, and if set also the reverse.
    Cut(Vec<Place>, Vec<Place>, bool, Duration),
    JumpClock(NodeId, i64),
    KillGateway(usize, Duration),
    BreakConnection(Place),
    Control(Control),
    StartSpare,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Loss {
    Wipe,
    Rollback,
}

/// Faults that belong together, each with its delay.
pub(crate) type Plot = Vec<(Duration, Fault)>;

/// Draws a plot, if the kind that comes up is enabled in this run.
pub(crate) fn draw(leader: Option<NodeId>, env: &mut Env) -> Option<Plot> {
    let mut cast = FOUNDERS;
    cast.shuffle(&mut env.random);
    if let Some(at) = cast.iter().position(|id| Some(*id) == leader).filter(|_| env.chance(0.5)) {
        cast.swap(0, at);
    }
    let longest = env.pick(&[50, 500, 3_000]);
    let (victim, lasts) = (cast[0], env.millis(1..longest));
    let death = Death { power: env.chance(0.4), down_for: lasts };
    let (several, gateway) = (cast[..env.draw(2..=5)].to_vec(), env.draw(0..GATEWAYS));
    let kind = env.draw(0..20);
    let fault = match kind {
        _ if env.weather.fault_kinds & (1 << kind) == 0 => return None,
        0 => Fault::Kill(vec![victim], death),
        1 => Fault::Kill(several, death),
        2 | 3 => Fault::Doom(victim, env.pick(&STAGES), env.draw(0..12), death),
        4 | 5 => Fault::FailDisk(victim, env.draw(0..60)),
        6 => Fault::FillDisk(victim, env.draw(0..4_000)),
        7 => Fault::Harm(victim, env.pick(&[Loss::Wipe, Loss::Rollback]), death),
        8 => {
            let flip = Fault::FlipBit(victim, env.pick(&["log", "checkpoint", "archive", ""]));
            return Some(vec![
                (ms(0), flip),
                (env.millis(0..500), Fault::Kill(vec![victim], death)),
            ]);
        }
        9 => Fault::Pause(env.pick(&[Place::Replica(victim), Place::Gateway(gateway)]), lasts),
        10 => Fault::Stall(several[1..].to_vec(), env.pick(&STAGES), lasts),
        11 => Fault::Stall(vec![victim], env.pick(&STAGES), lasts),
        12 | 13 => partition(&cast, lasts, env),
        14 => Fault::JumpClock(victim, env.draw(-5_000..5_000)),
        15 => Fault::KillGateway(gateway, lasts),
        16 => {
            let client = Place::Client(env.draw(0..PARTS.len()));
            Fault::BreakConnection(env.pick(&[client, Place::Gateway(gateway)]))
        }
        17 => Fault::Control(Control::HandOver { to: env.chance(0.5).then_some(victim) }),
        18 => return Some(replacement(env)),
        _ => return Some(ambush(leader?, death, env)),
    };
    Some(vec![(ms(0), fault)])
}

fn places(ids: &[NodeId]) -> Vec<Place> {
    ids.iter().copied().map(Place::Replica).collect()
}

/// Splits the replicas, sometimes leaving one as a bridge. Gateways take sides, or reach all.
fn partition(cast: &[NodeId; 5], lasts: Duration, env: &mut Env) -> Fault {
    let (split, bridge) = (env.draw(1..=2), usize::from(env.chance(0.3)));
    let mut sides = [places(&cast[..split]), places(&cast[split + bridge..])];
    for place in (0..GATEWAYS).map(Place::Gateway).chain([Place::Replica(SPARE)]) {
        sides.get_mut(env.draw(0..4)).into_iter().for_each(|side| side.push(place));
    }
    sides.shuffle(&mut env.random);
    let [from, to] = sides;
    Fault::Cut(from, to, env.chance(0.6), lasts)
}

/// An operator's steps to replace replica 5, any of which may be refused or cut short.
fn replacement(env: &mut Env) -> Plot {
    let add = Control::AddObserver { id: SPARE, address: "spare".to_owned() };
    vec![
        (ms(0), Fault::StartSpare),
        (ms(0), Fault::Control(add)),
        (env.millis(300..1_500), Fault::Control(Control::Promote(SPARE))),
        (env.millis(500..2_500), Fault::Control(Control::Remove(FOUNDERS[4]))),
    ]
}

/// Commits on A, B and C only, cuts off A and B, and takes C's memory of it.
fn ambush(leader: NodeId, death: Death, env: &mut Env) -> Plot {
    let mut cast = FOUNDERS;
    cast.shuffle(&mut env.random);
    cast.sort_by_key(|id| *id != leader);
    let (turn, loss) = (env.millis(150..600), env.pick(&[Loss::Wipe, Loss::Rollback]));
    vec![
        (ms(0), Fault::Backup),
        (ms(0), Fault::Cut(places(&cast[..3]), places(&cast[3..]), true, turn)),
        (turn, Fault::Cut(places(&cast[..2]), places(&cast[2..]), true, env.millis(500..2_500))),
        (turn, Fault::Harm(cast[2], loss, Death { down_for: ms(20), ..death })),
    ]
}

/// Four replicas fall behind, and the fifth stops archiving before they come for its changes.
pub(crate) fn lone_executor() -> Plot {
    let [lone, others @ ..] = FOUNDERS;
    vec![
        (ms(0), Fault::Stall(others.into(), Kind::Executor, ms(4_500))),
        (ms(1_300), Fault::Stall(vec![lone], Kind::Archivist, ms(5_000))),
        (ms(6_000), Fault::Harm(lone, Loss::Wipe, Death { power: false, down_for: ms(100) })),
    ]
}

impl Fault {
    fn name(&self) -> &'static str {
        match self {
            Self::Kill(ids, Death { power: true, .. }) if ids.len() == 5 => "fault: blackout",
            Self::Kill(_, Death { power: true, .. }) => "fault: power loss",
            Self::Kill(..) => "fault: kill",
            Self::Doom(..) => "fault: death at a chosen step",
            Self::FailDisk(..) => "fault: failing disk",
            Self::FillDisk(..) => "fault: full disk",
            Self::Harm(_, Loss::Wipe, _) => "fault: wiped disk",
            Self::Harm(_, Loss::Rollback, _) => "fault: rolled-back disk",
            Self::FlipBit(..) => "fault: flipped bit",
            Self::Pause(..) => "fault: pause",
            Self::Stall(..) => "fault: stalled stage",
            Self::Cut(_, _, true, _) => "fault: partition",
            Self::Cut(..) => "fault: one-way partition",
            Self::JumpClock(..) => "fault: clock jump",
            Self::KillGateway(..) => "fault: gateway kill",
            Self::BreakConnection(_) => "fault: broken connection",
            Self::Backup | Self::Resume(_) | Self::Control(_) | Self::StartSpare => "other acts",
        }
    }
}

impl Simulation {
    pub(crate) fn inflict(&mut self, fault: Fault) {
        let harmed = self.hosts.values().filter(|host| host.harm != Harm::None).count();
        if let Fault::Harm(id, ..) | Fault::FlipBit(id, _) = fault
            && self.hosts[&id].harm == Harm::None
            && harmed >= HARMED_MAX
        {
            return;
        }
        tracing::info!(?fault);
        self.env.count(fault.name());
        let env = &mut self.env;
        match fault {
            Fault::Backup => self.hosts.values_mut().for_each(|h| h.backup = Some(h.disk.copy())),
            Fault::Pause(place, lasts) => {
                self.paused.entry(place).or_default();
                env.after(lasts, Place::Fate, Event::Fault(Fault::Resume(place)));
            }
            Fault::Resume(place) => self.resume(place),
            Fault::Cut(from, to, both_ways, lasts) => {
                let pairs = from.iter().flat_map(|a| to.iter().map(move |b| (*a, *b)));
                let pairs =
                    pairs.flat_map(|(a, b)| [(a, b), if both_ways { (b, a) } else { (a, b) }]);
                env.network.cuts.extend(pairs.map(|pair| (pair, env.now + lasts)));
            }
            Fault::KillGateway(number, down_for) => self.gateways[number].die(down_for, env),
            Fault::BreakConnection(place) => {
                let wires = env.wires_of(place);
                if !wires.is_empty() {
                    let wire = env.pick(&wires);
                    env.close(wire, ms(300));
                }
            }
            Fault::Control(control) => {
                self.auditor
                    .leader()
                    .into_iter()
                    .for_each(|id| self.auditor.control(id, control.clone(), env));
            }
            Fault::Kill(ref ids, _) | Fault::Stall(ref ids, ..) => {
                ids.iter().for_each(|id| self.strike(*id, &fault));
            }
            Fault::StartSpare => self.strike(SPARE, &fault),
            Fault::Doom(id, ..)
            | Fault::FailDisk(id, _)
            | Fault::FillDisk(id, _)
            | Fault::Harm(id, ..)
            | Fault::FlipBit(id, _)
            | Fault::JumpClock(id, _) => self.strike(id, &fault),
        }
    }

    /// Does a fault to one replica's machine.
    fn strike(&mut self, id: NodeId, fault: &Fault) {
        let (host, env) = (self.hosts.get_mut(&id).expect("all six exist"), &mut self.env);
        match (fault, &mut host.process) {
            (&Fault::Kill(_, death), _) => {
                let down_for = death.down_for + env.up_to(death.down_for);
                host.die(Death { down_for, ..death }, env);
            }
            (&Fault::Doom(_, kind, steps, death), _) => host.doom = Some((kind, steps, death)),
            (&Fault::FailDisk(_, changes), _) => {
                host.disk.fail_after(Some(changes));
                host.disk_may_fail = true;
            }
            (&Fault::FillDisk(_, room), _) => {
                host.disk.set_capacity(host.disk.used_bytes().ok().map(|used| used + room));
                host.disk_may_fail = true;
            }
            (&Fault::Harm(_, loss, death), _) => {
                host.die(death, env);
                host.harm = host.harm.max(Harm::Passing);
                host.disk = match (loss, &host.backup) {
                    (Loss::Rollback, Some(backup)) => backup.copy(),
                    _ => SimDisk::new(env.random.random()),
                };
            }
            (&Fault::FlipBit(_, prefix), _) => {
                if let Some(flipped) = host.disk.flip_bit(prefix) {
                    tracing::info!(?flipped);
                    host.harm = Harm::Lasting;
                }
            }
            (&Fault::Stall(_, kind, lasts), Some(process)) => {
                process.shell.stall = Some((kind, env.now + lasts));
            }
            (&Fault::JumpClock(_, by), Some(process)) => process.shell.clock.wall_error_ms += by,
            (Fault::StartSpare, None) => host.start_after(Duration::ZERO, env),
            _ => {}
        }
        self.auditor.forget_the_dead(&self.hosts);
    }
}
