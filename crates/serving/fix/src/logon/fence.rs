//! Makes a connection the only one of its name that can still trade.
//!
//! Each logon opens a native session of its own, whose id is its `SendingTime` and a hash of its `SenderCompID`. A key
//! opens no id twice, so neither can a logon be used twice. It then ends the name's earlier sessions, and fails if there
//! is a later one. Of two logons, at least one sees the other, since each looks only after it has opened its own.

use super::{Failure, ask, venue::Venue};
use crate::message::Fault;
use crate::{desk::Terms, desk::renewal_gap, tags::SENDING_TIME};
use futures_util::future::try_join_all;
use kestrel_client::{Ack, ClientError};
use kestrel_types::client_wire::Refusal;
use kestrel_types::*;
use xxhash_rust::xxh3::xxh3_64;

/// A session's requests are numbered from its time on, since 0.7.0 tells logons apart by that.
const COUNT_BITS: u32 = 22;
/// No native client counts this far.
const SEQ_MIN: u64 = 1 << 60;
/// No request runs after the one with this number. A restore ends sessions in the same way.
const ENDED: u64 = u64::MAX;

fn stale() -> Failure {
    Fault::Value.of(SENDING_TIME, "it must be later than that of the session's last logon").into()
}

/// A logon's session. If the logon fails, dropping this ends any lease that it may have taken. Else each failed
/// logon would keep the account's quotes up for another term, and then pull those of a later session.
struct Opened<'a, V: Venue> {
    handle: &'a V,
    key: KeyInfo,
    /// Its last request.
    last: RequestId,
    may_hold_lease: bool,
}

impl<V: Venue> Drop for Opened<'_, V> {
    fn drop(&mut self) {
        if self.may_hold_lease {
            self.handle.say_farewell((self.key, self.last.session, self.last.seq));
        }
    }
}

/// Sets the fence, and then does the rest of a logon, as of the block in which that ran.
pub async fn behind_fence<T, F: Future<Output = Result<T, QueryError>>>(
    handle: &impl Venue,
    key: KeyInfo,
    (client, signed_at): (&str, Millis),
    lease: Option<Lease>,
    rest: impl FnOnce(BlockId) -> F,
) -> Result<(T, Terms), Failure> {
    let (name, salt) = (xxh3_64(client.as_bytes()), rand::random::<u64>());
    let (session, seq) = (SessionId::at(signed_at, name), signed_at.0 << COUNT_BITS);
    let last = RequestId { key: key.id, session, seq };
    let mut own = Opened { handle, key, last, may_hold_lease: false };
    let block = own.open(salt).await?;
    let query = Query::Sessions { account: key.account, key: key.id };
    let (_, remembered) = ask!(handle, block, query, Reply::Sessions)?;
    let earlier = earlier_sessions(&remembered, name, last).ok_or_else(stale)?;
    // The new lease comes first, so that the quotes are never without one.
    let mut fence = own.renew(&lease).await;
    // If the account has no room for both, the old one has to make way.
    if !earlier.is_empty() && matches!(fence, Ok(_) | Err(Failure::Rejected(Reject::TableFull))) {
        try_join_all(earlier.into_iter().map(|session| end(handle, key, session))).await?;
        fence = own.renew(&lease).await;
    }
    let Ack { head, update } = fence?;
    let read = own.keep_lease(&lease, rest(head.id)).await?;
    own.may_hold_lease = false;
    Ok((read, Terms { fence: own.last, fenced_at: update.head.seq, lease, salt }))
}

/// The other sessions of a name that can still trade, unless one is of a later logon than this request's.
fn earlier_sessions(
    remembered: &[(SessionId, u64)],
    name: u64,
    own: RequestId,
) -> Option<Vec<SessionId>> {
    let is_namesake = |(id, seq): &&(SessionId, u64)| {
        SessionId::at(id.time(), name) == *id && *id != own.session && *seq >= SEQ_MIN
    };
    let unended = remembered.iter().filter(is_namesake).filter(|it| it.1 != ENDED);
    unended.map(|&(id, seq)| (seq < own.seq).then_some(id)).collect()
}

/// Its lease ends too, and leaves the quotes.
async fn end(handle: &impl Venue, key: KeyInfo, session: SessionId) -> Result<(), Failure> {
    match handle.submit((key, session, ENDED), &[Op::CancelOnDisconnect(None)]).await {
        Ok(_) | Err(ClientError::Refused(Refusal::Superseded)) => Ok(()),
        Err(error) => Err(Failure::Venue(error.to_string())),
    }
}

async fn run(handle: &impl Venue, id: (KeyInfo, SessionId, u64), op: Op) -> Result<Ack, Failure> {
    let ack = handle.submit(id, &[op]).await.map_err(|error| match error {
        ClientError::Refused(Refusal::Superseded) => stale(),
        other => Failure::Venue(other.to_string()),
    })?;
    match &ack.update.events[..] {
        [Event::Rejected { reason, .. }, ..] => Err(Failure::Rejected(*reason)),
        _ => Ok(ack),
    }
}

impl<V: Venue> Opened<'_, V> {
    /// Gives the block in which it was opened.
    async fn open(&self, salt: u64) -> Result<BlockId, Failure> {
        let RequestId { session, seq, .. } = self.last;
        if session <= self.key.session_floor {
            let floor = crate::outgoing::timestamp(self.key.session_floor.time());
            let why = format!(
                "it must be later than {floor}, up to which the key has forgotten its sessions"
            );
            return Err(Fault::Value.of(SENDING_TIME, why).into());
        }
        // A copy of this logon gets the first one's answer, which then has another mark.
        let mark = OrderRef::Tag(OrderTag(u128::from(salt)).into());
        let ack = run(self.handle, (self.key, session, seq), Op::Cancel(mark.clone())).await?;
        (ack.update.events[..] == [Event::Gone(mark)]).then_some(ack.head.id).ok_or_else(stale)
    }

    async fn renew(&mut self, lease: &Option<Lease>) -> Result<Ack, Failure> {
        self.last.seq += 1;
        self.may_hold_lease = lease.is_some();
        let renewal = Op::CancelOnDisconnect(lease.clone().map(Box::new));
        run(self.handle, (self.key, self.last.session, self.last.seq), renewal).await
    }

    /// To read a large account takes longer than a short lease lasts.
    async fn keep_lease<T>(
        &mut self,
        lease: &Option<Lease>,
        work: impl Future<Output = Result<T, QueryError>>,
    ) -> Result<T, Failure> {
        let Some(gap) = lease.as_ref().map(renewal_gap) else { return Ok(work.await?) };
        let renewals = async {
            loop {
                tokio::time::sleep(gap).await;
                if let Err(failure) = self.renew(lease).await {
                    return failure;
                }
            }
        };
        tokio::select! {
            biased;
            done = work => Ok(done?),
            failure = renewals => Err(failure),
        }
    }
}

#[cfg(test)]
mod tests;
