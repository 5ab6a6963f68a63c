//! Reads what came after the block at which a history begins, from records and from abandoned folders.

use crate::folder;
use crate::{replica::load_threads, wiring::now};
use anyhow::{Context, Result, ensure};
use kestrel_disk::RealDisk;
use kestrel_net::{ClusterConfig, remark};
use kestrel_records::{Abandoned, Notes, Store, is_live, moved_to};
use kestrel_replica::Verified;
use kestrel_restore::Outline;
use kestrel_types::*;
use std::{collections::BTreeSet, path::Path, sync::Arc};

/// What these stores tell of all that came after a block, and whom the cluster file names as operators.
/// With it comes why any store could not be read.
pub(crate) fn from_records(
    stores: &[Store],
    (lineage, after): (Lineage, BlockId),
    cluster: &ClusterConfig,
) -> (Abandoned, Vec<String>) {
    let mut found = Abandoned::new(lineage, after, now().wall);
    let failures = read(&mut found, stores, cluster);
    (found, failures)
}

/// The same, on top of what has been found.
pub(crate) fn read(
    found: &mut Abandoned,
    stores: &[Store],
    cluster: &ClusterConfig,
) -> Vec<String> {
    let mut failures = Vec::new();
    for store in stores {
        let own = found.read(store);
        let cheaper = moved_to(store).and_then(|place| {
            let Some(place) = place else { return Ok(()) };
            let cheaper = Store::new(&place, &hex::encode(cluster.id))?;
            ensure!(
                is_live(&cheaper)?,
                "{place} is empty, as if it were not mounted; if it is no longer used, delete \
                 `_moved_to` in {}",
                store.location()
            );
            found.read(&cheaper)
        });
        if let Err(error) = own.and(cheaper) {
            let place = store.location();
            failures.push(format!("cannot read what {place} has of later blocks: {error:#}"));
        }
    }
    found.findings.amends.operators.extend(operators(cluster));
    failures
}

pub(crate) fn operators(cluster: &ClusterConfig) -> BTreeSet<PublicKey> {
    cluster.operators().into_iter().map(|it| PublicKey::Ed25519(it.0)).collect()
}

/// Replays a folder, and gives `each` all its blocks, as far as they can be read. With a piece come its history, and
/// the last block that the folder knows to be committed.
pub(crate) fn replay(
    path: &Path,
    cluster: &str,
    mut each: impl FnMut((HistoryId, BlockId), &Chunk),
) -> Result<Verified> {
    ensure!(folder::finished(path)?.0.cluster == cluster, "it is of another cluster");
    let disk = Arc::new(RealDisk::read_only(path));
    kestrel_replica::check_rules_unchanged(disk.clone())?;
    let sure = Outline::read(disk.clone())?.sure_block();
    let mut each = |history, chunk: &Chunk| each((history, sure), chunk);
    let read = kestrel_replica::verify_reading(disk, load_threads(), &mut each)?;
    for lack in &read.lacks {
        remark!("{} may not tell of all that its replica knew, since {lack}", path.display());
    }
    Ok(read)
}

/// All that folders tell of money and rights, in any history. Each restore picks what it has abandoned.
pub(crate) struct Testimony(Abandoned, Findings, Notes);

impl Testimony {
    pub fn new() -> Self {
        Self(
            Abandoned::new(Lineage::default(), BlockId::default(), now().wall),
            <_>::default(),
            <_>::default(),
        )
    }

    fn read(&mut self, source: (HistoryId, BlockId), chunk: &Chunk) {
        self.0.read_chunk(source, chunk, &mut self.1);
    }

    /// Its archive may not go back to the backup.
    fn note_state(&mut self, state: &Verified) {
        self.0.flows.note_lineage(&state.lineage);
        self.2.gains.extend(state.roster.proceedings_at(end_of(state)));
        self.2.states.push((state.lineage.clone(), end_of(state).1, codec::encode(&state.roster)));
    }

    pub fn into_notes(mut self) -> Notes {
        self.0.read_tails();
        let Findings { amends: Amends { rights, barred, .. }, gains, settings, .. } = self.1;
        self.2.merge(Notes { rights, barred, gains, settings, ..self.0.notes() });
        self.2
    }
}

fn end_of(state: &Verified) -> Moment {
    (state.lineage.history(), BlockId { number: state.committed_block.number, lane: Lane::Fast })
}

/// The deposits that a folder's archive and log tell of.
pub(crate) fn deposits_in(path: &Path, cluster: &str) -> Result<BTreeSet<PastDeposit>> {
    let mut all = Testimony::new();
    replay(path, cluster, |source, chunk| all.read(source, chunk))?;
    Ok(all.into_notes().deposits)
}

