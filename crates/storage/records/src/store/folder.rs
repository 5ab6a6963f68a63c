//! A store in a folder.

use super::deadline::Deadline;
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
    pub deadline: Option<Deadline>,
}

impl Folder {
    pub fn new(disk: Arc<dyn Disk>, root: &str) -> Self {
        Self { disk, root: root.into(), writer: None, deadline: None }
    }

    /// Every request about a path goes through here.
    pub fn ask<T: Send + 'static>(
        &self,
        path: String,
        request: impl FnOnce(&dyn Disk, &str) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let Some(deadline) = &self.deadline else { return request(&*self.disk, &path) };
        let disk = self.disk.clone();
        deadline.run(move || request(&*disk, &path))
    }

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
        self.ask(self.path(name), move |disk, path| {
            let file = disk.create(&draft)?;
            // Half a file would keep a full disk full.
            (file.write_at(0, &bytes).and_then(|()| file.sync()))
                .inspect_err(|_| _ = disk.remove(&draft))?;
            disk.rename(&draft, path)
        })
    }

    pub fn has(&self, name: &str) -> Result<bool> {
        match self.ask(self.path(name), |disk, path| disk.open(path).map(drop)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
            other => other.map(|()| true),
        }
    }

    /// Its contents too, since an operator's copy has its name before they are durable.
    pub fn sync(&self, name: &str) -> Result<()> {
        self.ask(self.path(name), |disk, path| {
            disk.open(path)?.sync()?;
            disk.sync_names(path.rsplit_once('/').map_or("", |(folder, _)| folder))
        })
    }

    pub fn sync_names(&self) -> Result<()> {
        self.walk(&self.root, &mut |folder, files| match files.is_empty() {
            true => Ok(()),
            false => self.ask(folder.into(), |disk, path| disk.sync_names(path)),
        })
    }

    pub fn read(&self, name: &str, range: GetRange) -> Result<(Bytes, u64)> {
        self.ask(self.path(name), move |disk, path| {
            let file = disk.open(path)?;
            let size = file.size()?;
            let (start, end) = match range {
                GetRange::Bounded(range) => (range.start.min(size), range.end.min(size)),
                GetRange::Offset(start) => (start.min(size), size),
                GetRange::Suffix(bytes) => (size.saturating_sub(bytes), size),
            };
            let mut bytes = vec![0; end.saturating_sub(start) as usize];
            file.read_at(start, &mut bytes)?;
            Ok((bytes.into(), size))
        })
    }

    pub fn folders(&self, within: &str) -> Result<Vec<String>> {
        self.ask(self.path(within).trim_end_matches('/').into(), |disk, path| disk.folders(path))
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
        each(folder, &self.ask(folder.into(), |disk, path| disk.list(path))?)?;
        let inner = self.ask(folder.into(), |disk, path| disk.folders(path))?;
        inner.iter().try_for_each(|name| self.walk(&format!("{folder}/{name}"), each))
    }

    pub fn rename(&self, from: &str, to: &str) -> Result<()> {
        let to = self.path(to);
        self.ask(self.path(from), move |disk, from| disk.rename(from, &to))
    }

    pub fn remove(&self, name: &str) -> Result<()> {
        self.ask(self.path(name), |disk, path| disk.remove(path))
    }
}
