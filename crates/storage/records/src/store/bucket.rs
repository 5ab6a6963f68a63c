//! A store in a bucket, which any number of replicas may share.

use crate::location::s3_client;
use bytes::Bytes;
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::{Error, GetOptions, GetRange, ObjectStore, ObjectStoreExt, PutMode, Result};
use object_store::{aws::AmazonS3, path::Path};
use std::collections::BTreeSet;
use tokio::runtime::{Builder, Handle, Runtime};

/// A larger file of a backup travels in pieces of this size, since each request has a time limit.
pub const PIECE_BYTES: usize = 16 << 20;

pub struct Bucket {
    objects: AmazonS3,
    root: Path,
    runtime: Handle,
    _threads: Threads,
}

/// Ends a runtime without waiting for it, since an async caller may be the last to hold the store.
struct Threads(Option<Runtime>);

impl Drop for Threads {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

fn prefix_of(folder: &Path) -> String {
    folder.parts().map(|part| format!("{}/", part.as_ref())).collect()
}

impl Bucket {
    pub fn new(
        bucket: &str,
        root: &str,
        variable: &dyn Fn(&str) -> Option<String>,
    ) -> anyhow::Result<Self> {
        let (objects, root) = (s3_client(bucket, variable)?, Path::parse(root)?);
        let mut runtime = Builder::new_multi_thread();
        runtime.worker_threads(1).thread_name("records-s3").enable_all();
        let threads = runtime.build()?;
        let runtime = threads.handle().clone();
        Ok(Self { objects, root, runtime, _threads: Threads(Some(threads)) })
    }

    fn path(&self, name: &str) -> Path {
        self.root.parts().chain(name.split('/').map(Into::into)).collect()
    }

    /// Makes a request about a file. The library reports every 404 as a missing file, also that of a bucket
    /// which is gone or of a proxy in front of it. So that answer counts only if the bucket can be listed.
    fn request<T>(&self, request: impl Future<Output = Result<T>>) -> Result<T> {
        let answer = self.runtime.block_on(request);
        if let Err(Error::NotFound { path, .. }) = &answer {
            let one = PaginatedListOptions { max_keys: Some(1), ..<_>::default() };
            match self.runtime.block_on(self.objects.list_paginated(Some(path), one)) {
                Ok(_) | Err(Error::InvalidPath { .. }) => {}
                Err(error) => return Err(Error::Generic { store: "S3", source: error.into() }),
            }
        }
        answer
    }

    pub fn create(&self, name: &str, bytes: Bytes) -> Result<bool> {
        let (path, mode) = (self.path(name), PutMode::Create.into());
        match self.request(self.objects.put_opts(&path, bytes.into(), mode)) {
            // A bucket also says this while another's write is under way, which may yet fail.
            Err(Error::AlreadyExists { .. }) if self.has(name)? => Ok(false),
            other => other.map(|_| true),
        }
    }

    pub fn replace(&self, name: &str, bytes: Bytes) -> Result<()> {
        self.request(self.objects.put(&self.path(name), bytes.into())).map(drop)
    }

    pub fn upload(&self, name: &str, bytes: Bytes) -> Result<()> {
        if bytes.len() <= PIECE_BYTES {
            return self.replace(name, bytes);
        }
        self.request(async {
            let mut upload = self.objects.put_multipart(&self.path(name)).await?;
            let send = async {
                for piece in bytes.chunks(PIECE_BYTES) {
                    upload.put_part(bytes.slice_ref(piece).into()).await?;
                }
                upload.complete().await.map(drop)
            };
            let sent = send.await;
            if sent.is_err() {
                _ = upload.abort().await;
            }
            sent
        })
    }

    pub fn has(&self, name: &str) -> Result<bool> {
        match self.request(self.objects.head(&self.path(name))) {
            Err(Error::NotFound { .. }) => Ok(false),
            other => other.map(|_| true),
        }
    }

    pub fn read(&self, name: &str, range: GetRange) -> Result<(Bytes, u64)> {
        self.request(async {
            let options = GetOptions { range: Some(range), ..GetOptions::default() };
            let path = self.path(name);
            let got = match self.objects.get_opts(&path, options).await {
                // A bucket refuses every range of an empty object, which is damage and no outage.
                Err(Error::Generic { .. })
                    if self.objects.head(&path).await.is_ok_and(|it| it.size == 0) =>
                {
                    return Ok((Bytes::new(), 0));
                }
                other => other?,
            };
            let size = got.meta.size;
            got.bytes().await.map(|bytes| (bytes, size))
        })
    }

    pub fn list(&self, within: Option<&str>, each: &mut dyn FnMut(&str)) -> Result<()> {
        let top = within.map_or_else(|| self.root.clone(), |folder| self.path(folder));
        let prefix = prefix_of(&top);
        let page = |from| self.runtime.block_on(self.objects.list_paginated(Some(&prefix), from));
        super::listing::list(&prefix, page, each)
    }

    /// The folders right within one, whose name ends with a slash unless it is the root.
    pub fn folders(&self, within: &str) -> Result<Vec<String>> {
        let prefix = prefix_of(&self.root) + within;
        let mut found = BTreeSet::new();
        let page = |from| {
            let from = PaginatedListOptions { delimiter: Some("/".into()), ..from };
            let page = self.runtime.block_on(self.objects.list_paginated(Some(&prefix), from))?;
            // A store that ignores the delimiter gives their files instead.
            let files = page.result.objects.iter().map(|it| it.location.to_string());
            for path in page.result.common_prefixes.iter().map(|it| format!("{it}/")).chain(files) {
                let folder = path.strip_prefix(&prefix).and_then(|it| it.split_once('/'));
                found.extend(folder.map(|it| it.0.to_owned()).filter(|it| !it.is_empty()));
            }
            Ok(page)
        };
        super::listing::list(&prefix, page, &mut |_| {})?;
        Ok(Vec::from_iter(found))
    }

    pub fn rename(&self, from: &str, to: &str) -> Result<()> {
        match self.request(self.objects.copy(&self.path(from), &self.path(to))) {
            // Some stores cannot copy, and each says so in its own way.
            Err(error) if !matches!(error, Error::NotFound { .. }) => {
                self.replace(to, self.read(from, GetRange::Offset(0))?.0)?;
            }
            other => other?,
        }
        self.remove(from)
    }

    pub fn remove(&self, name: &str) -> Result<()> {
        self.request(self.objects.delete(&self.path(name)))
    }
}
