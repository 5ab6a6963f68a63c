//! One replica's settings. None of them can change a result, so replicas may differ in them.

use kestrel_checkpoint::Tuning;
use kestrel_machine::{Stopwatch, Workers};
use kestrel_types::{BlockId, Lineage, NodeId};
use std::{sync::Arc, time::Duration};

/// A replica's settings.
#[derive(Clone)]
pub struct Config {
    /// Who it is, and how it takes part in ordering.
    pub consensus: kestrel_consensus::Config,
    /// Stages that run calls ahead. With none, every call runs while settling.
    pub planners: usize,
    /// The threads that share the work of executing. The executor should run as their lead.
    pub workers: Workers,
    /// Those that share the hashing of boundaries, when one cannot keep up. The keeper is their lead.
    pub hashers: Workers,
    /// Sleeps while orders need the cores. Background stages call it within their long steps.
    pub rest: Arc<dyn Fn() + Send + Sync>,
    /// Threads that decode a checkpoint while it loads. With 1, none is started.
    pub load_threads: usize,
    /// A checkpoint is due after this many boundaries.
    pub checkpoint_boundaries: u64,
    /// Or once their runs have this many bytes.
    pub checkpoint_bytes: u64,
    /// The shape of its files.
    pub checkpoint_tuning: Tuning,
    /// The most bytes a second that merging writes.
    pub merge_bytes_per_s: u64,
    /// It takes a peer's recorded changes once that peer is this many boundaries ahead.
    pub catch_up_boundaries: u64,
    /// The archive's retention. By default it is half the room on the volume, from 1 to 64 GiB.
    pub archive_bytes: Option<u64>,
    /// Its permanent records. Without any, the archive drops whatever is beyond its retention.
    pub records: Option<RecordsConfig>,
    /// Its continuous backup, which needs the records.
    pub backup: Option<crate::BackupConfig>,
    /// The most of a file of those that it gives a peer in one message. The threads that send a
    /// piece also send the log.
    pub records_piece_bytes: u64,
    /// The most that one of the archive's segments should have.
    pub archive_segment_bytes: u64,
    /// The shortest pause between checking two of them for rot.
    pub scrub_every: Duration,
    /// Space that is held back for a start on a full disk.
    pub ballast_bytes: u64,
    /// How many closed blocks a feed can go back, within a limit on their bytes. It must outlast a
    /// restart of all replicas, or every client has to resume from the archive.
    pub feed_blocks: usize,
    /// Names its binary, for the status.
    pub build: String,
    /// Whether it obeys injected faults.
    pub allow_faults: bool,
    /// Whether it stops if `--create` is ignored and every peer is empty too. It waits otherwise.
    pub refuses_to_wait_in_vain: bool,
    /// Whether its cluster's id has only just been drawn, so that no store can have records of it.
    pub is_new_venue: bool,
    /// Where it notes that its cluster has been founded.
    pub founding_mark: Option<crate::FoundingMark>,
    /// An injected fault that holds from the start: how far ahead it reads its wall clock.
    pub clock_error_ms: i64,
    /// The host's, by which it tells an outage from clocks that were set while it was down.
    pub boot: Option<crate::Boot>,
    /// Times the calls of slow blocks, for reports only. With one, reading the records starts
    /// threads, and gives up when it takes too long.
    pub stopwatch: Option<Stopwatch>,
    /// Whether it keeps market history, which needs the records. Every real replica does.
    pub keeps_candles: bool,
    /// Whether it keeps [`kestrel_records::Recent`] notes, which need the records. Every real replica does.
    pub notes_recent: bool,
    /// Where it writes the audit trail of orders, if it does. That needs the records.
    pub order_records: Option<kestrel_records::TrailConfig>,
}

/// Where a replica's permanent records are, and what they must have.
#[derive(Clone)]
pub struct RecordsConfig {
    /// Their files.
    pub store: kestrel_records::Store,
    /// The restores that led to the replica's history.
    pub lineage: Lineage,
    /// The operator has given up the records before this block, unless a peer has them.
    pub given_up_before: BlockId,
}

impl Config {
    /// The settings of a real replica, but without threads of its own, a stopwatch or candles.
    pub fn new(consensus: kestrel_consensus::Config) -> Self {
        Self {
            consensus,
            planners: 1,
            workers: Workers::INLINE,
            hashers: Workers::INLINE,
            rest: Arc::new(|| ()),
            load_threads: 1,
            checkpoint_boundaries: 10,
            checkpoint_bytes: 128 << 20,
            checkpoint_tuning: Tuning::default(),
            merge_bytes_per_s: 48 << 20,
            catch_up_boundaries: 2,
            archive_bytes: None,
            records: None,
            backup: None,
            records_piece_bytes: 256 << 10,
            archive_segment_bytes: kestrel_archive::SEGMENT_BYTES_MAX,
            scrub_every: Duration::from_secs(2),
            ballast_bytes: 0,
            feed_blocks: 3_300,
            build: String::new(),
            allow_faults: false,
            refuses_to_wait_in_vain: false,
            is_new_venue: false,
            founding_mark: None,
            clock_error_ms: 0,
            boot: None,
            stopwatch: None,
            keeps_candles: false,
            order_records: None,
            notes_recent: false,
        }
    }

    pub(crate) fn id(&self) -> NodeId {
        self.consensus.id
    }
}
