//! Paths that half work: by a message's size, in one direction, to some peers, or at a trickle.

use crate::{
    env::{Env, Place},
    gateway::GATEWAYS,
    roster::machines,
};
use kestrel_types::NodeId;
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Defect {
    /// Loses what is longer. A connection then carries nothing more that way, though a new one can be made.
    LosesOver(usize),
    /// Loses the log, however short, as when one of the links between two replicas fails.
    LosesLog,
    /// Each byte of the log or of a connection takes so long.
    Narrow(Duration),
    Delays(Duration),
}

/// Each is from the first place to the second.
pub(crate) type Paths = Vec<(Place, Place)>;

/// What is wrong with one host, and with which of its paths.
pub(crate) fn draw(id: NodeId, env: &mut Env) -> (Defect, Paths) {
    let defect = match env.draw(0..4) {
        0 => Defect::LosesOver(env.pick(&[60, 120, 200, 400, 1_400])),
        1 => Defect::LosesLog,
        2 => Defect::Narrow(Duration::from_micros(env.draw(500..10_000))),
        _ => Defect::Delays(env.millis(200..1_000)),
    };
    let (peers, gateways) = (machines().map(Place::Replica), (0..GATEWAYS).map(Place::Gateway));
    let mut others = match env.draw(0..3) {
        0 if defect != Defect::LosesLog => Vec::from_iter(gateways),
        1 => Vec::from_iter(peers.chain(gateways)),
        _ => Vec::from_iter(peers),
    };
    let (host, share) = (Place::Replica(id), env.pick(&[1.0, 1.0, 0.7]));
    others.retain(|it| *it != host && env.chance(share));
    let ways = env.pick(&[[true, false], [false, true], [true, true]]);
    let paths = others.into_iter().flat_map(|it| [(host, it), (it, host)].into_iter().zip(ways));
    (defect, paths.filter(|it| it.1).map(|it| it.0).collect())
}

impl Env {
    pub fn spoil(&mut self, defect: Defect, paths: Paths, lasts: Duration) {
        let until = self.now + lasts;
        self.network.defects.extend(paths.into_iter().map(|path| (path, (defect, until))));
    }

    /// A path's defect, and when that ends.
    pub fn defect(&self, from: Place, to: Place) -> Option<(Defect, Duration)> {
        self.network.defects.get(&(from, to)).copied().filter(|(_, until)| self.now < *until)
    }
}
