//! Requests, their identity, and the updates that answer them.

use crate::{event::Event, op::Op, op::OrderRef, units::*};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// The most operations in one request.
pub const REQUEST_OPS_MAX: usize = 1_000;
/// The [expiry](Request::expires) of what only rules 1 to 3 may run. To them it is a time that never comes.
pub const EXPIRES_AT_RULES_4: Millis = Millis(0x4b45_5354_0000_0004);
/// The most bytes in one encoded request. A deployment's code must fit.
pub const REQUEST_BYTES_MAX: usize = 512 << 10;

/// A nonce that is further ahead of the venue's time than this comes from a wrong clock.
pub const NONCE_LEAD: Millis = Millis(10_000);

/// A request's identity within its account.
///
/// A request runs only if `seq` is above every `seq` that has run in its session. So it runs at
/// most once, and never after a later one. A key remembers only so many sessions; a
/// new one needs an id above any that it has forgotten, so clients derive ids from the time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestId {
    /// The key that the gateway authenticated.
    pub key: KeyId,
    /// The session.
    pub session: SessionId,
    /// Rises within the session, from 1. Gaps are allowed.
    pub seq: u64,
}

impl SessionId {
    const SALT_BITS: u32 = 20;

    /// A native session's id: a time, and the low bits of `salt` against a clash.
    pub fn at(time: Millis, salt: u64) -> Self {
        let unit = 1 << Self::SALT_BITS;
        Self(time.0.saturating_mul(unit) | (salt % unit))
    }

    /// Whether a native session is later than the one with this id. Some clients count in plain
    /// milliseconds or microseconds, and such an id is too low to be mistaken.
    pub fn is_later_than(self, other: Self) -> bool {
        let is_in = |unit: u64| {
            let then = other.time().0 * unit;
            then < self.0 && self.0 < 2 * then
        };
        self > other || is_in(1) || is_in(1_000)
    }

    /// The time in a native session's id.
    pub fn time(self) -> Millis {
        Millis(self.0 >> Self::SALT_BITS)
    }
}

/// A batch of operations, which run in order, each with its own result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// Whose it is.
    pub account: AccountId,
    /// Its identity.
    pub id: RequestId,
    /// Once the venue's time is past this, every operation is rejected as expired.
    pub expires: Option<Millis>,
    /// What to do.
    pub ops: SmallVec<[Op; 1]>,
}

/// A wallet's action ends with a cancel of an id that no order has. This is that id modulo 1,024
/// if the action is [bound](Request::is_bound).
pub const BOUND_MARK: u64 = 1_022;
/// The upper half of the id by which an action [names a token](Op::under_token). The lower half is that key.
pub const TOKEN_MARK: u64 = 0x4b45_5354;

impl Request {
    /// Whether its gateway says that the wallet's signature names this venue and account.
    pub fn is_bound(&self) -> bool {
        matches!(self.ops.last(), Some(Op::Cancel(OrderRef::Id(id))) if id.0 % 1_024 == BOUND_MARK)
    }

    /// Whether a request with these operations has too many. One that names a lease does not count.
    #[inline]
    pub fn is_too_long(ops: &[Op]) -> bool {
        ops.len() > REQUEST_OPS_MAX + usize::from(Self::lease_named_by(ops).is_some())
    }

    /// The token that stands for its signature. See [`Op::under_token`].
    #[inline]
    pub fn token(&self) -> Option<KeyId> {
        let ends = 1 + usize::from(Self::lease_named_by(&self.ops).is_some());
        let Op::Cancel(OrderRef::Id(id)) = self.ops.iter().nth_back(ends)? else { return None };
        (id.0 >> u32::BITS == TOKEN_MARK).then_some(KeyId(id.0 as u32))
    }

    /// The session under whose lease they are sent. See [`Op::under_lease`].
    #[inline]
    pub fn lease_named_by(ops: &[Op]) -> Option<SessionId> {
        match *ops {
            [.., Op::Disconnect { session, seq: 0 }, Op::Cancel(_)] => Some(session),
            _ => None,
        }
    }
}

/// Says which request an update answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    /// The request.
    pub id: RequestId,
    /// Its place, from 0, among the requests that ran in its block. With it, what clients were
    /// told is enough to rebuild the log's order and audit it.
    pub ordinal: u32,
}

/// The start of an [`Update`], which can be decoded without the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpdateHead {
    /// Whose it is.
    pub account: AccountId,
    /// Its number in the account's stream.
    pub seq: UpdateSeq,
    /// Set if this update is a request's acknowledgement.
    pub answer: Option<Answer>,
}

/// One numbered item of an account's stream.
///
/// An answer is an update too: it holds everything that the request did to its own account, but for
/// the [turns](crate::turn) of its held orders. Its sender gets it with those joined in.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Update {
    /// Whose it is, and what it answers.
    pub head: UpdateHead,
    /// What happened, in order.
    pub events: SmallVec<[Event; 1]>,
}

impl Update {
    /// The events split by operation: each slice is a result followed by its consequences. A
    /// ladder's has the results of its changes too.
    pub fn per_op(&self) -> impl Iterator<Item = &[Event]> {
        let mut rest = &self.events[..];
        std::iter::from_fn(move || {
            let own = if let Event::Quoted { changes, .. } = rest.first()? { *changes } else { 0 };
            let mut results = (1..rest.len()).filter(|&at| rest[at].is_result());
            let end = results.nth(own.into()).unwrap_or(rest.len());
            rest.split_off(..end)
        })
    }
}
