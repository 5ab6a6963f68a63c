//! Ties the files that a store already has to the blocks that this venue really ran.
//!
//! A name proves nothing: data folders that are put back, or founded again, use block numbers a second
//! time. So a file that the archive can check counts only once it has been, or once a later file has.
//! Until then its blocks stay in the archive, and are read there. For older files, see `register`.

use super::{Recorder, Source, make};
use crate::batch::is_alike;
use crate::catalog::Catalog;
use crate::part::{Part, Span, before};
use crate::store::unless_lost;
use crate::table::TableFile;
use anyhow::Result;
use kestrel_archive::Blocks;
use kestrel_types::{BlockId, Lineage, Millis};

#[derive(Default)]
pub struct Proof {
    /// The files that were listed, and do not count yet.
    pub awaited: Catalog,
    /// The blocks whose files count without a check, which each gets once the archive can give it.
    unchecked: Blocks,
}

enum Verdict {
    Own,
    /// With the time of the real last block.
    Foreign(Millis),
    /// The archive cannot tell, or the file is damaged, which is mended in another way.
    Unknown,
}

impl Proof {
    /// Takes the files that the archive may check out of a store's listing.
    pub fn of(listed: &mut Catalog, source: &Source, lineage: &Lineage) -> Self {
        let start = source.archive.start();
        let first = listed.holder(start, lineage).map_or(start, |part| part.first);
        Self { awaited: listed.split_off(first), unchecked: Blocks::new() }
    }
}

/// The newest of a catalog's parts that ends within these blocks, and where its kept blocks end.
fn newest(catalog: &Catalog, blocks: &Blocks, lineage: &Lineage) -> Option<(Part, BlockId)> {
    let ending_at = |last| {
        let part = catalog.holder(last, lineage)?;
        Some((part, part.kept(lineage)?.end))
    };
    (&catalog.covered & blocks).iter().rev().find_map(|run| match ending_at(before(run.end))? {
        (part, end) if end <= run.end => Some((part, end)),
        (part, _) if part.first > run.start => ending_at(before(part.first)),
        _ => None,
    })
}

impl Recorder {
    /// Checks one file that is awaited, if the archive can by now. Says whether it did.
    pub(super) fn prove_next(&mut self, source: &Source) -> Result<bool> {
        let (awaited, lineage) = (&self.proof.awaited, &self.records.lineage);
        let Some((part, end)) = newest(awaited, &source.confirmed, lineage) else {
            // Blocks that have aged out, or that no replica can give, will never check anything. Nor may
            // those in doubt, which the archive drops only once their records count.
            let last =
                (source.doubtful_before > BlockId::FIRST).then(|| before(source.doubtful_before));
            let end = last.map_or(BlockId::FIRST, |last| Span::of(last).blocks().end);
            let doubtful = crate::due::gaps(&source.confirmed, end);
            let passed = source.archive.next().max(Some(source.resumed_at));
            let passed = passed.filter(|_| source.has_all_on_offer);
            let gone = crate::due::gaps(&source.archive.held(), passed.unwrap_or_default());
            let gone = &gone | &doubtful;
            let Some((part, end)) = newest(awaited, &gone, lineage) else { return Ok(false) };
            let first = gone.get(&part.first).map_or(part.first, |run| run.start);
            self.admit(awaited.holder(first, lineage).map_or(first, |it| it.first)..end);
            return Ok(true);
        };
        match self.judge(part, source)? {
            Verdict::Own => {
                self.admit(BlockId::FIRST..end);
                self.proof.unchecked.remove(part.first..end);
            }
            Verdict::Unknown => self.admit(part.first..end),
            Verdict::Foreign(time) => self.disown_run(part, time)?,
        }
        Ok(true)
    }

