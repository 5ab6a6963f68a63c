//! The requests that commands have sent and not yet seen answered, a note for each.
//!
//! A note's name starts with a hash of what its command meant, so the same command finds it again
//! however it is spelled, and whatever its timeout or gateway.

use super::note::{Note, folder_of};
use anyhow::{Context, Result};
use kestrel_client::wall_clock;
use kestrel_types::*;
use serde::{Deserialize, Serialize};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

/// An equal command this long after a doubt may well be a new one, and not its retry.
pub const STALE_MINUTES: u64 = 10;
const STEM: &str = "unsettled-";

/// All that it takes to settle a request. Earlier releases wrote only the first four fields.
#[derive(Clone, Serialize, Deserialize)]
pub struct Sent {
    pub key: KeyId,
    pub session: SessionId,
    pub op: Op,
    pub expires: Option<Millis>,
    pub public: Option<PublicKey>,
    /// By this machine's clock.
    pub made: Option<Millis>,
    /// What showing the answer needs.
    pub secret: Option<String>,
    /// Set for a movement that has had another try, which may have run or may yet.
    #[serde(default)]
    pub may_be_under_way: bool,
    /// A second name, by which a run finds it before that run has made its request.
    pub alias: Option<String>,
}

impl Sent {
    /// A request that has no session yet.
    pub(super) fn new((key, public): (KeyId, PublicKey), op: Op, secret: Option<String>) -> Self {
        let (public, made) = (Some(public), Some(wall_clock()));
        let (session, expires) = (SessionId(0), None);
        Self {
            key,
            session,
            op,
            expires,
            public,
            made,
            secret,
            may_be_under_way: false,
            alias: None,
        }
    }

    pub(super) fn is_stale(&self) -> bool {
        let limit = Millis(wall_clock().0.saturating_sub(STALE_MINUTES * 60_000));
        self.made.map_or(self.session < SessionId::at(limit, 0), |made| made < limit)
    }
}

/// What `--settle` calls a note.
pub fn id_of(path: &Path) -> String {
    let name = path.file_stem().unwrap_or_default().to_string_lossy();
    name.rsplit('-').next().unwrap_or_default().into()
}

/// The notes of one command.
pub struct Unsettled {
    /// The key's folder, and the user's own for when that is read-only.
    folders: Vec<PathBuf>,
    prefix: String,
    alias: Option<String>,
}

impl Unsettled {
    /// `meaning` is equal for two runs exactly if one can be taken for a retry of the other.
    pub fn of(
        cluster: [u8; 16],
        account: AccountId,
        meaning: &impl Serialize,
        key_file: &Path,
    ) -> Self {
        let state = (std::env::var_os("XDG_STATE_HOME").filter(|it| !it.is_empty()))
            .map(PathBuf::from)
            .or_else(|| Some(std::env::home_dir()?.join(".local/state")));
        let folders = [Some(folder_of(key_file).into()), state.map(|it| it.join("kestrel"))];
        let hash = xxhash_rust::xxh3::xxh3_128(&codec::encode(&(cluster, account, meaning)));
        Self {
            folders: folders.into_iter().flatten().collect(),
            prefix: format!("{STEM}{hash:032x}-"),
            alias: None,
        }
    }

    /// Has its notes also be found by [`Self::take_by_alias`] of another meaning.
    pub fn with_alias(self, other: Option<Self>) -> Self {
        Self { alias: other.map(|it| it.prefix), ..self }
    }

    /// Leaves out the folders that cannot be listed, for what is safe without a note.
    pub fn where_listable(mut self) -> Self {
        self.folders
            .retain(|it| it.read_dir().err().is_none_or(|error| shows_no_notes(&error, it)));
        self
    }

