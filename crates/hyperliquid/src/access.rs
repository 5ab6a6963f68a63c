//! Whose account data a caller may see. `docs/privacy.md` has the same in words.

use crate::error::{ApiError, Result};
use crate::{Api, Hex, tokens::Pass, venue::ask};
use axum::extract::{FromRequestParts, Path};
use axum::http::{HeaderMap, Uri, header, request::Parts};
use kestrel_client::{ClientError, ReadError};
use kestrel_types::*;
use std::{net::IpAddr, sync::Arc};

const PROXY_HEADERS: [&str; 4] = ["forwarded", "via", "x-forwarded-for", "x-real-ip"];

/// Who may read any account's orders, fills and balances without a token.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AccountData {
    /// Nobody.
    Hidden,
    /// Programs on this machine. For a listener on loopback.
    Local,
    /// Anyone who can reach the listener, as on Hyperliquid.
    Public,
}

impl AccountData {
    /// Whether the sender of a request with these headers may read it.
    pub fn is_shown_to(self, headers: &HeaderMap) -> bool {
        match self {
            Self::Hidden => false,
            Self::Local => is_local(headers),
            Self::Public => true,
        }
    }
}

#[derive(Clone)]
enum Sight {
    Public,
    Token(Pass),
    All,
}

/// The API as one caller may use it.
#[derive(Clone)]
pub struct Caller {
    pub api: Arc<Api>,
    sight: Sight,
}

impl FromRequestParts<Arc<Api>> for Caller {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, api: &Arc<Api>) -> Result<Self> {
        let token = Option::<Path<String>>::from_request_parts(parts, api).await;
        let sight = match token.map_err(|_| ApiError::BadToken)? {
            Some(Path(token)) => Sight::Token(api.tokens.check(api, &token).await?),
            None if api.account_data.is_shown_to(&parts.headers) => Sight::All,
            None => Sight::Public,
        };
        Ok(Self { api: api.clone(), sight })
    }
}

impl Caller {
    fn may_read(&self, account: AccountId) -> bool {
        match &self.sight {
            Sight::Public => false,
            Sight::Token(pass) => Role::Reader.reads(pass.account, account),
            Sight::All => true,
        }
    }

    pub fn check_may_read(&self, stream: Stream) -> Result<()> {
        match stream {
            Stream::Account(account) if !self.may_read(account) => Err(ApiError::Hidden),
            _ => Ok(()),
        }
    }

    /// The account that an address has a key of, if the caller may read all of it. Only one who may
    /// read every account learns that an address has none.
    pub async fn account(&self, user: Hex<20>) -> Result<Option<AccountId>> {
        if matches!(self.sight, Sight::Public) {
            return Err(ApiError::Hidden);
        }
        let account = self.api.venue.account_of(user).await?;
        self.check_may_read(Stream::Account(account.unwrap_or(AccountId::VENUE)))?;
        Ok(account)
    }

    /// The same if the caller may see its margin and positions, with those as of the block for
    /// which that was judged.
    pub async fn shown_account(&self, user: Hex<20>) -> Result<Option<(BlockHead, AccountInfo)>> {
        let venue = &self.api.venue;
        let viewer = if let Sight::Token(pass) = &self.sight { Some(pass.account) } else { None };
        let query = match venue.account_of(user).await? {
            None if self.may_read(AccountId::VENUE) => return Ok(None),
            Some(account) if self.may_read(account) => Query::Account(account),
            Some(account) => Query::ShownAccount { account, viewer },
            None => return Err(ApiError::Hidden),
        };
        match ask!(venue, query, Reply::Account(it) => it) {
            Err(ApiError::Venue(ClientError::Read(ReadError::Query(
                QueryError::Rejected(Reject::NotPermitted) | QueryError::RulesNotActive,
            )))) => Err(ApiError::Hidden),
            found => found.map(Some),
        }
    }

    /// Waits until the caller's token, if it has one, counts no more.
    pub async fn lapsed(&self) {
        match &self.sight {
            Sight::Token(pass) => pass.lapsed().await,
            Sight::Public | Sight::All => std::future::pending().await,
        }
    }
}

/// A loopback listener also hears from web pages in a local browser, and from a local proxy.
/// Those name another site in their headers.
fn is_local(headers: &HeaderMap) -> bool {
    let names_loopback = |value: &header::HeaderValue| {
        let uri = Uri::try_from(value.as_bytes()).unwrap_or_default();
        let host = uri.host().unwrap_or_default().trim_matches(['[', ']']);
        host == "localhost" || host.parse::<IpAddr>().is_ok_and(|ip| ip.is_loopback())
    };
    let proxied = PROXY_HEADERS.iter().any(|name| headers.contains_key(*name));
    !proxied
        && [header::HOST, header::ORIGIN].iter().flat_map(|it| headers.get(it)).all(names_loopback)
}
