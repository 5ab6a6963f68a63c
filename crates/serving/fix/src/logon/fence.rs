//! Makes a connection the only one of its session that can still trade.
//!
//! A key and a `SenderCompID` have one native session, whose id ends in a hash of that name. Each logon runs a
//! request in it whose number comes from its `SendingTime`. No request runs after a later one of its session, so
//! nothing of an earlier connection can run from then on, whichever gateway holds it. Nor can the same logon be
//! used twice.

use super::{Failure, ask};
use crate::message::Fault;
use crate::{desk::Terms, tags::SENDING_TIME};
use kestrel_client::ClientError;
use kestrel_gateway::Handle;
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

/// It also takes the lease, or gives up that of an earlier connection. Gives the block in which it ran.
pub async fn fence(
    handle: &Handle,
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
    let ack =
        handle.submit(key, session, seq, None, ops.into()).await.map_err(|error| match error {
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
