//! Ties the actions of a socket to its leases.
//!
//! Each of a wallet's actions has a session of its own, so the venue cannot tell under which lease an
//! order was sent. The order therefore expires no later than that lease is known to run.

use super::Checked;
use kestrel_types::*;
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// A session in which a socket has asked for a lease, or for none.
pub struct Leased {
    pub key: KeyInfo,
    pub session: SessionId,
    pub lease: Option<Lease>,
    /// They end in marks, by which only this socket's attempt knows its answer.
    ops: Arc<[Op]>,
    /// The venue's time before which it cannot run out, or zero if it is not known to have been taken.
    until: AtomicU64,
}

impl Leased {
    pub fn until(&self) -> Option<Millis> {
        Some(Millis(self.until.load(Relaxed))).filter(|it| *it > Millis::ZERO)
    }

    /// The venue has accepted it at this time, or else too long ago to tell.
    pub fn confirm(&self, at: Option<Millis>) {
        let within = self.lease.as_ref().map_or(Millis::ZERO, |it| it.within);
        self.until.fetch_max((at.unwrap_or_default() + within).0, Relaxed);
    }
}

/// What one socket holds, or may hold.
#[derive(Clone, Default)]
pub struct Cover(Arc<Mutex<Sessions>>);

#[derive(Default)]
struct Sessions {
    known: Vec<Arc<Leased>>,
    asked: Option<Arc<Leased>>,
}

impl Cover {
    pub fn set(&self, known: Vec<Arc<Leased>>) {
        self.0.lock().known = known;
    }

    /// The session of the last action that asked for a lease, if it was sent.
    pub fn take_asked(&self) -> Option<Arc<Leased>> {
        self.0.lock().asked.take()
    }

    /// Call it just before an action is sent.
    pub(super) fn apply(&self, action: &mut Checked) {
        let (Sessions { known, asked }, key) = (&mut *self.0.lock(), action.signer.key);
        let mut own = known.iter().filter(|it| it.key.account == key.account);
        let may_quote = |op: &Op| op.order_ids() > 0 && op.class().purpose == Purpose::AddsRisk;
        if let [first @ Op::CancelOnDisconnect(lease), ..] = &*action.batch.ops {
            let (session, ops) = (SessionId(action.nonce), action.batch.ops.clone());
            let same = own.find(|it| {
                (it.key.id, it.session) == (key.id, session)
                    && (it.ops.first(), it.ops.last()) == (Some(first), ops.last())
            });
            let (lease, until) = (lease.as_deref().cloned(), AtomicU64::new(0));
            let new = || Arc::new(Leased { key, session, lease, ops, until });
            action.batch.ops = asked.insert(same.cloned().unwrap_or_else(new)).ops.clone();
        } else if let Some(until) = own.find_map(|it| it.until())
            && action.expires != Some(EXPIRES_AT_RULES_4)
            && action.batch.ops.iter().any(may_quote)
        {
            let last = Millis(until.0 - 1);
            action.expires = Some(action.expires.map_or(last, |own| own.min(last)));
        }
    }
}
