//! Makes a connection the only one of its session that can still trade.
//!
//! A key and a `SenderCompID` have one native session, whose id ends in a hash of that name. Each logon runs a
//! request in it whose number comes from its `SendingTime`. No request runs after a later one of its session, so
//! nothing of an earlier connection can run from then on, whichever gateway holds it. Nor can the same logon be
//! used twice.

use super::{Failure, ask, venue::Venue};
use crate::message::Fault;
use crate::{desk::Terms, tags::SENDING_TIME};
use kestrel_client::ClientError;
use kestrel_types::client_wire::Refusal;
use kestrel_types::*;
use xxhash_rust::xxh3::xxh3_64;

/// Room for four million requests in each millisecond until the next logon.
const COUNT_BITS: u32 = 22;
/// No native client counts this far.
const SEQ_MIN: u64 = 1 << 60;

/// The session of a name, and the number of its last request.
fn session_of(
    remembered: &[(SessionId, u64)],
    name: u64,
    key: &KeyInfo,
    now: Millis,
) -> (SessionId, u64) {
    // A restore ends a session with the highest number.
    let is_own = |(id, seq): &&(SessionId, u64)| {
        SessionId::at(id.time(), name) == *id && (SEQ_MIN..u64::MAX).contains(seq)
    };
    let fresh = (SessionId::at(now.max(key.session_floor.time() + Millis(1)), name), 0);
    remembered.iter().filter(is_own).max_by_key(|it| it.1).copied().unwrap_or(fresh)
}

/// A lease that a logon has taken, and that no connection has yet. It ends when this is dropped, or each failed
/// logon would keep the account's quotes up for another term, with nobody there to cancel them.
struct Unheld<'a, V: Venue>(&'a V, KeyInfo, Option<RequestId>);

impl<V: Venue> Drop for Unheld<'_, V> {
    fn drop(&mut self) {
        // A later logon has a higher number, so this cannot end that one's lease.
        if let Some(RequestId { session, seq, .. }) = self.2 {
            self.0.tell((self.1, session, seq + 1), Op::Disconnect { session, seq });
        }
    }
}

/// Sets the fence, and then does the rest of a logon, as of the block in which that ran.
pub async fn behind_fence<T, F: Future<Output = Result<T, QueryError>>>(
    handle: &impl Venue,
    key: KeyInfo,
    logon: (&str, Millis),
    lease: Option<Lease>,
    rest: impl FnOnce(BlockId) -> F,
) -> Result<(T, Terms), Failure> {
    let (block, terms) = fence(handle, key, logon, lease).await?;
    let mut unheld = Unheld(handle, key, terms.lease.is_some().then_some(terms.fence));
    let read = rest(block).await?;
    unheld.2 = None;
    Ok((read, terms))
}

