//! Whether a gateway gets what subscriptions need: blocks, and answers about books and prices.

use kestrel_types::BlockHead;
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// How far behind the venue a gateway can be, before its sockets are told.
const BEHIND_MAX: Duration = Duration::from_secs(5);
const PROBE_GAP: Duration = Duration::from_millis(250);

/// How far a gateway had got at some moment.
#[derive(Clone, Copy)]
pub struct Progress {
    head: Option<BlockHead>,
    is_behind: bool,
    failing_since: Option<Instant>,
}

impl Progress {
    /// Whether no block has come since then, or only old ones, or reads have failed all that time.
    pub fn is_none_since(self, then: Self) -> bool {
        self.head == then.head
            || self.is_behind
            || (then.failing_since.is_some() && self.failing_since == then.failing_since)
    }
}

/// Since when every read has failed, if the last one did.
#[derive(Clone, Default)]
pub struct Reads(Arc<Mutex<Option<Instant>>>);

impl Reads {
    pub fn progress(&self, head: Option<BlockHead>, behind: Duration) -> Progress {
        Progress { head, is_behind: behind > BEHIND_MAX, failing_since: *self.0.lock() }
    }

    pub fn answered(&self) {
        *self.0.lock() = None;
    }

    /// No caller need ever ask again, so `probe` is tried until some read is answered.
    pub fn failed<F: Future<Output = bool> + Send>(&self, probe: impl Fn() -> F + Send + 'static) {
        let (reads, mut since) = (self.clone(), self.0.lock());
        if since.is_some() {
            return;
        }
        let began = Some(*since.insert(Instant::now()));
        tokio::spawn(async move {
            while *reads.0.lock() == began {
                match probe().await {
                    true => reads.answered(),
                    false => tokio::time::sleep(PROBE_GAP).await,
                }
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    #[tokio::test]
    async fn a_failed_read_counts_only_while_reads_still_fail() {
        let (reads, probes) = (Reads::default(), Arc::new(AtomicU32::new(0)));
        let head = |count| Some(BlockHead { count, ..BlockHead::default() });
        let at = |count| reads.progress(head(count), Duration::ZERO);
        let (before, counter) = (at(1), probes.clone());
        reads.failed(move || std::future::ready(counter.fetch_add(1, Relaxed) == 2));
        let during = at(2);
        assert_eq!([before, during].map(|then| at(3).is_none_since(then)), [false, true]);

        let recovery = async {
            while at(3).is_none_since(during) {
                tokio::time::sleep(PROBE_GAP).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), recovery).await.unwrap();
        assert_eq!(probes.load(Relaxed), 3);
        assert!(at(2).is_none_since(during));
    }
}
