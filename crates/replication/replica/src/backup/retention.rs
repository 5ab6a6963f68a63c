//! Removes what no restore within the retention needs. The records stay for good.

use super::place::*;
use anyhow::Result;
use kestrel_types::{HistoryId, Millis};

impl BackupPlace {
    /// Keeps every moment from `oldest` on, and all of any history after `own`.
    ///
    /// A base goes before its files and its log, so every base that is listed is whole. Whatever an
    /// interruption leaves, the next call finds.
    pub(super) fn expire(&self, own: HistoryId, oldest: Millis) -> Result<()> {
        let bases = self.bases()?;
        let aged = bases.iter().take_while(|it| it.time <= oldest && it.upload.history <= own);
        let Some(count) = aged.count().checked_sub(1) else { return Ok(()) };
        let (dropped, kept) = bases.split_at(count);
        dropped.iter().try_for_each(|base| self.0.remove(&base.name()))?;

        let BaseName { boundary, index, upload: Upload { history, .. }, .. } = kept[0];
        for earlier in self.histories()?.into_iter().filter(|it| *it < history) {
            self.0.remove_folder(&folder_of(earlier))?;
        }
        for upload in self.uploads(history)? {
            if upload.boundary < boundary && kept.iter().all(|base| base.upload != upload) {
                self.0.remove_folder(&upload.folder())?;
                self.0.remove(&upload.marker())?;
            }
        }
        // Below the oldest base there is only the log that was shipped before it.
        let first_base = bases.iter().find(|it| it.upload.history == history).map(|it| it.index);
        let mut folders = Vec::new();
        for first in (0..index / FOLDER_ENTRIES).rev().map(|number| number * FOLDER_ENTRIES) {
            let folder = log_folder(history, first);
            if Some(first) < first_base && self.0.names_in(&folder)?.is_empty() {
                break;
            }
            folders.push(folder);
        }
        folders.iter().rev().try_for_each(|folder| self.0.remove_folder(folder))?;
        let pieces = self.numbers_in(&log_folder(history, index))?.into_iter();
        let old = Vec::from_iter(pieces.filter(|[_, last]| *last < index));
        self.0.at_once(&old, |piece| self.0.remove(&piece_name(history, *piece))).map(drop)
    }
}
