//! A store in a folder.

use bytes::Bytes;
use kestrel_disk::Disk;
use object_store::GetRange;
use std::io::{ErrorKind, Result};
use std::sync::Arc;

#[derive(Clone)]
pub struct Folder {
    pub disk: Arc<dyn Disk>,
    pub root: String,
    /// Names its drafts, if others write there too.
    pub writer: Option<u64>,
}

impl Folder {
    fn path(&self, name: &str) -> String {
        format!("{}/{name}", self.root)
    }

    pub fn create(&self, name: &str, bytes: Bytes) -> Result<bool> {
        match self.has(name)? {
            true => self.sync(name).map(|()| false),
            false => self.replace(name, bytes).map(|()| true),
        }
    }

    pub fn replace(&self, name: &str, bytes: Bytes) -> Result<()> {
        let ending = self.writer.map_or("tmp".into(), |writer| format!("{writer}.tmp"));
        let draft = self.path(&super::hidden(name, &ending));
        let file = self.disk.create(&draft)?;
        // Half a file would keep a full disk full.
        (file.write_at(0, &bytes).and_then(|()| file.sync()))
            .inspect_err(|_| _ = self.disk.remove(&draft))?;
        self.disk.rename(&draft, &self.path(name))
    }

    pub fn has(&self, name: &str) -> Result<bool> {
        match self.disk.open(&self.path(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
            other => other.map(|_| true),
        }
    }

    /// Its contents too, since an operator's copy has its name before they are durable.
    pub fn sync(&self, name: &str) -> Result<()> {
        let path = self.path(name);
        self.disk.open(&path)?.sync()?;
        self.disk.sync_names(path.rsplit_once('/').map_or("", |(folder, _)| folder))
    }

    pub fn sync_names(&self) -> Result<()> {
        self.walk(&self.root, &mut |folder, files| {
            if files.is_empty() { Ok(()) } else { self.disk.sync_names(folder) }
        })
    }

    pub fn read(&self, name: &str, range: GetRange) -> Result<(Bytes, u64)> {
        let file = self.disk.open(&self.path(name))?;
        let size = file.size()?;
        let (start, end) = match range {
            GetRange::Bounded(range) => (range.start.min(size), range.end.min(size)),
            GetRange::Offset(start) => (start.min(size), size),
            GetRange::Suffix(bytes) => (size.saturating_sub(bytes), size),
        };
        let mut bytes = vec![0; end.saturating_sub(start) as usize];
        file.read_at(start, &mut bytes)?;
        Ok((bytes.into(), size))
    }

    pub fn list(&self, within: Option<&str>, each: &mut dyn FnMut(&str)) -> Result<()> {
        let top = within.map_or_else(|| self.root.clone(), |folder| self.path(folder));
        self.walk(&top, &mut |folder, files| {
            let paths = files.iter().map(|file| format!("{folder}/{file}"));
            paths.for_each(|path| each(&path[top.len() + 1..]));
            Ok(())
        })
    }

    fn walk(
        &self,
        folder: &str,
        each: &mut dyn FnMut(&str, &[String]) -> Result<()>,
    ) -> Result<()> {
        each(folder, &self.disk.list(folder)?)?;
        let inner = self.disk.folders(folder)?;
        inner.iter().try_for_each(|name| self.walk(&format!("{folder}/{name}"), each))
    }

    pub fn rename(&self, from: &str, to: &str) -> Result<()> {
        self.disk.rename(&self.path(from), &self.path(to))
    }

    pub fn remove(&self, name: &str) -> Result<()> {
        self.disk.remove(&self.path(name))
    }
}