/// Notes an abandoned folder's movements and lost rights in the replica's store, where they outlast the folder.
pub(crate) fn keep_notes(path: &Path, cluster: &str, store: &Store) -> Result<()> {
    let mut all = Testimony::new();
    let read = replay(path, cluster, |source, chunk| all.read(source, chunk));
    if let Ok(state) = &read {
        all.note_state(state);
        // These count even if it does not come from the backup.
        state.roster.note_lost_rights(end_of(state), &mut all.1.amends);
    }
    (all.into_notes().keep(store).and(read.map(drop)))
        .with_context(|| format!("cannot note the withdrawals of {}", path.display()))
}

/// The same for a replica's own folder, if that has been given up. The replica stops either way.
pub(crate) fn keep_notes_if_abandoned(data: &Path, cluster: &str, store: &Store) {
    if !matches!(folder::identity(data), Ok((_, Some(folder::Kind::Abandoned { .. })))) {
        return;
    }
    crate::order_records::keep_last_orders(data, (cluster, &store.hosts), None);
    if let Err(error) = keep_notes(data, cluster, store) {
        tracing::error!(
            "{error:#}; keep the folder, and name it with --abandoned at a later start"
        );
    }
}

/// A folder that has been filled from a backup.
pub(crate) struct Restored<'a> {
    pub state: &'a Verified,
    pub log: &'a Outline,
    /// The last block that the new history keeps.
    pub after: BlockId,
    pub cluster: &'a str,
}

impl Restored<'_> {
    /// Whether a state has run all that this one has, as far as that is sure.
    fn leads_to(&self, later: &Verified) -> bool {
        let own = self.state;
        match later.lineage == own.lineage {
            true => (later.end.term, later.end.index) >= (own.end.term, own.end.index),
            false => later.lineage.keeps(own.lineage.history(), self.after),
        }
    }

    /// Adds what a folder tells, after the records have been read. If it comes from this one, gives its end, and
    /// its voters if that is where its replica stopped.
    /// `all` also gets the blocks which this restore does not abandon.
    pub fn read_folder(
        &self,
        path: &Path,
        found: &mut Abandoned,
        all: &mut Testimony,
    ) -> Result<Option<(Moment, Option<BTreeSet<NodeId>>)>> {
        let disk = Arc::new(RealDisk::read_only(path));
        let (mut told, mut last_read) = (Findings::default(), Moment::default());
        let later = replay(path, self.cluster, |source @ (history, sure), chunk| {
            found.read_chunk(source, chunk, &mut told);
            all.read(source, chunk);
            last_read = last_read.max((history, chunk.block.min(sure)));
        })?;
        later.money.clone().map_err(anyhow::Error::msg)?;

        found.flows.note_lineage(&later.lineage);
        let is_joined_up = found.told_to() >= later.end.cursor.block;
        let (own, history, findings) =
            (&self.state.roster, later.lineage.history(), &mut found.findings);
        all.note_state(&later);
        if is_joined_up {
            // Its first blocks have the money of all that its restores read.
            let read = |&(history, last)| PastBlocks { history, first: BlockId::default(), last };
            findings.read.extend(later.roster.read_to.iter().map(read));
        }
        findings.merge(own.learn_numbers_from(&later.roster, now().wall));
        let forks = later.lineage.0.iter().map(|it| it.history);
        forks
            .filter(|it| *it > self.state.lineage.history())
            .for_each(|it| findings.note_history(it));
        if later.lineage == self.state.lineage {
            findings.committed =
                findings.committed.max(self.log.committed_in(&Outline::read(disk)?));
        }
        let read_to =
            if is_joined_up || self.leads_to(&later) { last_read.1 } else { BlockId::default() };
        findings.amends.known_to = findings.amends.known_to.max((history, read_to));
        if !self.leads_to(&later) {
            // Its state may lack a right that it never had, so only its events count.
            let amends = Amends { rights: told.amends.rights, ..Amends::default() };
            let Findings { settings, gains, .. } = told;
            findings.merge(Findings { amends, settings, gains, ..Findings::default() });
            remark!(
                "the abandoned folder, at block {} of {history}, does not come from this backup, so it \
                 tells of rights and money only as far back as its archive goes",
                later.committed_block.number
            );
            return Ok(None);
        }
        // Its state has the keys and the code, but shows no step that left no trace there.
        told.gains.retain(|it| it.1.is_a_step());
        findings.gains.extend(told.gains);
        findings.merge(own.learn_rights_from((&later.roster, end_of(&later)), &findings.amends));
        let end = (history, later.extent().end);
        let is_whole = is_joined_up && !later.roster.has_unknown_past;
        findings.whole_to = findings.whole_to.max(is_whole.then_some(end));
        let is_witness =
            later.lacks.is_empty() && crate::currency::has_run(&folder::finished(path)?.1);
        Ok(Some((end, is_witness.then_some(later.end.membership.voters))))
    }
}
