//! Compares this replica's state hashes, and the digests of its output, with its peers'.
//!
//! What a second replica has confirmed is *agreed*. A replica checkpoints, and offers peers, only
//! that. So whatever one replica takes from another was computed twice, and a wrong replica cannot
//! become its own second witness.

use super::{
    DIVERGED_FILE, Monitor,
    ballot::{Ballot, Hashes, Verdict},
    elders::Voice,
};
use crate::{Result, board::*, executor::ToExecutor, peer::Note, stage::World};
use crate::{archivist::ToArchivist, checkpointer::ToCheckpointer};
use kestrel_archive::Blocks;
use kestrel_types::*;
use std::{collections::BTreeMap, time::Duration};

/// A note repeats at least this many of the newest hashes, in case others were lost.
const HASHES_PER_NOTE: usize = 4;

/// What this replica has computed, and how much of it is confirmed.
#[derive(Default)]
pub(super) struct Results {
    pub hashes: Hashes,
    /// The digest of all the blocks that led to each boundary, if they were executed here.
    pub outputs: Hashes<BlockDigest>,
    /// A second replica has confirmed its state up to this boundary, and none contests its output.
    pub agreed: Boundary,
    /// The blocks executed here whose digests a second replica shares.
    confirmed: Blocks,
    states_taken: u64,
    /// Whether it has raised `no_agreement`.
    is_tied: bool,
    /// What the other stages last heard of the three above.
    told: (Boundary, Blocks, u64),
}

impl Results {
    /// Forgets all beyond a state that was loaded or adopted.
    pub fn take_state(&mut self, boundary: Boundary, hash: StateHash) {
        self.hashes.0.retain(|at, _| *at < boundary);
        self.outputs.0.retain(|at, _| *at <= boundary);
        if boundary.0 > 0 {
            self.hashes.add(boundary, hash);
        }
        self.confirmed =
            &self.confirmed & &[BlockId::default()..last_block(boundary).next()].into();
        (self.agreed, self.states_taken) = (boundary, self.states_taken + 1);
    }

    fn tell(&mut self, world: &mut dyn World) {
        let news = (self.agreed, self.confirmed.clone(), self.states_taken);
        if news != self.told {
            world.send(ToArchivist::Confirmed(self.confirmed.clone(), self.agreed));
            world.send(ToCheckpointer::Agreed(self.agreed, self.states_taken));
            self.told = news;
        }
    }
}

/// What peers have said of recent boundaries. It stays true when they die.
#[derive(Default)]
pub(super) struct Claims {
    states: BTreeMap<NodeId, Hashes>,
    outputs: BTreeMap<NodeId, Hashes<BlockDigest>>,
}

impl Claims {
    pub fn add_state(&mut self, peer: NodeId, boundary: Boundary, hash: StateHash) {
        self.states.entry(peer).or_default().add(boundary, hash);
    }

    pub fn add(&mut self, peer: NodeId, note: &Note) {
        note.hashes.iter().for_each(|(boundary, hash)| self.add_state(peer, *boundary, *hash));
        let outputs = self.outputs.entry(peer).or_default();
        note.outputs.iter().for_each(|(boundary, digest)| outputs.add(*boundary, *digest));
    }
}

/// The verdicts on a replica's states and on its outputs, oldest first.
struct Verdicts {
    states: Vec<(Boundary, Verdict)>,
    outputs: Vec<(Boundary, Verdict)>,
}

impl Verdicts {
    fn of(
        Monitor { config, board, own, claims, elders, voice, .. }: &Monitor,
        now: Duration,
    ) -> Self {
        let (id, members) = (config.id(), &board.ordering.get().membership);
        let counts = &|peer| *voice == Voice::Full || elders.has(peer);
        let alive = &board.notes.get().sound(now).map(|it| it.0).collect();
        let states = Ballot { id, own: &own.hashes, peers: &claims.states, members, alive, counts };
        let outputs =
            Ballot { id, own: &own.outputs, peers: &claims.outputs, members, alive, counts };
        Self { states: states.verdicts(), outputs: outputs.verdicts() }
    }

