//! The files of a continuous backup, and their names.
//!
//! ```text
//! histories/H                          the cluster, and the addresses of the history's replicas
//! history-H/head                       who ships the log, and how far it has got
//! history-H/log/N/FIRST-LAST           committed entries; N is FIRST / 16,384, and files may overlap
//! history-H/fence                      the addresses at which a restore has gone on from it
//! history-H/relief                     whether a replica that cannot read its checkpoint wants another to ship one
//! history-H/uploads/U                  says that a replica has begun to fill files/U
//! history-H/files/U/                   a checkpoint's files, the archive's last blocks before it, and hourly the candles
//! history-H/bases/BOUNDARY-INDEX-TIME-U  lists those, and the lineage; written last, and removed first
//! records/CLUSTER/                     the permanent records, as in any store
//!
//! file = version:4 lz4(postcard(x)) checksum:8    but for the records; the checksum also covers the name
//! ```

use anyhow::{Context, Result, ensure};
use kestrel_archive::Blocks;
use kestrel_checkpoint::Manifest;
use kestrel_log::{LogEntry, Position};
use kestrel_records::{Store, are_same_hosts};
use kestrel_types::{BlockId, BlockNumber, Boundary, HistoryId, Lineage, Millis, NodeId, codec};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const VERSION: u32 = 1;
const CLAIMS: &str = "histories";
/// The entries of one folder of the log, so that nobody has to list it all.
pub(super) const FOLDER_ENTRIES: u64 = 1 << 14;
/// The candles can be a third of a checkpoint. A restore sums up the trades since the last copy again.
const CANDLES_BOUNDARIES: u64 = 3_600;
/// A folder may share its volume with a replica, if only because a mount is missing.
const FREE_BYTES_MIN: u64 = 1 << 30;

/// A folder or a bucket that holds a continuous backup.
#[derive(Clone)]
pub struct BackupPlace(pub Store);

#[derive(Debug, thiserror::Error)]
#[error("{0} is damaged or missing")]
pub(super) struct Lost(String);

/// Says whose a history's files are.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Claim {
    pub cluster: String,
    pub history: HistoryId,
    pub hosts: Vec<String>,
}

/// How far a history's log has been shipped. A slow writer can set it back, which only repeats work.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Head {
    pub shipper: NodeId,
    /// No entry is missing after this one.
    pub since: u64,
    pub end: Position,
    /// The checksum of the last entry.
    pub last: u64,
}

/// Consecutive entries of one folder. Pieces may overlap.
#[derive(Serialize, Deserialize)]
pub(super) struct Piece {
    pub after: Position,
    pub entries: Vec<LogEntry>,
}

impl Piece {
    /// Its first entry and its last.
    pub fn bounds(&self) -> [u64; 2] {
        [1, self.entries.len() as u64].map(|it| self.after.index + it)
    }

    pub fn name(&self, history: HistoryId) -> String {
        piece_name(history, self.bounds())
    }
}

/// It is written last, once the place has all that it names.
#[derive(Serialize, Deserialize)]
pub(super) struct Base {
    pub cluster: String,
    pub lineage: Lineage,
    pub manifest: Manifest,
    /// Their paths in a data folder.
    pub files: Vec<String>,
    /// The first block of each file of archived blocks.
    pub archive: Vec<BlockId>,
    /// The earlier blocks that must have records.
    pub recorded: Blocks,
}

/// One attempt at a base, which has a folder to itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Upload {
    pub history: HistoryId,
    /// The checkpoint's when it began. A merge meanwhile makes the base a later one.
    pub boundary: Boundary,
    pub salt: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct BaseName {
    pub boundary: Boundary,
    pub index: u64,
    pub time: Millis,
    pub upload: Upload,
}

pub(super) fn folder_of(history: HistoryId) -> String {
    format!("history-{}", history.0)
}

pub(super) fn log_folder(history: HistoryId, index: u64) -> String {
    format!("{}/log/{:08}", folder_of(history), index / FOLDER_ENTRIES)
}

pub(super) fn piece_name(history: HistoryId, [first, last]: [u64; 2]) -> String {
    format!("{}/{first:012}-{last:012}", log_folder(history, first))
}

pub(super) fn head_name(history: HistoryId) -> String {
    format!("{}/head", folder_of(history))
}

/// Says whether a base waits for another replica to make it.
pub(super) fn relief_name(history: HistoryId) -> String {
    format!("{}/relief", folder_of(history))
}

impl Upload {
    /// Lets retention find its folder, even if it never became a base.
    pub fn marker(self) -> String {
        format!("{}/uploads/{:012}-{}", folder_of(self.history), self.boundary.0, self.salt)
    }

    pub fn folder(self) -> String {
        format!("{}/files/{:012}-{}", folder_of(self.history), self.boundary.0, self.salt)
    }

