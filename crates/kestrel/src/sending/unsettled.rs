//! The requests that commands have sent and not yet seen answered, a note for each.
//!
//! A note's name starts with a hash of what its command meant, so the same command finds it again
//! however it is spelled, and whatever its timeout or gateway.

use super::note::{Note, folder_of};
use anyhow::Result;
use kestrel_types::*;
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};

/// All that it takes to send a request again.
#[derive(Clone, Serialize, Deserialize)]
pub struct Sent {
    pub key: KeyId,
    pub session: SessionId,
    pub op: Op,
    pub expires: Option<Millis>,
}

/// The notes of one command.
pub struct Unsettled {
    /// The key's folder, and the user's own for when that is read-only.
    folders: Vec<PathBuf>,
    prefix: String,
}

impl Unsettled {
    /// `meaning` is equal for two runs exactly if one can be taken for a retry of the other.
    pub fn of(meaning: &impl Serialize, key_file: &Path) -> Self {
        let state = (std::env::var_os("XDG_STATE_HOME").filter(|it| !it.is_empty()))
            .map(PathBuf::from)
            .or_else(|| Some(std::env::home_dir()?.join(".local/state")));
        let folders = [Some(folder_of(key_file).into()), state.map(|it| it.join("kestrel"))];
        let hash = xxhash_rust::xxh3::xxh3_128(&codec::encode(meaning));
        Self {
            folders: folders.into_iter().flatten().collect(),
            prefix: format!("unsettled-{hash:032x}-"),
        }
    }

    /// Takes over a wanted note that an earlier run left.
    pub fn take(&self, wanted: impl Fn(&Sent) -> bool) -> Result<Option<Note<Sent>>> {
        for entry in self.folders.iter().flat_map(|it| it.read_dir()).flatten() {
            let entry = entry?;
            if entry.file_name().as_encoded_bytes().starts_with(self.prefix.as_bytes())
                && let Some(note) = Note::take(&entry.path())?
                && wanted(&note.content)
            {
                return Ok(Some(note));
            }
        }
        Ok(None)
    }

    /// Notes a request that is about to be sent. None if no folder can be written: a full disk
    /// must not keep anyone from closing a position.
    pub fn add(&self, sent: &Sent) -> Option<Note<Sent>> {
        self.folders.iter().find_map(|folder| {
            std::fs::create_dir_all(folder).ok()?;
            let path = folder.join(format!("{}{}.json", self.prefix, sent.session));
            Note::write(&path, sent.clone()).ok()
        })
    }
}
