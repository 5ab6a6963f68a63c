//! A connection's first message, and all that must be settled before its session can begin.

mod credentials;
mod fence;
mod resume;
mod state;
#[cfg(test)]
mod tests;
mod venue;

use crate::codec::FixCodec;
use crate::link::{Link, Now};
use crate::message::{Fault, Fields, Flaw};
use crate::outgoing::Outgoing;
use crate::{DROP_COPY, ORDER_ENTRY, ReadToken, cursor::Cursor, frames};
use crate::{session::Opening, tags::*};
pub use credentials::Proof;
use foldhash::HashMap;
use hotfix_message::message::Message;
use kestrel_gateway::{Handle, Visitor};
use kestrel_types::{
    AccountId, BlockHead, BlockId, KeyInfo, Lease, Millis, PublicKey, Query, QueryError, Reply,
    Role,
};
use parking_lot::Mutex;
use std::{ops::RangeInclusive, sync::Arc, time::Duration};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

/// It has room for the cursor of a master with all its sub-accounts.
const LOGON_BYTES_MAX: usize = 4 << 10;
/// For the message to come, and then for the venue to deal with it.
const PATIENCE: Duration = Duration::from_secs(15);
const HEARTBEAT_SECONDS: RangeInclusive<u64> = 1..=60;
const LEASE_MILLIS_ALLOWED: RangeInclusive<u64> = 500..=60_000;
/// It outlasts an engine's move to another gateway.
const USUAL_LEASE_MILLIS: u64 = 5_000;
/// The sessions of one kind that an account may have at one gateway.
const SESSIONS_MAX: usize = 64;

/// Why a logon fails.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("{}", .0.text)]
    Flawed(Flaw),
    #[error("the account does not exist or does not have this key")]
    UnknownKey,
    #[error("the venue cannot take the logon now: {0}")]
    Venue(String),
    #[error("the venue cannot take the logon now: {0}")]
    Rejected(kestrel_types::Reject),
}

impl From<Flaw> for Failure {
    fn from(flaw: Flaw) -> Self {
        Self::Flawed(flaw)
    }
}

impl From<QueryError> for Failure {
    fn from(error: QueryError) -> Self {
        Self::Venue(error.to_string())
    }
}

/// Puts a query, and takes the reply that it must have out of its variant.
macro_rules! ask {
    ($handle:expr, $at_least:expr, $query:expr, $variant:path) => {
        $handle.query($at_least, $query).await.and_then(|(head, reply)| match reply {
            $variant(it) => Ok((head, it)),
            _ => Err(kestrel_types::QueryError::Unavailable),
        })
    };
}
use ask;

/// What a `Logon` asks for.
struct Wishes {
    is_copy: bool,
    heartbeat: u64,
    lease: Option<Lease>,
    cursor: Option<Cursor>,
}

impl Wishes {
    fn read(logon: &Message) -> Result<Self, Flaw> {
        logon.choice(MSG_TYPE, &[("A", ())])?;
        let is_copy = logon.choice(TARGET_COMP_ID, &[(ORDER_ENTRY, false), (DROP_COPY, true)])?;
        logon.text(SENDER_COMP_ID)?;
        if logon.number::<u64>(MSG_SEQ_NUM)? != 1 {
            return Err(Fault::Value.of(MSG_SEQ_NUM, "each logon has 1; set ResetOnLogon=Y"));
        }
        logon.choice(ENCRYPT_METHOD, &[("0", ())])?;
        let within =
            |tag, range: RangeInclusive<u64>| match logon.number(tag)? {
                number if range.contains(&number) => Ok(number),
                _ => Err(Fault::Value
                    .of(tag, format!("it must be {} to {}", range.start(), range.end()))),
            };
        let heartbeat = within(HEART_BT_INT, HEARTBEAT_SECONDS)?;
        let millis = logon.maybe(LEASE_MILLIS, |_, tag| within(tag, LEASE_MILLIS_ALLOWED))?;
        let cancels = logon.flag(CANCEL_ON_DISCONNECT)?;
        if cancels && is_copy {
            return Err(Fault::Value.of(CANCEL_ON_DISCONNECT, "a drop copy cannot cancel"));
        } else if millis.is_some() && !cancels {
            return Err(Fault::Missing.of(CANCEL_ON_DISCONNECT, "LeaseMillis needs it to be Y"));
        }
        let within = Millis(millis.unwrap_or(USUAL_LEASE_MILLIS));
        let cursor = logon.maybe(RESUME_CURSOR, |it, tag| {
            Cursor::read(it.text(tag)?).ok_or_else(|| Fault::Format.of(tag, "no gateway wrote it"))
        })?;
        Ok(Self {
            is_copy,
            heartbeat,
            lease: cancels.then(|| Lease { within, markets: Vec::new() }),
            cursor,
        })
    }

