//! The continuous backup: the committed log, the records, and every few minutes a *base* to replay
//! the log from. A base is a checkpoint with the archive's last blocks.
//!
//! Every replica that is given the place watches it, and one of them ships. Nothing rests on there
//! being only one, since committed entries are the same everywhere and each base has its own files.
//!
//! A store may hang. So no other stage touches it or waits for these two, and the unshipped log
//! is [kept](holding) only within a budget. Past that, the backup has a [gap](gaps) until its next base.

mod base_shipper;
mod fence;
mod fetch;
mod gaps;
mod holding;
mod log_shipper;
mod moment;
mod place;
mod retention;
mod scrub;
mod sighting;
#[cfg(test)]
mod tests;
mod watch;

pub(crate) use base_shipper::{BaseShipper, ToBaseShipper};
pub use fence::Fence;
pub use fetch::{Ambiguous, Fetched, Uncovered, Wanted};
pub(crate) use gaps::Mending;
pub(crate) use holding::Holding;
pub(crate) use log_shipper::{LogShipper, ToLogShipper};
pub use place::BackupPlace;
pub use sighting::Sighting;

use crate::board::Board;
use kestrel_records::Store;
use kestrel_types::{BlockNumber, Millis, NodeId, node_wire::Alarm};
use std::time::Duration;

/// What the lag is meant to stay within. The alarm comes at twice that.
const LAG_AIM: Duration = Duration::from_secs(5);
/// How long a replica that starts has to read the head, before it goes by what it remembers.
const FIRST_LOOK: Duration = Duration::from_secs(2);
const SILENT: &str = "its store is slow or does not answer";

/// Where a replica ships its continuous backup, and for how long that is kept.
#[derive(Clone)]
pub struct BackupConfig {
    /// Gets the log and the bases.
    pub place: BackupPlace,
    /// Gets the records.
    pub records: Store,
    /// The cluster's id.
    pub cluster: String,
    /// The replicas' addresses, which tell the venue from one that was restored elsewhere.
    pub hosts: Vec<String>,
    /// From one base to the next.
    pub base_boundaries: u64,
    /// How far back a restore must be able to go.
    pub keep: Millis,
}

/// The log shipper's facts.
#[derive(Clone, Default)]
pub(crate) struct Shipping {
    /// The backup has all that the replica had committed by then. Unset if there is no backup.
    fresh_at: Option<Duration>,
    /// Until the backup has all that this run began with: its lag by the run before, and as of when.
    remembered: Option<(Duration, Duration)>,
    /// The last entry that it is known to have. Unset if there is no backup.
    shipped: Option<u64>,
    failure: Option<String>,
    /// Who ships, and the index after which the shipped log has no gap.
    head: Option<(NodeId, u64)>,
}

/// The base shipper's.
#[derive(Clone, Default)]
pub(crate) struct Basing {
    alarm_at: Option<Duration>,
    hindrance: String,
    /// Since when this history has been seen to have no base, without which its log is of no use.
    baseless_since: Option<Duration>,
    /// Meanwhile, the block from which a checkpoint will do.
    pub awaited_block: Option<BlockNumber>,
}

/// The shippers may be stuck in a call, so whoever reports works this out.
pub(crate) fn lag(board: &Board, now: Duration) -> Option<Duration> {
    let baseless = board.basing.get().baseless_since.map(|at| now.saturating_sub(at));
    log_lag(board, now).max(baseless)
}

fn log_lag(board: &Board, now: Duration) -> Option<Duration> {
    let shipping = board.shipping.get();
    let seen = now.saturating_sub(shipping.fresh_at?);
    let remembered = shipping.remembered.filter(|_| seen >= FIRST_LOOK);
    Some(remembered.map_or(seen, |(lag, at)| seen.max(lag + now.saturating_sub(at))))
}

/// The last entry of this replica's log that the backup has no use for.
fn needless(board: &Board) -> u64 {
    let shipping = board.shipping.get();
    let Some(shipped) = shipping.shipped else { return u64::MAX };
    let since = shipping.head.map(|(_, since)| since);
    let needless = board.mending.get().needless.filter(|it| Some(it.1) == since);
    needless.map_or(0, |(index, _)| index.min(shipped))
}

pub(crate) fn shipper(board: &Board) -> Option<NodeId> {
    board.shipping.get().head.map(|(shipper, _)| shipper)
}

pub(crate) fn alarms(board: &Board, now: Duration) -> Vec<Alarm> {
    let (shipping, basing) = (board.shipping.get(), board.basing.get());
    let behind = log_lag(board, now).filter(|lag| *lag > 2 * LAG_AIM).map(|lag| {
        let why = shipping.failure.as_deref().unwrap_or(SILENT);
        ("backup_behind", format!("the continuous backup is {} s behind: {why}", lag.as_secs()))
    });
    let incomplete = basing.alarm_at.filter(|at| now > *at).map(|_| {
        let why = if basing.hindrance.is_empty() { SILENT } else { &basing.hindrance };
        ("backup_incomplete", format!("the continuous backup lacks a checkpoint or records: {why}"))
    });
    let missing = &board.mending.get().missing;
    let gap = missing.first().zip(missing.last()).map(|(first, last)| {
        let (count, first, last) = (missing.len(), first.start, last.end - 1);
        let detail = format!(
            "the continuous backup's log has {count} gap(s) from entry {first} to {last}. Unless a \
             replica still has those entries, the moments from each to the next checkpoint cannot be \
             restored"
        );
        ("backup_gap", detail)
    });
    let alarm = |(name, detail): (&str, _)| Alarm { name: name.into(), detail };
    Vec::from_iter(behind.or(incomplete).into_iter().chain(gap).map(alarm))
}

/// How many members step in before this one. The leader has the most to do, so it comes last, but
/// for the one that ships now.
fn rank(board: &Board, id: NodeId) -> u32 {
    let ordering = board.ordering.get();
    let shipper = shipper(board);
    let order = |id| (shipper == Some(id), ordering.leader == Some(id), id);
    ordering.membership.members().filter(|other| order(*other) < order(id)).count() as u32
}
