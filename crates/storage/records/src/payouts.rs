//! The withdrawals and other movements that a replica knows of from abandoned histories, and which of them its own lacks.
//!
//! They are noted in its store, which outlives data folders and histories. A note says where each was seen, so
//! it holds for any later restore. Notes are named after their content, so replicas may share a store.

use crate::flows::Flows;
use crate::store::{Store, unless_lost};
use crate::{PART_BLOCKS, Records};
use anyhow::{Result, ensure};
use kestrel_archive::Blocks;
use kestrel_types::*;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// With the format's version.
const PAID_PREFIX: &str = "_paid-1-";
const MOVED_PREFIX: &str = "_movements-1-";
const UNSURE_PAID_PREFIX: &str = "_unsure-paid-1-";
const UNSURE_MOVED_PREFIX: &str = "_unsure-movements-1-";
const UNSURE_DEPOSITS_PREFIX: &str = "_unsure-deposits-1-";
const DEPOSITS_PREFIX: &str = "_deposits-1-";
const RIGHTS_PREFIX: &str = "_rights-1-";
const KEYS_PREFIX: &str = "_revoked-1-";
const GAINS_PREFIX: &str = "_gains-1-";
const SETTINGS_PREFIX: &str = "_settings-1-";
const STATES_PREFIX: &str = "_states-1-";
const READ_PREFIX: &str = "_read-1-";
/// The entries that a restore runs again span far fewer blocks.
const RERUN_BLOCKS_MAX: u64 = PART_BLOCKS;

/// A withdrawal, as one block tells of it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Payout {
    /// Whether a restore took it again there, so that its request ran elsewhere.
    pub is_retaken: bool,
    /// The block.
    pub at: Moment,
    /// The withdrawal.
    pub paid: PaidOut,
}

impl Payout {
    fn name(&self) -> (AccountId, Reference) {
        (self.paid.account, self.paid.reference.clone())
    }

    /// The blocks of a history in which its request may have run too. A restore runs its log's last entries
    /// again, and then shuts out every request from before it.
    fn other_places(&self, lineage: &Lineage) -> Option<Range<BlockId>> {
        let fork = lineage.0.iter().find(|it| it.history > self.at.0)?.after.number.0;
        let near = self.at.1.number.0.saturating_sub(RERUN_BLOCKS_MAX).min(fork);
        let block = |number: u64| BlockId { number: BlockNumber(number.max(1)), lane: Lane::Fast };
        Some(block(if self.is_retaken { 1 } else { near })..block(fork + RERUN_BLOCKS_MAX))
    }
}

/// Withdrawals, each once for every block that tells of it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Payouts(pub BTreeSet<Payout>);

/// What a store notes of the money that has moved, and of the rights that only a folder told of.
#[derive(Default)]
pub struct Notes {
    /// What has left the venue.
    pub payouts: Payouts,
    /// As in [`Findings`].
    pub movements: BTreeSet<PastMovement>,
    /// The withdrawals of folders' last entries, which may not have been committed.
    pub unsure_payouts: BTreeSet<Payout>,
    /// Their other movements.
    pub unsure_movements: BTreeSet<PastMovement>,
    /// Their deposits that a restore has listed, which only a further restore lists again.
    pub unsure_deposits: BTreeSet<PastDeposit>,
    /// The deposits that were not reversed.
    pub deposits: BTreeSet<PastDeposit>,
    /// As in [`Amends`].
    pub rights: BTreeSet<(Right, Moment, bool)>,
    /// As in [`Amends`].
    pub barred: BTreeSet<(AccountId, PublicKey)>,
    /// As in [`Findings`].
    pub gains: BTreeSet<(Moment, Gain)>,
    /// As in [`Findings`].
    pub settings: Vec<(Moment, Admin)>,
    /// The last state of each old folder: its history, its block, and its rights and settings, encoded.
    pub states: Vec<(Lineage, BlockId, Vec<u8>)>,
    /// The blocks whose money is all noted.
    pub read: BTreeSet<PastBlocks>,
}

fn note_name(prefix: &str, bytes: &[u8]) -> String {
    format!("{prefix}{:032x}", xxhash_rust::xxh3::xxh3_128(bytes))
}

fn keep_note<T: Serialize>(
    store: &Store,
    prefix: &str,
    all: impl IntoIterator<Item = T>,
) -> Result<()> {
    let all = Vec::from_iter(all);
    let bytes = codec::encode(&all);
    if all.is_empty() {
        return Ok(());
    }
    store.check_takes_notes()?;
    store.upload(&note_name(prefix, &bytes), bytes.into())
}

