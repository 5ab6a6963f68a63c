//! Looks after what is stored: finds rot before other copies have it too, and indexes it.

use crate::index::Contents;
use crate::part::{Part, Span, Volume, before};
use crate::register::Foreign;
use crate::store::{is_absence, is_loss, unless_lost};
use crate::summary::{self, Summary};
use crate::{Records, catalog::Catalog};
use anyhow::Result;
use kestrel_archive::Blocks;
use kestrel_types::BlockId;
use std::time::Duration;

/// About a day's records at peak load in a day, and a quiet month in a day.
const SCRUB_BYTES_PER_S: u64 = 4 << 20;
const SCRUB_PAUSE_MIN: Duration = Duration::from_millis(300);
/// A draft leaves out the newest spans, since in a bucket the second maker may yet replace their files.
const DRAFT_LAG_SPANS: u64 = 3;

/// Goes round and round some blocks, with pauses.
#[derive(Default)]
pub struct Scrub {
    /// The next to check is this one, or the first after it.
    from: Option<BlockId>,
    at: Duration,
}

impl Scrub {
    /// The block to check, if one is due.
    pub fn next(&self, blocks: &Blocks, seed: u64, now: Duration) -> Option<BlockId> {
        let (first, last) = blocks.first().zip(blocks.last()).filter(|_| now >= self.at)?;
        // A replica that often restarts must not check only the oldest.
        let from = self.from.unwrap_or(Span(seed % (Span::of(last.end).0 + 1)).start());
        Some(
            blocks.iter().find(|run| run.end > from).map_or(first.start, |run| run.start.max(from)),
        )
    }

    /// Notes where it goes on, and when.
    pub fn rest(&mut self, from: BlockId, until: Duration) {
        (self.from, self.at) = (Some(from), until);
    }

    /// The same, for as long as so many bytes call for.
    pub fn rest_after_reading(&mut self, from: BlockId, bytes: u64, now: Duration) {
        let pause = Duration::from_millis(bytes * 1_000 / SCRUB_BYTES_PER_S);
        self.rest(from, now + pause.max(SCRUB_PAUSE_MIN));
    }
}

#[derive(Default)]
pub struct Upkeep {
    scrub: Scrub,
    /// The blocks that a draft could not read. They are tried again once their volume is full.
    unread: Blocks,
}

impl Upkeep {
    /// Checks a part if one is due. A bucket looks after its own bytes.
    pub fn scrub(&mut self, records: &Records, seed: u64, now: Duration) -> Result<()> {
        let next = self.scrub.next(&records.covered(), seed, now);
        let Some(next) = next.filter(|_| records.store.is_folder()) else { return Ok(()) };
        let Some(part) = records.holder(next) else { return Ok(()) };
        let end = part.kept(&records.lineage).map_or(part.end, |kept| kept.end);
        // A file that cannot be read must not keep the others from their turns.
        self.scrub.rest(end, now);
        let is_in_bucket = records.store.cold.as_ref().is_some_and(|cold| !cold.store.is_folder())
            && records.catalog.read().as_ref().is_some_and(|it| !it.own.contains(&next));
        let verify = || records.read(&part.name(), |file| file.verify());
        let bytes = if is_in_bucket { 0 } else { unless_lost(verify())?.unwrap_or(0) };
        self.scrub.rest_after_reading(end, bytes, now);
        Ok(())
    }

