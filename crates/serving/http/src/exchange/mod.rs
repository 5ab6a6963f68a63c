//! `/exchange`: checks a signed action, runs it as one native request, and words the answer.
//!
//! A nonce is a session of one request, so the replicated resend rules make an action run at most
//! once on any gateway. Sending it again gives the first answer. That answer could also be of
//! another action with the same nonce, so each action leaves a mark in its own: see [`Ids`].

pub mod action;
mod admitted;
mod checks;
mod class;
mod fate;
mod items;
mod leasing;
mod logon;
mod making;
mod owning;
mod self_service;
mod signer;
mod statuses;
mod turn;

pub use admitted::{Admitted, LeaseOutcome, OnSocket, Outcome};
pub use checks::{BRIEF_BYTES_MAX, Checks, Parsers};
pub use leasing::{Cover, Leased};
pub use logon::Logon;
pub use signer::Scope;
pub use turn::{Line, Turn};

use crate::error::{ApiError, Result, invalid};
use crate::json::object;
use crate::signing::Signed;
use crate::{Api, Sender, vaults, venue::Venue};
use action::Action;
use class::Class;
use items::Batch;
use kestrel_client::{Ack, ClientError, Refusal};
use kestrel_gateway::{Handle, Party, Share};
use kestrel_types::*;
use self_service::OwnersAction;
use signer::{Signer, UNNAMED};

const DAY_MS: u64 = 24 * 60 * 60 * 1_000;
/// The year 2286. A greater nonce is no time in milliseconds, and will never be in range.
const NONCE_MAX: u64 = 9_999_999_999_999;
const LEAD_AFTER_RESTORE_MS: u64 = 5_000;
const NONCE_MAY_PREDATE: &str = "Invalid nonce: it is over 5 s ahead of the venue's time, and so may \
    have been signed before the venue was restored. Set this machine's clock.";
const NONCE_OUT_OF_RANGE: &str =
    "Invalid nonce: it must be a time in milliseconds, within the last two days or the next one.";
const LEASE_RESENT: &str =
    "A cancel on disconnect serves only the socket that first brought it. Sign a new one.";
/// One operation of a request is kept for the mark.
const ITEMS_MAX: usize = REQUEST_OPS_MAX - 1;

/// The order ids that belong to one signed action: a run that starts at a part of its hash.
///
/// The action cancels one of the last two, which no order has, and the engine echoes that id. Which
/// one it is tells the engine whether the action is [bound](Request::is_bound) to this venue.
#[derive(Clone, Copy)]
pub struct Ids {
    first: u64,
    rules: Rules,
    is_bound: bool,
}

impl Ids {
    const RUN: u64 = 1 << 10;

    fn of(hash: &[u8; 32], is_bound: bool, rules: Rules) -> Self {
        let bits = u64::from_be_bytes(std::array::from_fn(|at| hash[at])) >> 11;
        Self { first: bits & !(Self::RUN - 1), rules, is_bound }
    }

    /// For a fill that no order made, since clients need a number: a place that no order gets, in the
    /// trade's own run. Each side has its own, since neither may have had an order.
    pub fn of_no_order(tid: u64, side: Side) -> ClientOrderId {
        let place = match side {
            Side::Buy => Self::RUN - 1,
            Side::Sell => Self::RUN - 3,
        };
        ClientOrderId(tid % (1 << 43) * Self::RUN + place)
    }

    fn mark(self) -> Op {
        let place = if self.is_bound { BOUND_MARK } else { Self::RUN - 1 };
        Op::cancel(ClientOrderId(self.first + place))
    }

    fn appear_in(self, answer: &Update) -> bool {
        answer.events.iter().any(|event| match *event {
            Event::Rejected { client_id: Some(id), .. } | Event::Gone(OrderRef::Id(id)) => {
                (self.first..self.first + Self::RUN).contains(&id.0)
            }
            _ => false,
        })
    }
}

type Submitted = std::result::Result<Ack, ClientError>;

/// Whether a nonce may have been signed before the venue was restored.
fn may_predate(venue: &Venue, nonce: u64) -> bool {
    let restored = venue.handle.history();
    restored != HistoryId::ORIGINAL && nonce < restored.time().0 + DAY_MS
}

/// An action that is ready to be sent.
struct Checked {
    signer: Signer,
    nonce: u64,
    class: Class,
    party: Party,
    /// Set if its key is revoked, so that it only looks for its first answer. It is a turn of whoever has brought it.
    look_up: Option<Box<Share>>,
    /// Whether its nonce lies so far ahead that it needs room.
    is_early: bool,
    /// Why it must not run now, although it may have before.
    bar: Option<&'static str>,
    expires: Option<Millis>,
    ids: Ids,
    batch: Batch,
    attempt: Option<Box<logon::Attempt>>,
    /// Kept if a copy of it may have run under a logon.
    body: Option<Box<Signed>>,
}

