//! How faults are drawn: alone, or several at one moment.

use crate::{
    clocks::wild_error_ms,
    env::{Env, Place, ms},
    faults::{Fault, Loss},
    gateway::GATEWAYS,
    host::Death,
    roster::machines,
    slowness::{draw as slowness, narrow_and_half_broken},
    weather::Trouble,
    workload::parts,
};
use kestrel_replica::Kind;
use kestrel_types::{NodeId, node_wire};
use rand::seq::SliceRandom;
use std::time::Duration;

const STAGES: [Kind; 9] = [
    Kind::Orderer,
    Kind::LogWriter,
    Kind::Executor,
    Kind::Executor,
    Kind::Publisher,
    Kind::Keeper,
    Kind::Checkpointer,
    Kind::Archivist,
    Kind::Recorder,
];

const BLINK: Death = Death { power: false, down_for: ms(5) };

/// Faults that belong together, each with its delay.
pub(crate) type Plot = Vec<(Duration, Fault)>;

/// Whom faults are aimed at.
#[derive(Clone, Copy)]
pub(crate) struct Aim {
    pub leader: Option<NodeId>,
    /// The replica on which something rare has just happened.
    pub scene: Option<NodeId>,
}

/// Up to four troubles at once, or a turnabout.
pub(crate) fn volley(aim: Aim, env: &mut Env) -> Plot {
    if env.weather.has(Trouble::Turnabout) && env.chance(0.6) {
        return turnabout(aim, env);
    }
    (0..env.draw(1..=4)).flat_map(|_| draw(aim, env)).collect()
}

/// One of the troubles that this run has.
pub(crate) fn draw(aim: Aim, env: &mut Env) -> Plot {
    let troubles: Vec<_> = Trouble::ALL.iter().copied().filter(|it| env.weather.has(*it)).collect();
    if troubles.is_empty() {
        return Plot::new();
    }
    let mut cast = [&env.roster.voters[..], &env.roster.observers].concat();
    cast.shuffle(&mut env.random);
    let first = env.pick(&[aim.leader, aim.scene.or(aim.leader), aim.scene, None]);
    cast.sort_by_key(|id| Some(*id) != first);
    let longest = env.pick(&[50, 500, 3_000]);
    let (victim, lasts) = (cast[0], env.millis(1..longest));
    let death = Death { power: env.chance(0.4), down_for: lasts };
    let (several, gateway) =
        (cast[..env.draw(2.min(cast.len())..=cast.len())].to_vec(), env.draw(0..GATEWAYS));
    let some = if env.chance(0.5) { vec![victim] } else { several.clone() };
    let each =
        |fault: &dyn Fn(NodeId) -> Fault| some.iter().map(|id| (ms(0), fault(*id))).collect();
    let then_kill = |mut plot: Plot, env: &mut Env| {
        plot.push((env.millis(0..500), Fault::Kill(some.clone(), death)));
        plot
    };
    let fault = match env.pick(&troubles) {
        Trouble::Kill => Fault::Kill(some, death),
        Trouble::MidwayDeath => Fault::Doom(victim, env.pick(&STAGES), env.draw(0..12), death),
        Trouble::FailingDisk => Fault::FailDisk(victim, env.draw(0..60)),
        Trouble::FailedSync => {
            let (syncs, later) = (env.draw(0..6), env.millis(300..2_000));
            let mut plot: Plot = each(&|id| Fault::FailSync(id, syncs));
            match env.chance(0.5) {
                true => plot.push((later, Fault::Kill(some, Death { power: true, ..death }))),
                false => plot.extend(some.iter().map(|id| (later, Fault::Evict(*id)))),
            }
            return plot;
        }
        Trouble::WildClock => return wild_clock(env),
        Trouble::FullDisk => {
            let room = env.draw(0..4_000);
            let freed = some.iter().map(|id| (lasts, Fault::FreeDisk(*id)));
            return freed.chain::<Plot>(each(&|id| Fault::FillDisk(id, room))).collect();
        }
        Trouble::LostDisk => Fault::Harm(victim, loss(env), death),
        Trouble::FlippedBit => {
            let flip = Fault::FlipBit(victim, env.pick(&["log", "checkpoint", "records"]));
            return then_kill(vec![(ms(0), flip)], env);
        }
        Trouble::Rot if env.chance(0.2) => return each(&Fault::Rot),
        // Somebody comes for the damaged blocks before their keepers have noticed.
        Trouble::Rot if env.chance(0.3) => {
            let rots = cast[1..].iter().map(|id| Fault::Rot(*id));
            return rots
                .chain([Fault::Harm(victim, Loss::Wipe, BLINK)])
                .map(|it| (ms(0), it))
                .collect();
        }
        Trouble::Rot => return then_kill(each(&Fault::Rot), env),
        Trouble::Move if env.chance(0.2) => return each(&Fault::ClearMemory),
        Trouble::Move => return each(&|id| Fault::Move(id, BLINK)),
        Trouble::Pause => {
            Fault::Pause(env.pick(&[Place::Replica(victim), Place::Gateway(gateway)]), lasts)
        }
        Trouble::Stall if env.chance(0.5) => Fault::Stall(vec![victim], env.pick(&STAGES), lasts),
        Trouble::Stall => Fault::Stall(several[1..].to_vec(), env.pick(&STAGES), lasts),
        Trouble::Partition => partition(&cast, lasts, env),
        Trouble::Sites => Fault::DarkSite(
            env.site_of(Place::Replica(victim)).expect("a replica has a site"),
            lasts,
        ),
        Trouble::SlowLink => Fault::SlowLinks(victim, env.millis(10..200), env.millis(500..12_000)),
        Trouble::NarrowLink if env.chance(0.6) => return narrow_and_half_broken(some, lasts, env),
        it @ (Trouble::Limp | Trouble::SlowDisk | Trouble::NarrowLink) => slowness(it, some, env),
        Trouble::ClockJump if env.chance(0.6) => Fault::JumpClock(victim, env.draw(-5_000..5_000)),
        Trouble::ClockJump => return any_jump_and_back(&several, env),
        Trouble::WrongResult => return wrong_result(&cast, lasts, env),
        Trouble::Gateway if env.chance(0.2) => {
            let kill = Fault::KillGateway(gateway, lasts);
            return vec![(ms(0), Fault::DrainGateway(gateway)), (env.millis(0..200), kill)];
        }
        Trouble::Gateway if env.chance(0.5) => Fault::KillGateway(gateway, lasts),
        Trouble::Gateway => {
            let client = Place::Client(env.draw(0..parts(&env.weather).len()));
            Fault::BreakConnection(env.pick(&[client, Place::Gateway(gateway)]))
        }
        Trouble::Handover => Fault::HandOver(env.chance(0.5).then_some(victim)),
        // The operator goes by a clock of its own.
        Trouble::Members | Trouble::Upgrade => return Plot::new(),
        // These change what the others do.
        Trouble::Ageing | Trouble::BadSector => return Plot::new(),
        Trouble::Absence => {
            let (absent, mut plot) = (&cast[..env.draw(1..=cast.len().div_ceil(2))], Plot::new());
            let lasts = absence(ms(0), &mut plot, env);
            absent.iter().for_each(|id| plot.push((ms(0), leave(*id, absent, lasts, env))));
            return plot;
        }
        Trouble::Turnabout => return turnabout(aim, env),
        Trouble::Bucket if env.chance(0.3) => {
            Fault::Stall(some, env.pick(&[Kind::LogShipper, Kind::BaseShipper]), lasts)
        }
        Trouble::Bucket => return failing_bucket(env),
        Trouble::Boundary => return crate::boundaries::any_ambush(env),
        Trouble::Restore => Fault::Restore,
        Trouble::Trust => Fault::TrustDisks,
    };
    vec![(ms(0), fault)]
}

