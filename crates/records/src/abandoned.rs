//! Reads what the files of abandoned blocks tell of accounts and keys, for a restore.

use crate::part::Part;
use crate::schema::Cells;
use crate::store::{Store, unless_lost};
use crate::survey::{File, Survey};
use crate::table::TableFile;
use anyhow::Result;
use kestrel_archive::Blocks;
use kestrel_types::*;
use std::collections::HashSet;

/// What has been read of the blocks that a new history abandons.
pub struct Abandoned {
    /// The history that the new one comes from.
    lineage: Lineage,
    /// The last block that it keeps.
    after: BlockId,
    now: Millis,
    read: HashSet<Part>,
    /// What they tell.
    pub amends: Amends,
    /// The markets that were listed in them.
    pub markets: Vec<String>,
    /// Those of them, in any history, that had a file.
    pub blocks: Blocks,
}

impl Abandoned {
    /// Nothing yet.
    pub fn new(lineage: Lineage, after: BlockId, now: Millis) -> Self {
        let (read, amends, markets, blocks) = Default::default();
        Self { lineage, after, now, read, amends, markets, blocks }
    }

    /// Reads every such file of a store, in sight or put away. One that is damaged leaves a gap.
    pub fn read(&mut self, store: &Store) -> Result<()> {
        let survey = Survey::of(store, &self.lineage)?;
        let odd = survey.odd.values().flatten().copied();
        // What earlier restores abandoned, they have made amends for.
        let (history, after) = (self.lineage.history(), self.after);
        let is_later = |it: &File| (it.part.history, it.part.end) > (history, after.next());
        for file in survey.chosen(&self.lineage.clone()).chain(odd).filter(is_later) {
            if !self.read.contains(&file.part)
                && unless_lost(self.read_file(store, file))?.is_some()
            {
                self.read.insert(file.part);
                self.blocks.insert(file.part.blocks());
            }
        }
        Ok(())
    }

    fn read_file(&mut self, store: &Store, file: File) -> Result<()> {
        let is_cut = file.part.history == self.lineage.history() && file.part.first <= self.after;
        TableFile::open(store, file.name())?.each_row(|group, row| match Cells(group, row) {
            cells if is_cut && cells.block()? <= self.after => Ok(()),
            cells => self.note(&cells),
        })
    }

    fn note(&mut self, cells: &Cells) -> Result<()> {
        let Subject::Account(account) = cells.subject()? else { return Ok(()) };
        self.amends.note_account(account);
        if let Some(RequestId { key, session, .. }) = cells.request()? {
            self.amends.note_session(account, key, session, self.now);
        }
        if !matches!(cells.kind()?, RecordKind::Key | RecordKind::Action | RecordKind::Receipt) {
            return Ok(());
        }
        match cells.record()?.event {
            Event::Receipt(receipt) if receipt.outcome.is_ok() => {
                receipt.program.into_iter().for_each(|it| self.amends.note_account(it));
            }
            Event::Administered(admin) => match *admin {
                // With a deposit it has a record of its own.
                Admin::OpenAccount { deposit: Atoms::ZERO, .. } => self.amends.unnumbered += 1,
                Admin::ListMarket { spec, .. } => self.markets.push(spec.name),
                _ => {}
            },
            event => self.amends.note_event(account, &event),
        }
        Ok(())
    }
}
