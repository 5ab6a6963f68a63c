//! A hand-over that the operator asked for. One try gives the successor only a moment, which a busy
//! one can miss, so the leader tries again until the command's time is up.

use super::CONTROL_PATIENCE;
use crate::Now;
use kestrel_consensus::{ChangeError, Consensus};
use kestrel_types::{NodeId, client_wire::CONTROL_PENDING};
use std::time::Duration;

/// Nothing is logged during a try, so tries are this far apart.
const RETRY_AFTER: Duration = Duration::from_millis(600);
/// How long it waits for a follower to be fit, before it refuses.
const REFUSE_AFTER: Duration = Duration::from_secs(1);
/// A named one that fails for this long after a try has had more than a busy moment, and gets no other.
const GIVE_UP_AFTER: Duration = Duration::from_secs(2);

pub(super) struct Handover {
    to: Option<NodeId>,
    asked_at: Duration,
    /// The term in which it last tried, and when.
    tried: Option<(u64, Duration)>,
}

impl Handover {
    pub fn new(to: Option<NodeId>, now: Now) -> Self {
        Self { to, asked_at: now.elapsed, tried: None }
    }

    /// Whether a try began at this very moment.
    pub fn has_tried_at(&self, now: Now) -> bool {
        self.tried.is_some_and(|(_, at)| at == now.elapsed)
    }

    /// Tries if that is due, and gives the command's answer once there is one.
    pub fn pursue(
        &mut self,
        own: NodeId,
        consensus: &mut Consensus,
        now: Now,
    ) -> Option<Result<(), String>> {
        let (status, waited) = (consensus.status(now), now.elapsed - self.asked_at);
        if self
            .tried
            .is_none_or(|(term, at)| term == status.term && now.elapsed >= at + RETRY_AFTER)
        {
            use ChangeError::*;
            match consensus.hand_over(now, self.to) {
                Ok(()) => self.tried = Some((status.term, now.elapsed)),
                Err(why @ NotLevel(_))
                    if self.tried.is_some_and(|(_, at)| now.elapsed >= at + GIVE_UP_AFTER) =>
                {
                    return Some(Err(why.to_string()));
                }
                Err(_) if self.tried.is_some() => {}
                Err(Busy | NoSuccessor | NotLevel(_)) if waited < REFUSE_AFTER => return None,
                Err(Trails(_)) if waited < CONTROL_PATIENCE => return None,
                Err(why) => return Some(Err(why.to_string())),
            }
        }
        if status.leader.is_some_and(|leader| self.to.map_or(leader != own, |to| leader == to)) {
            return Some(Ok(()));
        }
        (waited > CONTROL_PATIENCE).then(|| Err(CONTROL_PENDING.into()))
    }
}