/// What a run starts with, so that its later faults have something to work on.
pub(crate) fn prologue(env: &mut Env) -> Plot {
    let mut plot = Plot::new();
    let (founders, youth) = (env.roster.founders.clone(), env.weather.youth);
    if env.weather.has(Trouble::Members) {
        plot.push((ms(300), Fault::Change));
    }
    if env.weather.has(Trouble::Upgrade) {
        plot.push((ms(300), Fault::Upgrade));
    }
    if env.weather.has(Trouble::WildClock) && env.chance(0.3) {
        plot.extend(wild_clock(env));
    }
    if env.weather.has(Trouble::Move) && env.chance(0.5) {
        plot.extend(founders.iter().map(|id| (env.millis(300..1_200), Fault::Move(*id, BLINK))));
    }
    // Storms seldom move a majority's clocks, or damage the records while they have files.
    if env.weather.has(Trouble::ClockJump) && env.chance(0.2) {
        let (start, by) = (env.millis(800..2_000), env.draw(4_000..20_000));
        let jumps = jump_and_back(&founders, by, true, env);
        plot.extend(jumps.into_iter().map(|(at, fault)| (start + at, fault)));
    }
    if env.weather.has(Trouble::FlippedBit) && env.weather.has(Trouble::Ageing) && env.chance(0.3) {
        plot.push((youth, Fault::FlipBit(env.pick(&founders), "records")));
    }
    plot
}

fn failing_bucket(env: &mut Env) -> Plot {
    let fails = Fault::FailBucket(Some(env.draw(0..40)));
    vec![(ms(0), fails), (env.millis(500..4_000), Fault::FailBucket(None))]
}

/// Sets one of the run's wild clocks anew, and often gives its replica the lead.
fn wild_clock(env: &mut Env) -> Plot {
    let id = NodeId(env.draw(1..=env.weather.wild_clocks));
    let mut plot = vec![(ms(0), Fault::WildClock(id, wild_error_ms(env)))];
    if env.chance(0.6) {
        plot.push((env.millis(0..300), Fault::HandOver(Some(id))));
    }
    plot
}

fn any_jump_and_back(ids: &[NodeId], env: &mut Env) -> Plot {
    jump_and_back(ids, env.draw(-9_000..20_000), env.chance(0.5), env)
}

