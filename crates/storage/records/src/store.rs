//! One venue's files in a folder or a bucket. Every call blocks.
//!
//! Tools that read a whole folder as one table pass over names that begin with `_`. So that is how
//! drafts and damaged files begin.
//!
//! A part is `CLUSTER/history-H/VOLUME/FIRST-LAST.parquet`, with 100 blocks sorted by account, and a volume has 256
//! parts. A store also has these files:
//!
//! ```text
//! FIRST-LAST.partial.parquet           what is left of a part whose other blocks every voter lost
//! _*.index, _*.summary, _amends        indexes, which are made again if they are lost
//! _*.abandoned-H                       records that a restore has hidden, and that another may need
//! _*.foreign-HASH                      records of another run of the same blocks
//! _lineage.json                        the restores that led to this history
//! _given_up.json, _descents/           other histories, whose numbers are used up, and where they came from
//! _paid-1-HASH, _movements-1-HASH      abandoned withdrawals and other movements, for every restore to carry over
//! _unsure-*                            the movements of an old folder's last entries, which may not be committed
//! _deposits-1-HASH                     abandoned deposits, for a late replica to list
//! _rights-1-HASH, _revoked-1-HASH      the changes of rights and the revoked keys that an old folder told of
//! _gains-1-HASH, _settings-1-HASH      the keys, code and settings of abandoned blocks, for a late replica to list
//! _states-1-HASH, _read-1-HASH         the rights in old folders' last states, and the blocks that notes cover
//! _recent-1/                           the movements and changes of rights of each history's last seconds
//! _hosts, _owner, _shared, _users/     which replicas use the store
//! _moved_to                            where its cheaper store is
//! columns                              an empty table with every column
//! ```

mod bucket;
mod deadline;
mod folder;
mod listing;

use crate::{Cold, Hosts, batch::is_alike, location::Location, part::Part, table::TableFile};
use anyhow::{Context, Result};
use bucket::Bucket;
use bytes::Bytes;
use deadline::Deadline;
use folder::Folder;
use kestrel_disk::{Disk, RealDisk};
use kestrel_types::NodeId;
use object_store::GetRange;
use std::{io, path::Path, sync::Arc, time::Duration};

/// Where one venue's records are.
#[derive(Clone)]
pub struct Store {
    home: Home,
    location: Location,
    /// Has the files that were moved out of it.
    pub(crate) cold: Option<Arc<Cold>>,
    /// The whole place and the venue, if it may not begin beside another venue.
    pub(crate) place: Option<Arc<(Store, String)>>,
    /// Whether it is a folder on another volume than its replica's data.
    pub has_own_volume: bool,
    /// The replicas' addresses, which tell a venue from a drill that was restored elsewhere.
    pub hosts: Hosts,
    /// Those that this process has last noted there.
    pub(crate) claimed_for: Hosts,
    /// That of its own replica.
    pub host: Option<String>,
    /// Whether it is in the place that goes with its replica's data folder, and so is no other venue's.
    pub goes_with_data: bool,
    /// For small requests that the recorder, a start or a query waits for.
    haste: Option<Deadline>,
}

/// A store that takes longer over a small request is taken to be away, until that has ended.
const HASTE: Duration = Duration::from_secs(5);
/// A query reads a file in pieces that are smaller.
const SMALL_BYTES_MAX: u64 = 4 << 20;

#[derive(Clone)]
enum Home {
    Folder(Folder),
    Bucket(Arc<Bucket>),
}

/// Calls a method that both kinds of home have.
macro_rules! at_home {
    ($store:ident.$method:ident($($argument:expr),*)) => {
        match &$store.home {
            Home::Folder(folder) => folder.$method($($argument),*).map_err(anyhow::Error::from),
            Home::Bucket(bucket) => bucket.$method($($argument),*).map_err(anyhow::Error::from),
        }
    };
}

mod neighbours;

impl Store {
    /// See [`Self::at_once`].
    pub const REQUESTS_MAX: usize = 16;

    /// Reaches nothing yet. Each venue has its own folder there, named after its cluster's id.
    pub fn new(location: &Location, venue: &str) -> Result<Self> {
        Self::with_variables(location, venue, &|name| std::env::var(name).ok())
    }

