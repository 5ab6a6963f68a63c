//! Backups in a bucket, which have the same files as those in a folder.
//!
//! A backup is made and replayed in a folder, so one in a bucket passes through a temporary one. Its
//! records do not: in place of their folder, that copy has a file which says where they are.

use crate::continuous::{Continuous, Moment};
use crate::folder::{self, IDENTITY_FILE, Kind, Owner};
use crate::inventory;
use anyhow::{Context, Result, bail, ensure};
use kestrel_disk::RECORDS_FOLDER;
use kestrel_records::{Location, Store};
use kestrel_types::Millis;
use std::fs::File;
use std::path::{Path, PathBuf};
use tempfile::TempDir;

/// A backup's or a data folder's files, on this host.
pub(crate) enum Local {
    Folder(PathBuf),
    /// It is removed when this is dropped.
    Copy(TempDir, Store),
    /// One moment of a continuous backup, which is removed likewise.
    Moment(Moment),
}

impl Local {
    fn empty(place: &Location) -> Result<Self> {
        if let Location::Folder(folder) = place {
            return Ok(Self::Folder(folder.clone()));
        }
        let (bucket, copy) = (Store::new(place, "")?, TempDir::with_prefix("kestrel-backup-")?);
        std::fs::write(copy.path().join(RECORDS_FOLDER), place.join(RECORDS_FOLDER).to_string())?;
        Ok(Self::Copy(copy, bucket))
    }

    pub fn path(&self) -> &Path {
        match self {
            Self::Folder(folder) => folder,
            Self::Copy(copy, _) => copy.path(),
            Self::Moment(moment) => moment.folder.path(),
        }
    }

    /// For reading what is in a place. Only if that is a `continuous` backup can it be asked for a time.
    pub fn fetch(
        place: &Location,
        continuous: Option<&Continuous>,
        at: Option<Millis>,
    ) -> Result<Self> {
        if let Some(backup) = continuous {
            return backup.moment(at).map(Self::Moment);
        }
        ensure!(at.is_none(), "--at needs a continuous backup, and none can be read there");
        let this = Self::empty(place)?;
        let Self::Copy(copy, bucket) = &this else { return Ok(this) };
        ensure!(bucket.has(IDENTITY_FILE)?, "there is no backup there");
        let fetch = |name: &str| {
            let path = copy.path().join(name);
            std::fs::create_dir_all(path.parent().unwrap_or(copy.path()))?;
            std::fs::write(&path, bucket.download(name)?)
                .with_context(|| format!("cannot write {}; TMPDIR says where", path.display()))
        };
        fetch(IDENTITY_FILE)?;
        let (mut names, (_, kind)) = (names_in(bucket)?, folder::finished(copy.path())?);
        // A listing leaves out empty objects.
        if let Some(Kind::Backup { files, .. }) = kind {
            for name in files.into_keys() {
                if !names.contains(&name) && bucket.has(&name)? {
                    names.push(name);
                }
            }
        }
        names.iter().try_for_each(|name| fetch(name))?;
        Ok(this)
    }

    /// Has `make` fill a folder with a backup, and then puts that in its place. A bucket is marked as
    /// unfinished until it has given every file back.
    pub fn fill<T>(
        place: &Location,
        (source, owner): (&Path, &Owner),
        make: impl FnOnce(&Path) -> Result<T>,
    ) -> Result<T> {
        let this = Self::empty(place)?;
        let Self::Copy(copy, bucket) = &this else { return make(this.path()) };
        let (copy, identity) = (copy.path(), copy.path().join(IDENTITY_FILE));
        let clear = || names_in(bucket)?.iter().try_for_each(|name| bucket.remove(name));
        // A bucket has no locks, so a mark may be of a run that is still at work. Only the replica
        // that it names takes it over, and that one's runs take turns.
        let turn = File::open(source.join(IDENTITY_FILE))?;
        turn.lock().context("cannot wait for its other backups")?;
        let claim = || {
            let mut is_empty = true;
            bucket.list(|name| is_empty &= top_of(name) == RECORDS_FOLDER)?;
            folder::mark(copy, owner, Some(Kind::Unfinished))?;
            if is_empty && bucket.create(IDENTITY_FILE, std::fs::read(&identity)?.into())? {
                return Ok(());
            }
            let Some((writer, Some(Kind::Unfinished))) = identity_in(place) else {
                bail!("it is not empty")
            };
            ensure!(
                writer == *owner,
                "a backup of {writer} is being written there, or was interrupted"
            );
            clear()
        };
        claim().with_context(|| format!("cannot write {place}"))?;
        let send = |name: &str| {
            let bytes = std::fs::read(copy.join(name))?;
            let sent = folder::checksum(&bytes);
            bucket.upload(name, bytes.into())?;
            let kept = folder::checksum(&bucket.download(name)?);
            ensure!(sent == kept, "{place} does not give {name} back as it was sent");
            Ok(())
        };
        let made = make(copy).and_then(|made| {
            names_in(&Store::new(&Location::Folder(copy.into()), ".")?)?
                .iter()
                .try_for_each(|name| send(name))?;
            send(IDENTITY_FILE).map(|()| made)
        });
        if made.is_err() {
            _ = clear().and_then(|()| bucket.remove(IDENTITY_FILE));
        }
        made
    }
}

/// What a place says that it is, if that can be read.
pub(crate) fn identity_in(place: &Location) -> Option<(Owner, Option<Kind>)> {
    match Local::empty(place).ok()? {
        Local::Folder(folder) => folder::identity(&folder).ok(),
        Local::Moment(..) => None,
        Local::Copy(copy, bucket) => {
            let bytes = bucket.download(IDENTITY_FILE).ok()?;
            std::fs::write(copy.path().join(IDENTITY_FILE), bytes).ok()?;
            folder::identity(copy.path()).ok()
        }
    }
}

fn top_of(name: &str) -> &str {
    name.split_once('/').map_or(name, |(top, _)| top)
}

/// A backup's files, but for its identity and its records. Further folders at its top are not its own.
fn names_in(backup: &Store) -> Result<Vec<String>> {
    let mut names = Vec::new();
    backup.list(|name| {
        let is_at_top = top_of(name) == name && ![IDENTITY_FILE, RECORDS_FOLDER].contains(&name);
        if is_at_top || inventory::folders().any(|it| it == top_of(name)) {
            names.push(name.to_owned());
        }
    })?;
    Ok(names)
}

/// Where the records are that a backup holds itself.
pub(crate) fn records_of(backup: &Path) -> Location {
    let within = backup.join(RECORDS_FOLDER);
    let pointer = std::fs::read_to_string(&within).ok().and_then(|it| it.parse().ok());
    pointer.unwrap_or(Location::Folder(within))
}
