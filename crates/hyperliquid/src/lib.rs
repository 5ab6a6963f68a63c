//! The perpetuals subset of Hyperliquid's API, and JSON requests for what is Kestrel's alone.
//!
//! This crate only translates. Every request goes through the gateway's [`Handle`], under the same
//! admission, resend and routing logic as a native client's. `docs/http-api.md` is its manual.

mod error;
mod exchange;
#[cfg(fuzzing)]
mod fuzzing;
mod hex_text;
mod info;
mod past;
mod shapes;
mod signing;
mod venue;
mod ws;

#[cfg(fuzzing)]
pub use fuzzing::fuzz_signed;
pub use hex_text::Hex;
pub use signing::Wallet;

use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, State, WebSocketUpgrade};
use axum::http::{HeaderMap, Uri, header};
use axum::routing::{get, post};
use axum::{Json, Router, response::Response};
use error::{ApiError, Result};
use kestrel_gateway::Handle;
use serde_json::Value;
use std::{net::IpAddr, sync::Arc};
use tokio::sync::Semaphore;
use venue::Venue;

/// The largest request: room for a deployment's code in hex.
const REQUEST_BYTES_MAX: usize = 2 * kestrel_types::REQUEST_BYTES_MAX + (4 << 10);
/// Reads share the matching thread with native clients, so only so many may wait at once.
const READS_MAX: usize = 512;
const ACTIONS_MAX: usize = 8_192;
const SOCKETS_MAX: usize = 4_096;
const FEEDS_MAX: usize = 32_768;
const PROXY_HEADERS: [&str; 4] = ["forwarded", "via", "x-forwarded-for", "x-real-ip"];

/// Who may read an account's orders, fills and balances. This API's reads carry no signature.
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

struct Api {
    venue: Venue,
    books: ws::Books,
    account_data: AccountData,
    reads: Semaphore,
    actions: Semaphore,
    sockets: Arc<Semaphore>,
    feeds: Semaphore,
}

/// The API as one caller may use it.
#[derive(Clone)]
struct Caller {
    api: Arc<Api>,
    sees_accounts: bool,
}

/// Serves `/info`, `/exchange` and `/ws`.
pub fn router(handle: Handle, account_data: AccountData) -> Router {
    let api = Api {
        venue: Venue::new(handle),
        books: ws::Books::default(),
        account_data,
        reads: Semaphore::new(READS_MAX),
        actions: Semaphore::new(ACTIONS_MAX),
        sockets: Arc::new(Semaphore::new(SOCKETS_MAX)),
        feeds: Semaphore::new(FEEDS_MAX),
    };
    Router::new()
        .route("/info", post(post_info))
        .route("/exchange", post(post_exchange))
        .route("/ws", get(open_socket))
        .layer(DefaultBodyLimit::max(REQUEST_BYTES_MAX))
        .with_state(Arc::new(api))
}

async fn post_info(
    State(api): State<Arc<Api>>,
    headers: HeaderMap,
    body: Bytes,
) -> Result<past::Partial<Value>> {
    info::answer(&Caller::new(api, &headers), serde_json::from_slice(&body)?).await
}

async fn post_exchange(State(api): State<Arc<Api>>, body: Bytes) -> Result<Json<Value>> {
    Ok(Json(exchange::answer(&api, serde_json::from_slice(&body)?).await?))
}

async fn open_socket(
    State(api): State<Arc<Api>>,
    headers: HeaderMap,
    upgrade: WebSocketUpgrade,
) -> Result<Response> {
    let permit = api.sockets.clone().try_acquire_owned().map_err(|_| ApiError::Busy)?;
    let upgrade = upgrade.max_message_size(REQUEST_BYTES_MAX).read_buffer_size(4 << 10);
    Ok(upgrade.on_upgrade(async move |socket| {
        ws::serve(Caller::new(api, &headers), socket).await;
        drop(permit);
    }))
}

impl Caller {
    fn new(api: Arc<Api>, headers: &HeaderMap) -> Self {
        Self { sees_accounts: api.account_data.is_shown_to(headers), api }
    }

    fn check_sees_accounts(&self) -> Result<()> {
        if self.sees_accounts { Ok(()) } else { Err(ApiError::Hidden) }
    }

    fn check_may_read(&self, stream: kestrel_types::Stream) -> Result<()> {
        if matches!(stream, kestrel_types::Stream::Account(_)) {
            self.check_sees_accounts()
        } else {
            Ok(())
        }
    }

    /// The account that an address has a key of, if the caller may look.
    async fn account(&self, user: Hex<20>) -> Result<Option<kestrel_types::AccountId>> {
        self.check_sees_accounts()?;
        Ok(self.api.venue.current_key(user).await?.map(|key| key.account))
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