    /// Checks one of the files that a later one has vouched for. A release that checked none may have
    /// recorded on after those of another run.
    pub(super) fn recheck_next(&mut self, source: &Source) -> Result<()> {
        let blocks = &source.confirmed & &self.proof.unchecked;
        let lineage = &self.records.lineage;
        let next = self.records.catalog.read().as_ref().and_then(|it| newest(it, &blocks, lineage));
        let Some((part, end)) = next else { return Ok(()) };
        if let Verdict::Foreign(_) = self.judge(part, source)? {
            self.disown(part)?;
        }
        self.proof.unchecked.remove(part.first..end);
        Ok(())
    }

    /// Whether a file that has turned up may count. If not, it is set aside.
    pub(super) fn accept(&mut self, part: Part, source: &Source) -> Result<bool> {
        match self.judge(part, source)? {
            Verdict::Foreign(_) => self.disown(part).map(|()| false),
            Verdict::Own => Ok(true),
            Verdict::Unknown => {
                let times = || TableFile::open(&self.records.store, part.name())?.times();
                match unless_lost(times())?.is_some_and(|it| self.records.is_denied(part, it)) {
                    true => self.disown(part).map(|()| false),
                    false => Ok(true),
                }
            }
        }
    }

    fn admit(&mut self, blocks: std::ops::Range<BlockId>) {
        let mut admitted = self.proof.awaited.split_off(blocks.start);
        self.proof.awaited.append(admitted.split_off(blocks.end));
        self.proof.unchecked.extend(admitted.covered.clone());
        self.records.change(|catalog, _| catalog.append(admitted));
    }

    /// No two runs close the same block in the same millisecond, so that mostly settles it.
    fn judge(&self, part: Part, source: &Source) -> Result<Verdict> {
        let (store, name) = (&self.records.store, part.name());
        let last = part.kept(&self.records.lineage).map(|kept| before(kept.end));
        let last = last.filter(|last| source.confirmed.contains(last) && !part.is_partial);
        let block = last.and_then(|last| source.archive.blocks(last, 0).ok()?.into_iter().next());
        let Some(head) = block.and_then(|block| block.last()?.close) else {
            return Ok(Verdict::Unknown);
        };
        let times = unless_lost(TableFile::open(store, name.clone()).and_then(|it| it.times()))?;
        let Some([earliest, latest]) = times else { return Ok(Verdict::Unknown) };
        let own = || {
            self.records.vouch_for(part, [earliest, latest]);
            Verdict::Own
        };
        if head.time == latest {
            return Ok(own());
        }
        // Time may have stepped back, and a file that a restore has cut keeps the times of the whole.
        let is_whole = source.confirmed.gaps(&part.blocks()).next().is_none();
        let made = if is_whole { make(part, source, &*self.rest)? } else { None };
        let stored = unless_lost(store.read_whole(&name))?;
        Ok(match made.zip(stored) {
            Some((made, stored)) if is_alike(stored.clone(), &made) => own(),
            None if (earliest..latest).contains(&head.time) => Verdict::Unknown,
            _ => Verdict::Foreign(head.time),
        })
    }

    /// Sets aside a file of another run, and the later ones that were there before the real block
    /// closed. The venue may not get to theirs for days, and tools would read them meanwhile.
    fn disown_run(&mut self, part: Part, time: Millis) -> Result<()> {
        let records = self.records.clone();
        let end = self.proof.awaited.covered.last().map_or(part.end, |run| run.end);
        for span in (Span::of(part.first).0..=Span::of(before(end)).0).rev().map(Span) {
            for later in self.proof.awaited.parts(span, &records.lineage) {
                let times = || TableFile::open(&records.store, later.name())?.times();
                if later.first > part.first && unless_lost(times())?.is_some_and(|it| it[1] < time)
                {
                    self.disown(later)?;
                }
            }
        }
        self.disown(part)
    }

    fn disown(&mut self, part: Part) -> Result<()> {
        self.records.disown(part)?;
        self.proof.awaited.remove(part, &self.records.lineage);
        Ok(())
    }
}
