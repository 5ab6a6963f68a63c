//! Keeps a replica that was left with `--create` from founding a venue that exists.
//!
//! A roll call hears only the replicas of the cluster file. If that is the first one, and all of
//! them have since been replaced and emptied, they find nobody who knows better.

use crate::{Config, Error, Result, board::Board};
use kestrel_consensus::Start;
use kestrel_log::Recovered;
use kestrel_types::HistoryId;
use std::time::Duration;

const IGNORED: &str = "create_ignored";
/// Lets the others see the same before it stops, and a member that the file lacks be heard.
const LINGER: Duration = Duration::from_secs(3);

/// The settings for consensus, with what the records and the history say.
pub(crate) fn consensus_config(
    config: &Config,
    log: &Recovered,
    board: &Board,
) -> kestrel_consensus::Config {
    let mut consensus = config.consensus.clone();
    let Some(settings) = &config.records else { return consensus };
    consensus.history = settings.lineage.history();
    if consensus.start == Start::Create
        && log.state.term == 0
        && (consensus.history != HistoryId::ORIGINAL
            || settings.store.has_records().unwrap_or(false))
    {
        tracing::warn!("ignoring --create, as the venue has run before");
        consensus.start = Start::Resume;
        let detail = "this venue has records or was restored, so it founds none and waits for a \
                      member; a new venue needs a new cluster file, from `kestrel init`";
        board.alarm(IGNORED, Some(detail.into()));
    }
    consensus
}

/// Since when every replica of the cluster file has been known to be empty.
#[derive(Default)]
pub(crate) struct Vigil(Option<Duration>);

impl Vigil {
    /// Fails once a replica that may not found has nobody to wait for.
    pub fn keep(&mut self, config: &Config, board: &Board, now: Duration) -> Result<()> {
        let is_ignored = || board.alarms().iter().any(|alarm| alarm.name == IGNORED);
        if !config.refuses_to_wait_in_vain || board.ordering.get().pulse.term > 0 || !is_ignored() {
            return Ok(());
        }
        let (notes, consensus) = (board.notes.get(), &config.consensus);
        let is_empty =
            |id| notes.of(id, now).is_some_and(|it| it.executed.0 + it.checkpoint.0 == 0);
        let mut listed = consensus.peers.iter().chain(&consensus.successors);
        self.0 = self.0.or(listed.all(|id| *id == config.id() || is_empty(*id)).then_some(now));
        if self.0.is_some_and(|since| now >= since + LINGER) {
            Err(Error::NothingToJoin)
        } else {
            Ok(())
        }
    }
}
