//! Small files that appear whole or not at all, so that a command may be killed at any moment.

use anyhow::{Context, Result};
use std::fs::{File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

/// Reads a file that people may have saved in an editor of their own.
pub fn read_text(path: &Path) -> std::io::Result<String> {
    Ok(decode_text(&std::fs::read(path)?))
}

/// The text of such a file: UTF-8, or whatever its byte-order mark says.
pub fn decode_text(bytes: &[u8]) -> String {
    encoding_rs::UTF_8.decode(bytes).0.into()
}

/// Whether a file holds anything. Version 1 left an empty one if it was killed while writing.
pub fn is_written(path: &Path) -> bool {
    path.metadata().is_ok_and(|it| it.len() > 0)
}

/// Creates a file that only its owner can read. Fails if the file already holds something.
pub fn write_secret(path: &Path, text: &str) -> Result<()> {
    let is_empty = path.symlink_metadata().is_ok_and(|it| it.is_file() && it.len() == 0);
    write_whole(path, text, 0o600, is_empty)
        .with_context(|| format!("cannot create {}", path.display()))
}

/// Creates or replaces a file that only its owner can read.
pub fn replace_secret(path: &Path, text: &str) -> Result<()> {
    write_whole(path, text, 0o600, true).with_context(|| format!("cannot write {}", path.display()))
}

/// Creates or replaces a file that anyone may read.
pub(crate) fn write_public(path: &Path, text: &str) -> Result<()> {
    write_whole(path, text, 0o666, true).with_context(|| format!("cannot write {}", path.display()))
}

fn write_whole(path: &Path, text: &str, mode: u32, replaces: bool) -> io::Result<()> {
    let folder = path.parent().filter(|it| !it.as_os_str().is_empty()).unwrap_or(Path::new("."));
    let mut draft =
        tempfile::Builder::new().permissions(Permissions::from_mode(mode)).tempfile_in(folder)?;
    draft.write_all(text.as_bytes())?;
    draft.as_file().sync_all()?;
    if replaces { draft.persist(path) } else { draft.persist_noclobber(path) }?;
    File::open(folder)?.sync_all()
}
