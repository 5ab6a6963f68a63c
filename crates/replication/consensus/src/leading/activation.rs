//! When a leader puts newer rules in force: at a boundary, and only while every voter has them.
//!
//! An activation and a change of members exclude each other from the operator's command until the
//! commit. So the voters that were asked are the voters that must execute it.

use super::Leading;
use crate::{ChangeError, engine::Engine};
use kestrel_log::Body;
use kestrel_types::{BlockNumber, NodeId, Rules};
use std::time::Duration;

impl Leading {
    /// Plans an activation for the next boundary, unless the log has these rules already.
    pub fn activate(
        &mut self,
        engine: &Engine,
        now: Duration,
        rules: Rules,
    ) -> Result<(), ChangeError> {
        if rules > self.sequencer.cursor().rules {
            if self.is_busy(engine) {
                return Err(ChangeError::Busy);
            }
            self.check_voters(engine, now, rules)?;
            self.activating = Some(rules);
        }
        Ok(())
    }

    fn check_voters(
        &self,
        engine: &Engine,
        now: Duration,
        rules: Rules,
    ) -> Result<(), ChangeError> {
        engine
            .members()
            .voters
            .iter()
            .try_for_each(|id| self.check_support(engine, now, *id, rules))
    }

    /// A member that is silent may have gone back to an older build since it last spoke.
    pub(super) fn check_support(
        &self,
        engine: &Engine,
        now: Duration,
        id: NodeId,
        rules: Rules,
    ) -> Result<(), ChangeError> {
        let newest = match self.followers.get(&id) {
            _ if id == engine.id() => engine.health.rules,
            Some(follower) if self.is_reachable(id, now) => follower.health.rules,
            _ => return Err(ChangeError::Unreachable(id)),
        };
        if newest < rules { Err(ChangeError::Lacks(id, rules)) } else { Ok(()) }
    }

    /// A voter that has yet to say which rules it has, while a new cluster's are still to be chosen.
    pub fn awaited_founder(&self, engine: &Engine) -> Option<NodeId> {
        let cursor = self.sequencer.cursor();
        let is_new = cursor.at_boundary && cursor.block == BlockNumber(0);
        if !is_new || cursor.rules >= engine.health.rules {
            return None;
        }
        let has_told = |id| self.followers.get(&id).is_some_and(|it| it.has_told_health);
        engine.members().voters.iter().copied().find(|id| *id != engine.id() && !has_told(*id))
    }

    fn rules_of_all_voters(&self, engine: &Engine) -> Rules {
        let followers = engine.members().voters.iter().filter(|id| **id != engine.id());
        let told = followers.filter_map(|id| self.followers.get(id)).map(|it| it.health.rules);
        told.fold(engine.health.rules, Rules::min)
    }

    /// Logs the activation that waits, if the log stands at a boundary.
    pub(super) fn activate_if_due(&mut self, engine: &mut Engine, now: Duration) {
        let cursor = self.sequencer.cursor();
        if !cursor.at_boundary {
            return;
        }
        let rules = match self.activating.take() {
            Some(rules) => match self.check_voters(engine, now, rules) {
                Ok(()) => rules,
                Err(why) => return tracing::warn!(%why, "called off an activation"),
            },
            // A new cluster has no history to keep, and no older build to go back to.
            None if cursor.block == BlockNumber(0) => self.rules_of_all_voters(engine),
            None => return,
        };
        if rules > cursor.rules {
            engine.append(Body::Venue(self.sequencer.activate(rules)));
            self.settled_index = engine.store().last().index;
        }
    }
}
