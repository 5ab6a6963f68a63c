//! How restored folders begin a history, with no election.
//!
//! The operator has said who founds it: every voter of the backup, or all but some. Each folder
//! draws a ticket once, and the history's id follows from the founders' tickets. So all founders
//! compute the same id, whenever each hears the others. A second restore has other tickets, and a
//! folder joins only a history that has its own.

use crate::{Begun, Claim, Claims, Origin, Running, history::list};
use kestrel_types::{Amends, Findings, HistoryId, Millis, NodeId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// Clocks that are behind the backup give no id, so one is drawn from this many.
const DRAWN_IDS: u64 = 1 << 20;

/// What tells one restored folder from every other. It is stored before any peer hears of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    /// A random number.
    pub number: u64,
    /// When a replica first started on the folder.
    pub time: Millis,
}

/// A restored replica that has no history yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Founder {
    origin: Origin,
    founders: BTreeSet<NodeId>,
    pub(crate) ticket: Ticket,
}

impl Founder {
    /// The founders are the backup's voters except those in `without`. They must be a majority, so
    /// that the history which they leave cannot go on.
    pub(crate) fn new(origin: Origin, without: &[NodeId], ticket: Ticket) -> Result<Self, String> {
        let mut founders = origin.voters.clone();
        founders.retain(|id| !without.contains(id));
        if founders.len() <= origin.voters.len() / 2 {
            let voters = list(&origin.voters);
            return Err(format!("--without leaves no majority of the backup's voters, {voters}"));
        }
        Ok(Self { origin, founders, ticket })
    }

    /// The last entry of its log.
    pub(crate) fn end(&self) -> u64 {
        self.origin.index
    }

    /// Takes the claims of all who have answered, its own among them. Gives the history to join and the
    /// sum of what its founders know, or else what it waits for.
    pub(crate) fn hear(
        &self,
        branch: Option<u64>,
        claims: &Claims,
    ) -> Result<(Running, Box<Findings>), String> {
        let founded = claims.values().find_map(|claim| match claim {
            Claim::Founded(it, findings) if it.tickets.contains(&self.ticket) => {
                Some((it.begun.clone(), it.tickets.clone(), findings.clone()))
            }
            _ => None,
        });
        let found = founded.or_else(|| self.found(branch, claims));
        let (begun, tickets, findings) = found.ok_or_else(|| self.waiting_for(branch, claims))?;
        let amends = Some(Amends::mark(findings.amends.known_to).into());
        let running =
            Running { begun, tickets, amends, findings: Some(findings.clone()), ..<_>::default() };
        Ok((running, findings))
    }

    fn found(
        &self,
        branch: Option<u64>,
        claims: &Claims,
    ) -> Option<(Begun, Vec<Ticket>, Box<Findings>)> {
        let (mut tickets, mut sum) = (Vec::new(), Box::<Findings>::default());
        let shares = self.founders.iter().map(|id| self.share_of(branch, claims.get(id)?));
        for (ticket, findings) in shares.collect::<Option<Vec<_>>>()? {
            tickets.push(ticket);
            sum.merge(findings.clone());
        }
        let (origin, founders) = (Some(self.origin.clone()), self.founders.clone());
        let begun = Begun { id: name(&self.origin, &tickets), origin, founders };
        tickets.contains(&self.ticket).then_some((begun, tickets, sum))
    }

    /// What another brings, if it was told the same.
    fn share_of<'a>(
        &self,
        branch: Option<u64>,
        claim: &'a Claim,
    ) -> Option<(Ticket, &'a Findings)> {
        let Claim::Founder(other, sequel) = claim else { return None };
        let is_alike = other.origin == self.origin && other.founders == self.founders;
        (is_alike && sequel.branch == branch).then_some((other.ticket, &*sequel.findings))
    }

    fn waiting_for(&self, branch: Option<u64>, claims: &Claims) -> String {
        let mut text =
            format!("replicas {} to be restored to {}", list(&self.founders), self.origin);
        for (id, claim) in claims {
            text += &match (claim, claim.begun()) {
                (Claim::Founder(it, _), _) if it.origin != self.origin => {
                    format!("; replica {id} is restored to {}", it.origin)
                }
                (Claim::Founder(it, _), _) if it.founders != self.founders => {
                    format!("; replica {id} waits for replicas {} instead", list(&it.founders))
                }
                (Claim::Founder(it, sequel), _) if sequel.branch != branch => {
                    format!("; replica {id} is restored to {}, from another backup", it.origin)
                }
                (_, Some(Begun { id: history, origin: Some(origin), .. })) => {
                    format!("; replica {id} is in {history}, from another restore, to {origin}")
                }
                (_, Some(_)) => format!("; replica {id} is in the original history"),
                _ => continue,
            };
        }
        let is_lacking =
            |id: &&NodeId| claims.get(id).and_then(|it| self.share_of(branch, it)).is_none();
        let lacking = self.founders.iter().filter(is_lacking).map(NodeId::to_string);
        let lacking: Vec<_> = lacking.collect();
        if !lacking.is_empty() && self.founders.len() - lacking.len() > self.origin.voters.len() / 2
        {
            let left_out = self.origin.voters.difference(&self.founders).map(NodeId::to_string);
            let without = left_out.chain(lacking).collect::<Vec<_>>().join(",");
            text += &format!(". To go on with the rest, start each with --without {without}");
        }
        if claims.values().any(|claim| claim.begun().is_some()) {
            text += ". To join a running history instead, start with an empty folder";
        }
        text
    }
}

