//! Ties the actions of a socket to its leases.
//!
//! Each of a wallet's actions has a session of its own, so an order names the lease that it is sent under,
//! and the venue checks that. It also expires about when that lease is known to run out, since a renewal that an
//! outage held up may revive it.

use super::Checked;
use kestrel_types::*;
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// An order that names its lease may run for this long after a renewal that is known to have run.
const NAMING_LIFE: Millis = Millis(2_000);

/// A session in which a socket has asked for a lease, or for none.
pub struct Leased {
    pub key: KeyInfo,
    pub session: SessionId,
    pub lease: Option<Lease>,
    /// They end in marks, by which only this socket's attempt knows its answer.
    ops: Arc<[Op]>,
    /// The venue's time before which it cannot run out, or zero if it is not known to have been taken.
    until: AtomicU64,
    last_order: AtomicU64,
}

impl Leased {
    /// The highest nonce of an order that its key has sent under it.
    pub fn last_order(&self) -> u64 {
        self.last_order.load(Relaxed)
    }

    fn within(&self) -> Millis {
        self.lease.as_ref().map_or(Millis::ZERO, |it| it.within)
    }

    /// Names this lease in a key's action. Gives the expiry of one that may run only while the lease does.
    fn bind(&self, (key, nonce): (KeyId, u64), ops: &mut Arc<[Op]>) -> Option<Millis> {
        let (is_own, needs_lease) = (key == self.key.id, ops.iter().any(Op::needs_running_lease));
        if is_own && needs_lease {
            self.last_order.fetch_max(nonce, Relaxed);
        }
        let mut last = self.until.load(Relaxed).saturating_sub(1);
        if let [items @ .., mark @ Op::Cancel(_)] = &**ops {
            let end = [Op::under_lease(self.session), mark.clone()];
            *ops = items.iter().cloned().chain(end).collect();
            // Another key may have a lease of the same nonce, which the venue would take for this one.
            last += if is_own { NAMING_LIFE.0.saturating_sub(self.within().0) } else { 0 };
        }
        // Nothing renews one that is not known to have been taken, so its name is enough.
        (needs_lease && self.until().is_some()).then_some(Millis(last))
    }

    pub fn until(&self) -> Option<Millis> {
        Some(Millis(self.until.load(Relaxed))).filter(|it| *it > Millis::ZERO)
    }

    /// The venue has accepted it at this time, or else too long ago to tell.
    pub fn confirm(&self, at: Option<Millis>) {
        self.until.fetch_max((at.unwrap_or_default() + self.within()).0, Relaxed);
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
        if let [first @ Op::CancelOnDisconnect(lease), ..] = &*action.batch.ops {
            let (session, ops) = (SessionId(action.nonce), action.batch.ops.clone());
            let same = own.find(|it| {
                (it.key.id, it.session) == (key.id, session)
                    && (it.ops.first(), it.ops.last()) == (Some(first), ops.last())
            });
            let (lease, (until, last_order)) = (lease.as_deref().cloned(), Default::default());
            let new = || Arc::new(Leased { key, session, lease, ops, until, last_order });
            action.batch.ops = asked.insert(same.cloned().unwrap_or_else(new)).ops.clone();
        } else if let Some(leased) = own.max_by_key(|it| it.until())
            && action.batch.ops.iter().any(can_change_later_quotes)
            && let Some(last) = leased.bind((key.id, action.nonce), &mut action.batch.ops)
        {
            action.expires = Some(action.expires.map_or(last, |own| own.min(last)));
        }
    }
}

/// A cancel by id cannot, since no later order gets that id.
fn can_change_later_quotes(op: &Op) -> bool {
    use Op::*;
    op.order_ids() > 0
        || matches!(op, Quote(_) | CancelAll { .. } | Cancel(OrderRef::Tag(_)) | SetDeadMan { .. })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_order_outlives_what_is_known_of_its_lease_only_if_its_own_key_has_that() {
        let bound = |within, key, orders: usize| {
            let (account, id, session_floor, last_update, until, last_order) = Default::default();
            let own = KeyInfo { account, id, role: Role::Trader, session_floor, last_update };
            let (session, mark) = (SessionId(7), Op::cancel(ClientOrderId(1)));
            let lease = Some(Lease { within: Millis(within), markets: Vec::new() });
            let leased = Leased { key: own, session, lease, ops: [].into(), until, last_order };
            leased.confirm(Some(Millis(10_000)));
            let (order, price, lots) = (OrderRef::Id(ClientOrderId(2)), Ticks(1), Lots(1));
            let items = vec![Op::Replace { order, price, lots }; orders];
            let mut ops = items.into_iter().chain([mark]).collect();
            let last = leased.bind((KeyId(key), 9), &mut ops);
            (last.expect("it has orders").0, Request::lease_named_by(&ops))
        };
        assert_eq!(bound(500, 0, 999), (11_999, Some(SessionId(7))));
        assert_eq!(bound(3_000, 0, 1), (12_999, Some(SessionId(7))));
        assert_eq!(bound(500, 1, 1), (10_499, Some(SessionId(7))));
    }
}
