//! Lets a command have the last word when the user stops it.

use tokio::signal::unix::{SignalKind, signal};

/// What `work` gives, or none if Ctrl-C or `kill` came first. It starts only once those are caught.
pub async fn unless_interrupted<T>(work: impl Future<Output = T>) -> std::io::Result<Option<T>> {
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(tokio::select! {
        done = work => Some(done),
        _ = interrupt.recv() => None,
        _ = terminate.recv() => None,
    })
}
