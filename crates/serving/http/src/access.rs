//! Whose account data a caller may see. `docs/operators/security.md` has the same in words.

use crate::error::{ApiError, Result};
use crate::{Api, Hex, TokenKind, exchange::Scope, tokens, venue::ask};
use axum::extract::{ConnectInfo, FromRequestParts, Path};
use axum::http::{HeaderMap, Uri, header, request::Parts};
use kestrel_gateway::{Group, Handle, HttpConnection, KeyWatch, Party};
use kestrel_types::*;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{net::IpAddr, net::SocketAddr, sync::Arc};

/// A header with one of these words in its name is a proxy's, such as `X-Forwarded-Host` or `CF-Connecting-IP`.
const PROXY_WORDS: [&str; 3] = ["forwarded", "via", "ip"];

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

    /// The accounts that a caller without a token may bring actions for. If it could be anybody, it
    /// could have copied them from another venue.
    fn scope_of(self, headers: &HeaderMap) -> Scope {
        if self == Self::Local && is_local(headers) { Scope::Any } else { Scope::Named }
    }
}

#[derive(Clone)]
enum Sight {
    Public,
    Token(KeyWatch, tokens::Name),
    All,
}

/// The API as one caller may use it.
#[derive(Clone)]
pub struct Caller {
    pub api: Arc<Api>,
    sight: Sight,
    has_read_as_owner: Arc<AtomicBool>,
    pub sender: Sender,
}

/// A caller, as far as its actions and its share of the gateway go.
#[derive(Clone, Copy)]
pub struct Sender {
    pub scope: Scope,
    pub party: Party,
    /// What gave it that scope. It may have been revoked, even while the action was on its way.
    token: Option<tokens::Name>,
    /// That token's key, if it was live.
    credential: Option<(AccountId, KeyId)>,
    /// Which unbound actions it may bring for that scope.
    pub may_bring: TokenKind,
}

impl Sender {
    /// Only a live token that may trade draws on its customer's share. A sub-account's customer is its master, but it
    /// has its own share while nobody can say whose it is.
    async fn new(
        api: &Api,
        scope: Scope,
        (token, live): (Option<tokens::Name>, Option<KeyInfo>),
        parts: &Parts,
    ) -> Self {
        let is_local = || api.account_data.scope_of(&parts.headers) == Scope::Any;
        let may_bring = match (scope, token) {
            (Scope::Account(_), Some((_, key))) => TokenKind::of_key(PublicKey::Ed25519(key)),
            (Scope::Any, Some(_)) if !is_local() => api.operators_tokens,
            _ => TokenKind::Trade,
        };
        let party = match (scope, live) {
            (Scope::Any, _) if may_bring >= TokenKind::Trade => Party::VENUE,
            (Scope::Any, _) => Group::Readers(AccountId::VENUE).into(),
            (Scope::Account(account), Some(_)) => {
                let customer = api.venue.master_of(account).await.ok().flatten().unwrap_or(account);
                let group =
                    if may_bring >= TokenKind::Trade { Group::Customer } else { Group::Readers };
                group(customer).into()
            }
            (Scope::Account(_), None) | (Scope::Named, _) => stranger(parts),
        };
        Self { scope, party, token, credential: live.map(|it| (it.account, it.id)), may_bring }
    }

    /// The same in the lane for stops.
    pub fn stopping(self) -> Self {
        Self { party: self.party.stopping(self.credential), ..self }
    }

    /// Whether it has its scope from a token that counts no more.
    pub async fn is_revoked(&self, api: &Api) -> Result<bool> {
        let Some(name) = self.token.filter(|_| self.scope != Scope::Named) else {
            return Ok(false);
        };
        match api.tokens.check_for_action(api, name, self.party).await {
            Err(ApiError::BadToken) => Ok(true),
            live => live.map(|()| false),
        }
    }
}

/// The last address is the one that the nearest proxy has added.
fn forwarded_for(headers: &HeaderMap) -> Option<IpAddr> {
    let list = headers.get_all("x-forwarded-for").iter().next_back()?.to_str().ok()?;
    let last = list.rsplit(',').next()?.trim();
    // Some proxies add the caller's port.
    last.parse().map(|it: SocketAddr| it.ip()).or(last.trim_matches(['[', ']']).parse()).ok()
}

