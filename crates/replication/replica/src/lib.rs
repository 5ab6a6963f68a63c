//! A replica's logic: stages that exchange messages, and own no thread, socket or clock.
//!
//! ```text
//! peers, gateways -> orderer <-> log writer, log fetcher
//!                       |
//!                    decoder
//!                       |
//!                    executor <-> planners, dry runner
//!                    /   |   \
//!            publisher keeper librarian          monitor <-> peers
//!                |       |
//!          archivist <-> checkpointer <-> peers' sources
//!                |
//!             recorder, copier, and the records' readers          the backup's two shippers
//! ```
//!
//! A node runs each [`Stage`] on its own thread. A simulator steps the same stages in seeded order.
//! Either one gives a stage its [`Input`]s in the order in which they were posted, and then calls
//! [`Stage::work`].
//!
//! Nothing that the orderer does waits for a later stage, so acknowledging the log never waits for
//! execution. The executor pulls entries, and pauses when the stages behind it fall back, which
//! bounds every queue between stages.
//!
//! A data folder holds these files. Each format has version 1 unless it says otherwise.
//!
//! ```text
//! identity.json    whose folder it is; version 2 adds a restored history, or a backup's checksums
//! birth            when the file system made this file, which shows whether the folder is a copy
//! trusted-empty    marks a folder that was empty at --trust-disk, until it starts without the flag
//! tickets.json     a restored folder's ticket, the other founders', and what they knew of abandoned blocks
//! rules.json       the last build to run here, and its fingerprints
//! cluster.json     where the cluster file and this folder were at the last start, for backups
//! records.json     where the records are, for backups; a backup lists its own in archive/records.json
//! backup_seen      when the continuous backup was last seen
//! log/             entries and votes; version 2, and version 1 is read
//! checkpoint/      the state at a recent boundary
//! archive/         every block's updates, trades and book deltas
//! candles/         an index of the trades, which is made again if it is lost
//! time_ahead       the venue's time and the clocks', while the venue is ahead
//! time_ahead_boot  the time of the host's start, likewise
//! ballast          1 MiB that a start on a full disk deletes
//! log_reserve      16 KiB in which the log notes a trim on a full disk
//! diverged         present from a divergence until the next start
//! aside/N/         a whole data folder that diverged; the first two and the newest are kept
//! ```

mod archivist;
mod backup;
mod board;
mod chase;
mod checkpointer;
mod clock;
mod config;
mod decoder;
mod executor;
mod founding;
mod head_planner;
mod helpers;
mod history;
mod librarian;
mod monitor;
mod new_build;
mod offline;
mod orderer;
mod peer;
mod planner;
mod publisher;
mod recorder;
mod room;
mod small_file;
mod stage;
mod wrong;

pub use backup::{
    Ambiguous, BackupConfig, BackupPlace, Fence, Fetched, Sighting, Uncovered, Wanted,
};
pub use clock::Boot;
pub use config::{Config, RecordsConfig};
pub use executor::Evidence;
pub use founding::FoundingMark;
pub use kestrel_consensus::Now;
pub use kestrel_machine::{LateChanges, LateMoney, Workers};
pub use new_build::{
    Dispute, RULES_FILE, Ruling, admit_build, check_rules_unchanged, is_rules_file_sound,
    share_fingerprints,
};
pub use offline::{Copied, Copying, Verified, checkpoint_position, goes_beyond, log_ends};
pub use offline::{replay_to_end, verify, verify_reading};
pub use peer::{PeerMessage, Traffic};
pub use recorder::DUE_FILE;
pub use room::{BALLAST, make_room};
pub use stage::{Input, Kind, LinkId, Stage, StageId, Wake, World};

use board::Board;
use kestrel_consensus::Consensus;
use kestrel_disk::Disk;
use kestrel_log::{Log, Recovered};
use std::sync::Arc;

