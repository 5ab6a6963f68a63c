//! The end of every seed: on a cluster that has recovered, up to a minority of the hosts half break, for good.
//!
//! The others reach each other and every gateway, so the venue must soon serve promptly again. Now and then no log
//! gets anywhere instead, and there must be an alarm.

use crate::{
    auditor::Auditor,
    defects::{self, Defect},
    env::{Env, Place, ms},
};
use rand::seq::SliceRandom;
use std::time::Duration;

/// By then it must have served for [`STEADY`].
const BOUND: Duration = Duration::from_secs(25);
/// Each host whose links to gateways are broken may lead for this much longer: those links take longest to judge.
const PATIENCE: Duration = Duration::from_secs(10);
/// How long every answer must be prompt, with no longer gap between two.
const STEADY: Duration = Duration::from_secs(2);
const PROMPT: Duration = Duration::from_secs(1);
const ALARM_AFTER: Duration = Duration::from_secs(5);

pub(crate) struct Ordeal {
    began_at: Duration,
    can_serve: bool,
    bound: Duration,
    steady_since: Duration,
    answered_at: Duration,
}

impl Ordeal {
    pub fn begin(auditor: &Auditor, env: &mut Env) -> Self {
        let mut cast = env.roster.voters.clone();
        let (minority, can_serve) = ((cast.len() - 1) / 2, cast.len() == 1 || env.chance(0.95));
        cast.shuffle(&mut env.random);
        if env.chance(0.8) {
            cast.sort_by_key(|id| Some(*id) != auditor.leader());
        }
        let mut bound = BOUND;
        for &id in &cast[..if can_serve { minority } else { cast.len() }] {
            let to_all = cast.iter().map(|to| (Place::Replica(id), Place::Replica(*to)));
            let (defect, mut paths) = if can_serve {
                defects::draw(id, env)
            } else {
                (Defect::LosesLog, to_all.collect())
            };
            // The last release's links cannot pass on a gateway's word that the leader is hard to reach.
            if cast.iter().any(|id| env.network.old_builds.contains(id)) {
                paths.retain(|it| matches!(it, (Place::Replica(_), Place::Replica(_))));
            }
            if paths.iter().any(|it| !matches!(it, (Place::Replica(_), Place::Replica(_)))) {
                bound += PATIENCE;
            }
            tracing::info!(?defect, ?paths, "half breaks");
            env.spoil(defect, paths, 4 * BOUND);
        }
        // No log is too narrow for this traffic.
        (env.weather.think, env.weather.business) = (ms(400), 0.0);
        (env.weather.storm, env.waits) = (Duration::MAX, Vec::new());
        Self { began_at: env.now, can_serve, bound, steady_since: env.now, answered_at: env.now }
    }

    /// Says whether it is over. Call it several times a second.
    pub fn judge(&mut self, auditor: &Auditor, env: &mut Env) -> bool {
        let waits = std::mem::take(&mut env.waits);
        if !waits.is_empty() {
            self.answered_at = env.now;
        }
        if env.now > self.answered_at + PROMPT || waits.iter().any(|it| *it > PROMPT) {
            self.steady_since = env.now;
        }
        let lasted = env.now - self.began_at;
        if !self.can_serve && lasted >= ALARM_AFTER {
            let statuses = auditor.watches.values().filter_map(|it| it.status.as_ref());
            match statuses.flat_map(|it| &it.alarms).any(|it| it.name == "no_commits") {
                true => env.count("alarms of a venue that commits nothing"),
                false => env.violation("nothing commits, and there is no alarm".into()),
            }
        } else if self.can_serve && env.now >= self.steady_since + STEADY {
            env.count(match self.steady_since > self.began_at {
                true => "half-broken hosts that cost time",
                false => "half-broken hosts that cost none",
            });
        } else if lasted >= self.bound {
            let (leader, defects) = (auditor.leader(), &env.network.defects);
            env.violation(format!(
                "a sound majority does not serve; {leader:?} leads; {defects:?}"
            ));
        } else {
            return false;
        }
        true
    }
}