/// What a caller is until its token has been looked up.
fn stranger(parts: &Parts) -> Party {
    let ConnectInfo(connection): &ConnectInfo<HttpConnection> =
        parts.extensions.get().expect("a gateway serves these routes");
    Party::stranger(connection.peer(), forwarded_for(&parts.headers))
}

async fn token_in(parts: &mut Parts, api: &Api) -> Result<Option<tokens::Name>> {
    let path = Option::<Path<String>>::from_request_parts(parts, &()).await;
    let token = path.map_err(|_| ApiError::BadToken)?;
    token.map(|Path(token)| api.tokens.name_of(&token)).transpose()
}

impl FromRequestParts<Arc<Api>> for Caller {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, api: &Arc<Api>) -> Result<Self> {
        let token = token_in(parts, api).await?;
        let sight = match token {
            Some(name) => Sight::Token(api.tokens.check(api, name, stranger(parts)).await?, name),
            None if api.account_data.is_shown_to(&parts.headers) => Sight::All,
            None => Sight::Public,
        };
        let (scope, live) = match &sight {
            Sight::Token(pass, _) => (Scope::of_token(pass.key.account), Some(pass.key)),
            Sight::Public | Sight::All => (api.account_data.scope_of(&parts.headers), None),
        };
        let sender = Sender::new(api, scope, (token, live), parts).await;
        Ok(Self { api: api.clone(), sight, has_read_as_owner: Arc::default(), sender })
    }
}

/// A revoked token will do here, so that its bot can still cancel; but not the operator's.
impl FromRequestParts<Arc<Api>> for Sender {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, api: &Arc<Api>) -> Result<Self> {
        let token = token_in(parts, api).await?;
        let (scope, live) = match token {
            None => (api.account_data.scope_of(&parts.headers), None),
            Some(name @ (AccountId::VENUE, _)) => {
                match api.tokens.check(api, name, stranger(parts)).await {
                    Err(ApiError::BadToken) => (Scope::Named, None),
                    live => (Scope::Any, Some(live?.key)),
                }
            }
            Some(name) => {
                let (key, is_live) = api.tokens.find(api, name, stranger(parts)).await?;
                (Scope::Account(key.account), is_live.then_some(key))
            }
        };
        Ok(Self::new(api, scope, (token, live), parts).await)
    }
}

impl Caller {
    async fn may_read(&self, account: AccountId) -> Result<bool> {
        Ok(match &self.sight {
            Sight::Public => false,
            Sight::Token(pass, _) => {
                Role::Reader.reads(pass.key.account, account)
                    || self.api.venue.master_of(account).await? == Some(pass.key.account)
            }
            Sight::All => true,
        })
    }

    pub async fn check_may_read(&self, stream: Stream) -> Result<()> {
        match stream {
            Stream::Account(account) if !self.may_read(account).await? => {
                Box::pin(self.check_owns(account)).await
            }
            _ => Ok(()),
        }
    }

    /// A hand-over ends the token's watch, as a revocation does.
    async fn check_owns(&self, program: AccountId) -> Result<()> {
        let (Sight::Token(pass, _), venue) = (&self.sight, &self.api.venue) else {
            return Err(ApiError::Hidden);
        };
        if program == AccountId::VENUE {
            return Err(ApiError::Hidden);
        }
        self.has_read_as_owner.store(true, Relaxed);
        match ask!(venue, Query::Ownership(program), Reply::Ownership(it) => it.reader) {
            Ok((_, reader)) if reader == Some(pass.key.account) => Ok(()),
            Err(error) if !matches!(error.of_query(), Some(QueryError::Rejected(_))) => Err(error),
            _ => Err(ApiError::Hidden),
        }
    }

    /// Its token's key in the token's own account, or the copy of that in a sub-account.
    pub async fn token_in(&self, account: AccountId) -> Option<KeyId> {
        let (Sight::Token(pass, (own, key)), venue) = (&self.sight, &self.api.venue) else {
            return None;
        };
        if *own == account {
            return Some(pass.key.id);
        }
        venue.master_of(account).await.ok()?.filter(|master| master == own)?;
        Some(venue.key(Some(account), PublicKey::Ed25519(*key)).await.ok()??.id)
    }

