//! Read tokens.
//!
//! A token is the secret of a read-only key, and the venue has only the public half. So no log,
//! backup or replica holds a token, and a gateway only while it reads the request's path.

use crate::Api;
use crate::error::{ApiError, Result};
use kestrel_net::KeyFile;
use kestrel_types::{AccountId, Role};
use lru::LruCache;
use parking_lot::Mutex;
use std::num::NonZero;
use tokio::sync::watch;

const REMEMBERED_MAX: NonZero<usize> = NonZero::new(1 << 14).unwrap();

/// A token that was found good. The gateway watches its key for as long as a copy of this exists.
#[derive(Clone)]
pub struct Pass {
    pub account: AccountId,
    /// Closes when the watch ends.
    watched: watch::Receiver<()>,
}

impl Pass {
    pub async fn lapsed(&self) {
        _ = self.watched.clone().changed().await;
    }
}

/// The passes of recent tokens, by public key, so that only a first request waits for a look-up.
pub struct Tokens(Mutex<LruCache<(AccountId, [u8; 32]), Pass>>);

impl Default for Tokens {
    fn default() -> Self {
        Self(Mutex::new(LruCache::new(REMEMBERED_MAX)))
    }
}

impl Tokens {
    pub async fn check(&self, api: &Api, token: &str) -> Result<Pass> {
        let secret = KeyFile::from_token(token).ok_or(ApiError::BadToken)?;
        let name @ (account, key) = (secret.account, secret.public_bytes());
        if let Some(pass) = self.0.lock().get(&name).filter(|it| it.watched.has_changed().is_ok()) {
            return Ok(pass.clone());
        }
        let _permit = api.reads.try_acquire().map_err(|_| ApiError::Busy)?;
        let found = api.venue.handle.watch_key(account, key).await?;
        // The secret of a key that can trade must never get into the habit of travelling in URLs.
        let (_, ended) = found.filter(|it| it.0.role == Role::Reader).ok_or(ApiError::BadToken)?;
        let (watcher, watched) = watch::channel(());
        tokio::spawn(async move { tokio::select!(() = ended => {}, () = watcher.closed() => {}) });
        let pass = Pass { account, watched };
        self.0.lock().put(name, pass.clone());
        Ok(pass)
    }
}
