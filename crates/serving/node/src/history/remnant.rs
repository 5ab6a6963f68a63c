//! Keeps the replicas that a restore has left behind from going on as a venue of their own.
//!
//! An old replica at an address that the restored venue has too may be a late one of a restore in place. It is about to
//! hear that from a peer, and must then note what it has paid. Or a standby has its host's name in another network, and
//! it never will. So it runs on, but stops rather than link with a majority of its own history's voters, which a restore
//! in place never leaves.

use anyhow::{Result, anyhow};
use kestrel_net::Linker;
use kestrel_types::NodeId;
use parking_lot::Mutex;
use std::collections::BTreeSet;

pub(crate) struct Remnant {
    linker: Linker,
    known: Mutex<Known>,
}

struct Known {
    /// Why its history must not go on, if a store says so.
    word: Option<String>,
    /// Itself, and the replicas of its history that it has met.
    met: BTreeSet<NodeId>,
}

impl Remnant {
    pub fn new(own: NodeId, linker: Linker) -> Self {
        Self { linker, known: Known { word: None, met: [own].into() }.into() }
    }

    /// Takes what a store now says. An error stops the replica.
    pub fn hear(&self, word: Option<String>) -> Result<()> {
        self.change(|known| known.word = word)
    }

    /// The same before it links with a replica of its own history.
    pub fn meet(&self, peer: NodeId) -> Result<()> {
        self.change(|known| _ = known.met.insert(peer))
    }

    fn change(&self, change: impl FnOnce(&mut Known)) -> Result<()> {
        let voters = self.linker.credentials().likely_voters();
        let mut known = self.known.lock();
        change(&mut known);
        let is_majority = 2 * known.met.intersection(&voters).count() > voters.len();
        known.word.as_ref().filter(|_| is_majority).map_or(Ok(()), |word| Err(anyhow!("{word}")))
    }
}