/// It also takes the lease, or gives up that of an earlier connection. Gives the block in which it ran.
async fn fence(
    handle: &impl Venue,
    key: KeyInfo,
    (client, signed_at): (&str, Millis),
    lease: Option<Lease>,
) -> Result<(BlockId, Terms), Failure> {
    let query = Query::Sessions { account: key.account, key: key.id };
    let (_, remembered) = ask!(handle, BlockId::default(), query, Reply::Sessions)?;
    let (session, last) = session_of(&remembered, xxh3_64(client.as_bytes()), &key, signed_at);
    let (seq, salt) = (signed_at.0 << COUNT_BITS, rand::random::<u64>());
    let stale =
        || Fault::Value.of(SENDING_TIME, "it must be later than that of the session's last logon");
    if seq <= last {
        return Err(stale().into());
    }
    // A copy of this logon gets the first one's answer, which then has another mark.
    let mark = OrderRef::Tag(OrderTag(u128::from(salt)).into());
    let ops = [Op::CancelOnDisconnect(lease.clone().map(Box::new)), Op::Cancel(mark.clone())];
    let ack = handle.submit((key, session, seq), &ops).await.map_err(|error| match error {
        ClientError::Refused(Refusal::Superseded) => stale().into(),
        other => Failure::Venue(other.to_string()),
    })?;
    match &ack.update.events[..] {
        [Event::Rejected { reason, .. }, ..] => Err(Failure::Venue(reason.to_string())),
        [.., Event::Gone(name)] if *name == mark => {
            let fence = RequestId { key: key.id, session, seq };
            Ok((ack.head.id, Terms { fence, fenced_at: ack.update.head.seq, lease, salt }))
        }
        _ => Err(stale().into()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::FutureExt;
    use kestrel_client::Ack;
    use parking_lot::Mutex;
    use std::future::{pending, ready};

    /// Runs every request, and notes it.
    #[derive(Default)]
    struct Willing(Mutex<Vec<(SessionId, u64, Op)>>);

    impl Venue for Willing {
        async fn query(&self, _: BlockId, _: Query) -> QueryResult {
            Ok((BlockHead::default(), Reply::Sessions(Vec::new())))
        }

        fn submit(
            &self,
            (key, session, seq): (KeyInfo, SessionId, u64),
            ops: &[Op],
        ) -> impl Future<Output = Result<Ack, ClientError>> + Send {
            self.tell((key, session, seq), ops[0].clone());
            let result = |op: &Op| match op {
                Op::Cancel(name) => Event::Gone(name.clone()),
                _ => Event::Done,
            };
            let head = UpdateHead { account: key.account, seq: UpdateSeq(1), answer: None };
            let update = Update { head, events: ops.iter().map(result).collect() };
            ready(Ok(Ack { head: BlockHead::default(), update }))
        }

        fn tell(&self, (_, session, seq): (KeyInfo, SessionId, u64), op: Op) {
            self.0.lock().push((session, seq, op));
        }
    }

    /// Whether a logon whose reads go like this ends its lease. It is given up if it has to wait.
    fn ends_its_lease(cancels: bool, reads: impl Future<Output = Result<(), QueryError>>) -> bool {
        let (account, id, last_update, session_floor) = Default::default();
        let key = KeyInfo { account, id, role: Role::Trader, session_floor, last_update };
        let lease = cancels.then(|| Lease { within: Millis(5_000), markets: Vec::new() });
        let venue = Willing::default();
        behind_fence(&venue, key, ("DESK", Millis(1_000)), lease, |_| reads).now_or_never();
        let sent = venue.0.into_inner();
        let (session, seq, _) = sent[0];
        let end = (session, seq + 1, Op::Disconnect { session, seq });
        assert!(sent.len() == 1 || sent[1..] == [end], "{sent:?}");
        sent.len() > 1
    }

    #[test]
    fn a_logon_that_fails_or_is_given_up_ends_the_lease_that_it_has_taken() {
        assert!(ends_its_lease(true, ready(Err(QueryError::Busy))));
        assert!(ends_its_lease(true, pending()));
        assert!(!ends_its_lease(true, ready(Ok(()))));
        assert!(!ends_its_lease(false, pending()));
    }

    #[test]
    fn a_name_finds_its_latest_session_and_never_a_native_or_an_ended_one() {
        let (account, id, last_update) = Default::default();
        let session_floor = SessionId::at(Millis(900), 99);
        let key = KeyInfo { account, id, role: Role::Trader, session_floor, last_update };
        let at = |time, name| SessionId::at(Millis(time), name);
        let others = [(at(1, 7), 5), (at(2, 7), u64::MAX), (at(3, 8), SEQ_MIN + 9)];
        assert_eq!(session_of(&others, 7, &key, Millis(1_000)), (at(1_000, 7), 0));
        assert_eq!(session_of(&others, 7, &key, Millis(800)), (at(901, 7), 0));
        let own = [(at(4, 7), SEQ_MIN + 2), (at(5, 7), SEQ_MIN + 1)];
        assert_eq!(session_of(&[&others[..], &own].concat(), 7, &key, Millis(1_000)), own[0]);
    }
}