    pub fn file(self, path: &str) -> String {
        format!("{}/{}", self.folder(), path.replace('/', "-"))
    }

    pub fn blocks(self, first: BlockId) -> String {
        self.file(&format!("blocks-{}-{}", first.number.0, first.lane as u8))
    }
}

impl BaseName {
    /// Whether it is the first of its history in an hour's blocks, and so has the candles too.
    pub fn has_candles_after(self, earlier: Option<Self>) -> bool {
        let hour = |it: Self| (it.upload.history, it.boundary.0 / CANDLES_BOUNDARIES);
        earlier.is_none_or(|it| hour(it) != hour(self))
    }

    pub fn last_block(self) -> BlockId {
        crate::board::last_block(self.boundary)
    }

    pub fn name(self) -> String {
        let Self { boundary: Boundary(boundary), index, time: Millis(time), upload } = self;
        let (folder, begun, salt) = (folder_of(upload.history), upload.boundary.0, upload.salt);
        format!("{folder}/bases/{boundary:012}-{index}-{time}-{begun}-{salt}")
    }
}

/// It covers the name too, so that no file passes for another.
fn checksum(name: &str, body: &[u8]) -> [u8; 8] {
    xxh3_64_with_seed(body, xxh3_64(name.as_bytes())).to_le_bytes()
}

impl BackupPlace {
    /// Those that have shipped here, oldest first. With none, it is no continuous backup.
    pub fn histories(&self) -> Result<Vec<HistoryId>> {
        Ok(self.numbers_in(CLAIMS)?.into_iter().map(|[id]| HistoryId(id)).collect())
    }

    /// The names in a folder that are `N` numbers, in order.
    pub(super) fn numbers_in<const N: usize>(&self, folder: &str) -> Result<Vec<[u64; N]>> {
        let parse = |name: &String| {
            let numbers: Option<Vec<u64>> = name.split('-').map(|it| it.parse().ok()).collect();
            numbers?.try_into().ok()
        };
        let mut found = Vec::from_iter(self.0.names_in(folder)?.iter().filter_map(parse));
        found.sort_unstable();
        Ok(found)
    }

    /// Those of one history, oldest first.
    pub(super) fn bases_of(&self, history: HistoryId) -> Result<Vec<BaseName>> {
        let name = |[boundary, index, time, begun, salt]: [u64; 5]| {
            let upload = Upload { history, boundary: Boundary(begun), salt };
            BaseName { boundary: Boundary(boundary), index, time: Millis(time), upload }
        };
        let found = self.numbers_in(&format!("{}/bases", folder_of(history)))?;
        Ok(found.into_iter().map(name).collect())
    }

    pub(super) fn bases(&self) -> Result<Vec<BaseName>> {
        let each = self.histories()?.into_iter().map(|history| self.bases_of(history));
        Ok(each.collect::<Result<Vec<_>>>()?.concat())
    }

    pub(super) fn uploads(&self, history: HistoryId) -> Result<Vec<Upload>> {
        let upload = |[at, salt]: [u64; 2]| Upload { history, boundary: Boundary(at), salt };
        let found = self.numbers_in(&format!("{}/uploads", folder_of(history)))?;
        Ok(found.into_iter().map(upload).collect())
    }

    pub(super) fn is_bare_folder(&self) -> Result<bool> {
        let is_folder = matches!(self.0.location(), kestrel_records::Location::Folder(_));
        Ok(is_folder && self.histories()?.is_empty())
    }

    fn check_room(&self) -> Result<()> {
        let has_room = self.0.free_bytes().is_none_or(|free| free >= FREE_BYTES_MIN);
        ensure!(has_room, "{} has under 1 GiB free", self.0.location());
        Ok(())
    }

    /// Nothing but a claim goes to a folder without one, which may be a bare mount point.
    pub(super) fn check_may_write(&self) -> Result<()> {
        self.check_is_mounted().and_then(|()| self.check_room())
    }

    pub(super) fn check_is_mounted(&self) -> Result<()> {
        ensure!(
            !self.is_bare_folder()?,
            "{} is empty, as if it were not mounted",
            self.0.location()
        );
        Ok(())
    }

    /// Whether a history has shipped any entry.
    pub fn has_log_of(&self, history: HistoryId) -> Result<bool> {
        self.0.has(&head_name(history))
    }

    /// Where each history's shipped log ends.
    pub fn ends(&self) -> Result<Vec<Position>> {
        self.histories()?.into_iter().filter_map(|it| self.end_of(it).transpose()).collect()
    }

    /// The last block that it has of a cluster's history.
    pub fn closed_in(&self, cluster: &str, history: HistoryId) -> Result<BlockNumber> {
        let end = if self.is_anothers(cluster)? { None } else { self.end_of(history)? };
        Ok(end.unwrap_or_default().cursor.block)
    }

