//! When a lease is next renewed, and whether the last renewal took.

use crate::{Ack, ClientError};
use kestrel_types::{BLOCK_MS, Event, Lease};
use std::time::Duration;
use tokio::sync::mpsc::{self, error::TryRecvError};
use tokio::time::Instant;

type Outcome = Result<Ack, ClientError>;

pub(crate) struct Renewal {
    pub lease: Lease,
    due: Instant,
    /// The one that is under way, and since when.
    sent: Option<(mpsc::UnboundedReceiver<Outcome>, Instant)>,
    is_held: bool,
}

impl Renewal {
    /// For a lease that has yet to be renewed on this connection.
    pub fn new(lease: Lease, now: Instant) -> Self {
        Self { lease, due: now, sent: None, is_held: false }
    }

    /// The time from one that was accepted to the next.
    pub fn gap(&self) -> Duration {
        Duration::from_millis(self.lease.within.0 / 4)
    }

    /// Whether the venue has accepted a renewal that was made on this connection.
    pub fn is_held(&self) -> bool {
        self.is_held
    }

    /// Takes the last renewal's outcome, if it has one. Only one that was accepted puts the next off.
    pub fn hear(&mut self) {
        let Some((outcomes, made)) = &mut self.sent else { return };
        match outcomes.try_recv() {
            Err(TryRecvError::Empty) => return,
            Ok(Ok(ack)) if ack.update.events.first() == Some(&Event::Done) => {
                self.due = *made + self.gap();
                self.is_held = true;
            }
            _ => self.due = *made + Duration::from_millis(BLOCK_MS),
        }
        self.sent = None;
    }

    /// If one is due, gives the way to tell its outcome.
    pub fn begin(&mut self, now: Instant) -> Option<mpsc::UnboundedSender<Outcome>> {
        (self.sent.is_none() && self.due <= now).then(|| {
            let (sender, outcomes) = mpsc::unbounded_channel();
            self.sent = Some((outcomes, now));
            sender
        })
    }
}