impl Checked {
    /// An action that does not name this venue must come with a token of a kind that vouches for it.
    /// A resend still finds its first answer.
    async fn brought_by(api: &Api, sender: Sender, signed: &Signed) -> Result<Box<Self>> {
        if signed.vault_address.is_some() {
            return Self::by_token(api, sender, signed).await;
        }
        self_service::check_unbound(sender, signed)?;
        let checked = Self::by_token(api, sender, signed).await?;
        let needed =
            self_service::token_needed(&api.venue, sender, &checked.signer, &checked.batch).await?;
        if needed <= sender.may_bring {
            return Ok(checked);
        }
        checked.only_as_resend(&api.venue, ApiError::NeedsToken(needed)).await
    }

    /// Refuses it unless its nonce is spent. Sent as expired, it then only finds its first answer.
    async fn only_as_resend(
        mut self: Box<Self>,
        venue: &Venue,
        refusal: ApiError,
    ) -> Result<Box<Self>> {
        self.expires = Some(Millis::ZERO);
        if self.signer.has_spent(venue, self.nonce).await? { Ok(self) } else { Err(refusal) }
    }

    /// An account's revoked token still lets its bot cancel, and learn what became of an action that
    /// has run. The operator's counts as no token.
    async fn by_token(api: &Api, sender: Sender, signed: &Signed) -> Result<Box<Self>> {
        let (venue, Sender { scope, party, .. }) = (&api.venue, sender);
        let needs_live_token = signed.vault_address.is_none()
            && (scope == Scope::Any || !signed.class().only_takes_away);
        if !(needs_live_token && sender.is_revoked(api).await?) {
            return Self::of(venue, (scope, party), signed).await;
        } else if scope == Scope::Any {
            return Self::of(venue, (Scope::Named, party), signed).await;
        }
        Self::of(venue, (scope, party), signed)
            .await?
            .only_as_resend(venue, ApiError::RevokedToken)
            .await
    }

    /// One that names no account is refused before anything else, so that no refusal shows who is a customer.
    async fn of(
        venue: &Venue,
        (scope, party): (Scope, Party),
        signed: &Signed,
    ) -> Result<Box<Self>> {
        if scope == Scope::Named && signed.vault_address.is_none() {
            return invalid(UNNAMED);
        }
        let rules = venue.rules().await?;
        let action = Action::of(signed)?;
        let (mut now, nonce) = (venue.head().await?.time.0, signed.nonce);
        let may_predate = may_predate(venue, nonce);
        let bar_at =
            |now: u64| match (now.saturating_sub(2 * DAY_MS)..now + DAY_MS).contains(&nonce) {
                true => (may_predate && nonce > now + LEAD_AFTER_RESTORE_MS)
                    .then_some(NONCE_MAY_PREDATE),
                false => Some(NONCE_OUT_OF_RANGE),
            };
        if bar_at(now).is_some() {
            // The gateway's last block may be from before a pause or an outage.
            now = venue.next_time().await?.0;
        }
        let bar = bar_at(now);
        let signer = Signer::of(venue, (scope, party), signed).await?;
        let look_up = match signer.is_named && venue.directory.is_revoked(signer.key) {
            true => Some(Box::pin(fate::turn_of_the_revoked(venue, party, &signer, nonce)).await?),
            false => None,
        };
        if scope != Scope::Account(signer.key.account) {
            // So that it draws on its master's share. While nobody can say whose it is, it has its own.
            _ = venue.master_of(signer.key.account).await;
        }
        let ids = Ids::of(&signer.hash, signed.vault_address.is_some(), rules);
        let batch =
            Batch::of(venue, (&signer, nonce), signed.vouched.map(|it| it.token), action, ids)
                .await?;
        // An action that is barred may have run in its day. Sent as expired, it cannot run now, but
        // still finds that answer.
        let expires =
            if bar.is_some() { Some(Millis::ZERO) } else { signed.expires_after.map(Millis) };
        let is_early = nonce > now + NONCE_LEAD.0;
        let class = signed.class();
        debug_assert!(
            class.precedence == Precedence::Usual
                || Precedence::of(&batch.ops, None) > Precedence::Usual
        );
        let checked = Box::new(Self {
            signer,
            nonce,
            class,
            party,
            look_up,
            is_early,
            bar,
            expires,
            ids,
            batch,
            attempt: None,
            body: None,
        });
        if nonce < now + DAY_MS {
            return Ok(checked);
        }
        let may_run_later = nonce <= NONCE_MAX;
        let refusal = match may_run_later {
            true => ApiError::NotNow(NONCE_OUT_OF_RANGE),
            false => ApiError::Invalid(NONCE_OUT_OF_RANGE.into()),
        };
        // It would take up room for good. But it may have run before the venue's time stepped back.
        Box::pin(checked.only_as_resend(venue, refusal)).await
    }