    fn welcome(&self, logon: &Message) -> Outgoing {
        (Outgoing::new("A").with(ENCRYPT_METHOD, "0").with(HEART_BT_INT, self.heartbeat))
            .echoing(logon, &[RESET_SEQ_NUM_FLAG, CANCEL_ON_DISCONNECT])
            .with_any(LEASE_MILLIS, self.lease.as_ref().map(|it| it.within.0))
    }
}

/// An account, and whether its drop copies are meant. Those need only a read token, and so are counted apart.
type Room = (AccountId, bool);
type Counts = Arc<Mutex<HashMap<Room, usize>>>;

/// Counts a session among its account's until it is dropped.
pub struct Seat(Counts, Room);

impl Seat {
    fn take(counts: &Counts, room: Room) -> Result<Self, Failure> {
        let mut all = counts.lock();
        let count = all.entry(room).or_default();
        if *count >= SESSIONS_MAX {
            return Err(Failure::Venue(format!(
                "the account has {SESSIONS_MAX} such sessions at this gateway"
            )));
        }
        *count += 1;
        Ok(Self(counts.clone(), room))
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.0.lock().entry(self.1).and_modify(|count| *count -= 1);
    }
}

/// Takes connections as far as their poll loops.
#[derive(Clone)]
pub struct Porter {
    handle: Handle,
    read_token: ReadToken,
    counts: Counts,
}

impl Porter {
    pub fn new(handle: Handle, read_token: ReadToken) -> Self {
        Self { handle, read_token, counts: Counts::default() }
    }

    pub async fn receive(self, mut visitor: Visitor) {
        let mut input = Vec::new();
        let Ok(Some(length)) = timeout(PATIENCE, read_first(&mut visitor, &mut input)).await else {
            return;
        };
        let admitted = async { self.admit(&frames::parse(&input[..length.clone()?])?).await };
        let late = |_| Err(Failure::Venue("it took too long".into()));
        match timeout(PATIENCE, admitted).await.unwrap_or_else(late) {
            Ok(admitted) => {
                input.drain(..length.unwrap_or(0));
                visitor.adopt(|handle, wakers| {
                    Box::new(FixCodec::new(handle, wakers, admitted, input))
                });
            }
            Err(failure) => _ = timeout(PATIENCE, turn_away(visitor, &input, failure)).await,
        }
    }

