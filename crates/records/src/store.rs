//! One venue's files in a folder or a bucket. Every call blocks.

use crate::location::{Location, s3_client};
use anyhow::Result;
use bytes::Bytes;
use futures_util::TryStreamExt;
use object_store::local::LocalFileSystem;
use object_store::{Error, GetOptions, GetRange, ObjectStore, ObjectStoreExt, PutMode, path::Path};
use std::path::PathBuf;

/// Where one venue's records are.
pub struct Store {
    objects: Box<dyn ObjectStore>,
    root: Path,
    home: Home,
    location: Location,
}

enum Home {
    /// Its calls run on the caller's thread, and so at the caller's priority.
    Folder(PathBuf),
    Bucket(tokio::runtime::Runtime),
}

impl Store {
    /// Reaches nothing yet. Each venue has its own folder there, named after its cluster's id.
    pub fn new(location: &Location, venue: &str) -> Result<Self> {
        Self::with_variables(location, venue, &|name| std::env::var(name).ok())
    }

    /// The same, with a bucket's settings from `variable` and not from the environment.
    pub fn with_variables(
        location: &Location,
        venue: &str,
        variable: &dyn Fn(&str) -> Option<String>,
    ) -> Result<Self> {
        let (objects, root, home): (Box<dyn ObjectStore>, _, _) = match location {
            Location::Folder(folder) => {
                let folder = std::path::absolute(folder)?.join(venue);
                // Parsing it as a URL resolves any `..`, which a store's paths may not have.
                let url = url::Url::from_file_path(&folder).expect("the path is absolute");
                let root = Path::from_url_path(url::Url::parse(url.as_str())?.path())?;
                (Box::new(LocalFileSystem::new().with_fsync(true)), root, Home::Folder(folder))
            }
            Location::S3 { bucket, prefix } => {
                let mut runtime = tokio::runtime::Builder::new_multi_thread();
                runtime.worker_threads(1).thread_name("records-s3").enable_all();
                let root = Path::parse(format!("{prefix}/{venue}"))?;
                (Box::new(s3_client(bucket, variable)?), root, Home::Bucket(runtime.build()?))
            }
        };
        Ok(Self { objects, root, home, location: location.clone() })
    }

    /// Where it is.
    pub fn location(&self) -> &Location {
        &self.location
    }

    /// Whether it is one disk, and this replica's alone.
    pub(crate) fn is_folder(&self) -> bool {
        matches!(self.home, Home::Folder(_))
    }

    fn wait<T>(&self, call: impl Future<Output = T>) -> T {
        match &self.home {
            Home::Folder(_) => futures_executor::block_on(call),
            Home::Bucket(runtime) => runtime.block_on(call),
        }
    }

    fn path(&self, name: &str) -> Path {
        self.root.parts().chain(name.split('/').map(Into::into)).collect()
    }

    /// Makes a whole file durable, unless the name is taken.
    pub(crate) fn create(&self, name: &str, bytes: Bytes) -> Result<()> {
        let path = self.path(name);
        match self.wait(self.objects.put_opts(&path, bytes.into(), PutMode::Create.into())) {
            // A bucket also says this while another's write is under way, which may yet fail.
            Err(Error::AlreadyExists { .. }) if self.has(name)? => Ok(()),
            other => Ok(other.map(drop)?),
        }
    }

    pub(crate) fn has(&self, name: &str) -> Result<bool> {
        match self.wait(self.objects.head(&self.path(name))) {
            Err(Error::NotFound { .. }) => Ok(false),
            other => Ok(other.map(|_| true)?),
        }
    }

    /// Some of a file's bytes, and its size.
    pub(crate) fn read(&self, name: &str, range: GetRange) -> Result<(Bytes, u64)> {
        Ok(self.wait(async {
            let options = GetOptions { range: Some(range), ..GetOptions::default() };
            let got = self.objects.get_opts(&self.path(name), options).await?;
            let size = got.meta.size;
            got.bytes().await.map(|bytes| (bytes, size))
        })?)
    }

    /// Gives the name of every file, in no order.
    pub(crate) fn list(&self, mut each: impl FnMut(&str)) -> Result<()> {
        let skipped = self.root.as_ref().len() + 1;
        Ok(self.wait(self.objects.list(Some(&self.root)).try_for_each(|file| {
            each(&file.location.as_ref()[skipped..]);
            std::future::ready(Ok(()))
        }))?)
    }

    /// Frees a damaged file's name, and keeps its bytes.
    pub(crate) fn set_aside(&self, name: &str) -> Result<()> {
        let aside = self.path(&format!("{name}.damaged"));
        match self.wait(self.objects.rename(&self.path(name), &aside)) {
            Err(Error::NotFound { .. }) => Ok(()),
            other => Ok(other?),
        }
    }

    /// Removes what a crash left of writes beside this file, which the library names with a `#`.
    pub(crate) fn remove_drafts_beside(&self, name: &str) {
        let Home::Folder(folder) = &self.home else { return };
        let files = folder.join(name).parent().and_then(|folder| folder.read_dir().ok());
        let drafts = files.into_iter().flatten().flatten();
        for draft in drafts.filter(|it| it.file_name().to_string_lossy().contains('#')) {
            _ = std::fs::remove_file(draft.path());
        }
    }
}

/// Whether an error says that a file is gone or damaged, and not that the store is away.
pub fn is_loss(error: &anyhow::Error) -> bool {
    error.is::<crate::table::Damaged>()
        || matches!(error.downcast_ref(), Some(Error::NotFound { .. }))
}