/// Why a replica must stop. What is on its disk stays consistent.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A write or a sync failed, or the log is damaged.
    #[error("storage failed: {0}")]
    Io(#[from] std::io::Error),
    /// The checkpoint cannot be written or used.
    #[error(transparent)]
    Checkpoint(#[from] kestrel_checkpoint::Error),
    /// Intact state that this build does not understand.
    #[error(transparent)]
    Record(#[from] kestrel_machine::BadRecord),
    /// An entry that this build cannot execute.
    #[error(transparent)]
    Unsupported(#[from] kestrel_types::Unsupported),
    /// The same rules give other results than they did.
    #[error(
        "this build would rewrite history: {0}. Go back to the last build; a change of behaviour \
         needs a new version of the rules"
    )]
    ChangedRules(String),
    /// Replaying gives other results than the replica had saved.
    #[error(
        "this build {0} than this replica had saved. Either it would rewrite history, or the replica \
         had computed wrongly. The other replicas can tell: start this one while they run. If they \
         all say this, go back to the last build"
    )]
    Disputed(Dispute),
    /// It may found no venue, and there is none to join.
    #[error("every replica is empty, and --create founds none, as {0}")]
    NothingToJoin(String),
}

/// The result of a stage's step.
pub type Result<T> = std::result::Result<T, Error>;

/// Builds a replica's stages over its data folder, whose log the caller has opened.
pub fn open(
    config: Config,
    disk: Arc<dyn Disk>,
    (log, mut recovered): (Log, Recovered),
    now: Now,
) -> Result<Vec<Stage>> {
    let (config, board) = (Arc::new(config), Board::default());
    monitor::set_aside_if_diverged(&*disk)?;
    let archive = room::open_archive(&disk, &config)?;
    let checkpointer =
        checkpointer::Checkpointer::open(&config, &board, disk.clone(), log.reader())?;
    if let Some(records) = &config.records {
        history::drop_abandoned(&mut recovered, &records.lineage, config.consensus.first_entry);
    }
    let positions = [&recovered.base, &checkpointer.position()?];
    orderer::check_rules(positions, &recovered.entries, config.consensus.rules)?;
    let consensus = founding::consensus_config(&config, &recovered, &board);
    let consensus = Consensus::new(consensus, recovered, &checkpointer.position()?, now);
    let records = config.records.as_ref();
    let recording = records.map(|it| {
        recorder::stages((&config, it), &board, disk.clone(), &archive.reader(), log.reader())
    });
    let shipper = records.zip(config.backup.as_ref()).map(|(records, backup)| {
        let who = (config.id(), records.lineage.history());
        backup::LogShipper::new(who, backup, &board, (disk.clone(), log.reader()))
    });
    let relief = room::Relief::new(&board, archive.reader());
    let log_reader = log.reader();
    let mut stages: Vec<Stage> = vec![
        orderer::Orderer::new(
            consensus,
            clock::Ahead::read(&*disk, config.boot.clone()),
            &config,
            &board,
        )
        .into(),
        clock::AheadWriter(disk.clone()).into(),
        decoder::Decoder::new(log.reader(), config.workers.clone()).into(),
        executor::Executor::new(&config, &board).into(),
        helpers::LogFetcher(log.reader()).into(),
        peer::Source::new(&config, &board, disk.clone(), archive.reader(), log.reader()).into(),
        helpers::LogWriter::new(log, &board).into(),
        helpers::Keeper::new(&config, &board).into(),
        helpers::DryRunner.into(),
        head_planner::HeadPlanner::default().into(),
        publisher::Publisher::new(&config, &board).into(),
        librarian::Librarian::new(archive.reader(), config.records.is_some())
            .with_candles(config.keeps_candles)
            .into(),
        librarian::Researcher::new(archive.reader()).into(),
        archivist::Archivist::new(&config, &board, (disk.clone(), log_reader), archive)?.into(),
        checkpointer.into(),
        monitor::Monitor::new(&config, &board, disk, relief, now).into(),
    ];
    stages.extend((0..config.planners).map(planner::Planner::stage));
    stages.extend(recording.into_iter().flatten());
    stages.extend(shipper.map(Stage::from));
    Ok(stages)
}
