//! What a backup was made with, so that any later change to it shows.

use crate::folder::{self, Kind, Owner};
use crate::saved_records::SavedRecords;
use anyhow::Result;
use kestrel_disk::{Disk, RECORDS_FOLDER, RealDisk};
use kestrel_replica::{DUE_FILE, RULES_FILE};
use kestrel_types::codec;
use std::{collections::BTreeMap, path::Path};

/// The folders within a data folder or a backup.
const PARTS: [&str; 3] = ["archive", "checkpoint", "log"];

/// The same, and that of the candles. Those check themselves, and a backup is whole without them.
pub(crate) fn folders() -> impl Iterator<Item = &'static str> {
    PARTS.into_iter().chain([kestrel_records::Chart::FOLDER])
}

/// The checksum of every file in the [`PARTS`].
pub(crate) fn checksums(folder: &Path) -> Result<BTreeMap<String, String>> {
    let (disk, mut files) = (RealDisk::read_only(folder), BTreeMap::new());
    for part in PARTS {
        for name in disk.list(part)?.into_iter().map(|name| format!("{part}/{name}")) {
            let checksum = folder::checksum(&std::fs::read(folder.join(&name))?);
            files.insert(name, checksum);
        }
    }
    Ok(files)
}

/// The checksum of all else that a backup holds. It stands apart, where version 2 passes over it.
pub(crate) fn seal(folder: &Path, owner: &Owner) -> Result<String> {
    let rules = RealDisk::read_only(folder).read(RULES_FILE)?;
    Ok(folder::checksum(&codec::encode(&(owner, rules))))
}

/// Names a file or folder that has been added where a backup's list does not reach. Hidden files and
/// further folders at its top are passed over, since file systems and tools leave those.
pub(crate) fn stray(folder: &Path, owner: &Owner) -> Result<Option<String>> {
    let disk = RealDisk::read_only(folder);
    let mut strays = disk.list("")?;
    let own = [folder::IDENTITY_FILE, RULES_FILE, DUE_FILE, RECORDS_FOLDER];
    strays.retain(|name| !name.starts_with('.') && !own.contains(&&**name));
    for part in PARTS {
        strays.extend(disk.folders(part)?.iter().map(|name| format!("{part}/{name}")));
    }
    if folder.join(RECORDS_FOLDER).is_dir() {
        let inner = [disk.list(RECORDS_FOLDER)?, disk.folders(RECORDS_FOLDER)?].concat();
        let others = inner.iter().filter(|name| **name != owner.cluster);
        strays.extend(others.map(|name| format!("{RECORDS_FOLDER}/{name}")));
    }
    Ok(strays.first().map(|name| format!("{name} has been added")))
}

/// What a backup lacked when it was made, and how it has changed since.
pub(crate) fn lacks(folder: &Path, kind: Option<Kind>) -> Result<Vec<String>> {
    let Some(Kind::Backup { files, mut lacks }) = kind else { return Ok(Vec::new()) };
    let found = checksums(folder)?;
    let fate = |name: &String| match (files.get(name), found.get(name)) {
        (Some(_), None) => Some(format!("{name} is missing")),
        (None, _) => Some(format!("{name} has been added")),
        (made, now) => (made != now).then(|| format!("{name} is damaged")),
    };
    let added = found.keys().filter(|name| !files.contains_key(*name));
    let mut changes = files.keys().chain(added).filter_map(fate);
    if let Some(first) = changes.next() {
        lacks.push(format!("{first}, and {} other files are not as made", changes.count()));
    } else if let Some(records) = SavedRecords::of(folder)? {
        lacks.extend(records.lack_of_due(folder)?);
    }
    if !kestrel_replica::is_rules_file_sound(&RealDisk::read_only(folder))? {
        lacks.push(format!("{RULES_FILE} is damaged"));
    } else if !folder::is_seal_intact(folder)? {
        lacks.push(format!("{RULES_FILE} or {} is not as made", folder::IDENTITY_FILE));
    }
    Ok(lacks)
}
