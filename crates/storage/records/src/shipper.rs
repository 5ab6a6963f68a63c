//! Keeps a continuous backup's records up with a replica's own, and sends again what is lost or damaged there.

use crate::part::Part;
use crate::store::{Store, unless_lost};
use crate::table::TableFile;
use crate::{PART_BLOCKS, Records, backup::check_is_not_live, batch, tidy};
use anyhow::{Result, ensure};
use kestrel_archive::Blocks;
use kestrel_types::{BlockId, Lineage};
use std::{sync::Arc, time::Duration};

/// Between two listings, and for each file that they have.
const LIST_EVERY: (Duration, Duration) = (Duration::from_secs(30), Duration::from_millis(10));
/// After reading a file back, and for each of its MiB.
const CHECK_EVERY: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(1));

/// It owns no thread or clock, and blocks on both stores.
pub struct Shipper {
    records: Arc<Records>,
    to: Store,
    /// The blocks that the backup has, and when to list them again.
    listed: Option<(Blocks, Duration)>,
    /// Where it reads back next, and when.
    check: (BlockId, Duration),
}

impl Shipper {
    /// Reaches nothing yet.
    pub fn new(records: Arc<Records>, to: Store) -> Self {
        Self { records, to, listed: None, check: <_>::default() }
    }

    /// The blocks whose records the backup is known to have.
    pub fn shipped(&self) -> Blocks {
        self.listed.as_ref().map(|(blocks, _)| blocks.clone()).unwrap_or_default()
    }

    /// Call it when somebody else may change the backup.
    pub fn forget(&mut self) {
        self.listed = None;
    }

    /// Gives the backup the oldest file that it lacks, and says whether there is more to do at once.
    pub fn step(&mut self, now: Duration) -> Result<bool> {
        let Self { records, to, listed, .. } = self;
        listed.take_if(|(_, again_at)| now >= *again_at);
        let (has, _) = match listed {
            Some(listed) => listed,
            None => listed.insert(list(to, &records.lineage, now)?),
        };
        let lacking = records.covered().iter().find_map(|run| has.gaps(run).next());
        let Some(part) = lacking.and_then(|run| holder(records, run.start)) else {
            return self.check_next(now);
        };
        let read = || {
            let bytes = records.store.read_whole(&part.name())?;
            let times = TableFile::of_bytes(bytes.clone())?.times()?;
            ensure!(!records.is_denied(part, times), crate::register::Foreign);
            batch::kept_of(part, bytes, &records.lineage)
        };
        let Some((kept, bytes)) = unless_lost(read())? else {
            records.lost.lock().insert(part.name());
            anyhow::bail!("{} of its own records is damaged", part.name());
        };
        to.put_right(&kept.name(), bytes)?;
        has.insert(kept.blocks());
        Ok(true)
    }

    /// Reads one file back if that is due, and says whether it is damaged.
    fn check_next(&mut self, now: Duration) -> Result<bool> {
        let (from, due_at) = self.check;
        let Some((has, _)) = self.listed.as_mut().filter(|_| now >= due_at) else {
            return Ok(false);
        };
        let next = has.iter().find(|run| run.end > from).map(|run| run.start.max(from));
        let Some(block) = next.or(has.first().map(|run| run.start)) else { return Ok(false) };
        let run = has.get(&block).expect("it is the block of a run");
        let part = Part::first_of(block..run.end, &self.records.lineage);
        self.check = (part.end, now + CHECK_EVERY.0);
        // Only a listing can tell that it is missing, since it may have another name.
        let Some(file) = unless_lost(self.to.download(&part.name()))? else { return Ok(false) };
        self.check.1 += CHECK_EVERY.1 * (file.len() >> 20) as u32;
        let verified = TableFile::of_bytes(file.into()).and_then(|it| it.verify());
        let is_damaged = unless_lost(verified)?.is_none();
        if is_damaged {
            tracing::error!(name = part.name(), "a file of the backup's records is damaged");
            has.remove(part.blocks());
        }
        Ok(is_damaged)
    }
}

fn holder(records: &Records, block: BlockId) -> Option<Part> {
    records.catalog.read().as_ref()?.holder(block, &records.lineage)
}

fn list(to: &Store, lineage: &Lineage, now: Duration) -> Result<(Blocks, Duration)> {
    check_is_not_live(to)?;
    let is_later = |shown: Lineage| shown.history() > lineage.history();
    ensure!(!tidy::shown(to)?.is_some_and(is_later), "a later history ships there");
    // Only committed blocks come here, and a restore may have run others in their place.
    tidy::tidy(to, lineage, |_| true)?;
    let has = Records::new(to.clone(), lineage.clone()).listing()?.covered;
    let files = has.last().map_or(0, |run| run.end.number.0 / PART_BLOCKS);
    Ok((has, now + LIST_EVERY.0 + LIST_EVERY.1 * files as u32))
}
