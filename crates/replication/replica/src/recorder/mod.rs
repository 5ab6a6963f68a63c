//! Keeps the permanent records: makes their files from the archive, and copies those of peers.
//!
//! A store may be slow or hang, so no other stage touches it, and none waits for this one. The
//! archivist tells it what may be recorded. It tells the archivist what is stored, which decides
//! what the archive may drop and whether the replica is whole.

mod charter;
mod copier;
mod due_file;
mod meter;
mod noter;
mod reader;
mod trail_writer;

pub(crate) use charter::{Charter, ToCharter};
pub(crate) use copier::{Copier, ToCopier};
pub use due_file::DUE_FILE;
pub(crate) use due_file::DueFile;
pub(crate) use noter::{Noter, Sifter, ToNoter, ToSifter};
pub(crate) use reader::{PEERS_READER, READERS, RecordsReader, ToRecordsReader};
pub(crate) use trail_writer::{ToTrailWriter, TrailWriter};

use crate::{
    Config, RecordsConfig, Result,
    archivist::ToArchivist,
    board::{Board, last_block},
};
use crate::{backup::BaseShipper, peer::*, stage::*};
use bytes::Bytes;
use kestrel_archive::{ArchiveReader, Blocks};
use kestrel_checkpoint::Reply;
use kestrel_disk::Disk;
use kestrel_records::{
    Chart, Holdings, Recent, Records, Register, Source, Stock, Trail, TrailSource,
};
use kestrel_types::{BlockId, NodeId};
use serde::{Deserialize, Serialize};
use std::{sync::Arc, time::Duration};

const LOOK_EVERY: Duration = Duration::from_millis(200);
const RETRY_AFTER: Duration = Duration::from_secs(2);
/// How often it shows the archivist that it is not stuck.
const REPORT_EVERY: Duration = Duration::from_secs(1);

pub(crate) enum ToRecorder {
    Archived(Recordable),
    Holdings(NodeId, Holdings),
    /// The name and the bytes of the file that was wished for by this block, unless none came.
    Copied(BlockId, Option<(String, Bytes)>),
}

/// What the archive can give.
#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct Recordable {
    pub confirmed: Blocks,
    pub doubtful_before: BlockId,
    pub level_from: Option<BlockId>,
    pub has_all_on_offer: bool,
}

/// The answer to [`Ask::Part`], with the name of the file that has the block.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PartPiece {
    pub name: String,
    pub offset: u64,
    pub reply: Reply,
}

/// What the archivist is told.
#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct Report {
    pub stock: Stock,
    /// Why the store is away.
    pub failure: Option<String>,
}

pub(crate) struct Recorder {
    id: NodeId,
    board: Board,
    inner: kestrel_records::Recorder,
    source: Source,
    due_file: DueFile,
    meter: meter::Meter,
    has_charter: bool,
    trail: Option<trail_writer::TrailWatcher>,
    /// Why the store is away, and when to try it again.
    failure: Option<(String, Duration)>,
    reported: Option<(Report, Duration)>,
}

/// The recorder and the readers of one store.
pub(crate) fn stages(
    (config, settings): (&Config, &RecordsConfig),
    board: &Board,
    disk: Arc<dyn Disk>,
    archive: &ArchiveReader,
    log: kestrel_log::LogReader,
) -> Vec<Stage> {
    let mut records = Records::new(settings.store.clone(), settings.lineage.clone())
        .with_register(Register(disk.clone()));
    config.stopwatch.into_iter().for_each(|stopwatch| records.read_with_threads(stopwatch));
    let (records, due_file, seed) =
        (Arc::new(records), DueFile::read(disk.clone()), config.consensus.seed);
    let resumed_at = last_block(board.saving.get().checkpoint).next();
    let due = due_file.known(resumed_at > BlockId::FIRST);
    let mut inner =
        kestrel_records::Recorder::new(records.clone(), config.id(), seed, due.as_ref());
    inner.rest = config.rest.clone();
    let trail = config.order_records.clone().map(|place| {
        let mut trail =
            Trail::new(place, settings.lineage.clone(), (archive.clone(), disk.clone()), seed);
        trail.rest = config.rest.clone();
        trail
    });
    let recorder = Recorder {
        id: config.id(),
        board: board.clone(),
        inner,
        source: Source {
            archive: archive.clone(),
            resumed_at,
            confirmed: Blocks::new(),
            doubtful_before: BlockId::FIRST,
            level_from: None,
            has_all_on_offer: false,
            all_keep_records: false,
            may_move: false,
            given_up_before: settings.given_up_before,
            peers: Vec::new(),
            voters: Vec::new(),
            alive: Vec::new(),
        },
        due_file,
        meter: meter::Meter::new(board),
        has_charter: config.keeps_candles,
        trail: trail.as_ref().map(trail_writer::TrailWatcher::of),
        failure: None,
        reported: None,
    };
    let reader = |number| RecordsReader::stage(number, records.clone(), archive.clone());
    let mover = settings
        .store
        .has_cold()
        .then(|| RecordsReader::mover(records.clone(), archive.clone(), board));
    let copier = Copier::new(board, seed, config.records_piece_bytes);
    let shipper = config.backup.as_ref().map(|backup| {
        let sources = (disk.clone(), archive.clone(), records.clone());
        BaseShipper::new((config, settings.lineage.clone()), backup, board, sources, log).into()
    });
    let trail_writer = trail.map(|trail| TrailWriter::new(trail, board).into());
    let chart = config.keeps_candles.then(|| Chart::open(records.clone(), archive.clone(), disk));
    let charter = chart.map(|chart| Charter::new(chart).into());
    let noter = config.notes_recent.then(|| noter::stages(Recent::new(records.clone())));
    (0..=PEERS_READER)
        .map(reader)
        .chain([recorder.into(), copier.into()])
        .chain(mover)
        .chain(charter)
        .chain(trail_writer)
        .chain(shipper)
        .chain(noter.into_iter().flatten())
        .collect()
}

