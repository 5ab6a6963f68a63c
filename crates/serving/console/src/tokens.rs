//! Tells whose token a page has. That of the venue's account reads every account.

use crate::Messages;
use axum::http::{HeaderMap, StatusCode};
use kestrel_gateway::{Handle, KeyWatch};
use kestrel_http::Token;
use kestrel_types::{AccountId, Role};
use parking_lot::Mutex;
use std::{collections::HashMap, time::Duration};
use tokio::{sync::Semaphore, time::timeout};

const LOOKUPS_MAX: usize = 4;
/// Beyond these, customers' tokens are looked up at each use.
const REMEMBERED_MAX: usize = 256;
/// A page must still load in an outage, when no token can be looked up.
const PATIENCE: Duration = Duration::from_millis(500);

pub struct Tokens {
    /// By account and public key. Each knows when it has been revoked.
    live: Mutex<HashMap<(AccountId, [u8; 32]), KeyWatch>>,
    lookups: Semaphore,
}

impl Default for Tokens {
    fn default() -> Self {
        Self { live: Mutex::default(), lookups: Semaphore::new(LOOKUPS_MAX) }
    }
}

impl Tokens {
    /// What a request's token lets it see. It is an error to bring one that is not live.
    pub async fn messages(
        &self,
        handle: &Handle,
        headers: &HeaderMap,
    ) -> Result<Messages, (StatusCode, String)> {
        let refusal = || (StatusCode::FORBIDDEN, "it is not a live token\n".into());
        let Some(token) = headers.get("kestrel-token") else { return Ok(Messages::Hidden) };
        let token = token.to_str().ok().and_then(Token::parse).ok_or_else(refusal)?;
        let (account, key) = (token.account, token.public());
        let is_operator = account == AccountId::VENUE;
        let shown = if is_operator { Messages::Shown } else { Messages::Of(account) };
        if self.live.lock().get(&(account, key)).is_some_and(KeyWatch::is_live) {
            return Ok(shown);
        }
        let Ok(_turn) = self.lookups.try_acquire() else { return Ok(Messages::Hidden) };
        let Ok(Ok(found)) = timeout(PATIENCE, handle.watch_key(account, key)).await else {
            return Ok(Messages::Hidden);
        };
        let found = found.filter(|it| it.key.role == Role::Reader);
        let (found, mut live) = (found.ok_or_else(refusal)?, self.live.lock());
        live.retain(|_, watch| watch.is_live());
        if is_operator || live.len() < REMEMBERED_MAX {
            live.insert((account, key), found);
        }
        Ok(shown)
    }
}
