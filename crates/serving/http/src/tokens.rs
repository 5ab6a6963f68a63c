//! Tokens, and their kinds.
//!
//! A token is the secret of a read-only key, and the venue has only the public half. So no log,
//! backup or replica holds a token, and a gateway only while it reads the request's path.
//!
//! The key of any but a trade token has a fixed beginning and then a hash of the token, in place
//! of a public half. So lists can tell the kinds apart, and no token leads to one of another kind.

use crate::error::{ApiError, Result};
use crate::{Api, signing::keccak, venue::in_time};
use kestrel_gateway::{KeyWatch, Party};
use kestrel_net::KeyFile;
use kestrel_types::{AccountId, KeyInfo, PublicKey, Role};
use lru::LruCache;
use parking_lot::Mutex;
use std::time::{Duration, Instant};
use std::{num::NonZero, sync::Arc};

const REMEMBERED_MAX: NonZero<usize> = NonZero::new(1 << 17).unwrap();
/// How old the news of a token may be on which an action is let in.
const NEWS_AGE_MAX: Duration = Duration::from_secs(1);
/// How long an action waits to learn whether its token is live, if only its share depends on that.
const LIVENESS_PATIENCE: Duration = Duration::from_millis(300);

/// A token's account and public key.
pub type Name = (AccountId, [u8; 32]);

/// Which of its account's unbound actions a token lets in. Each can do all that those before it can.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TokenKind {
    /// None. The operator's tokens count as this kind, except in a sandbox.
    Read,
    /// Those that move no money and grant no right.
    Trade,
    /// The same. A socket that it opens also needs only one logon, and then no signature for its orders. That
    /// spares a gateway a third of its work, but whoever can write to such a socket can trade. So it is for
    /// makers who reach the gateway over TLS, with nothing in between. See `journal/one-logon-for-a-socket.md`.
    Logon,
    /// All.
    Owner,
}

impl TokenKind {
    const ALL: [Self; 4] = [Self::Read, Self::Trade, Self::Logon, Self::Owner];

    /// The least kind that can do what is asked for.
    pub fn asked(trade: bool, owner: bool) -> Self {
        match (trade, owner) {
            (_, true) => Self::Owner,
            (true, _) => Self::Trade,
            _ => Self::Read,
        }
    }

    /// That of the token which stands for a read-only key.
    pub fn of_key(key: PublicKey) -> Self {
        let has = |start| matches!(key, PublicKey::Ed25519(bytes) if bytes.starts_with(start));
        Self::ALL.into_iter().find(|it| it.key_start().is_some_and(has)).unwrap_or(Self::Trade)
    }

    /// Its word in lists and in a token's text.
    pub fn name(self) -> &'static str {
        match self {
            Self::Read => "read",
            Self::Trade => "trade",
            Self::Logon => "logon",
            Self::Owner => "owner",
        }
    }

    fn key_start(self) -> Option<&'static [u8]> {
        match self {
            Self::Read => Some(b"kestrel\x01"),
            Self::Trade => None,
            Self::Logon => Some(b"kestrel\x02"),
            Self::Owner => Some(b"kestrel\0"),
        }
    }
}

/// What a token's text says.
pub struct Token {
    /// Whose it is.
    pub account: AccountId,
    /// Its secret.
    pub secret: [u8; 32],
    /// What it lets in.
    pub kind: TokenKind,
}

impl Token {
    /// The token that a text spells, if it has the form of one.
    pub fn parse(text: &str) -> Option<Self> {
        let (account, rest) = text.split_once('-')?;
        let (kind, secret) = match rest.split_once('-') {
            None => (TokenKind::Trade, rest),
            Some(("read", secret)) => (TokenKind::Read, secret),
            Some(("logon", secret)) => (TokenKind::Logon, secret),
            Some(("owner", secret)) => (TokenKind::Owner, secret),
            Some(_) => return None,
        };
        let secret = hex::FromHex::from_hex(secret).ok()?;
        Some(Self { account: account.parse().ok()?, secret, kind })
    }

    /// As it stands in a URL.
    pub fn text(&self) -> String {
        match self.kind {
            TokenKind::Trade => KeyFile::new(self.account, self.secret).token(),
            kind => format!("{}-{}-{}", self.account, kind.name(), hex::encode(self.secret)),
        }
    }

    /// The public half of the read-only key that it stands for.
    pub fn public(&self) -> [u8; 32] {
        let Some(start) = self.kind.key_start() else {
            return KeyFile::new(self.account, self.secret).public_bytes();
        };
        let mut key = keccak(&[b"Kestrel ", self.kind.name().as_bytes(), b" token", &self.secret]);
        key[..start.len()].copy_from_slice(start);
        key
    }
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

    fn live_pass(&self, name: Name) -> Option<KeyWatch> {
        self.passes.lock().get(&name).filter(|it| it.0.is_live()).map(|it| it.0.clone())
    }

    /// A token's key, even if it is revoked, and whether it is known to be live.
    pub async fn find(&self, api: &Arc<Api>, name: Name, asker: Party) -> Result<(KeyInfo, bool)> {
        match self.live_pass(name) {
            Some(pass) => Ok((pass.key, true)),
            None => Box::pin(Self::look_up(api.clone(), name, asker)).await,
        }
    }

    async fn look_up(api: Arc<Api>, name: Name, asker: Party) -> Result<(KeyInfo, bool)> {
        let (account, public) = (Some(name.0), PublicKey::Ed25519(name.1));
        let is_new = api.venue.directory.known(account, public).is_none();
        let turn = if is_new { Some(in_time(api.strangers.wait(asker)).await?) } else { None };
        let key = api.venue.key(account, public).await?;
        let key = key.filter(|it| it.role == Role::Reader).ok_or(ApiError::BadToken)?;
        drop(turn);
        if api.venue.directory.is_revoked(key) {
            return Ok((key, false));
        }
        // It goes on for later requests, if this one cannot wait.
        let check = tokio::spawn(async move {
            let found = api.tokens.check(&api, name, asker).await;
            if let Err(ApiError::BadToken) = found {
                api.venue.directory.note_revoked(key);
            }
            found.is_ok()
        });
        Ok((key, matches!(tokio::time::timeout(LIVENESS_PATIENCE, check).await, Ok(Ok(true)))))
    }

    pub async fn check(
        &self,
        api: &Api,
        name @ (account, key): Name,
        asker: Party,
    ) -> Result<KeyWatch> {
        if let Some(pass) = self.live_pass(name) {
            return Ok(pass);
        }
        let (_permit, asked_at) = (in_time(api.strangers.wait(asker)).await?, Instant::now());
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