    /// The place itself, and no venue's folder within it.
    pub fn top(location: &Location) -> Result<Self> {
        Self::new(location, if let Location::Folder(_) = location { "." } else { "" })
    }

    /// As [`Self::new`], with a bucket's settings from `variable` and not from the environment.
    pub fn with_variables(
        location: &Location,
        venue: &str,
        variable: &dyn Fn(&str) -> Option<String>,
    ) -> Result<Self> {
        let home = match location {
            Location::Folder(folder) => {
                let disk = Arc::new(RealDisk::read_only(&std::path::absolute(folder)?));
                Home::Folder(Folder::new(disk, venue))
            }
            Location::S3 { bucket, prefix } => Home::Bucket(
                Bucket::new(bucket, format!("{prefix}/{venue}").trim_matches('/'), variable)?
                    .into(),
            ),
        };
        Ok(Self::at(home, location.clone()))
    }

    /// A folder of any disk, such as a simulated one.
    pub fn on_disk(disk: Arc<dyn Disk>, folder: &str) -> Self {
        let location = Location::Folder(folder.into());
        let home = Home::Folder(Folder::new(disk, folder));
        Self::at(home, location)
    }

    fn at(home: Home, location: Location) -> Self {
        Self {
            home,
            location,
            cold: None,
            place: None,
            has_own_volume: false,
            hosts: Hosts::default(),
            claimed_for: Hosts::default(),
            host: None,
            goes_with_data: false,
            haste: None,
        }
    }

    /// The same store of a replica, with a cheaper one behind it.
    pub fn with_cold(self, cold: Cold, replica: NodeId) -> Self {
        Self { cold: Some(Cold { store: cold.store.shared_by(replica.0), ..cold }.into()), ..self }
    }

    /// The same store for one of several writers, each with its own number.
    pub fn shared_by(mut self, writer: u64) -> Self {
        if let Home::Folder(folder) = &mut self.home {
            folder.writer = Some(writer);
        }
        self
    }

    /// The same store, for one that a replica must do without while it hangs. Its requests fail after this long even
    /// if it is a folder, and small ones that others wait for fail sooner.
    pub fn with_deadline(mut self, patience: Duration) -> Self {
        if let Home::Folder(folder) = &mut self.home {
            folder.deadline = Some(Deadline::new(patience));
        }
        Self { haste: Some(Deadline::new(patience.min(HASTE))), ..self }
    }