    fn outvoted(&self) -> Option<(&'static str, Boundary)> {
        let first = |all: &[_]| all.iter().find(|it: &&(_, _)| it.1 == Verdict::Outvoted).copied();
        let state = first(&self.states).map(|(boundary, _)| ("state", boundary));
        state.or_else(|| first(&self.outputs).map(|(boundary, _)| ("output", boundary)))
    }

    /// What it would serve follows from its newest state alone.
    fn disputed(&self) -> Option<Boundary> {
        let (boundary, verdict) = self.states.iter().rfind(|it| it.1 != Verdict::Open)?;
        (*verdict == Verdict::Disputed).then_some(*boundary)
    }

    /// The first boundary after this one whose blocks no gateway can pass on, whatever its state.
    fn tied_output(&self, agreed: Boundary) -> Option<Boundary> {
        self.outputs.iter().find(|it| it.1 == Verdict::Disputed && it.0 > agreed).map(|it| it.0)
    }

    /// Output does not carry over, so each boundary's needs its own confirmation. The exception is
    /// one that peers have agreed on without this replica: the archivist checks it against theirs.
    /// That also ends a tie with the only peer that still remembers its digest.
    fn agreed(&self, so_far: Boundary, executed: BlockId, notes: &Notes) -> Option<Boundary> {
        let settled = notes.0.values().map(|(_, note)| note.agreed).max().unwrap_or_default();
        let is_confirmed = |(boundary, verdict): (Boundary, Verdict)| {
            verdict == Verdict::Agreed
                || matches!(verdict, Verdict::Open | Verdict::Disputed) && boundary <= settled
        };
        // A wrong state can come right again, and its run must not be offered for that.
        let contested = self.states.iter().filter(|it| it.1 == Verdict::Disputed);
        let doubts = self.outputs.iter().filter(|it| !is_confirmed(**it)).chain(contested);
        let doubt = doubts.map(|it| it.0).filter(|it| *it > so_far).min();
        let is_whole = |boundary: Boundary| {
            last_block(boundary) <= executed && doubt.is_none_or(|doubt| boundary < doubt)
        };
        self.states.iter().rfind(|it| it.1 == Verdict::Agreed && is_whole(it.0)).map(|it| it.0)
    }
}

impl Monitor {
    /// Fills in a note's hashes: all that its reader has yet to see confirmed.
    ///
    /// A reader that has never spoken may be trying a new build, and would take this replica's word for
    /// that of the build before. So it hears only what is agreed, as everybody does while elders decide.
    pub(super) fn with_claims(&self, note: Note, notes: &Notes, reader: NodeId) -> Note {
        fn between<T: Copy>(
            hashes: &Hashes<T>,
            known: Boundary,
            last: Boundary,
        ) -> Vec<(Boundary, T)> {
            let mut all = Vec::from_iter(hashes.0.range(..=last).map(|(at, hash)| (*at, *hash)));
            let unseen = all.partition_point(|it| it.0 <= known);
            all.split_off(unseen.min(all.len().saturating_sub(HASHES_PER_NOTE)))
        }
        let tells_all = self.voice == Voice::Full && self.claims.outputs.contains_key(&reader);
        let last = if tells_all { Boundary(u64::MAX) } else { self.own.agreed };
        let known = notes.0.get(&reader).map(|(_, note)| note.agreed).unwrap_or_default();
        let Results { hashes, outputs, .. } = &self.own;
        Note {
            hashes: between(hashes, known, last),
            outputs: between(outputs, known, last),
            ..note
        }
    }

