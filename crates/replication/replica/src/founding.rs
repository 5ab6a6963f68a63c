//! Keeps a replica that was left with `--create` from founding a venue that exists.
//!
//! A roll call hears only the replicas of the cluster file. If that is the first one, and all of
//! them have since been replaced and emptied, they find nobody who knows better. Nor do replicas whose
//! volumes are not mounted. So each also asks its stores, and a mark that it keeps off those volumes.

use crate::{Config, Error, Result, board::Board, peer::Note};
use kestrel_consensus::Start;
use kestrel_disk::Disk;
use kestrel_log::Recovered;
use kestrel_types::{HistoryId, NodeId};
use std::{sync::Arc, time::Duration};

const IGNORED: &str = "create_ignored";
/// Lets the others see the same before it stops, and a member that the file lacks be heard.
const LINGER: Duration = Duration::from_secs(3);

/// A file which says that a replica has run in its cluster.
#[derive(Clone)]
pub struct FoundingMark {
    /// The folder of the replica's key, without which it cannot start at all.
    pub disk: Arc<dyn Disk>,
    /// It tells the cluster and the replica.
    pub name: String,
}

impl FoundingMark {
    fn exists(&self) -> bool {
        matches!(self.disk.read(&self.name), Ok(Some(_)))
    }

    fn leave(&self) {
        let text = b"This cluster has been founded, so --create founds no second venue.\n";
        if !self.exists()
            && let Err(error) = self.disk.replace(&self.name, text)
        {
            tracing::warn!(%error, "cannot note beside its key that the cluster has been founded");
        }
    }
}

/// The settings for consensus, with what the records and the history say.
pub(crate) fn consensus_config(
    config: &Config,
    log: &Recovered,
    board: &Board,
) -> kestrel_consensus::Config {
    let mut consensus = config.consensus.clone();
    let Some(settings) = &config.records else { return consensus };
    consensus.history = settings.lineage.history();
    if consensus.start != Start::Create || log.state.term > 0 || config.is_new_venue {
        return consensus;
    }
    let is_restored = consensus.history != HistoryId::ORIGINAL;
    let is_marked = config.founding_mark.as_ref().is_some_and(FoundingMark::exists);
    let has_run = is_restored || is_marked || consensus.known_closed.is_some();
    let why = match if has_run { Ok(true) } else { settings.store.has_records() } {
        Ok(false) => return consensus,
        Ok(true) => {
            tracing::warn!("ignoring --create, as the venue has run before");
            "this venue has run before. Mount its volumes, or if no member is left, restore a \
             backup. For a new venue, run `kestrel init` in a new folder"
                .to_owned()
        }
        Err(error) => {
            tracing::warn!("ignoring --create, as its records cannot be read");
            format!("its records may show that this venue has run before: {error:#}")
        }
    };
    consensus.start = Start::Veto;
    board.alarm(IGNORED, Some(why));
    consensus
}

/// Watches the founding.
#[derive(Default)]
pub(crate) struct Vigil {
    /// Since when every replica of the cluster file has been known to be empty.
    blank_since: Option<Duration>,
    has_marked: bool,
}

impl Vigil {
    /// Fails once a replica that may not found has nobody to wait for.
    pub fn keep(&mut self, config: &Config, board: &Board, now: Duration) -> Result<()> {
        // A founding that broke off before its first block may be tried again.
        if !self.has_marked && board.ordering.get().committed.0 > 0 {
            config.founding_mark.iter().for_each(FoundingMark::leave);
            self.has_marked = true;
        }
        if board.ordering.get().pulse.term > 0 {
            board.alarm(IGNORED, None);
            return Ok(());
        }
        let ignored = board.alarms().into_iter().find(|alarm| alarm.name == IGNORED);
        let Some(ignored) = ignored.filter(|_| config.refuses_to_wait_in_vain) else {
            return Ok(());
        };
        let (notes, consensus) = (board.notes.get(), &config.consensus);
        let is_empty = |note: &Note| note.executed.0 + note.checkpoint.0 == 0;
        let is_blank = |id: &NodeId| *id == config.id() || notes.of(*id, now).is_some_and(is_empty);
        let are_all_blank = consensus.peers.iter().chain(&consensus.successors).all(is_blank);
        // One that falls silent may have stopped for this same reason.
        self.blank_since = self.blank_since.or(are_all_blank.then_some(now));
        self.blank_since.take_if(|_| !notes.sound(now).all(|(_, note)| is_empty(note)));
        if self.blank_since.is_some_and(|since| now >= since + LINGER) {
            Err(Error::NothingToJoin(ignored.detail))
        } else {
            Ok(())
        }
    }
}
