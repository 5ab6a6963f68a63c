//! Keeps a replica that was left with `--create` from founding a venue that exists.
//!
//! A roll call hears only the replicas of the cluster file. If that is the first one, and all of
//! them have since been replaced and emptied, they find nobody who knows better.

use crate::{Config, board::Board};
use kestrel_consensus::Start;
use kestrel_log::Recovered;
use kestrel_types::HistoryId;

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
        && (consensus.history != HistoryId::ORIGINAL || settings.store.has_records())
    {
        tracing::warn!("ignoring --create, as the venue has run before");
        consensus.start = Start::Resume;
        let detail = "this venue has records or was restored, so it founds none and waits for a \
                      member; a new venue needs a new cluster file, from `kestrel init`";
        board.alarm("create_ignored", Some(detail.into()));
    }
    consensus
}
