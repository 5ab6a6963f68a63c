//! The bounded queue between the stages and one socket. Sending never blocks.

use kestrel_net::LinkWriter;
use kestrel_types::frame;
use serde::Serialize;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use tokio::sync::mpsc;

/// Queued frames are gathered into writes of about this size.
const WRITE_BYTES: usize = 256 << 10;

/// The sending end.
#[derive(Clone)]
pub(crate) struct Outbox {
    frames: mpsc::UnboundedSender<Vec<u8>>,
    queued_bytes: Arc<AtomicUsize>,
    bytes_max: usize,
}

/// The socket's end.
pub(crate) struct Drain {
    frames: mpsc::UnboundedReceiver<Vec<u8>>,
    queued_bytes: Arc<AtomicUsize>,
}

/// A queue that takes nothing more while it holds `bytes_max`.
pub(crate) fn outbox(bytes_max: usize) -> (Outbox, Drain) {
    let (sender, frames) = mpsc::unbounded_channel();
    let queued_bytes = Arc::<AtomicUsize>::default();
    let outbox = Outbox { frames: sender, queued_bytes: queued_bytes.clone(), bytes_max };
    (outbox, Drain { frames, queued_bytes })
}

impl Outbox {
    /// Queues a message, or returns false if the queue is full or closed.
    pub fn send(&self, message: &impl Serialize) -> bool {
        if self.queued_bytes.load(Relaxed) >= self.bytes_max {
            return false;
        }
        let mut bytes = Vec::new();
        frame::put(message, &mut bytes);
        self.queued_bytes.fetch_add(bytes.len(), Relaxed);
        self.frames.send(bytes).is_ok()
    }
}

impl Drain {
    /// Writes until the socket fails or every [`Outbox`] is gone.
    pub async fn write_to(&mut self, mut writer: LinkWriter) -> io::Result<()> {
        while let Some(first) = self.frames.recv().await {
            writer.queue_framed(&first);
            while writer.queued_bytes() < WRITE_BYTES
                && let Ok(next) = self.frames.try_recv()
            {
                writer.queue_framed(&next);
            }
            self.queued_bytes.fetch_sub(writer.queued_bytes(), Relaxed);
            writer.flush().await?;
        }
        Ok(())
    }

    /// Drops what is queued. Returns false once every [`Outbox`] is gone.
    pub fn discard(&mut self) -> bool {
        while let Ok(frame) = self.frames.try_recv() {
            self.queued_bytes.fetch_sub(frame.len(), Relaxed);
        }
        !self.frames.is_closed()
    }
}