    /// Makes a small request that others wait for.
    pub(crate) fn in_haste<T: Send + 'static>(
        &self,
        request: impl FnOnce(&Self) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let Some(haste) = &self.haste else { return request(self) };
        let this = self.clone();
        haste.run(move || Ok(request(&this)))?
    }

    /// Whether its place is known to be this folder, by any path.
    pub fn is_at(&self, other: &Path) -> bool {
        let Location::Folder(place) = self.location.clone() else { return false };
        place == other
            || (self.in_haste(move |_| Ok(place.canonicalize()?)))
                .is_ok_and(|it| other.canonicalize().is_ok_and(|other| it == other))
    }

    /// Whether it has a cheaper store behind it.
    pub fn has_cold(&self) -> bool {
        self.cold.is_some()
    }

    pub(crate) fn and_cold(&self) -> impl Iterator<Item = &Self> {
        [self].into_iter().chain(self.cold.iter().map(|cold| &cold.store))
    }

    /// The size of its files, if it is a folder.
    pub(crate) fn used_bytes(&self) -> Result<u64> {
        Ok(self.folder().map_or(Ok(0), |it| it.disk.folder_bytes(&it.root))?)
    }

    /// Where it is.
    pub fn location(&self) -> &Location {
        &self.location
    }

    /// Whether it is one disk, and this replica's alone.
    pub(crate) fn is_folder(&self) -> bool {
        self.folder().is_some()
    }

    fn folder(&self) -> Option<&Folder> {
        if let Home::Folder(folder) = &self.home { Some(folder) } else { None }
    }

    /// When the file system made its folder, in nanoseconds. No tool that copies files keeps that.
    pub(crate) fn birth(&self) -> Option<u128> {
        let Location::Folder(place) = &self.location else { return None };
        let (place, folder) = (place.clone(), self.folder()?);
        let made = folder
            .ask(folder.root.clone(), move |_, root| place.join(root).metadata()?.created())
            .ok()?;
        Some(made.duration_since(std::time::UNIX_EPOCH).ok()?.as_nanos())
    }

    /// The space left on its volume. A bucket has no limit.
    pub fn free_bytes(&self) -> Option<u64> {
        self.folder()?.disk.free_bytes().ok()
    }

    /// How many more files its volume can take, if that has a limit.
    pub(crate) fn free_inodes(&self) -> Option<u64> {
        self.folder()?.disk.free_inodes()
    }

    /// Makes a whole file, unless the name is taken, and says whether it did. Either way the file
    /// of that name is durable.
    pub fn create(&self, name: &str, bytes: Bytes) -> Result<bool> {
        self.prepare_for(name, &bytes)?;
        at_home!(self.create(name, bytes)).with_context(|| format!("cannot write {name}"))
    }

    /// Makes a whole file durable, in place of any of that name.
    pub fn replace(&self, name: &str, bytes: Bytes) -> Result<()> {
        self.prepare_for(name, &bytes)?;
        at_home!(self.replace(name, bytes)).with_context(|| format!("cannot write {name}"))
    }

    /// The same for a file of any size.
    pub fn upload(&self, name: &str, bytes: Bytes) -> Result<()> {
        let Home::Bucket(bucket) = &self.home else { return self.replace(name, bytes) };
        bucket.upload(name, bytes).with_context(|| format!("cannot write {name}"))
    }

    /// A whole file of any size.
    pub fn download(&self, name: &str) -> Result<Vec<u8>> {
        let mut file = Vec::new();
        loop {
            let piece = file.len() as u64..(file.len() + bucket::PIECE_BYTES) as u64;
            let read = self.read(name, piece.into());
            let (bytes, size) = read.with_context(|| format!("cannot read {name}"))?;
            file.extend_from_slice(&bytes);
            if bytes.is_empty() || file.len() as u64 >= size {
                return Ok(file);
            }
        }
    }

    fn prepare_for(&self, name: &str, bytes: &Bytes) -> Result<()> {
        let show = |_| crate::columns::show_despite(TableFile::of_bytes(bytes.clone()), self);
        Part::parse(name).map_or(Ok(()), show)
    }

    /// Whether a file is there. It may not be after a power loss.
    pub fn has(&self, name: &str) -> Result<bool> {
        at_home!(self.has(name)).with_context(|| format!("cannot look for {name}"))
    }

    /// Whether a file is there to stay. Its writer may have died or failed before its last sync.
    pub fn has_durably(&self, name: &str) -> Result<bool> {
        let is_there = self.has(name)?;
        self.folder().filter(|_| is_there).map_or(Ok(()), |folder| folder.sync(name))?;
        Ok(is_there)
    }

    /// Makes every name as durable as it looks.
    pub fn make_durable(&self) -> Result<()> {
        Ok(self.folder().map_or(Ok(()), Folder::sync_names)?)
    }

    /// Some of a file's bytes, and its size. It may have been moved to the cheaper store.
    pub fn read(&self, name: &str, range: GetRange) -> Result<(Bytes, u64)> {
        match (at_home!(self.read(name, range.clone())), &self.cold) {
            (Err(error), Some(cold)) if is_loss(&error) => {
                let is_small = match &range {
                    GetRange::Bounded(it) => it.end.saturating_sub(it.start) <= SMALL_BYTES_MAX,
                    GetRange::Suffix(bytes) => *bytes <= SMALL_BYTES_MAX,
                    GetRange::Offset(_) => false,
                };
                let name = name.to_owned();
                let read = move |store: &Self| store.read(&name, range);
                if is_small { cold.store.in_haste(read) } else { read(&cold.store) }
            }
            (result, _) => result,
        }
    }

    /// A whole file, wherever it is.
    pub(crate) fn read_whole(&self, name: &str) -> Result<Bytes> {
        Ok(self.read(name, GetRange::Offset(0)).with_context(|| format!("cannot read {name}"))?.0)
    }

    /// A whole file, unless it has been moved.
    pub(crate) fn read_own(&self, name: &str) -> Result<Bytes> {
        let read = at_home!(self.read(name, GetRange::Offset(0)));
        Ok(read.with_context(|| format!("cannot read {name}"))?.0)
    }

    /// Gives the name of every file, in no order.
    pub fn list(&self, mut each: impl FnMut(&str)) -> Result<()> {
        at_home!(self.list(None, &mut each))
    }

    /// The names within one of its folders, in no order.
    pub fn names_in(&self, folder: &str) -> Result<Vec<String>> {
        let mut names = Vec::new();
        at_home!(self.list(Some(folder), &mut |name| names.push(name.to_owned())))
            .with_context(|| format!("cannot list {folder}"))?;
        Ok(names)
    }

    /// Makes one request for each item, and gives the results in order. A bucket gets up to
    /// [`Self::REQUESTS_MAX`] at a time, since each waits for a round trip on a connection of its own.
    pub fn at_once<T: Sync, R: Send>(
        &self,
        items: &[T],
        request: impl Fn(&T) -> Result<R> + Sync,
    ) -> Result<Vec<R>> {
        let in_turn = |items: &[T]| items.iter().map(&request).collect::<Result<Vec<_>>>();
        if self.is_folder() || items.len() < 2 {
            return in_turn(items);
        }
        std::thread::scope(|scope| {
            let start =
                |share| std::thread::Builder::new().spawn_scoped(scope, move || in_turn(share));
            let shares = items.chunks(items.len().div_ceil(Self::REQUESTS_MAX));
            let mut results = Vec::new();
            for thread in Vec::from_iter(shares.map(start)) {
                results.extend(thread?.join().expect("no request panics")?);
            }
            Ok(results)
        })
    }

    /// Removes one of its folders, with all that is in it.
    pub fn remove_folder(&self, folder: &str) -> Result<()> {
        let names = self.names_in(folder)?;
        self.at_once(&names, |name| self.remove(&format!("{folder}/{name}")))?;
        // Only a real disk keeps empty folders.
        if let (Location::Folder(place), Some(home)) = (&self.location, self.folder())
            && place.is_absolute()
        {
            _ = std::fs::remove_dir_all(place.join(&home.root).join(folder));
        }
        Ok(())
    }

    /// Whether it or the cheaper store shows the records of any block. Fails if either may hide some.
    pub fn has_records(&self) -> Result<bool> {
        let mut found = false;
        for store in self.and_cold() {
            let listed = store.list(|name| found |= Part::parse(name).is_some());
            if found {
                return Ok(true);
            }
            listed.with_context(|| format!("cannot list {}", store.location))?;
        }
        crate::recorder::check_cold_is_there(self).map(|()| false)
    }

    /// Renames a file, in place of any of the new name. In a bucket both show for a moment.
    pub fn rename(&self, from: &str, to: &str) -> Result<()> {
        at_home!(self.rename(from, to)).with_context(|| format!("cannot rename {from}"))
    }

    /// Removes a file, if it exists.
    pub fn remove(&self, name: &str) -> Result<()> {
        unless_lost(at_home!(self.remove(name))).map(drop)
    }

    /// The same, in the cheaper store too.
    pub(crate) fn remove_everywhere(&self, name: &str) -> Result<()> {
        self.cold.iter().try_for_each(|cold| cold.store.remove(name))?;
        self.remove(name)
    }

    /// Removes a file, and gives the size that it had.
    pub(crate) fn remove_counting(&self, name: &str) -> Result<u64> {
        let size =
            unless_lost(at_home!(self.read(name, GetRange::Suffix(1))))?.map_or(0, |it| it.1);
        self.remove(name).map(|()| size)
    }

    /// Makes a whole file, also in place of a damaged one.
    pub(crate) fn put_right(&self, name: &str, bytes: Bytes) -> Result<()> {
        let verify = || TableFile::open(self, name.into())?.verify();
        if !self.create(name, bytes.clone())? && unless_lost(verify())?.is_none() {
            self.set_aside(name)?;
            self.create(name, bytes)?;
        }
        Ok(())
    }

    /// Frees a damaged file's name, and keeps its bytes. One in the cheaper store stays until its
    /// replacement moves there: it may be the only copy, and other replicas may be able to read it.
    pub(crate) fn set_aside(&self, name: &str) -> Result<()> {
        unless_lost(self.rename(name, &hidden(name, DAMAGED))).map(drop)
    }

    /// Gives a file that was set aside its name back if it is sound, since errors in reading may pass.
    pub(crate) fn revive(&self, name: &str) -> Result<()> {
        let aside = hidden(name, DAMAGED);
        if self.has_intact(&aside)? && !self.has(name)? {
            tracing::warn!(name, "a file of the records that seemed damaged is sound");
            unless_lost(self.rename(&aside, name))?;
        }
        Ok(())
    }

    /// Whether a file is there to stay, and passes its checksums.
    pub(crate) fn has_intact(&self, name: &str) -> Result<bool> {
        let verify = || TableFile::open(self, name.into())?.verify();
        Ok(self.has_durably(name)? && unless_lost(verify())?.is_some())
    }

    /// Frees the name of a file of another run, and gives the one that its bytes have now.
    pub(crate) fn disown(&self, name: &str) -> Result<Option<String>> {
        let Some(bytes) = unless_lost(self.read_whole(name))? else { return Ok(None) };
        // Several runs may have had a file of that name.
        let aside = hidden(name, &format!("{FOREIGN}{:016x}", xxhash_rust::xxh3::xxh3_64(&bytes)));
        for store in self.and_cold() {
            if unless_lost(store.read_own(name))?.is_some_and(|found| found == bytes) {
                unless_lost(store.rename(name, &aside))?;
            }
        }
        Ok(Some(aside))
    }

    /// Disowns another store's file if this one has an intact file of that name with other rows.
    pub(crate) fn outrank(&self, other: &Self, name: &str) -> Result<()> {
        let times =
            |store| unless_lost(TableFile::open(store, name.into()).and_then(|it| it.times()));
        if times(other)?.zip(times(self)?).is_some_and(|(theirs, own)| theirs != own) {
            let own = self.read_whole(name)?;
            if TableFile::of_bytes(own.clone())?.verify().is_ok()
                && !is_alike(other.read_own(name)?, &own)
            {
                tracing::error!(name, place = %other.location, "setting aside a file of another run");
                other.disown(name)?;
            }
        }
        Ok(())
    }

    /// Removes what crashes left of writes. Version 3 named its drafts with a `#`.
    pub(crate) fn remove_drafts(&self) -> Result<()> {
        let mut drafts = Vec::new();
        if self.is_folder() {
            let is_draft = |name: &&str| name.ends_with(".tmp") || name.contains('#');
            self.list(|name| drafts.extend(Some(name).filter(is_draft).map(str::to_owned)))?;
        }
        drafts.iter().try_for_each(|draft| self.remove(draft))
    }
}

