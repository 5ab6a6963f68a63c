//! An action's way through the gateway, from its admission to its response.

use super::{Checked, Cover, Turn, checks::Ticket, statuses};
use crate::error::{ApiError, Result};
use crate::json::{Json, object, text};
use crate::{Api, Sender, shares::Share, signing::Signed};

/// An action weighs 1, and 1 more for each so many bytes. Those cost about as much as its signature.
const BYTES_PER_WEIGHT: usize = 2 << 10;
const TAKES_LEASE: &str = "kestrelCancelOnDisconnect";
const CANCELS: [&str; 5] =
    ["cancel", "cancelByCloid", "kestrelCancelAll", "scheduleCancel", TAKES_LEASE];

/// An action that has a place in the queue for checks.
pub struct Admitted {
    sender: Sender,
    signed: Signed,
    ticket: Ticket,
    is_cancel: bool,
    cover: Option<Cover>,
}

pub struct Outcome {
    pub body: Json,
    /// Its block, if it has taken a lease or has asked for none.
    pub leased_in: Option<kestrel_types::BlockHead>,
}

impl From<Json> for Outcome {
    fn from(body: Json) -> Self {
        Self { body, leased_in: None }
    }
}

impl Admitted {
    /// It never waits. The share stands for the action's memory, and then for its response's.
    pub fn new(api: &Api, sender: Sender, signed: Signed) -> Result<(Self, Share)> {
        let is_cancel = CANCELS.contains(&&*signed.kind()?);
        let weight = 1 + signed.action.get().len() / BYTES_PER_WEIGHT;
        let room =
            if is_cancel { &api.cancels } else { &api.actions }.take_many(sender.party, weight)?;
        let ticket = api.checks.join(sender.party, is_cancel, weight)?;
        Ok((Self { sender, signed, ticket, is_cancel, cover: None }, room))
    }

    /// The same, as posted on a socket.
    pub fn under(self, cover: Cover) -> Self {
        Self { cover: Some(cover), ..self }
    }

    pub fn is_cancel(&self) -> bool {
        self.is_cancel
    }

    /// Where it is to run, unless that is here.
    pub fn runtime(&self) -> Option<&'static tokio::runtime::Handle> {
        self.ticket.runtime()
    }

    pub fn takes_lease(&self) -> bool {
        self.signed.kind().is_ok_and(|it| it == TAKES_LEASE)
    }

    /// What had no effect for a reason of its own is an `err` status, as on Hyperliquid. Outages and
    /// doubts are HTTP errors, which clients do not take for a rejection.
    pub async fn run(self, api: &Api, turn: Turn) -> Result<Outcome> {
        let (Self { sender, signed, ticket, cover, .. }, venue) = (self, &api.venue);
        // ccxt would ask again before every order. It changes nothing, so it needs no signer.
        if signed.kind().is_ok_and(|it| it == "approveBuilderFee") {
            drop(ticket);
            let note = "This venue charges no builder fees.";
            return Ok(turn
                .take(|| statuses::ok(object! {"type": "default", "kestrelNote": note}))
                .await
                .into());
        }
        let heard = venue.handle.rules();
        // The steps before and after the answer are boxed, so that what waits for a block is small.
        let checked = ticket.run(|| Box::pin(Checked::brought_by(api, sender, &signed))).await;
        drop(signed);
        let submit = |mut checked: Checked| {
            cover.inspect(|it| it.apply(&mut checked, heard));
            (checked.submit(venue), checked)
        };
        let outcome = match turn.take(|| checked.map(submit)).await {
            Ok((ack, checked)) => Box::pin(checked.response(venue, ack.await)).await,
            Err(error) => Err(Box::pin(venue.confirm_refusal(heard, error)).await),
        };
        match outcome {
            Err(ApiError::Invalid(why)) => {
                Ok(text(&object! {"status": "err", "response": why}).into())
            }
            other => other,
        }
    }
}
