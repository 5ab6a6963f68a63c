//! Tells HTTP clients to go elsewhere before their connections are closed.
//!
//! A request that meets a closing connection gets no answer, so its sender cannot know that it had no
//! effect. A stopping gateway therefore answers everything with 503, `/readyz` too, until nobody asks.

use axum::extract::{Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use futures_util::StreamExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tokio::{sync::Notify, time::timeout};

/// Its clients have left once no request has come for this long.
const QUIET: Duration = Duration::from_secs(1);
/// Time for a load balancer's checks to fail.
const DRAIN_MAX: Duration = Duration::from_secs(5);
/// In the form of the API's errors.
const STOPPING: &str =
    r#"{"code":503,"msg":"This gateway is stopping; use another. This attempt had no effect."}"#;

#[derive(Default)]
pub(crate) struct Drain {
    has_begun: AtomicBool,
    asked: Notify,
}

impl Drain {
    /// Turns requests away from now on, and ends when it is time to close the connections.
    pub async fn run(&self) {
        self.has_begun.store(true, Relaxed);
        let until_quiet = async { while timeout(QUIET, self.asked.notified()).await.is_ok() {} };
        _ = timeout(DRAIN_MAX, until_quiet).await;
    }
}

pub(crate) async fn unless_draining(
    State(drain): State<Arc<Drain>>,
    request: Request,
    next: Next,
) -> Response {
    if !drain.has_begun.load(Relaxed) {
        return next.run(request).await;
    }
    drain.asked.notify_one();
    // Closing a connection with unread bytes resets it, which can destroy the answer.
    let mut body = request.into_body().into_data_stream();
    while let Some(Ok(_)) = body.next().await {}
    let headers = [(header::CONTENT_TYPE, "application/json"), (header::CONNECTION, "close")];
    (StatusCode::SERVICE_UNAVAILABLE, headers, STOPPING).into_response()
}
