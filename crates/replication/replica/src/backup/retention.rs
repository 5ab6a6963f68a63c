//! Removes what no restore within the retention needs. The records stay for good.

use super::place::*;
use anyhow::Result;
use kestrel_types::{HistoryId, Millis};

/// How many bases come before the one that leads to the moment `oldest`, if any does.
///
/// The venue's time need not rise with the log. A date after the newest base's was stepped back from, and says
/// nothing of its base's age. One that is too early must not take younger bases along, so the first young one ends
/// the search.
fn needless(bases: &[BaseName], own: HistoryId, oldest: Millis) -> Option<usize> {
    let bases = &bases[..bases.partition_point(|it| it.upload.history <= own)];
    let newest = bases.last()?.time;
    let is_aged = |it: &BaseName| it.time <= oldest;
    let is_young = |it: &BaseName| !is_aged(it) && it.time <= newest;
    let first_young = bases.iter().position(is_young).unwrap_or(bases.len());
    bases[..first_young].iter().rposition(is_aged)
}

impl BackupPlace {
    /// Keeps every moment from `oldest` on, and all of any history after `own`.
    ///
    /// A base goes before its files and its log, so every base that is listed is whole. Whatever an
    /// interruption leaves, the next call finds.
    pub(super) fn expire(&self, own: HistoryId, oldest: Millis) -> Result<()> {
        let bases = self.bases()?;
        let Some(count) = needless(&bases, own, oldest) else { return Ok(()) };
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
