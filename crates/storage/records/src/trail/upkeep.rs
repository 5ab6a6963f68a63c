//! Finds the trail's files that are gone, damaged or back. The archive then gives those that it still has.

use super::{FOLDER, Trail, name_of};
use crate::part::{Part, Span, Volume, history_at};
use crate::{scrub::Scrub, store::set_aside_from, store::unless_lost, table::TableFile};
use anyhow::Result;
use kestrel_archive::Blocks;
use std::time::Duration;

/// A bucket charges for each listing.
const LIST_EVERY: Duration = Duration::from_secs(20);
/// An operator who has put files back waits for the alarm to end.
const LIST_GAPS_EVERY: Duration = Duration::from_secs(5);

/// The files that the archive could make again have rounds of their own, which end well before it drops them.
pub(super) struct Upkeep {
    /// Of those files, of all, and of the gaps.
    listings: [Scrub; 3],
    /// Of those files, and of all.
    readings: [Scrub; 2],
    seed: u64,
}

impl Upkeep {
    pub fn new(seed: u64) -> Self {
        Self { listings: <_>::default(), readings: <_>::default(), seed }
    }
}

impl Trail {
    /// Takes the steps that are due. Gives whether the store has other files than it seemed to.
    pub(super) fn look_after(
        &mut self,
        confirmed: &Blocks,
        stored: &mut Blocks,
        now: Duration,
    ) -> Result<bool> {
        let (before, seed) = (stored.clone(), self.upkeep.seed);
        let (mendable, gaps) = (&before & confirmed, Blocks::from_iter(self.gaps_in(stored)));
        let rounds = [(&mendable, LIST_EVERY), (&before, LIST_EVERY), (&gaps, LIST_GAPS_EVERY)];
        for (at, (blocks, pause)) in rounds.into_iter().enumerate() {
            let Some(block) = self.upkeep.listings[at].next(blocks, seed, now) else { continue };
            let volume = Span::of(block).volume();
            self.upkeep.listings[at].rest(volume.blocks().end, now + pause);
            self.list_again(volume, stored)?;
        }
        // A bucket looks after its own bytes.
        let store = &self.config.store;
        for (at, blocks) in
            [&mendable, &before].into_iter().enumerate().filter(|_| store.is_folder())
        {
            let Some(block) = self.upkeep.readings[at].next(blocks, seed, now) else { continue };
            let (part, name) = (self.holder(block), name_of(self.holder(block)));
            let bytes =
                unless_lost(TableFile::open(store, name.clone()).and_then(|it| it.verify()))?;
            self.upkeep.readings[at].rest_after_reading(part.end, bytes.unwrap_or(0), now);
            if bytes.is_none() {
                store.set_aside(&name)?;
                stored.remove(part.blocks());
            }
        }
        if *stored == before {
            return Ok(false);
        }
        self.find_start(stored)?;
        for lost in
            before.iter().flat_map(|run| stored.gaps(run)).filter(|it| Some(it.end) > self.aged)
        {
            let (from, until) = (lost.start.number.0, lost.end.number.0);
            tracing::error!(from, until, "files of the order records are damaged or gone");
        }
        Ok(true)
    }

    fn list_again(&self, volume: Volume, stored: &mut Blocks) -> Result<()> {
        // It would otherwise rename the files of whichever history has taken the store.
        anyhow::ensure!(self.is_still_own()?, "it is no longer the store that was listed");
        let (mut names, mut next) = (Vec::new(), Some(volume.blocks().start));
        while let Some(block) = next.filter(|it| *it < volume.blocks().end) {
            let history;
            (history, next) = history_at(&self.lineage, block);
            let folder = volume.folder(history);
            let within = self.config.store.names_in(&format!("{FOLDER}/{folder}"))?;
            names.extend(within.iter().map(|name| format!("{folder}/{name}")));
        }
        stored.remove(volume.blocks());
        stored.extend(self.sort_files(&names)?);
        for part in names.iter().filter_map(|it| Part::parse(&set_aside_from(it)?)) {
            let (store, name) = (&self.config.store, name_of(part));
            if part == self.part_at(part.first) && !stored.contains(&part.first) {
                store.revive(&name)?;
                stored.extend(store.has(&name)?.then(|| part.blocks()));
            }
        }
        Ok(())
    }
}
