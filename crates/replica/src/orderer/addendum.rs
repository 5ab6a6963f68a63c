//! Gets into the log what a replica's records tell of abandoned blocks, if the history's founders
//! did not know it. The replica offers that to the leader until its own state has it.

use super::Orderer;
use crate::{peer::*, stage::World};
use kestrel_types::{Amends, Moment};
use std::time::Duration;

const PAUSE_MIN: Duration = Duration::from_millis(50);
const PAUSE_MAX: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Addendum {
    own: Option<Box<Amends>>,
    due: Duration,
    pause: Duration,
    /// The term in which it last logged one, and how far that went.
    logged: (u64, Moment),
}

impl Addendum {
    pub fn new(own: Box<Amends>) -> Self {
        Self { own: Some(own), ..Self::default() }
    }
}

impl Orderer {
    /// Whether they are news to its state. One that takes none may still be from before the fork.
    fn is_news(&self, amends: &Amends) -> Option<bool> {
        self.board.executing.get().amended_to.map(|it| it < amends.known_to)
    }

    pub(super) fn offer_addendum(&mut self, world: &mut dyn World) {
        let (now, Addendum { own, due, .. }) = (world.now(), &self.addendum);
        let Some(own) = own.as_ref().filter(|_| now.elapsed >= *due).cloned() else { return };
        match self.consensus.status(now).leader {
            _ if self.is_news(&own) == Some(false) => self.addendum.own = None,
            Some(leader) if leader == self.id => self.log_addendum(own, world),
            Some(leader) => {
                world.to_peer(leader, PeerMessage(Body::Addendum(own)));
                self.addendum.pause = (self.addendum.pause + PAUSE_MIN).min(PAUSE_MAX);
            }
            None => {}
        }
        self.addendum.due = now.elapsed + self.addendum.pause.max(PAUSE_MIN);
    }

    pub(super) fn log_addendum(&mut self, amends: Box<Amends>, world: &mut dyn World) {
        let reach = (self.consensus.status(world.now()).term, amends.known_to);
        if self.is_news(&amends) == Some(true)
            && reach > self.addendum.logged
            && self.consensus.add_addendum(amends)
        {
            tracing::warn!("a replica's records tell more of the abandoned blocks; making amends");
            self.addendum.logged = reach;
        }
    }
}
