//! Where a store is, and the client that reaches it.

use anyhow::{Context, Result, anyhow, bail, ensure};
use object_store::aws::{AmazonS3, AmazonS3Builder, AwsCredential, Checksum};
use object_store::{ClientOptions, RetryConfig, StaticCredentialProvider};
use std::{path::PathBuf, sync::Arc, time::Duration};
use url::{Host, Url};

/// A part at peak load is tens of megabytes.
/// A request to a bucket that takes longer fails.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

/// A folder, or `s3://BUCKET/PREFIX`.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant's text covers its fields")]
pub enum Location {
    /// A folder, which counts as one disk.
    Folder(PathBuf),
    /// A bucket of an S3-compatible store, and where in it.
    S3 { bucket: String, prefix: String },
}

impl Location {
    /// The same place, from any working folder.
    pub fn absolute(self) -> Result<Self> {
        Ok(match self {
            Self::Folder(folder) => Self::Folder(std::path::absolute(folder)?),
            bucket => bucket,
        })
    }

    /// Itself, and each place that it is within.
    pub fn ancestors(&self) -> Vec<Self> {
        match self {
            Self::Folder(folder) => folder.ancestors().map(|it| Self::Folder(it.into())).collect(),
            Self::S3 { bucket, prefix } => {
                let ends = prefix.match_indices('/').map(|(at, _)| at).chain([0, prefix.len()]);
                let cut = |end| Self::S3 { bucket: bucket.clone(), prefix: prefix[..end].into() };
                ends.map(cut).collect()
            }
        }
    }

    /// The place of this name within it.
    pub fn join(&self, name: &str) -> Self {
        match self.clone() {
            Self::Folder(folder) => Self::Folder(folder.join(name)),
            Self::S3 { bucket, prefix } => {
                Self::S3 { bucket, prefix: format!("{prefix}/{name}").trim_matches('/').into() }
            }
        }
    }
}

/// Refuses a path that is spelled as a place elsewhere, such as `s3://a`, `s3:/a` or `host:a`. The
/// file system would take it, and keep everything on this host.
pub fn local_path(path: PathBuf) -> Result<PathBuf> {
    let text = path.to_string_lossy();
    let first = text.trim().split('/').next().unwrap_or_default();
    // A name may have a time of day in it.
    let is_time = |(before, after): (&str, &str)| {
        before.ends_with(|it: char| it.is_ascii_digit())
            && after.starts_with(|it: char| it.is_ascii_digit())
            && !before.eq_ignore_ascii_case("s3")
    };
    ensure!(
        !text.contains("://") && first.split_once(':').is_none_or(is_time),
        "`{text}` looks like a URL or another host's path, and this takes a path on this host. If it \
         is one, begin it with ./"
    );
    Ok(path)
}

impl std::str::FromStr for Location {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        match text.trim().split_once("://") {
            None if text.trim().is_empty() => bail!("name a folder, or s3://BUCKET/PREFIX"),
            Some((scheme, rest)) if scheme.eq_ignore_ascii_case("s3") => {
                let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
                ensure!(!bucket.is_empty(), "`{text}` names no bucket");
                Ok(Self::S3 { bucket: bucket.into(), prefix: prefix.trim_matches('/').into() })
            }
            _ => local_path(text.into()).map(Self::Folder).map_err(|_| {
                anyhow!("`{text}` is neither a folder on this host nor s3://BUCKET/PREFIX")
            }),
        }
    }
}

impl std::fmt::Display for Location {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Folder(path) => path.display().fmt(f),
            Self::S3 { bucket, prefix } => write!(f, "s3://{bucket}/{prefix}"),
        }
    }
}

