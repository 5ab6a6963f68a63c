//! Makes sure that a store is the one that was listed, and this replica's own.

use super::{Recorder, Source, proof::Proof};
use crate::store::{Store, unless_lost};
use crate::tidy::{check_may_show, shown, tidy};
use crate::{Cold, Records, due::gaps, hosts, part::Part, part::Span};
use anyhow::{Result, bail, ensure};
use kestrel_archive::Blocks;
use kestrel_types::{BlockId, NodeId};
use std::sync::atomic::Ordering::Relaxed;

/// Names the replica that a folder belongs to.
pub const OWNER: &str = "_owner";
/// What version 3 called it.
const OLD_OWNER: &str = "owner";
/// Marks a bucket or a cheaper store that replicas use.
const SHARED: &str = "_shared";
/// Names the cheaper store that a folder's files have moved to.
const MOVED_TO: &str = "_moved_to";

/// Whether any replica keeps its records in a store.
pub fn is_live(store: &Store) -> Result<bool> {
    Ok(store.has(OWNER)? || store.has(OLD_OWNER)? || store.has(SHARED)?)
}

/// The cheaper store to which a replica has moved files of this one, if any.
pub fn moved_to(store: &Store) -> Result<Option<crate::Location>> {
    let place = unless_lost(store.read_own(MOVED_TO))?;
    place
        .map(|place| str::from_utf8(&place)?.parse().map_err(|why| anyhow::anyhow!("{why}")))
        .transpose()
}

fn has_moved(store: &Store, cold: &Store) -> Result<bool> {
    let place = cold.location().to_string();
    Ok(unless_lost(store.read_own(MOVED_TO))?.is_some_and(|it| it == place))
}

/// Fails if a store has used its cheaper one, and that shows no sign of it.
pub fn check_cold_is_there(store: &Store) -> Result<()> {
    let Some(Cold { store: cold, .. }) = store.cold.as_deref() else { return Ok(()) };
    ensure!(
        !has_moved(store, cold)? || cold.has(SHARED)?,
        "the cheaper store is empty, as if it were not mounted; if its files are gone for good, \
         delete `{MOVED_TO}` in {}",
        store.location()
    );
    Ok(())
}

fn check_answers(cold: &Store) -> Result<()> {
    cold.in_haste(|it| it.has(SHARED).map(drop))
}

/// The same as [`check_cold_is_there`], and also if that does not answer.
pub fn check_cold_answers(store: &Store) -> Result<()> {
    store.cold.iter().try_for_each(|cold| check_answers(&cold.store))?;
    check_cold_is_there(store)
}

/// The file has the id twice, so that damage cannot name another replica. Version 3 had it once.
fn owner_in(file: &[u8]) -> Option<NodeId> {
    let mut ids = str::from_utf8(file).ok()?.split_whitespace().map(|id| id.parse().ok());
    let first = ids.next()??;
    ids.all(|id| id == Some(first)).then_some(first)
}

impl Source {
    /// Whether most voters run the replica's history, and it has blocks of that. An empty archive must not decide
    /// which of a store's files to make again.
    pub fn runs(&self) -> bool {
        let heard = self.voters.iter().filter(|voter| self.alive.contains(voter)).count();
        2 * heard >= self.voters.len() && !self.archive.held().is_empty()
    }
}

