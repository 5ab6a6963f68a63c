//! The perpetuals subset of Hyperliquid's API, and JSON requests for what is Kestrel's alone.
//!
//! This crate only translates. Every request goes through the gateway's [`Handle`], under the same
//! admission, resend and routing logic as a native client's. `docs/traders/http-api.md` is its manual.

#![deny(clippy::disallowed_types, clippy::disallowed_methods)]

mod access;
mod calls;
mod coins;
mod directory;
mod error;
mod exchange;
mod firm_limits;
#[cfg(fuzzing)]
mod fuzzing;
mod gather;
mod hex_text;
mod info;
mod json;
mod pages;
mod past;
mod progress;
mod shapes;
mod shared_reads;
mod signing;
mod tokens;
mod vaults;
mod venue;
mod ws;

pub use access::AccountData;
pub use directory::account_address;
#[cfg(fuzzing)]
pub use fuzzing::fuzz_signed;
pub use hex_text::Hex;
pub use shapes::trades_with_id;
pub use signing::Wallet;
pub use tokens::{Token, TokenKind};

use access::{Caller, Sender};
use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, Request, State};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Router, http::header};
use error::{ApiError, Result, invalid};
use exchange::Admitted;
use kestrel_gateway::{Handle, Shares};
use signing::Signed;
use std::sync::Arc;
use venue::Venue;

/// The largest request: room for a deployment's code in hex.
const REQUEST_BYTES_MAX: usize = 2 * kestrel_types::REQUEST_BYTES_MAX + (4 << 10);
/// Reads share the matching thread with native clients, so only so many may wait at once. This and
/// the other limits on [`Shares`] are one customer's.
const READS_MAX: usize = 1_024;
const STRANGERS_MAX: usize = 8_192;
/// The weight of unanswered actions. Cancels have as much again.
const ACTIONS_MAX: usize = 32_768;
/// A message on a socket that anyone may open: room for the largest batch of orders.
const PUBLIC_MESSAGE_BYTES_MAX: usize = 192 << 10;
const FEEDS_MAX: usize = 131_072;
/// Subscriptions that read their accounts' pasts at once. More would take the places of other reads.
const SNAPSHOTS_MAX: usize = 256;
/// Subscriptions that read an account's whole state or open orders at once.
const VIEWS_MAX: usize = 256;
/// Subscriptions that send large messages at once, of about 1 MB each.
const TURNS_MAX: usize = 64;
/// Live orders that subscriptions keep copies of, at up to 400 bytes each.
const FOLLOWED_ORDERS_MAX: usize = 1_000_000;
/// Large answers that have yet to be read.
const UNREAD_BYTES_MAX: usize = 256 << 20;
/// Long messages on sockets that have yet to end, or to be taken on.
const UNFINISHED_BYTES_MAX: usize = 128 << 20;
/// What waits for sockets that are full, besides large answers.
const BACKLOG_BYTES_MAX: usize = 192 << 20;
/// Subscriptions that have a cursor checked at once.
const CURSOR_CHECKS_MAX: usize = 64;
/// Wallets that have tables, of 52 KiB each. The others' signatures are recovered.
const TABLES_MAX: usize = 4_096;

struct Api {
    venue: Venue,
    broadcasts: ws::Broadcasts,
    public_reads: info::PublicReads,
    account_data: AccountData,
    operators_tokens: TokenKind,
    tokens: tokens::Tokens,
    /// Requests that wait to learn whose their token is.
    strangers: Shares,
    reads: Shares,
    /// Turns at decoding a receipt.
    decoders: Shares,
    actions: Shares,
    cancels: Shares,
    checks: exchange::Checks,
    parsers: exchange::Parsers,
    tables: Shares,
    table_pace: signing::Pace,
    sockets: Shares,
    feeds: Shares,
    snapshots: Shares,
    views: Shares,
    turns: Shares,
    followed_orders: Shares,
    unread_bytes: Shares,
    unfinished_bytes: Shares,
    backlog_bytes: Shares,
    cursor_checks: Shares,
}

