//! Keeps a socket's word of an account's orders behind its word of their fills. NautilusTrader
//! drops a fill of an order that it has been told is cancelled.

use kestrel_types::AccountId;
use std::sync::Arc;
use tokio::sync::watch;

/// For each of a socket's subscriptions to fills, the last update that it has told.
#[derive(Clone, Default)]
pub struct FillsFirst(Arc<parking_lot::Mutex<Vec<Feed>>>);

type Feed = (AccountId, watch::Receiver<u64>);

impl FillsFirst {
    /// Adds a subscription to fills, for as long as it keeps what this gives.
    pub fn join(&self, account: AccountId) -> watch::Sender<u64> {
        let ((sender, told), mut feeds) = (watch::channel(0), self.0.lock());
        feeds.retain(|(_, told)| told.has_changed().is_ok());
        feeds.push((account, told));
        sender
    }

    pub fn has_feed_of(&self, account: AccountId) -> bool {
        self.0.lock().iter().any(|it| it.0 == account)
    }

    /// Waits until an update's fills are told, and gives the last update for which that holds.
    pub async fn told(&self, account: AccountId, update: u64) -> u64 {
        let of_account = |it: &Feed| (it.0 == account).then(|| it.1.clone());
        let feeds = Vec::from_iter(self.0.lock().iter().filter_map(of_account));
        let mut last = u64::MAX;
        for mut told in feeds {
            last = told.wait_for(|it| *it >= update).await.map_or(last, |it| last.min(*it));
        }
        last
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::FutureExt;

    #[test]
    fn orders_wait_for_every_live_feed_of_their_own_accounts_fills() {
        let (socket, account) = (FillsFirst::default(), AccountId(1));
        let told = |update| socket.told(account, update).now_or_never();
        let [quick, slow, _other] = [1, 1, 2].map(|id| socket.join(AccountId(id)));
        quick.send_replace(9);
        slow.send_replace(5);
        assert_eq!([told(4), told(6)], [Some(5), None]);
        drop(slow);
        assert_eq!([told(6), told(10)], [Some(9), None]);
    }
}
