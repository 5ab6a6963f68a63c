//! Gets into the log what a replica's records tell of abandoned blocks, if the history's founders
//! did not know it. The replica offers that to the leader until its own state has it.

use super::Orderer;
use crate::{peer::*, stage::World};
use kestrel_types::{Amends, PaidOut, Retake, decimal::Scale};
use std::time::Duration;

const PAUSE_MIN: Duration = Duration::from_millis(50);
const PAUSE_MAX: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Addendum {
    own: Option<Box<Amends>>,
    due: Duration,
    pause: Duration,
    /// The term in which it last logged one, and all that it logged then.
    logged: (u64, Vec<Amends>),
}

impl Orderer {
    pub(super) fn take_own_addendum(&mut self, own: Box<Amends>) {
        self.addendum.own = Some(own);
    }

    pub(super) fn offer_addendum(&mut self, world: &mut dyn World) {
        let (now, Addendum { own, due, .. }) = (world.now(), &self.addendum);
        let Some(own) = own.as_ref().filter(|_| now.elapsed >= *due) else { return };
        // A state that takes none may still be from before the fork.
        let is_lacking = self.board.executing.get().lacks_addendum;
        match (is_lacking, self.consensus.status(now).leader) {
            (Some(false), _) => self.addendum.own = None,
            (Some(true), Some(leader)) => {
                match leader == self.id {
                    true => self.log_addendum(own.clone(), world),
                    false => world.to_peer(leader, PeerMessage(Body::Addendum(own.clone()))),
                }
                self.addendum.pause = (self.addendum.pause + PAUSE_MIN).min(PAUSE_MAX);
            }
            _ => {}
        }
        self.addendum.due = now.elapsed + self.addendum.pause.max(PAUSE_MIN);
    }

    /// The executor offers them again if this comes to nothing.
    pub(super) fn offer_retake(&mut self, late: Box<Retake>, world: &mut dyn World) {
        match self.consensus.status(world.now()).leader {
            Some(leader) if leader == self.id => self.log_retake(*late),
            Some(leader) => world.to_peer(leader, PeerMessage(Body::Retake(late))),
            None => {}
        }
    }

    pub(super) fn log_retake(&mut self, late: Retake) {
        if self.consensus.add_retake(late.clone().into()) {
            for (sender, it) in late.movements {
                tracing::warn!(%sender, reference = %it.reference, funds = ?it.funds, "making a movement again");
            }
            for PaidOut { account, reference, amount } in late.paid {
                let amount = Scale::MONEY.format(amount.0);
                tracing::warn!(%account, %reference, amount, "taking a paid withdrawal again");
            }
        }
    }

    pub(super) fn log_addendum(&mut self, amends: Box<Amends>, world: &mut dyn World) {
        let (term, logged) = (self.consensus.status(world.now()).term, &mut self.addendum.logged);
        if logged.0 != term {
            *logged = (term, Vec::new());
        }
        if self.board.executing.get().takes_addenda
            && !logged.1.contains(&amends)
            && self.consensus.add_addendum(amends.clone())
        {
            tracing::warn!("a replica's records tell more of the abandoned blocks; making amends");
            logged.1.push(*amends);
        }
    }
}
