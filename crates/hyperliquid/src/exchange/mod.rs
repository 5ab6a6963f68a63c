//! `/exchange`: checks a signed action, runs it as one native request, and words the answer.
//!
//! A nonce is a session of one request, so the replicated resend rules make an action run at most
//! once on any gateway. Sending it again gives the first answer. That answer could also be of
//! another action with the same nonce, so each action leaves a mark in its own: see [`Ids`].

pub mod action;
mod items;
mod signer;
mod statuses;

pub use signer::Scope;

use crate::error::{ApiError, Result, invalid};
use crate::signing::Signed;
use crate::{Api, venue::Venue};
use action::Action;
use items::Batch;
use kestrel_client::{ClientError, Refusal};
use kestrel_types::*;
use serde::Deserialize;
use serde_json::{Value, json};
use signer::Signer;

const DAY_MS: u64 = 24 * 60 * 60 * 1_000;
const NONCE_OUT_OF_RANGE: &str =
    "Invalid nonce: it must be a time within the last two days or the next one.";
/// One operation of a request is kept for the mark.
const ITEMS_MAX: usize = REQUEST_OPS_MAX - 1;

/// The order ids that belong to one signed action: a run that starts at a part of its hash.
///
/// Its new orders take them. An action that places none cancels the last, which no order has, and
/// the engine echoes that id. They stay below 2^53, so JavaScript reads them exactly.
#[derive(Clone, Copy)]
pub struct Ids(u64);

impl Ids {
    const RUN: u64 = 1 << 10;

    fn of(hash: &[u8; 32]) -> Self {
        Self((u64::from_be_bytes(std::array::from_fn(|at| hash[at])) >> 11) & !(Self::RUN - 1))
    }

    /// For a fill that no order made, since clients need a number: the last of some run.
    pub fn of_no_order(tid: u64) -> ClientOrderId {
        ClientOrderId(tid % (1 << 43) * Self::RUN + Self::RUN - 1)
    }

    fn nth(self, index: usize) -> ClientOrderId {
        ClientOrderId(self.0 + index as u64)
    }

    fn mark(self) -> Op {
        Op::cancel(ClientOrderId(self.0 + Self::RUN - 1))
    }

    fn appear_in(self, answer: &Update) -> bool {
        answer.events.iter().any(|event| match *event {
            Event::Placed { order: Order { client_id: id, .. }, .. }
            | Event::Rejected { client_id: Some(id), .. }
            | Event::Gone(OrderRef::Id(id)) => (self.0..self.0 + Self::RUN).contains(&id.0),
            _ => false,
        })
    }
}

/// The body of the response. What had no effect for a reason of its own is an `err` status, as on
/// Hyperliquid; outages and doubts are HTTP errors, which clients do not take for a rejection.
pub async fn answer(api: &Api, scope: Scope, signed: Signed) -> Result<Value> {
    let _permit = api.actions.try_acquire().map_err(|_| ApiError::Busy)?;
    match run(&api.venue, scope, signed).await {
        Ok(response) => Ok(json!({"status": "ok", "response": response})),
        Err(ApiError::Invalid(message)) => Ok(json!({"status": "err", "response": message})),
        Err(error) => Err(error),
    }
}

async fn run(venue: &Venue, scope: Scope, mut signed: Signed) -> Result<Value> {
    let action = Action::deserialize(&signed.action)?;
    if matches!(action, Action::Unsupported) {
        return invalid(format!("Unsupported action {}.", signed.action["type"]));
    }
    let now = venue.head().await?.time.0;
    if signed.nonce >= now + DAY_MS {
        return invalid(NONCE_OUT_OF_RANGE);
    }
    let too_old = signed.nonce < now.saturating_sub(2 * DAY_MS);
    let hash = signed.hash();
    // Parsed JSON can be many times its text, and the signer is not known yet.
    signed.action = Value::Null;
    let Signer { key, unnamed } = Signer::of(venue, scope, &signed, &hash).await?;
    let ids = Ids::of(&hash);
    let batch = Batch::of(venue, key.account, action, ids).await?;
    let mut ops = batch.ops();
    if !ops.iter().any(|op| matches!(op, Op::Place { .. })) {
        ops.push(ids.mark());
    }
    // An action that is too old may have run in its day. Sent as expired, it cannot run now, but
    // still finds that answer.
    let expires = if too_old { Some(Millis::ZERO) } else { signed.expires_after.map(Millis) };
    let ack = match venue.handle.submit(key, SessionId(signed.nonce), 1, expires, ops).await {
        Err(ClientError::Refused(Refusal::Superseded)) => {
            return invalid("Invalid nonce: too low.");
        }
        Err(ClientError::Refused(why @ (Refusal::TooLarge | Refusal::NoKey))) => {
            return invalid(why.to_string());
        }
        other => other?,
    };
    if let Some(address) = unnamed {
        let first = ack.update.events.first();
        let is_shut = matches!(first, Some(Event::Rejected { reason: Reject::NotPermitted, .. }));
        venue.directory.set_home(address, Some(key).filter(|_| !is_shut));
    }
    if !ids.appear_in(&ack.update) {
        return invalid(format!("Invalid nonce: duplicate nonce {}.", signed.nonce));
    }
    if too_old
        && matches!(ack.update.events[..], [Event::Rejected { reason: Reject::Expired, .. }, ..])
    {
        return invalid(NONCE_OUT_OF_RANGE);
    }
    statuses::response(&batch, &ack.update)
}