impl Recorder {
    /// Tidies and lists the store at first, and again if it is another than it was, as an empty mount point is.
    pub(super) fn check_store(&mut self, source: &Source) -> Result<()> {
        let Records { store, lineage, catalog, must_list, .. } = &*self.records;
        if catalog.read().is_none() {
            store.check_is_alone()?;
        }
        self.claim_folder(source).inspect_err(|_| *catalog.write() = None)?;
        if shown(store)?.as_ref() != Some(lineage)
            || must_list.swap(false, Relaxed)
            || self.is_foreign_gone()?
        {
            *catalog.write() = None;
        }
        if catalog.read().is_some() {
            return hosts::follow(store, &store.hosts, lineage);
        }
        // Only the archive has a restore's last blocks as they now are. An empty one is yet to be
        // filled, but only from the checkpoint on: damage may have made it forget what has aged out.
        let (start, held) = (source.archive.start(), source.archive.held());
        let end = held.last().map_or(start.max(source.resumed_at), |run| run.end);
        let can_make = |part: Part| {
            start <= part.first
                && (end <= part.first || held.gaps(&(part.first..end)).next().is_none())
        };
        let mut lacks_cold = false;
        hosts::claim(store, &store.hosts, lineage)?;
        store.remove_drafts()?;
        if !store.is_folder() {
            check_may_show(store, lineage, source.runs())?;
            store.create(SHARED, "replicas\n".into())?;
        }
        tidy(store, lineage, can_make)?;
        if let Some(cheaper @ Cold { store: cold, .. }) = store.cold.as_deref() {
            let is_own = |part: Part| {
                store
                    .has(
                        &Part { end: part.kept(lineage).map_or(part.end, |it| it.end), ..part }
                            .name(),
                    )
                    .unwrap_or(false)
            };
            let prepare = || {
                cold.check_is_alone()?;
                hosts::claim(cold, &store.hosts, lineage)?;
                check_may_show(cold, lineage, source.runs())?;
                tidy(cold, lineage, |part| can_make(part) || is_own(part))?;
                cold.create(SHARED, "replicas\n".into())?;
                cheaper.enrol(self.id)?;
                cold.make_durable()?;
                if !has_moved(store, cold)? {
                    store.replace(MOVED_TO, cold.location().to_string().into())?;
                }
                anyhow::Ok(())
            };
            lacks_cold = check_cold_answers(store).is_err();
            if !lacks_cold && let Err(error) = prepare() {
                // One that it has used before may only be full or read-only.
                lacks_cold = has_moved(store, cold)?
                    && shown(cold).is_ok_and(|it| it.as_ref() == Some(lineage));
                ensure!(lacks_cold, error.context(format!("cannot use {}", cold.location())));
            }
        }
        store.make_durable()?;
        let mut listed = match lacks_cold {
            true => self.records.own_listing()?,
            false => self.records.listing()?,
        };
        listed.lacks_cold = lacks_cold;
        // The oldest files move first.
        let first_own =
            listed.own.first().map_or(Span::of(source.resumed_at).start(), |it| it.start);
        self.unlisted = gaps(&Blocks::new(), if lacks_cold { first_own } else { BlockId::FIRST });
        self.proof = Proof::of(&mut listed, source, lineage);
        *catalog.write() = Some(listed);
        self.records.cold_failure.lock().take_if(|_| !lacks_cold);
        Ok(())
    }

    /// A step may have failed for want of the cheaper store. Recording then goes on as after a start without that.
    pub(super) fn do_without_cold(&mut self, error: anyhow::Error) -> Result<bool> {
        let Records { store, catalog, must_list, .. } = &*self.records;
        let counts_on_it = catalog.read().as_ref().is_some_and(|it| !it.lacks_cold);
        if !counts_on_it || store.cold.as_ref().is_none_or(|it| check_answers(&it.store).is_ok()) {
            return Err(error);
        }
        must_list.store(true, Relaxed);
        self.tell_at = std::time::Duration::ZERO;
        Ok(true)
    }

    /// Whether the operator has taken away the file of another run that the alarm names.
    fn is_foreign_gone(&self) -> Result<bool> {
        let Records { store, catalog, .. } = &*self.records;
        let foreign = catalog.read().as_ref().and_then(|it| it.foreign.clone());
        let Some(name) = foreign else { return Ok(false) };
        let is_cold = || store.cold.as_ref().is_some_and(|it| it.store.has(&name).unwrap_or(true));
        Ok(!store.has(&name)? && !is_cold())
    }

    /// Replicas that shared a folder would each count its one disk as their own copy. Two may
    /// claim it at the same moment, so each keeps looking.
    fn claim_folder(&self, source: &Source) -> Result<()> {
        let store = &self.records.store;
        if !store.is_folder() {
            return Ok(());
        }
        if store.has(OLD_OWNER)? {
            store.rename(OLD_OWNER, OWNER)?;
        }
        let file = unless_lost(store.read_own(OWNER))?;
        match file.and_then(|bytes| owner_in(&bytes)) {
            Some(owner) if owner == self.id => Ok(()),
            // A replica that knows no members cannot tell that the owner has been removed.
            Some(owner) if source.peers.is_empty() || source.peers.contains(&owner) => bail!(
                "it is replica {owner}'s folder, and each needs its own disk; if it is a copy, \
                 delete its file `{OWNER}`"
            ),
            _ => store.replace(OWNER, format!("{0} {0}\n", self.id).into()),
        }
    }
}