/// Gives the names of the notes that are damaged.
fn read_notes<T: DeserializeOwned>(
    store: &Store,
    prefix: &str,
    all: &mut (impl Extend<T> + IntoIterator<Item = T>),
) -> Result<Vec<String>> {
    let (mut names, mut damaged) = (Vec::new(), Vec::new());
    store.list(|name| names.extend(name.starts_with(prefix).then(|| name.to_owned())))?;
    for name in names {
        match unless_lost(store.download(&name))?.filter(|it| note_name(prefix, it) == name) {
            Some(bytes) => all.extend(codec::decode::<Vec<T>>(&bytes)?),
            None => damaged.push(name),
        }
    }
    Ok(damaged)
}

fn is_abandoned((history, block): Moment, by: &Lineage) -> bool {
    history < by.history() && !by.keeps(history, block)
}

/// Whether a state has all that a history kept of it, and went on until a restore abandoned it.
fn has_left_behind(own: &Lineage, theirs: &Lineage, end: BlockId) -> bool {
    let mut forks = own.ancestors().zip(&own.0);
    forks.find(|it| !theirs.0.contains(it.1)).is_some_and(|(parent, fork)| {
        theirs.keeps(parent, fork.after)
            && (parent, fork.after) < (theirs.history(), end)
            && theirs.history() < fork.history
    })
}

impl Notes {
    /// Notes them in a store, for good.
    pub fn keep(&self, store: &Store) -> Result<()> {
        keep_note(store, PAID_PREFIX, &self.payouts.0)?;
        keep_note(store, UNSURE_PAID_PREFIX, &self.unsure_payouts)?;
        keep_note(store, UNSURE_MOVED_PREFIX, &self.unsure_movements)?;
        keep_note(store, UNSURE_DEPOSITS_PREFIX, &self.unsure_deposits)?;
        keep_note(store, DEPOSITS_PREFIX, &self.deposits)?;
        keep_note(store, RIGHTS_PREFIX, &self.rights)?;
        keep_note(store, KEYS_PREFIX, &self.barred)?;
        keep_note(store, MOVED_PREFIX, &self.movements)?;
        keep_note(store, GAINS_PREFIX, &self.gains)?;
        keep_note(store, SETTINGS_PREFIX, &self.settings)?;
        keep_note(store, STATES_PREFIX, &self.states)?;
        // Last, since it vouches for the others.
        keep_note(store, READ_PREFIX, &self.read)
    }

    /// Adds all that a store has noted, and gives the names of the notes that are damaged.
    pub fn read(&mut self, store: &Store) -> Result<Vec<String>> {
        let damaged = [
            read_notes(store, PAID_PREFIX, &mut self.payouts.0)?,
            read_notes(store, MOVED_PREFIX, &mut self.movements)?,
            read_notes(store, UNSURE_PAID_PREFIX, &mut self.unsure_payouts)?,
            read_notes(store, UNSURE_MOVED_PREFIX, &mut self.unsure_movements)?,
            read_notes(store, UNSURE_DEPOSITS_PREFIX, &mut self.unsure_deposits)?,
            read_notes(store, DEPOSITS_PREFIX, &mut self.deposits)?,
            read_notes(store, RIGHTS_PREFIX, &mut self.rights)?,
            read_notes(store, KEYS_PREFIX, &mut self.barred)?,
            read_notes(store, GAINS_PREFIX, &mut self.gains)?,
            read_notes(store, SETTINGS_PREFIX, &mut self.settings)?,
            read_notes(store, STATES_PREFIX, &mut self.states)?,
            read_notes(store, READ_PREFIX, &mut self.read)?,
        ];
        Ok(damaged.concat())
    }

    /// Adds what another source tells.
    pub fn merge(&mut self, other: Self) {
        self.payouts.0.extend(other.payouts.0);
        self.movements.extend(other.movements);
        self.unsure_payouts.extend(other.unsure_payouts);
        self.unsure_movements.extend(other.unsure_movements);
        self.unsure_deposits.extend(other.unsure_deposits);
        self.deposits.extend(other.deposits);
        self.rights.extend(other.rights);
        self.barred.extend(other.barred);
        self.gains.extend(other.gains);
        self.settings.extend(other.settings);
        self.states.extend(other.states);
        self.read.extend(other.read);
    }