    /// A gateway that shows every account still shows nobody else a program's storage.
    pub fn is_operator(&self) -> bool {
        matches!(&self.sight, Sight::Token(pass, _) if pass.key.account == AccountId::VENUE)
    }

    pub fn reads_accounts(&self) -> bool {
        self.reach() != Scope::Named
    }

    /// The accounts among which it may look for an address.
    fn reach(&self) -> Scope {
        match &self.sight {
            Sight::Public => Scope::Named,
            Sight::Token(pass, _) => Scope::of_token(pass.key.account),
            Sight::All => Scope::Any,
        }
    }

    /// The account that an address stands for, if the caller may read all of it. Only one who may
    /// read every account learns that an address has none.
    pub async fn account(&self, user: Hex<20>) -> Result<Option<AccountId>> {
        let venue = &self.api.venue;
        let account = match (self.reach(), venue.account_at(user)) {
            (Scope::Named, _) => None,
            (_, Some(account)) => Some(account),
            (Scope::Account(own), _) => venue.key(Some(own), user.into()).await?.map(|_| own),
            (Scope::Any, _) => venue.key(None, user.into()).await?.map(|key| key.account),
        };
        self.check_may_read(Stream::Account(account.unwrap_or(AccountId::VENUE))).await?;
        Ok(account)
    }

    /// The same if the caller may see any of its margin and positions, with those as of the block
    /// for which that was judged.
    pub async fn shown_account(&self, user: Hex<20>) -> Result<Option<(BlockHead, AccountInfo)>> {
        let venue = &self.api.venue;
        let viewer =
            if let Sight::Token(pass, _) = &self.sight { Some(pass.key.account) } else { None };
        let query = match self.account(user).await {
            Ok(None) => return Ok(None),
            Ok(Some(account)) => Query::Account(account),
            Err(ApiError::Hidden) => match venue.account_shown_to(viewer, user).await? {
                Some(account) => Query::ShownAccount { account, viewer },
                None => return Err(ApiError::Hidden),
            },
            Err(error) => return Err(error),
        };
        ask!(venue, query, Reply::Account(it) => it).map(Some).map_err(|error| {
            match error.of_query() {
                Some(QueryError::Rejected(Reject::NotPermitted) | QueryError::RulesNotActive) => {
                    ApiError::Hidden
                }
                _ => error,
            }
        })
    }

    /// False if the caller's token may have been revoked by the block of anything read so far.
    pub fn is_live(&self) -> bool {
        !matches!(&self.sight, Sight::Token(pass, _) if !pass.is_live())
    }

    /// Fails unless it was not. A watch also ends when the gateway loses its feed, so it looks again.
    pub async fn check_live(&self) -> Result<()> {
        if let Sight::Token(_, name) = self.sight
            && !self.is_live()
        {
            self.api.tokens.check(&self.api, name, self.sender.party).await?;
            if self.has_read_as_owner.load(Relaxed) {
                return Err(
                    kestrel_client::ClientError::Read(QueryError::Unavailable.into()).into()
                );
            }
        }
        Ok(())
    }

    /// A watch of its token, if it has one, for what is read through another handle than the venue's.
    pub async fn watch_through(&self, handle: &Handle) -> Result<Option<KeyWatch>> {
        let Sight::Token(_, (account, key)) = self.sight else { return Ok(None) };
        handle.watch_key(account, key).await?.ok_or(ApiError::BadToken).map(Some)
    }

    /// Waits until the caller's token, if it has one, counts no more.
    pub async fn lapsed(&self) {
        match &self.sight {
            Sight::Token(pass, _) => pass.ended().await,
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
    let mut words = headers.keys().flat_map(|name| name.as_str().split('-'));
    !words.any(|word| PROXY_WORDS.contains(&word))
        && [header::HOST, header::ORIGIN].iter().flat_map(|it| headers.get(it)).all(names_loopback)
}