    /// Forgets the files that were found damaged or gone, so that they are made or fetched again.
    pub fn drop_lost(&mut self, records: &Records) -> Result<()> {
        let lost = std::mem::take(&mut *records.lost.lock());
        for name in lost {
            if let Some(summary) = Summary::parse(&name, &records.lineage) {
                records.drop_summaries(|it| it == summary)?;
                continue;
            }
            // It may have been replaced since a reader found it.
            let error = match records.read(&name, |file| file.verify()) {
                Ok(_) => continue,
                Err(error) if is_loss(&error) => error,
                Err(error) => return Err(error),
            };
            if let Some(part) = Part::parse(&name).filter(|_| error.is::<Foreign>()) {
                records.lost.lock().remove(&name);
                records.disown(part)?;
                continue;
            }
            // It is not gone if it has moved, and that store is an empty mount point for now.
            let is_own =
                |it: &Catalog| Part::parse(&name).is_some_and(|part| it.own.contains(&part.first));
            let has_moved = !records.catalog.read().as_ref().is_some_and(is_own);
            if has_moved && records.store.cold.as_ref().is_some_and(|it| it.check(records).is_err())
            {
                records.lost.lock().remove(&name);
                continue;
            }
            tracing::error!(name, "a file of the records is damaged or gone, and will be replaced");
            // One that is said to be gone may be back by now, and sound.
            if !is_absence(&error) {
                records.store.set_aside(&name)?;
            }
            records.change(|catalog, lineage| match Part::parse(&name) {
                Some(part) => catalog.remove(part, lineage),
                None => [&mut catalog.indexed, &mut catalog.own_indexes]
                    .into_iter()
                    .for_each(|it| it.retain(|volume| volume.index_name(lineage) != name)),
            });
            records.lost.lock().remove(&name);
        }
        Ok(())
    }

    /// Takes one step towards the next index or summary. Says whether there was one to take.
    pub fn index(&mut self, records: &Records) -> Result<bool> {
        let next = |catalog| self.next_step(catalog, records);
        let Some(Step { volume, is_full, part }) = records.catalog.read().as_ref().and_then(next)
        else {
            // Records must not count as away for want of a summary, or wait for a cheaper store.
            let is_up = records.cold_failure.lock().is_none();
            let note = |error: &anyhow::Error| tracing::debug!(%error, "cannot make a summary");
            return Ok(is_up && summary::make_next(records).inspect_err(note).unwrap_or(false));
        };
        let name = volume.index_name(&records.lineage);
        let is_made = is_full && !records.store.is_folder() && records.store.has(&name)?;
        if let Some(part) = part.filter(|_| !is_made) {
            match records.read(&part.name(), Contents::of) {
                Ok(contents) => {
                    records.drafts.write().entry(volume).or_default().add(
                        part,
                        contents,
                        &records.lineage,
                    );
                }
                Err(error) if is_loss(&error) => {}
                Err(error) if is_full => return Err(error),
                Err(_) => self.unread.insert(part.blocks()),
            }
            return Ok(true);
        }
        let draft = records.drafts.write().remove(&volume).unwrap_or_default();
        if !is_made {
            records.store.create(&name, draft.rows.into_file()?)?;
        }
        records.change(|catalog, _| {
            catalog.indexed.insert(volume);
            catalog.own_indexes.insert(volume);
        });
        Ok(true)
    }

    /// The next step in the newest volume that has one. No index takes a partial file, since it would
    /// hide the rows of the file that replaces that.
    fn next_step(&self, catalog: &Catalog, records: &Records) -> Option<Step> {
        let (mut whole, drafts) = (catalog.covered.clone(), records.drafts.read());
        catalog.partials().for_each(|part| whole.remove(part.blocks()));
        let settled = Span(Span::of(whole.last()?.end).0.saturating_sub(DRAFT_LAG_SPANS)).start();
        let step_in = |volume: Volume| {
            let mut left = &whole & &[volume.blocks()].into();
            let is_full = left.first() == Some(&volume.blocks());
            if !is_full {
                left = &(&left & &catalog.own) & &crate::due::gaps(&self.unread, settled);
            }
            let taken = drafts.get(&volume).into_iter().flat_map(|it| it.taken.iter());
            taken.for_each(|run| left.remove(run.clone()));
            let part = left.first().and_then(|run| catalog.holder(run.start, &records.lineage));
            (is_full && left.is_empty() || part.is_some()).then_some(Step { volume, is_full, part })
        };
        whole.iter().rev().find_map(|run| {
            let volumes = Span::of(run.start).volume().through(Span::of(before(run.end)).volume());
            volumes.rev().filter(|it| !catalog.indexed.contains(it)).find_map(step_in)
        })
    }
}

struct Step {
    volume: Volume,
    /// Whether it has all its parts, so that its draft becomes a file.
    is_full: bool,
    /// The next that the draft lacks.
    part: Option<Part>,
}