/// Enough clocks to take the venue's time with them, until they are set right.
fn jump_and_back(ids: &[NodeId], by: i64, sets_time: bool, env: &mut Env) -> Plot {
    let back = env.millis(200..1_500);
    let jump = |id| [(ms(0), Fault::JumpClock(id, by)), (back, Fault::JumpClock(id, -by))];
    let mut plot: Plot = ids.iter().copied().flat_map(jump).collect();
    if sets_time {
        plot.extend([ms(20), back + ms(20)].map(|at| (at, Fault::SetTime)));
    }
    plot
}

/// Often all but one of the others stop executing, so that it is one word against another.
fn wrong_result(cast: &[NodeId], lasts: Duration, env: &mut Env) -> Plot {
    use node_wire::Fault::*;
    let (erring, for_ms) = (env.weather.erring, lasts.as_millis() as u64);
    let wrong = env.pick(&[WrongState, SkipRequests, WrongOutput, WrongReplies { for_ms }]);
    let mut plot = vec![(ms(0), Fault::Err(erring, wrong))];
    if env.chance(0.4) {
        let others = cast.iter().copied().filter(|id| *id != erring).skip(1).collect();
        plot.push((ms(0), Fault::Stall(others, Kind::Executor, env.millis(1_000..4_000))));
    }
    plot
}

fn loss(env: &mut Env) -> Loss {
    match env.weather.has(Trouble::Move) && env.chance(0.6) {
        true => Loss::OldFolder,
        false if env.weather.has(Trouble::Ageing) && env.chance(0.3) => {
            env.pick(&[Loss::Data, Loss::Records])
        }
        false => env.pick(&[Loss::Wipe, Loss::Wipe, Loss::Rollback]),
    }
}

/// How long an absence lasts: past the log that is kept, and once in some runs past every timer.
fn absence(from: Duration, plot: &mut Plot, env: &mut Env) -> Duration {
    let Some(lasts) = env.weather.long_absence.take() else { return env.millis(2_000..5_000) };
    plot.push((from, Fault::Lull(lasts)));
    lasts
}

/// Takes a replica away from all but its `side`, by one means or another.
fn leave(id: NodeId, side: &[NodeId], lasts: Duration, env: &mut Env) -> Fault {
    if env.chance(0.7) {
        return Fault::Away(id, Death { power: env.chance(0.15), down_for: lasts });
    }
    let others = machines().filter(|other| !side.contains(other)).map(Place::Replica);
    Fault::Cut(vec![Place::Replica(id)], others.collect(), true, lasts)
}

/// A bare majority carries on alone. Then it changes places with the rest, but for some of its
/// replicas that stay and have something happen to their disks. This is the shape of every loss
/// through forgetting: what only one side knew must get across by those few.
fn turnabout(aim: Aim, env: &mut Env) -> Plot {
    let mut cast = env.roster.voters.clone();
    cast.shuffle(&mut env.random);
    if env.chance(0.9) {
        cast.sort_by_key(|id| Some(*id) != aim.leader);
    }
    let majority = cast.len() / 2 + 1;
    let (first, second) = cast.split_at_mut(majority);
    first.shuffle(&mut env.random);
    let (staying, leaving) = first.split_at(env.draw(1..=2).min(majority - 1));
    let is_long = env.weather.has(Trouble::Absence) && env.chance(0.5);
    let turn = if is_long { env.millis(2_000..5_000) } else { env.millis(150..700) };
    let mut plot = vec![(ms(0), Fault::Backup)];
    second.iter().for_each(|id| plot.push((ms(0), leave(*id, second, turn, env))));
    let lasts = if is_long { absence(turn, &mut plot, env) } else { env.millis(500..2_500) };
    leaving.iter().for_each(|id| plot.push((turn, leave(*id, leaving, lasts, env))));
    let (rots, loss) = (env.weather.has(Trouble::Rot) && env.chance(0.5), loss(env));
    for &id in staying {
        let death = Death { power: env.chance(0.2), down_for: ms(20) };
        match rots {
            true => plot.extend([(turn, Fault::Rot(id)), (turn, Fault::Away(id, death))]),
            false => plot.push((turn, Fault::Harm(id, loss, death))),
        }
    }
    plot
}

/// Splits the replicas, sometimes leaving one as a bridge. Gateways take sides, or reach all.
fn partition(cast: &[NodeId], lasts: Duration, env: &mut Env) -> Fault {
    let places = |ids: &[NodeId]| Vec::from_iter(ids.iter().copied().map(Place::Replica));
    let (split, bridge) =
        (env.draw(1..=(cast.len() / 2).max(1)), usize::from(cast.len() > 2 && env.chance(0.3)));
    let mut sides = [places(&cast[..split]), places(&cast[split + bridge..])];
    let outsiders = machines().filter(|id| !cast.contains(id)).map(Place::Replica);
    for place in (0..GATEWAYS).map(Place::Gateway).chain(outsiders) {
        sides.get_mut(env.draw(0..4)).into_iter().for_each(|side| side.push(place));
    }
    sides.shuffle(&mut env.random);
    let [from, to] = sides;
    Fault::Cut(from, to, env.chance(0.6), lasts)
}
