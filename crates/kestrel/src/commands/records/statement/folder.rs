//! A folder with a file for each statement. A file gets its real name only once it has reconciled.

use super::sheet::{Form, Sheet};
use anyhow::{Context, Result, ensure};
use kestrel_types::*;
use std::fs::{self, OpenOptions};
use std::{cell::Cell, io::Write, path::PathBuf};

#[derive(Clone, Copy, Default, serde::Serialize)]
pub struct Totals {
    pub statements: u64,
    /// Those whose records came from a gateway, which is much slower than a pass over a store.
    pub through_gateway: u64,
    pub opening_equity: Atoms,
    pub closing_equity: Atoms,
}

pub struct Folder {
    path: PathBuf,
    pub form: Form,
    /// Of the statements that are complete.
    pub totals: Cell<Totals>,
}

impl Folder {
    pub fn create(path: PathBuf, form: Form) -> Result<Self> {
        let cannot = || format!("cannot write statements to {}", path.display());
        fs::create_dir_all(&path).with_context(cannot)?;
        let is_empty = path.read_dir().with_context(cannot)?.next().is_none();
        ensure!(is_empty, "`--out` needs a new or empty folder, and {} has files", path.display());
        Ok(Self { path, form, totals: Cell::default() })
    }

    fn unchecked(&self, account: AccountId) -> PathBuf {
        self.path.join(format!("{account}.unchecked"))
    }

    /// Moves a sheet's text to its file.
    pub fn append(&self, account: AccountId, sheet: &mut Sheet) -> Result<()> {
        let (path, text) = (self.unchecked(account), std::mem::take(&mut sheet.text));
        let file = OpenOptions::new().create(true).append(true).open(&path);
        let written = file.and_then(|mut file| file.write_all(&text));
        written.with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn complete(&self, account: AccountId, sheet: &mut Sheet) -> Result<()> {
        self.append(account, sheet)?;
        let ending = if self.form == Form::Json { "jsonl" } else { "csv" };
        fs::rename(self.unchecked(account), self.path.join(format!("{account}.{ending}")))?;
        self.totals.update(|totals| Totals {
            statements: totals.statements + 1,
            opening_equity: totals.opening_equity + sheet.equities[0],
            closing_equity: totals.closing_equity + sheet.equities[1],
            ..totals
        });
        Ok(())
    }

    pub fn discard(&self, account: AccountId) -> Result<()> {
        match fs::remove_file(self.unchecked(account)) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
            removed => Ok(removed?),
        }
    }
}