    /// Takes over a wanted note that has this meaning as its alias.
    pub fn take_by_alias(&self, wanted: impl Fn(&Path) -> bool) -> Result<Option<Note<Sent>>> {
        let is_aliased = |sent: Sent| sent.alias.as_ref() == Some(&self.prefix);
        let all = self.all_commands()?;
        let own = all.iter().filter(|it| wanted(it) && Note::peek(it).is_some_and(is_aliased));
        own.map(|path| Note::take(path)).find_map(Result::transpose).transpose()
    }

    /// Whether this is the name of one of them.
    pub fn owns(&self, path: &Path) -> bool {
        begins_with(path, &self.prefix)
    }

    /// The notes that any command keeps in the same folders.
    pub fn all_commands(&self) -> Result<Vec<PathBuf>> {
        let mut all = Vec::new();
        for folder in &self.folders {
            let failed =
                || format!("cannot look in {} for a doubt of an earlier run", folder.display());
            let entries = match folder.read_dir() {
                Err(error) if shows_no_notes(&error, folder) => continue,
                entries => entries.with_context(failed)?,
            };
            for entry in entries {
                all.extend(
                    Some(entry.with_context(failed)?.path()).filter(|it| begins_with(it, STEM)),
                );
            }
        }
        Ok(all)
    }

    /// Takes over a wanted note that an earlier run left. It never locks another, whose own retry would
    /// then take it for that of a command that still runs.
    pub fn take(&self, wanted: impl Fn(&Path, &Sent) -> bool) -> Result<Option<Note<Sent>>> {
        for path in self.all_commands()? {
            if self.owns(&path)
                && Note::peek(&path).is_none_or(|sent| wanted(&path, &sent))
                && let Some(note) = Note::take(&path)?
                && wanted(&path, &note.content)
            {
                return Ok(Some(note));
            }
        }
        Ok(None)
    }

    /// Notes a request that is about to be sent, in place of an earlier try if there is one. None if no
    /// folder can be written.
    pub fn write(&self, sent: &Sent, earlier: Option<Note<Sent>>) -> Option<Note<Sent>> {
        let sent = Sent { alias: self.alias.clone(), ..sent.clone() };
        if let Some(mut note) = earlier {
            // Even as it is, a movement's note keeps a later run to the same reference.
            let has_reference = matches!(note.content.op, Op::Move(_));
            if (self.owns(note.path()) && note.rewrite(sent.clone()).is_ok()) || has_reference {
                return Some(note);
            }
            // It would tell a later run that nothing has happened.
            note.remove().ok()?;
        }
        self.folders.iter().find_map(|folder| {
            std::fs::create_dir_all(folder).ok()?;
            let path = folder.join(format!("{}{}.json", self.prefix, sent.session));
            Note::write(&path, sent.clone()).ok()
        })
    }
}

/// Whether an error in listing a folder means that this user cannot have left a note there.
fn shows_no_notes(error: &io::Error, folder: &Path) -> bool {
    match error.kind() {
        ErrorKind::PermissionDenied => tempfile::tempfile_in(folder).is_err(),
        kind => matches!(kind, ErrorKind::NotFound | ErrorKind::NotADirectory),
    }
}

fn begins_with(path: &Path, start: &str) -> bool {
    path.file_name().is_some_and(|it| it.as_encoded_bytes().starts_with(start.as_bytes()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_note_is_free_for_its_retry_while_another_command_looks_at_it() {
        let dir = tempfile::tempdir().unwrap();
        let unsettled =
            Unsettled { folders: vec![dir.path().into()], prefix: STEM.into(), alias: None };
        let sent =
            Sent::new((KeyId(0), PublicKey::Ed25519([1; 32])), Op::RevokeKey(KeyId(1)), None);
        drop(unsettled.write(&sent, None).unwrap());
        let retry_meanwhile = |_: &Path, _: &Sent| {
            assert!(unsettled.take(|_, _| true).unwrap().is_some());
            false
        };
        assert!(unsettled.take(retry_meanwhile).unwrap().is_none());
    }
}