/// The median keeps one wrong clock from moving every stream's numbers.
pub(crate) fn name(origin: &Origin, tickets: &[Ticket]) -> HistoryId {
    let mut times: Vec<_> = tickets.iter().map(|it| it.time).collect();
    times.sort_unstable();
    let (by_clock, least) = (HistoryId::at(times[(times.len() - 1) / 2]), origin.history_min);
    let drawn = tickets.iter().fold(0, |all, it| all ^ it.number) % DRAWN_IDS;
    if by_clock >= least { by_clock } else { HistoryId(least.0 + drawn) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    const NOW: u64 = 1_800_000_000_000;

    fn founder(index: u64, without: &[u64], random: &mut ChaCha8Rng) -> Claim {
        let (lineage, block, boundary) = Default::default();
        let (voters, history_min) = ((1..=5).map(NodeId).collect(), HistoryId::at(Millis(NOW)));
        let origin = Origin { lineage, index, term: 1, block, boundary, voters, history_min };
        let time = Millis(random.random_range(NOW / 2..NOW * 2));
        let without: Vec<_> = without.iter().copied().map(NodeId).collect();
        let ticket = Ticket { number: random.random(), time };
        Claim::Founder(Founder::new(origin, &without, ticket).unwrap(), <_>::default())
    }

    /// Each replica hears, from a random few, any claim that they have ever made: as if it, or they,
    /// had been paused for any time. Gives where each ends.
    fn settle(claims: Vec<Claim>, random: &mut ChaCha8Rng) -> Vec<Claim> {
        let mut said: Vec<_> = claims.into_iter().map(|claim| vec![claim]).collect();
        for _ in 0..2_000 {
            let at = random.random_range(0..said.len());
            let Some(claim @ Claim::Founder(own, _)) = &said[at].last().cloned() else { continue };
            let mut heard = Claims::from([(NodeId(at as u64 + 1), claim.clone())]);
            for (id, claims) in (1..).map(NodeId).zip(&said) {
                if random.random_bool(0.7) {
                    heard.entry(id).or_insert(claims[random.random_range(0..claims.len())].clone());
                }
            }
            said[at].extend(own.hear(None, &heard).map(|(running, _)| running.into()));
        }
        said.into_iter().filter_map(|mut claims| claims.pop()).collect()
    }

    fn histories(claims: &[Claim]) -> Vec<Option<HistoryId>> {
        claims.iter().map(|claim| Some(claim.begun()?.id)).collect()
    }

    fn restore(places: [(u64, &[u64]); 5], random: &mut ChaCha8Rng) -> Vec<Claim> {
        let claims = places.map(|(index, without)| founder(index, without, random));
        settle(claims.into(), random)
    }

    #[test]
    fn a_restore_begins_one_history_whatever_is_paused_and_whatever_the_clocks_say() {
        for seed in 0..200 {
            let random = &mut ChaCha8Rng::seed_from_u64(seed);
            let all = histories(&restore([(9, &[]); 5], random));
            assert!(all[0] >= Some(HistoryId::at(Millis(NOW))), "seed {seed}: {all:?}");
            assert_eq!(all, [all[0]; 5], "seed {seed}");

            let three = histories(&restore([(9, &[1, 4]); 5], random));
            assert!(three[1].is_some(), "seed {seed}");
            assert_eq!(three, [None, three[1], three[1], None, three[1]], "seed {seed}");
        }
    }

    #[test]
    fn founders_that_were_told_different_things_begin_nothing() {
        let random = &mut ChaCha8Rng::seed_from_u64(0);
        let places = [(9, &[][..]), (9, &[]), (8, &[]), (9, &[]), (9, &[])];
        let lists = [(9, &[4, 5][..]), (9, &[4, 5]), (9, &[]), (9, &[1, 2]), (9, &[1, 2])];
        for told in [places, lists] {
            assert_eq!(histories(&restore(told, random)), [None; 5]);
        }
    }

    #[test]
    fn a_second_restore_never_joins_the_first_even_on_voters_that_the_first_left_out() {
        for seed in 0..200 {
            let random = &mut ChaCha8Rng::seed_from_u64(seed);
            let mut claims = restore([(9, &[4, 5]); 5], random);
            let first = histories(&claims)[0];
            claims.splice(3.., [4, 5].map(|_| founder(9, &[1, 2], random)));
            claims = settle(claims, random);
            assert_eq!(histories(&claims), [first, first, first, None, None], "seed {seed}");
            claims[2] = founder(9, &[1, 2], random);
            let ends = histories(&settle(claims, random));
            assert!(ends[2].is_some() && ends[2] != first, "seed {seed}");
            assert_eq!(ends, [first, first, ends[2], ends[2], ends[2]], "seed {seed}");
        }
    }
}