    /// Puts the unsure money with the rest, and names what no sure source has told of.
    pub fn mix_in_unsure(&mut self) -> BTreeSet<(Moment, AccountId, Reference)> {
        let is_open = |at| !self.read.iter().any(|it| it.has(at));
        self.unsure_payouts.retain(|it| is_open(it.at));
        self.unsure_movements.retain(|it| is_open(it.0.0));
        let mut names = BTreeSet::new();
        for it in std::mem::take(&mut self.unsure_payouts) {
            let name = (it.at, it.paid.account, it.paid.reference.clone());
            names.extend(self.payouts.0.insert(it).then_some(name));
        }
        for it in std::mem::take(&mut self.unsure_movements) {
            let name = (it.0.0, it.1, it.2.reference.clone());
            names.extend(self.movements.insert(it).then_some(name));
        }
        names
    }

    /// Those of the blocks that a history has abandoned.
    pub fn abandoned_by(mut self, lineage: &Lineage) -> Self {
        self.payouts.0.retain(|it| is_abandoned(it.at, lineage));
        self.deposits.retain(|it| is_abandoned(it.0, lineage));
        self.rights.retain(|(_, at, _)| is_abandoned(*at, lineage));
        self.gains.retain(|it| is_abandoned(it.0, lineage));
        self.settings.retain(|it| is_abandoned(it.0, lineage));
        self.states.retain(|(theirs, end, _)| has_left_behind(lineage, theirs, *end));
        self.movements.retain(|((at, _), ..)| is_abandoned(*at, lineage));
        self
    }
}

impl Payouts {
    /// Leaves out what a restore before rules 5 took of a larger withdrawal, which is no other payment.
    pub fn without_parts(mut self) -> Self {
        let mut largest = BTreeMap::new();
        let retaken = self.0.iter().filter(|it| it.is_retaken);
        retaken.for_each(|it| _ = largest.insert(it.name(), Atoms::ZERO));
        for it in &self.0 {
            largest.entry(it.name()).and_modify(|most| *most = it.paid.amount.max(*most));
        }
        self.0.retain(|it| !it.is_retaken || largest[&it.name()] == it.paid.amount);
        self
    }

    /// First the ones with a reference, of which a state knows whether it has them, and then the ones without,
    /// for [`Self::without_those_run`].
    pub fn named_and_unnamed(self) -> [Self; 2] {
        let (mut named, mut unnamed) = (BTreeSet::new(), BTreeMap::new());
        for it in self.0 {
            // The first in their order says best where the request ran.
            match it.paid.reference.request() {
                Some(request) => _ = unnamed.entry((it.paid.account, request)).or_insert(it),
                None => _ = named.insert(it),
            }
        }
        [Self(named), Self(unnamed.into_values().collect())]
    }

    /// Leaves out those whose requests a history has run itself, which only its records remember. Fails until
    /// the store has those.
    pub fn without_those_run(&self, store: &Store, lineage: &Lineage) -> Result<Self> {
        let places = Blocks::from_iter(self.0.iter().filter_map(|it| it.other_places(lineage)));
        let (records, mut flows) = (Records::new(store.clone(), lineage.clone()), Flows::default());
        records.list()?;
        let covered = records.covered();
        for blocks in places.iter() {
            let (first, end) = (blocks.start.number, blocks.end.number);
            ensure!(covered.gaps(blocks).count() == 0, "blocks {first} to {end} are not all there");
        }
        for blocks in places.iter() {
            records
                .each_row_in(blocks.clone(), |cells| flows.note_row(lineage.history(), cells))?;
        }
        let run = BTreeSet::from_iter(flows.withdrawals().0.iter().map(Payout::name));
        Ok(Self(self.0.iter().filter(|it| !run.contains(&it.name())).cloned().collect()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_store_takes_no_note_from_replicas_at_other_addresses() {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::new(&folder.path().to_str().unwrap().parse().unwrap(), "venue").unwrap();
        store.replace(crate::hosts::HOSTS, "east".into()).unwrap();
        let deposits = [(Moment::default(), AccountId(1), Atoms(1), None)].into();
        let notes = Notes { deposits, ..Notes::default() };
        for (host, is_kept) in [("west", false), ("east", true)] {
            store.hosts.set(vec![host.into()]);
            assert_eq!(notes.keep(&store).is_ok(), is_kept);
        }
    }
}
