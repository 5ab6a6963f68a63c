//! Reads the backup's log back, and takes each damaged piece out of sight, so that it counts as a [gap](super::gaps).

use super::place::*;
use anyhow::Result;
use kestrel_records::{Store, unless_lost};
use kestrel_types::HistoryId;
use std::{collections::BTreeSet, ops::Range, time::Duration};

const BYTES_PER_SECOND: u64 = 2 << 20;
const PAUSE_MIN: Duration = Duration::from_secs(1);

pub(super) struct Scrub {
    history: HistoryId,
    place: BackupPlace,
    /// One goes round the log after the newest base, which most restores need, and one round the rest.
    walks: [Walk; 2],
    rests_until: Duration,
    /// The damaged pieces that the store would not rename.
    pub in_sight: BTreeSet<[u64; 2]>,
}

#[derive(Default)]
struct Walk {
    folder: u64,
    unread: Vec<[u64; 2]>,
}

impl Scrub {
    pub fn new(history: HistoryId, place: &BackupPlace) -> Self {
        let (walks, rests_until, in_sight) = Default::default();
        Self { history, place: place.clone(), walks, rests_until, in_sight }
    }

    /// Reads a few pieces of each stretch of the log, and gives those that are damaged.
    pub fn step(&mut self, stretches: [Range<u64>; 2], now: Duration) -> Result<Vec<[u64; 2]>> {
        if now < self.rests_until {
            return Ok(Vec::new());
        }
        self.rests_until = now + PAUSE_MIN;
        let (history, place, mut pieces) = (self.history, &self.place, Vec::new());
        for (walk, stretch) in self.walks.iter_mut().zip(stretches) {
            pieces.extend(walk.next(place, history, stretch)?);
        }
        let sizes = place.0.at_once(&pieces, |piece| {
            let size = || place.size_if_intact(&piece_name(history, *piece));
            // The damage may have happened on the way here.
            size()?.map_or_else(size, |it| Ok(Some(it)))
        })?;
        let bytes: u64 = sizes.iter().flatten().sum();
        self.rests_until =
            now + Duration::from_millis(1_000 * bytes / BYTES_PER_SECOND).max(PAUSE_MIN);

        let mut damaged = Vec::new();
        for (piece, size) in pieces.into_iter().zip(sizes) {
            self.in_sight.remove(&piece);
            if size.is_none() && self.hide(piece) {
                damaged.push(piece);
            }
        }
        Ok(damaged)
    }

    /// Says whether the piece was still there.
    fn hide(&mut self, piece: [u64; 2]) -> bool {
        let name = piece_name(self.history, piece);
        match unless_lost(self.place.0.rename(&name, &format!("{name}.damaged"))) {
            Ok(None) => return false,
            Ok(Some(())) => {}
            Err(_) => _ = self.in_sight.insert(piece),
        }
        tracing::error!(name, "a piece of the backup's log is damaged");
        true
    }
}

impl Walk {
    fn next(
        &mut self,
        place: &BackupPlace,
        history: HistoryId,
        stretch: Range<u64>,
    ) -> Result<Vec<[u64; 2]>> {
        if self.unread.is_empty() && !stretch.is_empty() {
            let next = (self.folder + 1) * FOLDER_ENTRIES;
            let next = if stretch.contains(&next) { next } else { stretch.start };
            self.unread = place.numbers_in(&log_folder(history, next))?;
            self.folder = next / FOLDER_ENTRIES;
        }
        self.unread.retain(|[_, last]| stretch.contains(last));
        let count = self.unread.len().min(Store::REQUESTS_MAX / 2);
        Ok(self.unread.drain(..count).collect())
    }
}