    async fn admit(&self, logon: &Message) -> Result<(Opening, [u8; 32], Seat), Failure> {
        let (handle, wishes) = (&self.handle, Wishes::read(logon)?);
        let proof =
            Proof::check(logon, wishes.is_copy.then_some(self.read_token), Now::read().wall)?;
        let (head, key) =
            find_key(handle, proof.account, proof.key).await?.ok_or(Failure::UnknownKey)?;
        let may_trade = matches!(key.role, Role::Owner | Role::Trader);
        if proof.signed_at.is_none() && key.role != Role::Reader {
            return Err(Failure::UnknownKey);
        } else if key.account == AccountId::VENUE || !(may_trade || wishes.is_copy) {
            return Err(Fault::Value
                .of(USERNAME, "this key's role does not allow such a session")
                .into());
        } else if !handle.rules().replaces_by_total() {
            return Err(QueryError::RulesNotActive.into());
        }
        let seat = Seat::take(&self.counts, (key.account, wishes.is_copy))?;
        let (venue, client) = (logon.text(TARGET_COMP_ID)?, logon.text(SENDER_COMP_ID)?);
        let keys = match wishes.is_copy {
            true => family(handle, (head, key), proof.key).await?,
            false => vec![(head, key)],
        };
        // A bad cursor must not end the connection that this one would replace.
        let (mut starts, time) = resume::starts(handle, &keys, wishes.cursor.as_ref()).await?;
        let (markets, terms) = match proof.signed_at.filter(|_| !wishes.is_copy) {
            Some(at) => {
                let fenced =
                    fence::behind_fence(handle, key, (client, at), wishes.lease.clone(), |block| {
                        state::read(handle, &mut starts, block, true)
                    });
                fenced.await.map(|(markets, terms)| (markets, Some(terms)))?
            }
            None => (state::read(handle, &mut starts, head.id, false).await?, None),
        };
        let link = Link::new(venue, client, Duration::from_secs(wishes.heartbeat), Now::read());
        Ok((
            Opening { link, welcome: wishes.welcome(logon), markets, starts, time, terms },
            proof.key,
            seat,
        ))
    }
}

/// The length of the first message. None if the connection ends before it.
async fn read_first(visitor: &mut Visitor, input: &mut Vec<u8>) -> Option<Result<usize, Flaw>> {
    loop {
        if let Some(frame) = frames::first(input, LOGON_BYTES_MAX).transpose() {
            return Some(frame.map(<[u8]>::len));
        }
        input.reserve(512);
        visitor.stream().read_buf(input).await.ok().filter(|count| *count > 0)?;
    }
}

async fn turn_away(mut visitor: Visitor, input: &[u8], failure: Failure) -> std::io::Result<()> {
    let name = |tag, unknown| frames::glimpse(input, tag).unwrap_or(unknown);
    let (venue, client) = (name(TARGET_COMP_ID, ORDER_ENTRY), name(SENDER_COMP_ID, "UNKNOWN"));
    let mut link = Link::new(venue, client, Duration::ZERO, Now::read());
    link.log_out(failure);
    visitor.stream().write_all(link.unwritten()).await?;
    visitor.stream().shutdown().await?;
    // Unread input would reset the connection, and lose the logout on its way.
    tokio::io::copy(&mut visitor.stream().take(LOGON_BYTES_MAX as u64), &mut tokio::io::sink())
        .await
        .map(drop)
}

async fn find_key(
    handle: &Handle,
    account: AccountId,
    key: [u8; 32],
) -> Result<Option<(BlockHead, KeyInfo)>, QueryError> {
    let query = Query::Key { account: Some(account), key: PublicKey::Ed25519(key) };
    match ask!(handle, BlockId::default(), query, Reply::Key) {
        Err(QueryError::Rejected(_)) => Ok(None),
        found => found.map(Some),
    }
}

/// A key, and its copies in those of its account's sub-accounts that have not revoked it.
async fn family(
    handle: &Handle,
    own: (BlockHead, KeyInfo),
    key: [u8; 32],
) -> Result<Vec<(BlockHead, KeyInfo)>, QueryError> {
    let (_, profile) = ask!(handle, own.0.id, Query::Profile(own.1.account), Reply::Profile)?;
    let copies = profile.sub_accounts.iter().map(|it| find_key(handle, it.0, key));
    let copies = futures_util::future::try_join_all(copies).await?;
    Ok([own].into_iter().chain(copies.into_iter().flatten()).collect())
}