/// A client for the endpoint and the keys that `variable` names.
///
/// Given no keys, the library would ask a cloud's metadata address for some, and given no endpoint
/// it would pick one. So both are required.
pub fn s3_client(bucket: &str, variable: &dyn Fn(&str) -> Option<String>) -> Result<AmazonS3> {
    let optional = |name| variable(name).map(|it| it.trim().to_owned()).filter(|it| !it.is_empty());
    let required = |name| optional(name).with_context(|| format!("an S3 store needs {name}"));
    let endpoint = required("AWS_ENDPOINT_URL")?;
    let credential = AwsCredential {
        key_id: required("AWS_ACCESS_KEY_ID")?,
        secret_key: required("AWS_SECRET_ACCESS_KEY")?,
        token: optional("AWS_SESSION_TOKEN"),
    };
    let url = Url::parse(&endpoint).context("AWS_ENDPOINT_URL is not a URL")?;
    let is_loopback = match url.host() {
        Some(Host::Domain(name)) => name == "localhost",
        Some(Host::Ipv4(ip)) => ip.is_loopback(),
        Some(Host::Ipv6(ip)) => ip.is_loopback(),
        None => false,
    };
    let is_private = url.scheme() == "https" || url.scheme() == "http" && is_loopback;
    ensure!(is_private, "AWS_ENDPOINT_URL must be https, unless it is on loopback");
    let mut options =
        ClientOptions::new().with_allow_http(is_loopback).with_timeout(REQUEST_TIMEOUT);
    if is_loopback {
        // `HTTP_PROXY` would get files and tokens in clear. The library ignores it only for a proxy
        // of our own, so this names one that every host bypasses.
        options = options.with_proxy_url(url.as_str()).with_proxy_excludes("*,0.0.0.0/0,::/0");
    }
    Ok(AmazonS3Builder::new()
        .with_bucket_name(bucket)
        .with_endpoint(url.as_str())
        .with_region(optional("AWS_REGION").unwrap_or_else(|| "us-east-1".into()))
        .with_credentials(Arc::new(StaticCredentialProvider::new(credential)))
        .with_client_options(options)
        // A bucket with a default retention takes no upload without one.
        .with_checksum_algorithm(Checksum::SHA256)
        // Some stores lack it, and files are removed one at a time anyway.
        .with_disable_bulk_delete(true)
        // The recorder tries again for ever, and raises the alarm meanwhile.
        .with_retry(RetryConfig { max_retries: 1, ..RetryConfig::default() })
        .build()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// No client is ever used here, so nothing is sent anywhere.
    fn refusal(variables: &[(&str, &str)]) -> Option<String> {
        let variable = |name: &str| variables.iter().find(|it| it.0 == name).map(|it| it.1.into());
        s3_client("records", &variable).err().map(|error| error.to_string())
    }

    #[test]
    fn no_place_elsewhere_is_taken_for_a_folder() {
        let elsewhere =
            ["gs://a/b", "file:///a", "s3:/a/b", "S3:a", "s3:2027", "me@host:/a", "nas:a"];
        for text in elsewhere.into_iter().chain(["/backups/s3://a", " host:/a"]) {
            assert!(
                local_path(text.into()).is_err() && text.parse::<Location>().is_err(),
                "{text}"
            );
        }
        for text in ["a", "/a:b/c:", "./host:a", "monday-12:30:00", "a/b:c"] {
            assert_eq!(text.parse::<Location>().unwrap(), Location::Folder(text.into()));
        }
    }

    #[test]
    fn no_client_is_made_without_an_endpoint_and_both_keys() {
        let all = [
            ("AWS_ENDPOINT_URL", "http://127.0.0.1:1"),
            ("AWS_ACCESS_KEY_ID", "id"),
            ("AWS_SECRET_ACCESS_KEY", "secret"),
        ];
        assert_eq!(refusal(&all), None);
        for at in 0..all.len() {
            let mut blank = all;
            blank[at].1 = " ";
            assert_eq!(refusal(&blank), Some(format!("an S3 store needs {}", all[at].0)));
        }
        let plain = [("AWS_ENDPOINT_URL", "http://store.invalid"), all[1], all[2]];
        assert!(refusal(&plain).is_some_and(|why| why.contains("must be https")));
    }
}
