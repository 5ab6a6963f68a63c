//! What a gateway shows operators over HTTP: a live console, Prometheus metrics and health checks.
//!
//! Nothing here changes the venue or names a trader. However many people watch, the queries that
//! reach a replica's matching thread stay few: see the modules `observer` and `market`.

mod agreement;
mod assets;
mod capacity;
mod failures;
mod fund;
mod lead;
mod market;
mod metrics;
mod observer;
mod overview;
mod receipts;
mod shared;
mod sight;
mod throughput;
mod tokens;
mod trouble;
mod verdict;

pub use agreement::{common_boundary, hash_at};
pub use capacity::Load;
pub use fund::FundPosition;
pub use lead::role_among;
pub use sight::{Market, Sight, ask_gateway};
pub use trouble::{Trouble, outage, troubles};
pub use verdict::{Tone, Verdict};

use axum::{
    Json, Router,
    extract::{Path, State},
    http::HeaderMap,
    http::StatusCode,
    routing::get,
};
use kestrel_gateway::Handle;
use observer::Observer;
use std::sync::Arc;

/// Whether receipts show the messages that programs abort with, which can reveal their callers' business.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Messages {
    /// They do.
    Shown,
    /// They do in a search for a call whose receipt this account was sent.
    Of(kestrel_types::AccountId),
    /// They show only that the call reverted.
    Hidden,
}

/// Serves `/`, `/console/*`, `/metrics`, `/healthz` and `/readyz`. Needs a Tokio runtime.
///
/// `messages` says what the sender of a request with given headers may see without a token.
pub fn router(
    handle: Handle,
    messages: impl Fn(&HeaderMap) -> Messages + Copy + Send + Sync + 'static,
) -> Router {
    let messages = move |observer: Arc<Observer>, headers: HeaderMap| async move {
        match messages(&headers) {
            Messages::Shown => Ok(Messages::Shown),
            _ => observer.tokens.messages(&observer.handle, &headers).await,
        }
    };
    let overview = move |State(observer): State<Arc<Observer>>, headers| async move {
        let messages = messages(observer.clone(), headers).await?;
        market::Served::Ok(Json(overview::gather(&observer, messages)))
    };
    let receipt = move |State(observer): State<Arc<Observer>>, Path(call), headers| async move {
        let messages = messages(observer.clone(), headers).await?;
        receipts::find(&observer, call, messages).await.map(Json).map_err(market::failure)
    };
    Router::new()
        .route("/console/overview", get(overview))
        .route("/console/calls/{call}", get(receipt))
        .route("/console/markets", get(market::list))
        .route("/console/markets/{market}", get(market::one))
        .route("/metrics", get(metrics::serve))
        .route("/healthz", get(|| async { "alive\n" }))
        .route("/readyz", get(ready))
        .with_state(Observer::start(handle))
        .merge(assets::router())
}

async fn ready(State(observer): State<Arc<Observer>>) -> (StatusCode, String) {
    match trouble::refusal(&observer.handle.status()) {
        None if observer.gets_no_answers() => (
            StatusCode::SERVICE_UNAVAILABLE,
            "the replicas answer too few of its reads in time\n".into(),
        ),
        None => (StatusCode::OK, "ready\n".into()),
        Some(trouble) => (StatusCode::SERVICE_UNAVAILABLE, format!("{trouble}\n")),
    }
}
