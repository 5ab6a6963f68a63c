//! Replaces a link before its certificates are retired, and without a gap.
//!
//! Opening a link takes about four round trips, which is longer than an election waits. So the node that dialled goes on
//! with the old link until the new one is up.

use crate::complain;
use crate::credentials::{Credentials, Shown};
use std::{io, sync::Arc, time::Duration};
use tokio::sync::{Notify, watch};

/// The frame with which a node that was dialled says that it has a new certificate. No message begins so.
pub(crate) const NOTICE: &[u8] = b"\xff\xff\xff\xff\xff\xffrenewed";
const RETRY_AFTER: Duration = Duration::from_millis(250);

/// What a node showed when a link was opened.
pub(crate) struct Showing {
    credentials: watch::Receiver<Credentials>,
    shown: Shown,
}

impl Showing {
    pub fn new(mut credentials: watch::Receiver<Credentials>, shown: Shown) -> Self {
        // They may have changed during the handshake.
        credentials.mark_changed();
        Self { credentials, shown }
    }

    /// Takes one atomic read, unless the credentials have changed.
    pub fn has_new_certificate(&mut self) -> bool {
        self.credentials.has_changed().unwrap_or(false)
            && self.credentials.borrow_and_update().shown().certificate != self.shown.certificate
    }

    async fn outdated(&mut self) {
        if self.credentials.wait_for(|now| now.shown() != self.shown).await.is_err() {
            // A link may outlive its linker.
            std::future::pending().await
        }
    }
}

/// Tells when a link that this node dialled is out of date: if either end has a new certificate, or this one a new
/// cluster file. It hears of the other end only while the link is read.
#[derive(Default)]
pub struct Renewal {
    pub(crate) own: Option<Showing>,
    pub(crate) notice: Arc<Notify>,
}

impl Renewal {
    /// Waits for that, and then until `open` has given the link that is to take its place.
    pub async fn successor<T, F: Future<Output = io::Result<T>>>(self, open: impl Fn() -> F) -> T {
        let Some(mut own) = self.own else { return std::future::pending().await };
        tokio::select! {
            () = own.outdated() => {}
            () = self.notice.notified() => {}
        }
        loop {
            match open().await {
                Ok(link) => return link,
                Err(error) => complain(&error),
            }
            tokio::time::sleep(RETRY_AFTER).await;
        }
    }
}
