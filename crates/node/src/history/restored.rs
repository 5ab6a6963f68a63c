//! How restored replicas agree on a new history. Each was restored alone, perhaps from a backup that
//! was restored before, so the id cannot come from the backup.
//!
//! Each voter stands, until it hears a lower one that does. It then backs that one for as long as
//! that one stands. A voter that a majority backs begins the history, and the others join it. Should
//! two ever begin, the later one stops the other like any that it has abandoned.

use super::{Begun, Claim, Origin};
use kestrel_types::{HistoryId, Millis, NodeId};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// How long a voter stays backed after it was last heard to stand.
const LOYALTY: Duration = Duration::from_secs(5);
/// Clocks that are behind the backup give no id, so one is drawn from this many.
const DRAWN_IDS: u64 = 1 << 20;

pub(super) struct Restored {
    id: NodeId,
    origin: Origin,
    backs: NodeId,
    backs_until: Duration,
}

impl Restored {
    pub fn new(id: NodeId, origin: Origin) -> Self {
        Self { id, origin, backs: id, backs_until: Duration::ZERO }
    }

    pub fn claim(&self, time: Millis) -> Claim {
        Claim::Restored { origin: self.origin.clone(), backs: self.backs, time }
    }

    /// Takes the claims of all who answer, its own among them. Gives the history to join, or what
    /// it waits for.
    pub fn hear(
        &mut self,
        claims: &BTreeMap<NodeId, Claim>,
        now: Duration,
        random: u64,
    ) -> Result<Begun, String> {
        let (mut alike, mut begun) = (BTreeMap::new(), Vec::new());
        for (id, claim) in claims {
            match claim {
                Claim::Restored { origin, backs, time } if *origin == self.origin => {
                    alike.insert(*id, (*backs, *time));
                }
                Claim::Begun(history) => begun.push(history),
                _ => {}
            }
        }
        let newest = begun.iter().map(|it| it.id).max().unwrap_or_default();
        begun.retain(|it| it.id == newest && it.origin.as_ref() == Some(&self.origin));
        let has_joined = |id| begun.iter().any(|it| it.joined.contains(id));
        if let Some(history) = begun.first().filter(|_| !alike.keys().any(has_joined)) {
            return Ok((*history).clone());
        }

        alike.retain(|id, _| self.origin.voters.contains(id));
        self.choose(&alike, now);
        let backers = alike.values().filter(|(backs, _)| *backs == self.id);
        let mut times: Vec<_> = backers.map(|(_, time)| *time).collect();
        if self.backs != self.id || times.len() <= self.origin.voters.len() / 2 {
            return Err(self.waiting_for(claims));
        }
        times.sort_unstable();
        let by_clock = HistoryId::at(times[(times.len() - 1) / 2]);
        let least = self.origin.history_min.max(HistoryId(newest.0 + 1));
        let id = if by_clock >= least { by_clock } else { HistoryId(least.0 + random % DRAWN_IDS) };
        Ok(Begun { id, origin: Some(self.origin.clone()), joined: BTreeSet::new() })
    }

    fn choose(&mut self, voters: &BTreeMap<NodeId, (NodeId, Millis)>, now: Duration) {
        let stands = |id: &NodeId| voters.get(id).map(|(backs, _)| backs == id);
        match stands(&self.backs).filter(|_| self.backs != self.id) {
            Some(true) => {}
            // It may be silent because it has just begun the history.
            None if self.backs != self.id && now < self.backs_until => return,
            _ => {
                self.backs =
                    voters.keys().copied().find(|id| stands(id) == Some(true)).unwrap_or(self.id)
            }
        }
        self.backs_until = now + LOYALTY;
    }

    fn waiting_for(&self, claims: &BTreeMap<NodeId, Claim>) -> String {
        let mut text = format!("a majority of voters that are restored to {}", self.origin);
        let voters: Vec<_> = self.origin.voters.iter().map(NodeId::to_string).collect();
        text += &format!(", whose voters are {}", voters.join(", "));
        for (id, claim) in claims {
            text += &match claim {
                Claim::Restored { origin, .. } if *origin != self.origin => {
                    format!("; replica {id} is restored to {origin}")
                }
                Claim::Begun(Begun { id: history, origin: Some(origin), .. }) => {
                    format!("; replica {id} is in {history}, from another restore, to {origin}")
                }
                Claim::Begun(_) => format!("; replica {id} is in the original history"),
                _ => continue,
            };
        }
        if claims.values().any(|claim| matches!(claim, Claim::Begun(_))) {
            text += ". To join them instead, start with an empty folder";
        }
        text
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::StdRng};

    const TIME: Millis = Millis(1_800_000_000_000);

    fn origin(index: u64) -> Origin {
        let (lineage, block, boundary) = Default::default();
        let (voters, history_min) = ((1..=5).map(NodeId).collect(), HistoryId::above(0));
        Origin { lineage, index, term: 1, block, boundary, voters, history_min }
    }

    /// Lets restored replicas hear random subsets of each other, and gives the history of each.
    fn settle(origins: &[u64], old: &[(NodeId, Claim)], seed: u64) -> Vec<Option<HistoryId>> {
        let mut random = StdRng::seed_from_u64(seed);
        let replicas = (1..).zip(origins).map(|(id, at)| Restored::new(NodeId(id), origin(*at)));
        let mut replicas: Vec<_> = replicas.collect();
        let mut claims: BTreeMap<_, _> =
            replicas.iter().map(|it| (it.id, it.claim(TIME))).collect();
        claims.extend(old.iter().cloned());
        for step in 0..400 {
            let replica = &mut replicas[random.random_range(0..origins.len())];
            if matches!(claims[&replica.id], Claim::Begun(_)) {
                continue;
            }
            let mut heard = claims.clone();
            heard.retain(|id, _| *id == replica.id || random.random_bool(0.6));
            let claim = match replica.hear(&heard, Duration::from_millis(step), 0) {
                Ok(mut begun) => {
                    begun.joined.insert(replica.id);
                    Claim::Begun(begun)
                }
                Err(_) => replica.claim(Millis(TIME.0 + step)),
            };
            claims.insert(replica.id, claim);
        }
        let history = |claim: &Claim| if let Claim::Begun(it) = claim { Some(it.id) } else { None };
        claims.values().take(origins.len()).map(history).collect()
    }

    #[test]
    fn voters_that_are_restored_alike_begin_one_history_without_the_others() {
        for seed in 0..500 {
            let all = settle(&[9; 5], &[], seed);
            assert!(all[0].is_some() && all.iter().all(|it| *it == all[0]), "seed {seed}: {all:?}");
            let [a, b, c, d, e] = settle(&[8, 9, 9, 8, 9], &[], seed)[..] else { panic!() };
            assert!(b.is_some() && [a, c, d, e] == [None, b, None, b], "seed {seed}");
            assert_eq!(settle(&[7, 8, 8, 9, 9], &[], seed), [None; 5], "seed {seed}");
        }
    }

    #[test]
    fn a_second_restore_of_a_backup_never_joins_the_first() {
        let id = HistoryId::at(Millis(TIME.0 - 9_999));
        let first = Begun { id, origin: Some(origin(9)), joined: origin(9).voters };
        let old = [4, 5].map(|id| (NodeId(id), Claim::Begun(first.clone())));
        for seed in 0..500 {
            let second = settle(&[9; 3], &old, seed);
            let is_new = second[0] > Some(id) && second.iter().all(|it| *it == second[0]);
            assert!(is_new, "seed {seed}: {second:?}");
            assert_eq!(settle(&[9; 2], &old, seed), [None; 2], "seed {seed}");
        }
    }
}