impl Recorder {
    fn look_at_members(&mut self, now: Duration) {
        let (facts, source) = (self.board.ordering.get(), &mut self.source);
        let is_other = |peer: &NodeId| *peer != self.id;
        source.peers = facts.membership.members().filter(is_other).collect();
        source.voters = facts.membership.voters.iter().copied().filter(is_other).collect();
        source.alive = self.board.notes.get().sound(now).map(|(peer, _)| peer).collect();
        // The records came with the ledger, and every voter has the rules in force.
        source.all_keep_records = facts.pulse.rules.keeps_ledger();
        source.may_move = facts.pulse.rules.moves_records();
    }

    fn store_copy(&mut self, block: BlockId, copy: Option<(String, Bytes)>, world: &mut dyn World) {
        self.meter.bytes += copy.as_ref().map_or(0, |(_, file)| file.len() as u64);
        let stored =
            self.inner.end_wish(block, copy.as_ref().map(|(name, file)| (&**name, file.clone())));
        world.send(ToCopier::Taken {
            block,
            was_wrong: copy.is_some() && matches!(stored, Ok(false)),
        });
        if let Err(error) = stored {
            self.fail(format!("{error:#}"), world.elapsed());
        }
    }

    fn fail(&mut self, error: String, now: Duration) {
        if self.failure.is_none() {
            tracing::error!(error, "cannot store the records");
        }
        self.failure = Some((error, now + RETRY_AFTER));
    }

    fn report(&mut self, world: &mut dyn World) {
        let (now, failure) = (world.elapsed(), self.failure.as_ref().map(|it| it.0.clone()));
        let report = Report { stock: self.inner.stock(&self.source, now), failure };
        if self.reported.as_ref().is_none_or(|(last, at)| *last != report || now >= *at) {
            self.reported = Some((report.clone(), now + REPORT_EVERY));
            world.send(ToArchivist::Recorded(Box::new(report)));
        }
        if let Some(holdings) = self.inner.take_news() {
            let message = PeerMessage(Body::Holdings(holdings));
            self.source.peers.iter().for_each(|peer| world.to_peer(*peer, message.clone()));
        }
    }
}

impl Logic for Recorder {
    type Mail = ToRecorder;

    fn handle(&mut self, mail: ToRecorder, world: &mut dyn World) -> Result<()> {
        match mail {
            ToRecorder::Archived(Recordable {
                confirmed,
                doubtful_before,
                level_from,
                has_all_on_offer,
            }) => {
                if self.has_charter && confirmed != self.source.confirmed {
                    world.send(ToCharter::Confirmed(confirmed.clone()));
                }
                self.source.doubtful_before = doubtful_before;
                self.source.has_all_on_offer = has_all_on_offer;
                (self.source.confirmed, self.source.level_from) = (confirmed, level_from);
            }
            // A certificate is not enough to be believed about the records.
            ToRecorder::Holdings(from, _) if !self.source.peers.contains(&from) => {}
            ToRecorder::Holdings(from, it) => {
                world.send(ToCopier::Offer(from, it.has.clone()));
                self.inner.hear(from, it, world.elapsed());
            }
            ToRecorder::Copied(block, copy) => self.store_copy(block, copy, world),
        }
        Ok(())
    }

    fn work(&mut self, world: &mut dyn World) -> Result<Wake> {
        let (now, mut has_more) = (world.elapsed(), false);
        self.look_at_members(now);
        if let Some(trail) = &mut self.trail {
            let (confirmed, runs) = (self.source.confirmed.clone(), self.source.runs());
            trail.work(TrailSource { confirmed, runs }, &self.board, world);
        }
        // First too, since its store may hang while a new disk gains a checkpoint.
        self.due_file.write(self.inner.due());
        if self.failure.as_ref().is_none_or(|(_, retry_at)| now >= *retry_at) {
            match self.inner.work(&self.source, now) {
                Ok(more) => (has_more, self.failure) = (more, None),
                Err(error) => self.fail(format!("{error:#}"), world.elapsed()),
            }
        }
        self.inner.take_wishes().into_iter().for_each(|wish| world.send(ToCopier::Fetch(wish)));
        self.meter.note(world.elapsed(), || self.inner.progress(&self.source, now));
        self.due_file.write(self.inner.due());
        self.report(world);
        Ok(if has_more { AGAIN } else { Some(world.elapsed() + LOOK_EVERY) })
    }
}
