//! Sets each block's prices aside until its end, so that its cancels go before the liquidations that they set off.
//!
//! No answer leaves before the close, so nobody hears of a price any later. Each session keeps its order.

use kestrel_types::{
    AccountId, KeyId, Op, Request, SessionId,
    codec::{self, Packed, Packer},
};
use std::collections::BTreeSet;

#[derive(Default)]
pub(super) struct Prices {
    requests: Packer<Request>,
    /// Theirs, in the venue's account.
    sessions: BTreeSet<(KeyId, SessionId)>,
}

/// No other account's request is decoded.
fn of_the_venue(request: &[u8]) -> Option<Request> {
    let (account, _) = codec::decode_prefix::<AccountId>(request).ok()?;
    (account == AccountId::VENUE).then(|| codec::decode(request).ok())?
}

impl Prices {
    /// Adds a forward to a piece, but for what must wait.
    pub fn sift(&mut self, forward: &Packed<Request>, piece: &mut Packer<Request>) {
        if forward.raw().all(|request| of_the_venue(request).is_none()) {
            return piece.append(forward);
        }
        for request in forward.raw() {
            let waits = of_the_venue(request).is_some_and(|Request { id, ops, .. }| {
                if ops.iter().any(|op| matches!(op, Op::SetPrices(_))) {
                    self.sessions.insert((id.key, id.session));
                }
                self.sessions.contains(&(id.key, id.session))
            });
            if waits { self.requests.push_raw(request) } else { piece.push_raw(request) }
        }
    }

    pub fn bytes(&self) -> u64 {
        self.requests.size() as u64
    }

    pub fn take(&mut self) -> Packed<Request> {
        self.sessions.clear();
        self.requests.take()
    }
}
