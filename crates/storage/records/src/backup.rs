//! Copies one history's records between stores, for backups and restores, and checks a copy.

use crate::part::{Part, Span, before};
use crate::recorder::is_live;
use crate::store::{Store, unless_lost};
use crate::survey::Survey;
use crate::table::TableFile;
use crate::{Records, Register, batch, tidy};
use anyhow::{Result, ensure};
use kestrel_archive::Blocks;
use kestrel_types::{BlockId, Lineage, Millis};
use object_store::GetRange;
use std::ops::Range;
use std::ops::RangeInclusive;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The end of a part's file has the checksum of its footer, and that has those of all the rest.
const TELLING_BYTES: u64 = 4 << 10;

impl Store {
    /// Changes if any file is added or removed, or is changed and still passes its own checksums.
    pub fn digest(&self) -> Result<u64> {
        let mut names = Vec::new();
        self.list(|name| names.push(name.to_owned()))?;
        names.iter().try_fold(0, |digest, name| {
            let telling = Part::parse(name).map(|_| GetRange::Suffix(TELLING_BYTES));
            let (bytes, _) = self.read(name, telling.unwrap_or(GetRange::Offset(0)))?;
            Ok(digest ^ xxh3_64_with_seed(&bytes, xxh3_64(name.as_bytes())))
        })
    }
}

pub(crate) fn check_is_not_live(store: &Store) -> Result<()> {
    ensure!(
        !is_live(store)?,
        "replicas keep their records in {}, and a backup needs a place of its own. If that is \
         a copy, delete its file `_owner` or `_shared`",
        store.location()
    );
    Ok(())
}

/// The records of one history, as far as a backup goes.
pub struct Extent {
    /// The history.
    pub lineage: Lineage,
    /// The block after the backup's last.
    pub end: BlockId,
}

impl Extent {
    /// Its blocks that a store has a file for. With `checks`, only files that pass their checksums count.
    pub fn found_in(&self, store: &Store, checks: bool) -> Result<Blocks> {
        let mut found = Blocks::new();
        for file in Survey::of(store, &self.lineage)?.chosen(&self.lineage) {
            let verify = || TableFile::open(store, file.name())?.verify();
            if file.part.first < self.end && (!checks || unless_lost(verify())?.is_some()) {
                found.extend(file.part.kept(&self.lineage));
            }
        }
        Ok(found)
    }

    /// Of its files that begin after a block: the blocks of those that lie wholly outside some times, and
    /// the first block of the last one that does not. A file that is damaged or partial tells nothing.
    pub fn split_at(
        &self,
        store: &Store,
        after: BlockId,
        wanted: &RangeInclusive<Millis>,
    ) -> Result<(Blocks, Option<BlockId>)> {
        let survey = Survey::of(store, &self.lineage)?;
        let mut files = Vec::from_iter(survey.chosen(&self.lineage));
        files.retain(|it| after < it.part.first && it.part.first < self.end && !it.part.is_partial);
        let times = store.at_once(&files, |file| {
            unless_lost(TableFile::open(store, file.name()).and_then(|it| it.times()))
        })?;
        let (mut outside, mut last) = (Blocks::new(), None);
        for (file, times) in files.iter().zip(times) {
            match times {
                Some([earliest, latest])
                    if earliest <= *wanted.end() && *wanted.start() <= latest =>
                {
                    last = last.max(Some(file.part.first));
                }
                Some(_) => outside.extend(file.part.kept(&self.lineage)),
                None => {}
            }
        }
        Ok((outside, last))
    }

    /// Says what is wrong with a backup's store, apart from files that fail their checksums. One that
    /// `is_shared` may show a later backup's history.
    pub fn fault_in(
        &self,
        store: &Store,
        register: &Register,
        is_shared: bool,
    ) -> Result<Option<String>> {
        let is_fit =
            |it: Lineage| it == self.lineage || is_shared && it.history() != self.lineage.history();
        if !tidy::shown(store)?.is_some_and(is_fit) {
            return Ok(Some(format!("{} of its records is damaged or missing", tidy::MARKER)));
        }
        for file in Survey::of(store, &self.lineage)?.chosen(&self.lineage) {
            if file.part.first < self.end && self.is_foreign((store, file.part), Some(register))? {
                return Ok(Some(format!(
                    "{} of its records is another file than it was",
                    file.name()
                )));
            }
        }
        Ok(None)
    }

    /// Gives a replica's store the intact files that it lacks, and says which blocks it then has. The
    /// replica brings them into sight.
    pub fn restore(&self, from: &Store, to: &Store) -> Result<Blocks> {
        self.copy(std::slice::from_ref(from), to, self.found_in(to, true)?, None)
    }

    /// The same for a store that only backups write. It then shows this history. No file counts that the
    /// replica's `register` knows to be of another run.
    pub fn back_up(
        &self,
        from: &[Store],
        to: &Store,
        register: Option<&Register>,
    ) -> Result<Blocks> {
        check_is_not_live(to)?;
        let mut offered = Blocks::new();
        for store in from {
            offered.extend(self.found_in(store, false)?);
        }
        tidy::tidy(to, &self.lineage, |part| offered.contains(&part.first))?;
        let has = self.copy(from, to, self.sound_in(to, from, register)?, register)?;
        // A whole file may have joined one that an earlier restore cut short.
        tidy::tidy(to, &self.lineage, |_| false).map(|()| has)
    }

    fn is_foreign(
        &self,
        (store, part): (&Store, Part),
        register: Option<&Register>,
    ) -> Result<bool> {
        let Some(register) = register else { return Ok(false) };
        let times = unless_lost(TableFile::open(store, part.name()).and_then(|it| it.times()))?;
        Ok(times.is_some_and(|times| register.denies(part, times, &self.lineage)))
    }

    /// The blocks that earlier backups have left in sight, unless a file has rotted or is of another run.
    fn sound_in(&self, to: &Store, from: &[Store], register: Option<&Register>) -> Result<Blocks> {
        let listed = Records::new(to.clone(), self.lineage.clone()).listing()?;
        let spans = |run: &Range<BlockId>| Span::of(run.start).0..=Span::of(before(run.end)).0;
        let parts = listed
            .covered
            .iter()
            .flat_map(spans)
            .flat_map(|it| listed.parts(Span(it), &self.lineage));
        let mut sound = Blocks::new();
        for part in parts.filter(|part| part.first < self.end) {
            if self.is_foreign((to, part), register)? {
                to.disown(&part.name())?;
            }
            for store in from {
                if !self.is_foreign((store, part), register)? {
                    store.outrank(to, &part.name())?;
                }
            }
            if unless_lost(TableFile::open(to, part.name()).and_then(|it| it.verify()))?.is_some() {
                sound.extend(part.kept(&self.lineage));
            }
        }
        Ok(sound)
    }

    fn copy(
        &self,
        from: &[Store],
        to: &Store,
        mut has: Blocks,
        register: Option<&Register>,
    ) -> Result<Blocks> {
        let lineage = &self.lineage;
        for store in from {
            for file in Survey::of(store, lineage)?.chosen(lineage) {
                let kept = file.part.kept(lineage).expect("only such files are chosen");
                if kept.start >= self.end
                    || has.gaps(&kept).next().is_none()
                    || self.is_foreign((store, file.part), register)?
                {
                    continue;
                }
                let read = || batch::kept_of(file.part, store.read_own(&file.name())?, lineage);
                if let Some((part, bytes)) = unless_lost(read())? {
                    to.put_right(&part.name(), bytes)?;
                    has.insert(part.blocks());
                }
            }
        }
        Ok(&has & &[BlockId::default()..self.end].into())
    }
}