    /// Every cluster's first history has the same id, and so the same files.
    pub(super) fn is_anothers(&self, cluster: &str) -> Result<bool> {
        Ok(self.last_claim()?.is_some_and(|it| it.cluster != cluster))
    }

    fn last_claim(&self) -> Result<Option<Claim>> {
        Ok(self.histories()?.pop().map(|it| self.claim_of(it)).transpose()?.flatten())
    }

    fn end_of(&self, history: HistoryId) -> Result<Option<Position>> {
        Ok(self.get_unless_lost(&head_name(history))?.map(|head: Head| head.end))
    }

    /// What changes with every write of the log: each history's last entry, and the pieces around it.
    pub fn progress(&self) -> Result<Vec<(u64, Vec<[u64; 2]>)>> {
        let of = |history| {
            let head: Option<Head> = self.get_unless_lost(&head_name(history))?;
            let end = head.map_or(0, |it| it.end.index);
            Ok((end, self.numbers_in(&log_folder(history, end + 1))?))
        };
        self.histories()?.into_iter().map(of).collect()
    }

    /// The addresses of the last history's replicas, if it is of this cluster.
    pub fn hosts(&self, cluster: &str) -> Result<Vec<String>> {
        Ok(self
            .last_claim()?
            .filter(|it| it.cluster == cluster)
            .map(|it| it.hosts)
            .unwrap_or_default())
    }

    pub(super) fn put(&self, name: &str, value: &impl Serialize) -> Result<()> {
        self.check_may_write()?;
        self.upload(name, value)
    }

    fn upload(&self, name: &str, value: &impl Serialize) -> Result<()> {
        let mut bytes = VERSION.to_le_bytes().to_vec();
        bytes.extend(lz4_flex::block::compress_prepend_size(&codec::encode(value)));
        bytes.extend(checksum(name, &bytes));
        self.0.upload(name, bytes.into())
    }

    pub(super) fn get<T: DeserializeOwned>(&self, name: &str) -> Result<T> {
        Ok(self.get_unless_lost(name)?.ok_or_else(|| Lost(name.into()))?)
    }

    pub(super) fn get_unless_lost<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        let body = self.intact_body(name)?;
        let Some((version, packed)) = body.as_ref().and_then(|it| it.split_first_chunk()) else {
            return Ok(None);
        };
        let unknown = || format!("this build cannot read {name}; run a newer one");
        ensure!(u32::from_le_bytes(*version) == VERSION, unknown());
        let plain = lz4_flex::block::decompress_size_prepended(packed)?;
        codec::decode(&plain).map(Some).with_context(unknown)
    }

    pub(super) fn size_if_intact(&self, name: &str) -> Result<Option<u64>> {
        Ok(self.intact_body(name)?.map(|body| body.len() as u64))
    }

    fn intact_body(&self, name: &str) -> Result<Option<Vec<u8>>> {
        let mut body = kestrel_records::unless_lost(self.0.download(name))?.unwrap_or_default();
        let sum = body.split_off(body.len().saturating_sub(size_of::<u64>()));
        Ok((sum == checksum(name, &body)).then_some(body))
    }

    pub(super) fn claim_of(&self, history: HistoryId) -> Result<Option<Claim>> {
        self.get_unless_lost(&format!("{CLAIMS}/{}", history.0))
    }

    /// Enters a history, unless the place is another's. It then writes nothing.
    pub(super) fn claim(&self, own: &Claim) -> Result<()> {
        let (place, history, known) = (self.0.location(), own.history, self.histories()?);
        ensure!(!self.0.has("identity.json")?, "{place} is a data folder or a single backup");
        match known.last().map(|last| self.claim_of(*last)).transpose()?.flatten() {
            // Writing needs room, which only a shipper can make.
            Some(last) if last == *own => return Ok(()),
            Some(last) => {
                ensure!(last.cluster == own.cluster, "{place} has the backup of another cluster");
                ensure!(
                    known.contains(&history) || are_same_hosts(&last.hosts, &own.hosts),
                    "{place} has the backup of replicas at other addresses, which may still run. \
                     Give these a place of their own"
                );
            }
            None => {
                let check = self.0.check_is_free_for(&own.cluster);
                check.with_context(|| format!("cannot use {place}"))?;
                // The last claim is damaged, if there is one. Each base names the cluster too.
                let base =
                    self.bases()?.pop().map(|it| self.get::<Base>(&it.name())).transpose()?;
                let is_own = base.is_none_or(|it| it.cluster == own.cluster);
                ensure!(
                    is_own && (known.is_empty() || known.contains(&history)),
                    "{place} has another backup, whose file in `{CLAIMS}` is damaged. Give these \
                     replicas a place of their own"
                );
            }
        }
        // Also if it is known, since its addresses may have changed.
        self.check_room()?;
        self.upload(&format!("{CLAIMS}/{}", history.0), own)
    }
}