/// Serves `/info`, `/exchange` and `/ws`, also under `/t/TOKEN`. The operator's tokens count as tokens of
/// the given kind for every account.
pub fn router(handle: Handle, account_data: AccountData, operators_tokens: TokenKind) -> Router {
    let threads = tokio::runtime::Handle::current().metrics().num_workers();
    let api = Api {
        venue: Venue::new(handle),
        broadcasts: ws::Broadcasts::start(),
        public_reads: <_>::default(),
        account_data,
        operators_tokens,
        tokens: tokens::Tokens::default(),
        strangers: Shares::new(STRANGERS_MAX),
        reads: Shares::new(READS_MAX),
        decoders: Shares::new(2),
        actions: Shares::new(ACTIONS_MAX),
        cancels: Shares::new(ACTIONS_MAX),
        checks: exchange::Checks::new(threads),
        parsers: exchange::Parsers::new(threads),
        tables: Shares::new(TABLES_MAX),
        table_pace: <_>::default(),
        sockets: Shares::new(kestrel_gateway::sockets_max() / 2),
        feeds: Shares::new(FEEDS_MAX),
        snapshots: Shares::new(SNAPSHOTS_MAX),
        views: Shares::new(VIEWS_MAX),
        turns: Shares::new(TURNS_MAX),
        followed_orders: Shares::new(FOLLOWED_ORDERS_MAX),
        unread_bytes: Shares::new(UNREAD_BYTES_MAX),
        unfinished_bytes: Shares::new(UNFINISHED_BYTES_MAX),
        backlog_bytes: Shares::new(BACKLOG_BYTES_MAX),
        cursor_checks: Shares::new(CURSOR_CHECKS_MAX),
    };
    // A base URL ends with a slash for clients that resolve `info` against it. Others add `/info`.
    let bases = ["", "/", "/t/{token}", "/t/{token}/"].into_iter();
    let routes = bases.fold(Router::new(), |routes, base| {
        routes
            .route(&format!("{base}/info"), post(post_info))
            .route(&format!("{base}/exchange"), post(post_exchange))
            .route(&format!("{base}/ws"), get(open_socket))
    });
    routes.layer(DefaultBodyLimit::max(REQUEST_BYTES_MAX)).with_state(Arc::new(api))
}

async fn post_info(caller: Caller, body: Bytes) -> Result<Response> {
    let (parsers, party) = (&caller.api.parsers, caller.sender.party);
    let request = parsers.parse(party, body.len(), move || info::Request::of(&body)).await?;
    let answer = info::answer(&caller, request.info).await;
    let answer = caller.check_live().await.and(answer)?;
    answer.into_response(caller.api.unread_bytes.nothing(caller.sender.party))
}

async fn post_exchange(
    State(api): State<Arc<Api>>,
    sender: Sender,
    body: Bytes,
) -> Result<Response> {
    let signed = match body.len() <= exchange::BRIEF_BYTES_MAX {
        true => Signed::of(&{ body })?,
        false => {
            Box::pin(api.parsers.parse(sender.party, body.len(), move || Signed::of(&body))).await?
        }
    };
    let (action, _room) = Admitted::new(&api, sender, signed)?;
    if action.takes_lease() {
        return invalid("A cancel on disconnect must be posted on the socket that it is to watch.");
    }
    if action.is_checked_on_the_spot() {
        // It keeps its ticket while it waits for a thread, so that a backlog shows.
        tokio::task::yield_now().await;
    }
    let outcome = action.run(&api, None, <_>::default()).await;
    let body = Box::<str>::from(outcome?.body);
    Ok(([(header::CONTENT_TYPE, "application/json")], body).into_response())
}

async fn open_socket(caller: Caller, request: Request) -> Result<Response> {
    let is_public = caller.sender.scope == exchange::Scope::Named;
    ws::check_can_serve(&caller.api.venue)?;
    let permit = caller.api.sockets.take(caller.sender.party)?;
    let bytes = if is_public { PUBLIC_MESSAGE_BYTES_MAX } else { REQUEST_BYTES_MAX };
    ws::open(request, caller, permit, bytes)
}
