//! Faults that wait for the leader to reach a point of a boundary, and what those cost calls.

use crate::{
    env::{Env, Place, ms},
    faults::Fault,
    host::Death,
    plots::Plot,
    roster::machines,
};
use kestrel_replica::Kind;
use kestrel_types::{BLOCKS_PER_BOUNDARY, BlockId, CallId, Event, NodeId};
use std::{collections::BTreeMap, time::Duration};

/// What a leader logs at each point. The last comes only after another leader's end.
const POINTS: [&str; 4] =
    ["logged a boundary's close", "logged settled calls", "logged a seal", TAKEOVER];
const TAKEOVER: &str = "took over an open boundary";

#[derive(Clone, Copy, Debug)]
enum Blow {
    Kill,
    Pause,
    Partition,
    /// It goes on logging, and hears nobody.
    Deafness,
    /// Of its matching thread.
    Stall,
    Handover,
}

/// A blow for the next leader that comes to a point.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Ambush {
    point: &'static str,
    blow: Blow,
    lasts: Duration,
}

/// Any blow at any point, and often another for whoever takes over.
pub(crate) fn any_ambush(env: &mut Env) -> Plot {
    use Blow::*;
    let mut points = vec![env.pick(&POINTS[..3])];
    points.extend(env.chance(0.4).then_some(TAKEOVER));
    let blows = [Kill, Kill, Pause, Partition, Deafness, Stall, Handover];
    let lay = |point| {
        let (blow, lasts) = (env.pick(&blows), env.millis(100..1_500));
        (ms(0), Fault::Ambush(Ambush { point, blow, lasts }))
    };
    points.into_iter().map(lay).collect()
}

/// A blow that ends one leader, before it has sealed.
pub(crate) fn fatal_ambush(env: &mut Env) -> Plot {
    let blow = env.pick(&[Blow::Kill, Blow::Pause, Blow::Partition]);
    let (point, lasts) = (env.pick(&POINTS[..2]), env.millis(800..1_500));
    vec![(ms(0), Fault::Ambush(Ambush { point, blow, lasts }))]
}

/// Whether the message comes at every boundary, so that it is no rare event.
pub(crate) fn is_routine(message: &str) -> bool {
    POINTS[..3].contains(&message)
}

impl Ambush {
    pub fn awaits(&self, message: &str) -> bool {
        self.point == message
    }

    /// It strikes at once, or while the entry is being sent, stored, committed or executed.
    pub fn spring(self, leader: NodeId, env: &mut Env) -> Plot {
        env.add(format!("ambush: {:?} after it {}", self.blow, self.point), 1);
        let within = env.up_to(2 * env.weather.delay + env.weather.sync + 4 * env.weather.step);
        let (after, lasts) = (env.pick(&[Duration::ZERO, within, within]), self.lasts);
        let others = machines().filter(|id| *id != leader).map(Place::Replica).collect();
        let fault = match self.blow {
            Blow::Kill => Fault::Away(leader, Death { power: env.chance(0.4), down_for: lasts }),
            Blow::Pause => Fault::Pause(Place::Replica(leader), lasts),
            Blow::Partition => Fault::Cut(others, vec![Place::Replica(leader)], true, lasts),
            Blow::Deafness => Fault::Cut(others, vec![Place::Replica(leader)], false, lasts),
            Blow::Stall => Fault::Stall(vec![leader], Kind::Executor, lasts),
            Blow::Handover => Fault::HandOver(None),
        };
        vec![(after, fault)]
    }
}

/// Finds the calls that settled later than at their first chance.
#[derive(Default)]
pub(crate) struct Slips {
    first_chances: BTreeMap<CallId, u64>,
}

impl Slips {
    /// Whether the event is the receipt of such a call.
    pub fn see(&mut self, block: BlockId, event: &Event) -> bool {
        let boundary = block.number.0.div_ceil(BLOCKS_PER_BOUNDARY);
        match event {
            Event::Queued { call, .. } => _ = self.first_chances.insert(*call, boundary + 1),
            Event::Receipt(receipt) => {
                return self.first_chances.remove(&receipt.call).is_some_and(|it| it < boundary);
            }
            _ => {}
        }
        false
    }
}