const DAMAGED: &str = "damaged";
const FOREIGN: &str = "foreign-";

/// Whether a file is one that was [disowned](Store::disown).
pub fn is_foreign(name: &str) -> bool {
    name.rsplit_once('.').is_some_and(|(_, ending)| ending.starts_with(FOREIGN))
}

/// The name that a file had, if it is one that was [set aside](Store::set_aside).
pub fn set_aside_from(name: &str) -> Option<String> {
    unhidden(name, DAMAGED)
}

/// The reverse of [`hidden`].
pub fn unhidden(name: &str, ending: &str) -> Option<String> {
    let (folder, file) = name.split_at(name.rfind('/').map_or(0, |at| at + 1));
    Some(format!("{folder}{}", file.strip_prefix('_')?.strip_suffix(ending)?.strip_suffix('.')?))
}

/// `a/_b.ENDING` for `a/b`.
pub fn hidden(name: &str, ending: &str) -> String {
    let (folder, file) = name.split_at(name.rfind('/').map_or(0, |at| at + 1));
    format!("{folder}_{file}.{ending}")
}

/// Whether an error says that a file is gone or damaged, and not that the store is away.
pub fn is_loss(error: &anyhow::Error) -> bool {
    error.is::<crate::table::Damaged>()
        || error.is::<crate::register::Foreign>()
        || error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::UnexpectedEof)
        || is_absence(error)
}

pub fn is_absence(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(object_store::Error::NotFound { .. }))
        || error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::NotFound)
}

/// Gives `None` for a file that is gone or damaged, and fails only if its store is away.
pub fn unless_lost<T>(result: Result<T>) -> Result<Option<T>> {
    result.map(Some).or_else(|error| if is_loss(&error) { Ok(None) } else { Err(error) })
}