    fn submit(&self, handle: &Handle) -> impl Future<Output = Submitted> + use<> {
        self.submit_as(handle, (self.nonce, self.expires))
    }

    fn submit_as(
        &self,
        handle: &Handle,
        (session, expires): (u64, Option<Millis>),
    ) -> impl Future<Output = Submitted> + use<> {
        let ops =
            if self.look_up.is_some() { [self.ids.mark()].into() } else { self.batch.ops.clone() };
        handle.submit(self.signer.key, SessionId(session), 1, expires, ops)
    }

    /// Whether [`Self::worded`] is all that an answer needs.
    fn is_plain(&self) -> bool {
        self.batch.owners.is_none() && self.class.precedence < Precedence::Stop
    }

    /// Without its signature, a gateway can only guess in which order an action's fields were signed. So a copy
    /// under a logon may have the mark of either.
    fn is_answered_by(&self, answer: &Update) -> bool {
        let hashes =
            self.body.iter().flat_map(|it| [false, true].map(|reorders| it.hash(reorders)));
        let mut others = hashes.flatten().map(|hash| Ids::of(&hash, true, self.ids.rules));
        self.ids.appear_in(answer) || others.any(|it| it.appear_in(answer))
    }

    async fn response(&mut self, api: &Api, submitted: Submitted) -> Result<Outcome> {
        let venue = &api.venue;
        let ack = match self.fate(api, submitted).await? {
            Err(ClientError::Refused(Refusal::Superseded)) => {
                if let [Op::Move(sent), ..] = &*self.batch.ops
                    && self_service::was_redone(venue, &self.signer, self.nonce, sent).await?
                {
                    return Ok(statuses::ok(object! {"type": self.batch.kind}).into());
                }
                return invalid("Invalid nonce: too low.");
            }
            Err(ClientError::Refused(why @ (Refusal::TooLarge | Refusal::NoKey))) => {
                return invalid(why.to_string());
            }
            other => other?,
        };
        let general = self.worded(venue, &ack);
        let Some(action) = self.batch.owners.as_deref().filter(|_| self.has_run_as(&ack.update))
        else {
            return general;
        };
        if let (OwnersAction::VaultTransfer { .. }, Some(&Event::Queued { call, .. })) =
            (action, ack.update.events.first())
        {
            let response = Box::pin(vaults::settled(venue, self.signer.key.account, call)).await?;
            return Ok(statuses::ok(response).into());
        }
        match Box::pin(action.response(venue, &ack.update)).await {
            Some(response) => Ok(statuses::ok(response).into()),
            None => general,
        }
    }

    fn has_run_as(&self, answer: &Update) -> bool {
        let is_barred = self.bar.is_some() && statuses::barred(answer) == Some(Reject::Expired);
        self.is_answered_by(answer) && !is_barred
    }

    /// The response that an answer gives by itself. An owner's action may have more to look up.
    fn worded(&self, venue: &Venue, ack: &Ack) -> Result<Outcome> {
        let is_refused_as = |why| statuses::barred(&ack.update) == Some(why);
        self.signer.note_home(venue, !is_refused_as(Reject::NotPermitted));
        if !self.is_answered_by(&ack.update) {
            return invalid(format!("Invalid nonce: duplicate nonce {}.", self.nonce));
        }
        if let Some(why) = self.bar.filter(|_| is_refused_as(Reject::Expired)) {
            return invalid(why);
        }
        if let [Op::CancelOnDisconnect(_), ..] = *self.batch.ops
            && let [Event::Rejected { reason: Reject::Expired, .. }, ..] = ack.update.events[..]
        {
            let body = statuses::err(&statuses::rejection(Reject::Expired));
            return Ok(Outcome { body, lease: Some(LeaseOutcome::Expired) });
        }
        let body = statuses::response(&self.batch, &ack.update)?;
        let [Op::CancelOnDisconnect(_), Op::Cancel(attempt), ..] = &*self.batch.ops else {
            return Ok(body.into());
        };
        if !ack.update.events.contains(&Event::Gone(attempt.clone())) {
            return invalid(LEASE_RESENT);
        }
        Ok(Outcome { body, lease: Some(LeaseOutcome::TakenIn(ack.head)) })
    }
}