    pub(super) fn check_hashes(&mut self, world: &mut dyn World) -> Result<()> {
        if self.board.judging.get().diverged {
            return Ok(());
        }
        let place = (self.config.id(), self.board.executed.get().number);
        self.voice = self.elders.voice(place, &self.board.notes.get(), world.elapsed());
        let verdicts = Verdicts::of(self, world.elapsed());
        let outvoted = verdicts.outvoted();
        let disputed = verdicts.disputed().filter(|_| outvoted.is_none());
        let (own, executed) = (&mut self.own, *self.board.executed.get());
        let agreed = verdicts.agreed(own.agreed, executed, &self.board.notes.get());
        own.agreed = own.agreed.max(agreed.filter(|_| outvoted.is_none()).unwrap_or_default());
        for (boundary, _) in verdicts.outputs.iter().filter(|it| it.1 == Verdict::Agreed) {
            let [first, end] =
                [boundary.0 - 1, boundary.0].map(|at| last_block(Boundary(at)).next());
            own.confirmed.insert(first..end);
        }
        self.facts.post(|facts| {
            (facts.diverged, facts.disputed) = (outvoted.is_some(), disputed.is_some());
            facts.withholds_vouches = self.voice == Voice::Silent;
            facts.confirmed.clone_from(&own.confirmed);
        });
        own.tell(world);
        let tie = disputed.or(verdicts.tied_output(own.agreed).filter(|_| outvoted.is_none()));
        match (std::mem::replace(&mut own.is_tied, tie.is_some()), tie) {
            (false, Some(boundary)) => {
                tracing::error!(%boundary, "no hash is agreed");
                let detail = format!(
                    "the replicas differ at boundary {boundary} and no hash prevails, so clients \
                     get none of it; start those that are down, then restart the others in turn"
                );
                self.board.alarm("no_agreement", Some(detail));
            }
            (true, None) => {
                tracing::info!("a hash is agreed again");
                self.board.alarm("no_agreement", None);
            }
            _ => {}
        }
        outvoted.map_or(Ok(()), |(what, boundary)| self.diverge(what, boundary, world))
    }

    fn diverge(&self, what: &str, boundary: Boundary, world: &mut dyn World) -> Result<()> {
        tracing::error!(what, %boundary, "this replica was outvoted");
        let cause = format!("its {what} at boundary {boundary} is not what the others agree on");
        self.board.alarm("diverged", Some(format!("{cause}; a restart rebuilds it")));
        world.send(ToExecutor::Diverged);
        Ok(self.disk.replace(DIVERGED_FILE, format!("{cause}\n").as_bytes())?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_state_that_came_right_again_is_not_agreed_while_an_earlier_one_is_in_dispute() {
        let all_agreed = Vec::from_iter((1..=3).map(|at| (Boundary(at), Verdict::Agreed)));
        let mut verdicts = Verdicts { states: all_agreed.clone(), outputs: all_agreed };
        let agreed =
            |it: &Verdicts| it.agreed(Boundary(0), last_block(Boundary(3)), &<_>::default());
        assert_eq!(agreed(&verdicts), Some(Boundary(3)));
        verdicts.states[1].1 = Verdict::Disputed;
        assert_eq!(agreed(&verdicts), Some(Boundary(1)));
    }

    #[test]
    fn a_tie_over_old_output_ends_once_peers_have_agreed_on_that_boundary() {
        let [first, second] = [1, 2].map(Boundary);
        let verdicts = Verdicts {
            states: vec![(first, Verdict::Agreed), (second, Verdict::Agreed)],
            outputs: vec![(first, Verdict::Disputed), (second, Verdict::Agreed)],
        };
        let mut notes = Notes::default();
        assert_eq!(verdicts.agreed(Boundary(0), last_block(second), &notes), None);
        notes.0.insert(NodeId(2), (Duration::ZERO, Note { agreed: first, ..Note::default() }));
        assert_eq!(verdicts.agreed(Boundary(0), last_block(second), &notes), Some(second));
    }
}
