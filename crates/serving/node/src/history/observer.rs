//! Has an observer whose history was abandoned take up the new one, as an empty replica does.
//!
//! Its folder may hold the only copy of what was lost, so all of that moves into a folder within it.

use crate::folder::{self, IDENTITY_FILE, Kind, Owner};
use anyhow::Result;
use kestrel_disk::{RECORDS_FOLDER, RealDisk};
use kestrel_restore::Outline;
use kestrel_types::HistoryId;
use std::{fs, path::Path, sync::Arc};

const PREFIX: &str = "abandoned-";

/// The history of an observer's folder, if that was abandoned.
fn abandoned(data: &Path, owner: &Owner) -> Option<HistoryId> {
    let (found, Some(Kind::Abandoned { history, .. })) = folder::identity(data).ok()? else {
        return None;
    };
    let members = Outline::read(Arc::new(RealDisk::read_only(data))).ok()?.members();
    let is_moving = data.join(format!("{PREFIX}{}", history.0)).exists();
    (found == *owner && (is_moving || members.observers.contains(&owner.replica)))
        .then_some(history)
}

/// Empties such a folder. After a crash it can be called again.
pub(crate) fn clear_if_abandoned(data: &Path, owner: &Owner) -> Result<()> {
    let Some(history) = abandoned(data, owner) else { return Ok(()) };
    let (folder, aside) = (folder::lock(data)?, data.join(format!("{PREFIX}{}", history.0)));
    fs::create_dir_all(&aside)?;
    for name in data.read_dir()?.map(|entry| entry.map(|it| it.file_name())).collect::<Vec<_>>() {
        let name = name?;
        let stays = [IDENTITY_FILE, RECORDS_FOLDER, "lost+found"].iter().any(|it| name == *it);
        if !stays && !name.to_string_lossy().starts_with(PREFIX) {
            fs::rename(data.join(&name), aside.join(&name))?;
        }
    }
    let sync = || fs::File::open(&aside)?.sync_all().and(folder.sync_all());
    sync()?;
    fs::rename(data.join(IDENTITY_FILE), aside.join(IDENTITY_FILE))?;
    tracing::warn!(to = %aside.display(), "moved its abandoned history aside; delete that when done with it");
    Ok(sync()?)
}

/// Runs the process's line again in its place, if it has stopped on such a folder.
pub(crate) fn restart_if_abandoned(data: &Path, owner: &Owner) {
    if abandoned(data, owner).is_some() {
        crate::afresh::start_afresh();
    }
}
