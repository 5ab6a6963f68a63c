//! Read tokens and owner tokens.
//!
//! A token is the secret of a read-only key, and the venue has only the public half. So no log,
//! backup or replica holds a token, and a gateway only while it reads the request's path.
//!
//! An owner token's key has a fixed beginning and then a hash of the token, in place of a public half.
//! So it reads and ends as such a key does, lists can tell it apart, and no read token leads to one.

use crate::error::{ApiError, Result};
use crate::{Api, shares::Party, signing::keccak};
use kestrel_gateway::KeyWatch;
use kestrel_net::KeyFile;
use kestrel_types::{AccountId, PublicKey, Role};
use lru::LruCache;
use parking_lot::Mutex;
use std::num::NonZero;
use std::time::{Duration, Instant};

const REMEMBERED_MAX: NonZero<usize> = NonZero::new(1 << 17).unwrap();
/// How old the news of a token may be on which an action is let in.
const NEWS_AGE_MAX: Duration = Duration::from_secs(1);

/// A token's account and public key.
pub type Name = (AccountId, [u8; 32]);

/// What an owner token has after its account.
const OWNERS_MARK: &str = "-owner-";
/// How an owner token's key begins.
const OWNERS_KEY_START: &[u8] = b"kestrel\0";

/// What a token's text says.
pub struct Token {
    /// Whose it is.
    pub account: AccountId,
    /// Its secret.
    pub secret: [u8; 32],
    /// Whether it also lets in the actions that move money or grant a right.
    pub is_owners: bool,
}

impl Token {
    fn parse(text: &str) -> Option<Self> {
        let is_owners = is_owners(text);
        let (account, secret) = text.split_once(if is_owners { OWNERS_MARK } else { "-" })?;
        Some(Self {
            account: account.parse().ok()?,
            secret: hex::FromHex::from_hex(secret).ok()?,
            is_owners,
        })
    }

    /// As it stands in a URL.
    pub fn text(&self) -> String {
        match self.is_owners {
            true => format!("{}{OWNERS_MARK}{}", self.account, hex::encode(self.secret)),
            false => KeyFile::new(self.account, self.secret).token(),
        }
    }

    /// The public half of the read-only key that it stands for.
    pub fn public(&self) -> [u8; 32] {
        if !self.is_owners {
            return KeyFile::new(self.account, self.secret).public_bytes();
        }
        let mut key = keccak(&[b"Kestrel owner token", &self.secret]);
        key[..OWNERS_KEY_START.len()].copy_from_slice(OWNERS_KEY_START);
        key
    }

    /// Whether a read-only key is an owner token's.
    pub fn is_owners_key(key: PublicKey) -> bool {
        matches!(key, PublicKey::Ed25519(bytes) if bytes.starts_with(OWNERS_KEY_START))
    }
}

/// Whether a text is read as an owner token.
pub fn is_owners(token: &str) -> bool {
    token.contains(OWNERS_MARK)
}

/// Recent tokens.
pub struct Tokens {
    /// By a token's hash, since deriving its public key costs half as much as checking a signature.
    names: Mutex<LruCache<[u8; 32], Name>>,
    /// So that only a first request waits for a look-up. Each has the time of that.
    passes: Mutex<LruCache<Name, (KeyWatch, Instant)>>,
}

impl Default for Tokens {
    fn default() -> Self {
        Self {
            names: LruCache::new(REMEMBERED_MAX).into(),
            passes: LruCache::new(REMEMBERED_MAX).into(),
        }
    }
}

impl Tokens {
    pub fn name_of(&self, token: &str) -> Result<Name> {
        let hash = keccak(&[token.as_bytes()]);
        if let Some(name) = self.names.lock().get(&hash) {
            return Ok(*name);
        }
        let token = Token::parse(token).ok_or(ApiError::BadToken)?;
        let name = (token.account, token.public());
        self.names.lock().put(hash, name);
        Ok(name)
    }

    pub async fn check(
        &self,
        api: &Api,
        name @ (account, key): Name,
        asker: Party,
    ) -> Result<KeyWatch> {
        if let Some((pass, _)) = self.passes.lock().get(&name).filter(|it| it.0.is_live()) {
            return Ok(pass.clone());
        }
        let (_permit, asked_at) = (api.strangers.take(asker)?, Instant::now());
        let found = Box::pin(api.venue.handle.watch_key(account, key)).await?;
        // The secret of a key that can trade must never get into the habit of travelling in URLs.
        let pass = found.filter(|it| it.key.role == Role::Reader).ok_or(ApiError::BadToken)?;
        self.passes.lock().put(name, (pass.clone(), asked_at));
        Ok(pass)
    }

    /// A read's reply waits for the feed, which tells of revocations, but nothing holds an action
    /// back. So a gateway whose feed is behind, as after a pause, asks the replicas again.
    pub async fn check_for_action(&self, api: &Api, name: Name, asker: Party) -> Result<()> {
        if api.venue.lag() > NEWS_AGE_MAX {
            let mut known = self.passes.lock();
            if known.peek(&name).is_some_and(|it| it.1.elapsed() > NEWS_AGE_MAX) {
                known.pop(&name);
            }
        }
        self.check(api, name, asker).await.map(drop)
    }
}
