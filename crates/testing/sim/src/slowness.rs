//! Machines that are slow, and not dead.

use crate::{
    Script, Trouble,
    defects::{self, Defect, Paths},
    env::{Env, Event, Place, ms},
    faults::Fault,
    gateway::GATEWAYS,
    host::Death,
    roster::machines,
    simulation::Simulation,
};
use kestrel_replica::Kind;
use kestrel_types::{NodeId, node_wire::Control};
use rand::seq::SliceRandom;
use std::time::Duration;

#[derive(Clone, Debug)]
pub(crate) enum Slowness {
    /// A process runs and stops in turn, for these two times.
    Limp(Place, [Duration; 2]),
    /// Each unit of these executors' work takes so much longer.
    Executors(Vec<NodeId>, Duration),
    /// Each sync of these logs takes so long.
    Disks(Vec<NodeId>, Duration),
    /// Each byte of log takes so long to reach these replicas.
    Links(Vec<NodeId>, Duration),
    Paths(Defect, Paths),
}

impl Slowness {
    pub fn name(&self) -> &'static str {
        match self {
            Self::Limp(..) => "fault: limping process",
            Self::Executors(..) => "fault: slow executor",
            Self::Links(..) => "fault: narrow links",
            Self::Paths(..) => "fault: half-broken paths",
            Self::Disks(..) => "fault: slow disks",
        }
    }
}

pub(crate) fn draw(trouble: Trouble, victims: Vec<NodeId>, env: &mut Env) -> Fault {
    let slowness = match trouble {
        Trouble::SlowDisk => Slowness::Disks(victims, env.millis(50..900)),
        Trouble::NarrowLink => Slowness::Links(victims, Duration::from_micros(env.draw(20..500))),
        _ if env.chance(0.3) => Slowness::Executors(victims, env.millis(0..5)),
        _ => {
            let places = [Place::Replica(victims[0]), Place::Gateway(env.draw(0..GATEWAYS))];
            Slowness::Limp(env.pick(&places), [env.millis(5..40), env.millis(20..120)])
        }
    };
    Fault::Slow(slowness, env.millis(500..8_000))
}

/// Narrows the links to these replicas, and a while later half breaks the first.
pub(crate) fn narrow_and_half_broken(
    ids: Vec<NodeId>,
    later: Duration,
    env: &mut Env,
) -> crate::plots::Plot {
    let (defect, paths) = defects::draw(ids[0], env);
    let broken = Fault::Slow(Slowness::Paths(defect, paths), env.millis(500..8_000));
    vec![(ms(0), draw(Trouble::NarrowLink, ids, env)), (later, broken)]
}

/// The faults of a script that [is of slowness](Script::is_of_slowness), each with its millisecond.
pub(crate) fn plot(script: Script, env: &mut Env) -> Vec<(u64, Fault)> {
    let (first, second, all) = (NodeId(1), NodeId(2), Vec::from_iter((1..=5).map(NodeId)));
    let from = |at, slowness| (at, Fault::Slow(slowness, script.storm()));
    let limp = |id| Slowness::Limp(Place::Replica(id), [ms(20), ms(31)]);
    let hold_s = if matches!(script, Script::StuckLeader) { 600 } else { 0 };
    let first_leads = Fault::Ask(Control::HandOverFor { to: Some(first), hold_s });
    let mut plot = vec![(2_000, first_leads.clone()), (3_000, first_leads)];
    plot.extend(match script {
        Script::LimpingLeader => vec![from(5_000, limp(first)), from(5_000, limp(second))],
        Script::SlowExecutors => vec![from(5_000, Slowness::Executors(vec![first, second], ms(4)))],
        Script::CrowdedHost => {
            let slow = from(5_000, Slowness::Executors(all.clone(), ms(2)));
            all.into_iter().map(|id| from(env.draw(5_000..5_100), limp(id))).chain([slow]).collect()
        }
        Script::StuckLeader => vec![
            (5_000, Fault::Stall(vec![first], Kind::Executor, ms(5_000))),
            (5_800, Fault::Stall(vec![second], Kind::LogWriter, ms(5_000))),
        ],
        Script::StuckArchive => {
            vec![(4_000, Fault::Stall(vec![first], Kind::Archivist, ms(11_000)))]
        }
        Script::SlowDisks => vec![
            from(4_000, Slowness::Disks(all, ms(env.draw(400..900)))),
            (env.draw(10_000..12_000), Fault::HandOver(Some(second))),
        ],
        Script::NarrowLinks => {
            vec![from(4_000, Slowness::Links(all, Duration::from_micros(env.draw(100..300))))]
        }
        Script::MajorityLostBetweenLeaders => {
            let sync_ms = env.pick(&[2, 50, 400, 900, 900]);
            let away = |id| Fault::Away(id, Death { power: false, down_for: ms(4_000) });
            let mut victims = all.clone();
            victims.shuffle(&mut env.random);
            let (change, victims) = match env.chance(0.75) {
                true => (Fault::HandOver(Some(second)), victims.split_off(2)),
                false => {
                    (away(first), victims.into_iter().filter(|id| *id != first).take(2).collect())
                }
            };
            let lost_at = 6_500 + env.draw(0..4 * sync_ms + 30);
            let plot = [from(3_500, Slowness::Disks(all, ms(sync_ms))), (6_500, change)];
            plot.into_iter().chain(victims.into_iter().map(|id| (lost_at, away(id)))).collect()
        }
        _ => unreachable!("{script:?} is not of slowness"),
    });
    plot
}

impl Simulation {
    pub(crate) fn slow_down(&mut self, slowness: Slowness, lasts: Duration) {
        let (until, env) = (self.env.now + lasts, &mut self.env);
        let mut slow_stages = |ids: Vec<NodeId>, kind, by| {
            env.slow_stages.extend(ids.into_iter().map(|id| ((id, kind), (by, until))));
        };
        match slowness {
            Slowness::Executors(ids, by) => slow_stages(ids, Kind::Executor, by),
            Slowness::Disks(ids, sync) => slow_stages(ids, Kind::LogWriter, sync),
            Slowness::Links(ids, byte_time) => {
                let to =
                    |id| machines().map(move |from| (Place::Replica(from), Place::Replica(id)));
                env.spoil(Defect::Narrow(byte_time), ids.into_iter().flat_map(to).collect(), lasts);
            }
            Slowness::Paths(defect, paths) => env.spoil(defect, paths, lasts),
            Slowness::Limp(place, [runs, stops]) => {
                if let Some(left) = lasts.checked_sub(runs + stops) {
                    env.after(runs + stops, Place::Fate, Event::Fault(Fault::Slow(slowness, left)));
                }
                if !self.paused.contains_key(&place) {
                    self.inflict(Fault::Pause(place, stops));
                }
            }
        }
    }
}
