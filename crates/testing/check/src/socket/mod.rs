//! What a bot is told on its WebSocket must be what its account's stream says.
//!
//! The stream is checked like any other. It may be read beside the socket or long after it, so
//! nothing here depends on which of the two comes first.

mod actions;
mod feeds;
mod seen;

pub use seen::*;

use crate::Summary;
use kestrel_types::*;

#[derive(Debug)]
pub(crate) struct Socket {
    account: AccountId,
    wallets: Wallets,
    actions: actions::Actions,
    feeds: feeds::Feeds,
}

impl Socket {
    pub fn new(account: AccountId, wallets: Wallets) -> Self {
        Self { account, wallets, actions: <_>::default(), feeds: <_>::default() }
    }

    pub fn see(&mut self, at: Millis, seen: OnSocket, all: &mut Summary) {
        let account = self.account;
        match seen {
            OnSocket::Wallet(_) | OnSocket::Wallets(_) => {}
            OnSocket::Posted { nonce, ops } => {
                self.feeds.posted(nonce);
                self.actions.posted(nonce, ops, at);
            }
            OnSocket::Reposted { nonce } => self.actions.reposted(nonce, &mut all.verdict),
            OnSocket::Answered { nonce, statuses } => {
                self.actions.answered(account, nonce, (statuses, at), all);
            }
            OnSocket::Refused { nonce } => self.actions.refused(account, nonce, &mut all.verdict),
            OnSocket::FollowsOrders { is_whole } => self.feeds.follow_orders(is_whole),
            OnSocket::Orders(rows) => self.feeds.orders(&rows),
            OnSocket::FollowsFills { is_whole } => self.feeds.follow_fills(is_whole),
            OnSocket::Fills(rows) => self.feeds.fills(&rows),
            OnSocket::End => {
                std::mem::take(&mut self.actions).finish(account, &mut all.verdict);
                std::mem::take(&mut self.feeds).finish(account, &mut all.verdict);
            }
        }
    }

    /// Takes the stream's next update, alone and with its turns, and says whether it answers an action.
    pub fn update(
        &mut self,
        block: BlockHead,
        [update, whole]: [&Update; 2],
        all: &mut Summary,
    ) -> bool {
        update.events.iter().for_each(|event| self.feeds.happened(block.time, event));
        let Some(number) = update.head.answer.and_then(|it| self.wallets.number(it.id)) else {
            return false;
        };
        self.feeds.ran(number, block.time);
        self.actions.ran(number, block, whole, all);
        true
    }
}
