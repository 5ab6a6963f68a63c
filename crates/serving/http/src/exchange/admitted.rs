//! An action's way through the gateway, from its admission to its response.

use super::checks::{STALE_AFTER, Ticket, weight_of};
use super::{Checked, Cover, Logon, Turn, statuses};
use crate::error::{ApiError, Result};
use crate::json::{Json, object};
use crate::{Api, Caller, Sender, signing::Signed};
use kestrel_gateway::{Handle, Party, Share};
use kestrel_types::{Precedence, REQUEST_OPS_MAX};
use std::{sync::Arc, time::Duration};

/// A heavier one is not checked on a socket's loop.
const BRIEF_WEIGHT_MAX: usize = 4;

/// An action that has a place in the queue for checks.
pub struct Admitted {
    sender: Sender,
    signed: Box<Signed>,
    ticket: Ticket,
    pub weight: usize,
}

/// What the actions of one socket have in common.
pub struct OnSocket {
    /// That of its loop.
    pub handle: Handle,
    pub cover: Cover,
    pub logon: Option<Logon>,
}

pub struct Outcome {
    pub body: Json,
    /// Set if it has asked for a lease or for none, and was accepted or came too late.
    pub lease: Option<LeaseOutcome>,
}

pub enum LeaseOutcome {
    TakenIn(kestrel_types::BlockHead),
    /// Its time had passed, or a later lease had replaced it.
    Expired,
}

impl From<Json> for Outcome {
    fn from(body: Json) -> Self {
        Self { body, lease: None }
    }
}

impl Admitted {
    /// It never waits. The share stands for the action's memory, and then for its response's.
    pub fn new(api: &Api, sender: Sender, signed: Box<Signed>) -> Result<(Box<Self>, Share)> {
        Self::with(api, sender, signed, |party, is_cancel, weight| {
            api.checks.join(party, is_cancel, weight, true)
        })
    }

    /// The same on a socket, whose loop may have no time for a signature. It may have waited there for `backlog`.
    pub fn on(
        socket: &OnSocket,
        Caller { api, sender, .. }: &Caller,
        mut signed: Box<Signed>,
        has_time: bool,
        backlog: Duration,
    ) -> Result<(Box<Self>, Share)> {
        signed.vouched = socket.logon.as_ref().and_then(|it| it.vouch_for(&signed));
        let is_vouched = signed.vouched.is_some();
        Self::with(api, *sender, signed, |party, is_cancel, weight| {
            match weight <= BRIEF_WEIGHT_MAX {
                _ if backlog > STALE_AFTER && !is_cancel => Err(ApiError::Busy),
                true if is_vouched => Ok(Ticket::Free),
                is_brief => api.checks.join(party, is_cancel, weight, is_brief && has_time),
            }
        })
    }

    fn with(
        api: &Api,
        sender: Sender,
        signed: Box<Signed>,
        ticket: impl FnOnce(Party, bool, usize) -> Result<Ticket>,
    ) -> Result<(Box<Self>, Share)> {
        let precedence = signed.kind().map(|_| signed.class().precedence)?;
        let sender = if precedence == Precedence::Stop { sender.stopping() } else { sender };
        let (is_cancel, weight) =
            (precedence >= Precedence::Urgent, weight_of(signed.action.get().len()));
        let room =
            if is_cancel { &api.cancels } else { &api.actions }.take_many(sender.party, weight)?;
        let ticket = ticket(sender.party, is_cancel, weight)?;
        Ok((Self { sender, signed, ticket, weight }.into(), room))
    }

    pub fn is_checked_on_the_spot(&self) -> bool {
        self.ticket.runtime().is_none()
    }

    pub fn takes_lease(&self) -> bool {
        self.signed.takes_lease()
    }

    /// What had no effect for a reason of its own is an `err` status, as on Hyperliquid. Outages and
    /// doubts are HTTP errors, which clients do not take for a rejection.
    ///
    /// It and its steps are boxed, so that what waits for a block is small. Each of those bytes costs a miss.
    pub async fn run(
        self: Box<Self>,
        api: &Arc<Api>,
        socket: Option<&OnSocket>,
        turn: Turn,
    ) -> Result<Outcome> {
        // ccxt would ask again before every order. It changes nothing, so it needs no signer.
        if self.signed.kind().is_ok_and(|it| it == "approveBuilderFee") {
            drop(self);
            turn.wait().await;
            let note = "This venue charges no builder fees.";
            return Ok(statuses::ok(object! {"type": "default", "kestrelNote": note}).into());
        }
        let (venue, logon) = (&api.venue, socket.and_then(|it| it.logon.as_ref()));
        let heard = venue.handle.rules();
        let checked = Box::pin(self.check(api, logon)).await;
        let own_turn = turn.wait().await;
        let outcome = match checked {
            Ok(mut checked) => {
                socket.inspect(|it| it.cover.apply(&mut checked));
                let answer = checked.submit(socket.map_or(&venue.handle, |it| &it.handle));
                drop(own_turn);
                let answer = answer.await;
                logon.inspect(|it| it.note_answer(&checked, &answer));
                match answer {
                    Ok(ack) if checked.is_plain() => checked.worded(venue, &ack),
                    other => Box::pin(checked.response(api, other)).await,
                }
            }
            Err(error) => {
                drop(own_turn);
                Err(Box::pin(venue.confirm_refusal(heard, error)).await)
            }
        };
        match outcome {
            Err(ApiError::Invalid(why)) => Ok(statuses::err(&why).into()),
            other => other,
        }
    }

    async fn check(
        mut self: Box<Self>,
        api: &Arc<Api>,
        logon: Option<&Logon>,
    ) -> Result<Box<Checked>> {
        let checked = match self.ticket.runtime() {
            None => self.check_in_turn(api).await,
            Some(elsewhere) => {
                let api = api.clone();
                let check = async move { (self.check_in_turn(&api).await, self) };
                let done = elsewhere.spawn(check).await.expect("a panic ends the process");
                self = done.1;
                done.0
            }
        };
        let mut checked = match logon {
            Some(logon) => logon.screen(checked?, &self.signed).await?,
            None => checked?,
        };
        checked.body = checked.ids.is_bound.then_some(self.signed);
        Ok(checked)
    }

    async fn check_in_turn(&mut self, api: &Api) -> Result<Box<Checked>> {
        let ticket = std::mem::replace(&mut self.ticket, Ticket::Free);
        let checked = ticket.run(|| Checked::brought_by(api, self.sender, &self.signed)).await?;
        if checked.batch.ops.len() <= REQUEST_OPS_MAX || self.signed.vouched.take().is_none() {
            return Ok(checked);
        }
        // It has no room to name its token, so it is verified.
        Box::pin(Checked::brought_by(api, self.sender, &self.signed)).await
    }
}
