//! Tells whose a store is by the addresses of its replicas.
//!
//! A history that was begun on other hosts may be a drill, beside a venue that still uses the store. No venue
//! uses a copy of its store, or the one that goes with another replica's data folder.

use crate::store::{Store, unless_lost};
use crate::tidy::{MARKER, of_version_3, shown};
use anyhow::{Result, ensure};
use kestrel_types::{HistoryId, Lineage};
use parking_lot::Mutex;
use std::sync::Arc;

/// Has the addresses of the replicas whose history a store shows, one a line.
pub const HOSTS: &str = "_hosts";
/// Begins a further line there, with the time at which their folder was made.
const BORN: &str = "born ";

/// Replicas' addresses, which change while a venue runs. Its clones change with it.
#[derive(Clone, Default)]
pub struct Hosts(Arc<Mutex<Vec<String>>>);

impl Hosts {
    /// Replaces them.
    pub fn set(&self, hosts: Vec<String>) {
        *self.0.lock() = hosts;
    }

    pub(crate) fn get(&self) -> Vec<String> {
        self.0.lock().clone()
    }
}

/// Whether two lists of addresses share most of the shorter one. A drill may keep fewer of the venue's, and
/// both can still run.
pub fn are_same_hosts(one: &[String], other: &[String]) -> bool {
    2 * one.iter().filter(|it| other.contains(it)).count() > one.len().min(other.len())
}

/// That file.
struct Noted(String);

impl Noted {
    fn read(store: &Store) -> Result<Self> {
        let file = unless_lost(store.read_own(HOSTS))?.unwrap_or_default();
        Ok(Self(String::from_utf8_lossy(&file).into()))
    }

    fn has_most(&self, hosts: &[String]) -> bool {
        let noted = self.0.lines().filter(|it| !it.starts_with(BORN));
        are_same_hosts(&Vec::from_iter(noted.map(String::from)), hosts)
    }

    fn is_of_others(&self, store: &Store, own: &[String]) -> bool {
        let born = self.0.lines().find_map(|it| it.strip_prefix(BORN)?.parse::<u128>().ok());
        let is_copy = born.zip(store.birth()).is_some_and(|(born, birth)| born != birth);
        if is_copy || store.goes_with_data || self.0.is_empty() {
            return false;
        }
        // Only its own replica notes anything in a folder. The others may have moved while that was down.
        let has_own_replica = self.0.lines().any(|it| Some(it) == store.host.as_deref());
        let is_own_folder = store.is_folder() && has_own_replica;
        !is_own_folder && !self.has_most(own)
    }
}

#[derive(Debug, thiserror::Error)]
#[error(
    "replicas at other addresses keep another history there. Give a drill a copy of it. In a bucket's \
     copy, or once those replicas have stopped for good, delete the file `{HOSTS}`"
)]
struct OfOthers;

/// Notes that the replicas at these addresses use a store, unless others keep another history there.
pub(crate) fn claim(store: &Store, own: &Hosts, lineage: &Lineage) -> Result<()> {
    let own = &own.get()[..];
    let noted = Noted::read(store)?;
    if !noted.has_most(own) && !store.is_folder() && shown(store)?.is_none() {
        ensure!(
            of_version_3(store)?.is_none_or(|it| it == *lineage),
            "replicas of release 0.3.0 keep another history there, and did not note their \
             addresses. Give a drill a copy of it. In a copy, or once those replicas have stopped \
             for good, delete the files `history-*/lineage.json`"
        );
    }
    // A marker that is damaged may have named any history.
    let is_blank = || store.has(MARKER).map(|has| !has);
    ensure!(
        !noted.is_of_others(store, own)
            || shown(store)?.map_or_else(is_blank, |it| Ok(it == *lineage))?,
        OfOthers
    );
    let birth = store.birth().filter(|_| !own.is_empty());
    let lines = own.iter().cloned().chain(birth.map(|it| format!("{BORN}{it}")));
    let file = Vec::from_iter(lines).join("\n");
    if noted.0 != file {
        store.replace(HOSTS, file.into())?;
    }
    store.claimed_for.set(own.into());
    Ok(())
}

/// Claims a store again if the addresses have changed, so that a later restore finds those of its time.
pub(crate) fn follow(store: &Store, own: &Hosts, lineage: &Lineage) -> Result<()> {
    if store.claimed_for.get() == own.get() { Ok(()) } else { claim(store, own, lineage) }
}

impl Store {
    /// Fails if replicas use it that lack most of its [`Self::hosts`]. It writes nothing.
    pub fn check_is_not_others(&self) -> Result<()> {
        ensure!(!Noted::read(self)?.is_of_others(self, &self.hosts.get()), OfOthers);
        Ok(())
    }

    /// A replica notes what it knows before its recorder has claimed the store.
    pub(crate) fn check_takes_notes(&self) -> Result<()> {
        self.check_is_alone()?;
        if self.hosts.get().is_empty() { Ok(()) } else { self.check_is_not_others() }
    }

    /// A history that was restored from this one without the replica at an address, and that has taken
    /// over the store or its cheaper one.
    pub fn successor_of(&self, own: HistoryId, address: &str) -> Result<Option<HistoryId>> {
        for store in self.and_cold().filter(|it| !it.goes_with_data) {
            if let Some(later) = shown(store)?.filter(|it| it.ancestors().any(|it| it == own))
                && Noted::read(store)?.is_of_others(store, &[address.into()])
            {
                return Ok(Some(later.history()));
            }
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Three of the five replicas that it has noted are gone.
    fn outdated() -> Store {
        let disk = std::sync::Arc::new(kestrel_disk::SimDisk::new(0));
        let store = Store::on_disk(disk, "records");
        store.replace(HOSTS, "a\nb\nc\nd\ne".into()).unwrap();
        store.hosts.set(["d", "e", "x", "y", "z"].map(String::from).into());
        store
    }

    #[test]
    fn a_folder_stays_its_replicas_while_the_others_are_replaced() {
        let mut store = outdated();
        for (host, is_own) in [("d", true), ("x", false)] {
            store.host = Some(host.into());
            assert_eq!(store.check_is_not_others().is_ok(), is_own);
        }
    }
}
