//! `/exchange`: checks a signed action, runs it as one native request, and words the answer.
//!
//! A nonce is a session of one request, so the replicated resend rules make an action run at most
//! once on any gateway. Sending it again gives the first answer. That answer could also be of
//! another action with the same nonce, so each action leaves a mark in its own: see [`Ids`].

pub mod action;
mod admitted;
mod checks;
mod items;
mod leasing;
mod making;
mod owning;
mod self_service;
mod signer;
mod statuses;
mod turn;

pub use admitted::{Admitted, Outcome};
pub use checks::Checks;
pub use leasing::{Cover, Leased};
pub use signer::Scope;
pub use turn::{Line, Turn};

use crate::error::{ApiError, Result, invalid};
use crate::json::object;
use crate::signing::Signed;
use crate::{Api, Sender, TokenKind, vaults, venue::Venue};
use action::Action;
use items::{Batch, has_orders};
use kestrel_client::{Ack, ClientError, Refusal};
use kestrel_types::*;
use self_service::OwnersAction;
use signer::{Signer, UNNAMED};

const DAY_MS: u64 = 24 * 60 * 60 * 1_000;
const LEAD_AFTER_RESTORE_MS: u64 = 5_000;
const NONCE_MAY_PREDATE: &str = "Invalid nonce: it is over 5 s ahead of the venue's time, and so may \
    have been signed before the venue was restored. Set this machine's clock.";
const NONCE_OUT_OF_RANGE: &str =
    "Invalid nonce: it must be a time within the last two days or the next one.";
const UNBOUND: &str = "This account takes only actions that are signed for this venue. Give its own \
    address as vaultAddress; see `kestrel permission list`.";
const LEASE_RESENT: &str =
    "A cancel on disconnect serves only the socket that first brought it. Sign a new one.";
/// One operation of a request is kept for the mark.
const ITEMS_MAX: usize = REQUEST_OPS_MAX - 1;

/// The order ids that belong to one signed action: a run that starts at a part of its hash.
///
/// The action cancels one of the last two, which no order has, and the engine echoes that id. Which
/// one it is tells the engine whether the action is [bound](Request::is_bound) to this venue. Before rules 4
/// the venue does not number orders, so new ones take the others, and are then the mark themselves.
#[derive(Clone, Copy)]
pub struct Ids {
    first: u64,
    are_numbered: bool,
    is_bound: bool,
}

impl Ids {
    const RUN: u64 = 1 << 10;

    fn of(hash: &[u8; 32], is_bound: bool, rules: Rules) -> Self {
        let bits = u64::from_be_bytes(std::array::from_fn(|at| hash[at])) >> 11;
        Self { first: bits & !(Self::RUN - 1), are_numbered: rules.serves_wallets(), is_bound }
    }

    /// For a fill that no order made, since clients need a number: the last of some run.
    pub fn of_no_order(tid: u64) -> ClientOrderId {
        ClientOrderId(tid % (1 << 43) * Self::RUN + Self::RUN - 1)
    }

    fn nth(self, index: usize) -> ClientOrderId {
        match self.are_numbered {
            true => ClientOrderId::TO_BE_NUMBERED,
            false => ClientOrderId(self.first + index as u64),
        }
    }

    fn mark(self) -> Op {
        let place = if self.is_bound { BOUND_MARK } else { Self::RUN - 1 };
        Op::cancel(ClientOrderId(self.first + place))
    }

    fn appear_in(self, answer: &Update) -> bool {
        answer.events.iter().any(|event| match *event {
            Event::Placed { order: Order { client_id: id, .. }, .. }
            | Event::Rejected { client_id: Some(id), .. }
            | Event::Gone(OrderRef::Id(id)) => (self.first..self.first + Self::RUN).contains(&id.0),
            _ => false,
        })
    }
}

type Submitted = std::result::Result<Ack, ClientError>;

/// The refusal of an action that names no account. A gateway may have accepted it before rules 4, and
/// stalled. That copy expires at the activation, unless it has an expiry of its own.
#[derive(Clone, Copy)]
struct Unnamed {
    may_yet_run: bool,
}

impl Unnamed {
    fn refuse<T>(self) -> Result<T> {
        if self.may_yet_run { Err(ApiError::NotNow(UNNAMED)) } else { invalid(UNNAMED) }
    }
}

/// Whether a nonce may have been signed before the venue was restored.
fn may_predate(venue: &Venue, nonce: u64) -> bool {
    let restored = venue.handle.history();
    restored != HistoryId::ORIGINAL && nonce < restored.time().0 + DAY_MS
}

/// An action that is ready to be sent.
struct Checked {
    signer: Signer,
    nonce: u64,
    /// Whether its nonce lies so far ahead that it needs room.
    is_early: bool,
    /// Set if it lacks its account's name, and is sent only to find an answer that it has had.
    recalled: Option<Unnamed>,
    /// Why it must not run now, although it may have before.
    bar: Option<&'static str>,
    expires: Option<Millis>,
    ids: Ids,
    batch: Batch,
}

impl Checked {
    /// An action that does not name this venue must come with a token of a kind that vouches for it.
    /// A resend still finds its first answer.
    async fn brought_by(api: &Api, sender: Sender, signed: &Signed) -> Result<Self> {
        if signed.vault_address.is_some() {
            return Self::by_token(api, sender, signed).await;
        }
        self_service::check_unbound(sender, signed)?;
        let checked = Self::by_token(api, sender, signed).await?;
        let needed =
            self_service::token_needed(&api.venue, sender, &checked.signer, &checked.batch).await?;
        if needed <= sender.token_kind().unwrap_or(TokenKind::Trade) {
            return Ok(checked);
        }
        checked.only_as_resend(&api.venue, ApiError::NeedsToken(needed)).await
    }

    /// Refuses it unless its nonce is spent. Sent as expired, it then only finds its first answer.
    async fn only_as_resend(self, venue: &Venue, refusal: ApiError) -> Result<Self> {
        match self.signer.has_spent(venue, self.nonce).await? {
            true => Ok(Self { expires: Some(Millis::ZERO), ..self }),
            false => Err(refusal),
        }
    }

    /// An account's revoked token still lets its bot cancel, and learn what became of an action that
    /// has run. The operator's counts as no token.
    async fn by_token(api: &Api, sender: Sender, signed: &Signed) -> Result<Self> {
        let (venue, scope) = (&api.venue, sender.scope);
        let only_cancels =
            matches!(&*signed.kind()?, "cancel" | "cancelByCloid" | "kestrelCancelAll" | "noop");
        let needs_live_token =
            signed.vault_address.is_none() && (scope == Scope::Any || !only_cancels);
        if !(needs_live_token && sender.is_revoked(api).await?) {
            return Self::of(venue, scope, signed).await;
        } else if scope == Scope::Any {
            return Self::of(venue, Scope::Named, signed).await;
        }
        Self::of(venue, scope, signed).await?.only_as_resend(venue, ApiError::RevokedToken).await
    }

    /// One that names no account may have run before rules 4 asked for that. It is sent only if it
    /// cannot run now, and all its refusals are alike, so that none shows who is a customer.
    async fn of(venue: &Venue, scope: Scope, signed: &Signed) -> Result<Self> {
        // They are read once, so that no action is numbered that was not asked for its name.
        let rules = match (scope, signed.vault_address) {
            (Scope::Any, _) | (_, Some(_)) => venue.rules().await?,
            _ => venue.present_rules().await?,
        };
        if !scope.lacks_name(signed, rules) {
            return Self::within(venue, (scope, rules), signed).await;
        }
        let now = venue.head().await?.time.0;
        let unnamed = Unnamed { may_yet_run: signed.expires_after.is_some_and(|it| now <= it) };
        match Self::within(venue, (Scope::Any, rules), signed).await {
            Ok(it) if it.signer.has_spent(venue, it.nonce).await? => {
                Ok(Self { recalled: Some(unnamed), ..it })
            }
            Ok(_) | Err(ApiError::Invalid(_)) => unnamed.refuse(),
            Err(error) => Err(error),
        }
    }

    async fn within(
        venue: &Venue,
        (scope, rules): (Scope, Rules),
        signed: &Signed,
    ) -> Result<Self> {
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
        if nonce >= now + DAY_MS {
            return invalid(NONCE_OUT_OF_RANGE);
        }
        let bar = bar_at(now);
        let signer = Signer::of(venue, (scope, rules), signed).await?;
        if scope != Scope::Account(signer.key.account) {
            // So that it draws on its master's share. While nobody can say whose it is, it has its own.
            _ = venue.master_of(signer.key.account).await;
        }
        let ids = Ids::of(&signer.hash, signed.vault_address.is_some(), rules);
        let batch = Batch::of(venue, (&signer, nonce), action, ids).await?;
        // An action that is barred may have run in its day. Sent as expired, it cannot run now, but
        // still finds that answer.
        let expires =
            if bar.is_some() { Some(Millis::ZERO) } else { signed.expires_after.map(Millis) };
        let needs_old_rules = scope.lacks_name(signed, Rules::NEWEST);
        let expires = expires.or(needs_old_rules.then_some(EXPIRES_AT_RULES_4));
        let is_early = bar.is_none()
            && nonce > now + NONCE_LEAD.0
            && venue.rules().await?.spares_the_present();
        Ok(Self { signer, nonce, is_early, recalled: None, bar, expires, ids, batch })
    }

    fn submit(&self, venue: &Venue) -> impl Future<Output = Submitted> + use<> {
        let ops = self.batch.ops.clone();
        venue.handle.submit(self.signer.key, SessionId(self.nonce), 1, self.expires, ops)
    }

    /// After a step back, a wallet's floor can lie in the future. Its new cancels then run under their nonce
    /// plus a day, which is the same at every gateway, so a resend finds the first answer there.
    /// Gives the expiry of such a cancel, after which no gateway would pass it on.
    async fn expiry_below_the_floor(&self, venue: &Venue) -> Result<Option<Millis>> {
        let (now, nonce) = (venue.head().await?.time.0, self.nonce);
        let is_cancel =
            self.batch.kind == "cancel" || matches!(self.batch.ops[0], Op::CancelAll { .. });
        let is_recent = (nonce.saturating_sub(NONCE_LEAD.0)..nonce + DAY_MS).contains(&now);
        if !is_cancel || !is_recent || may_predate(venue, nonce) {
            return Ok(None);
        }
        let last = match self.signer.floor(venue).await {
            Err(error) if error.rejection() == Some(Reject::UnknownKey) => Millis::ZERO,
            // Only its own nonce shows whether its maker has moved on.
            _ if Request::lease_named_by(&self.batch.ops).is_some() => Millis::ZERO,
            floor => Millis(floor?.0.min(nonce + NONCE_LEAD.0)),
        };
        let passes = now <= last.0 || self.signer.has_spent(venue, nonce + DAY_MS).await?;
        Ok(passes.then(|| self.expires.map_or(last, |own| own.min(last))))
    }

    async fn response(mut self, venue: &Venue, mut submitted: Submitted) -> Result<Outcome> {
        let never_ran =
            |it: &Submitted| matches!(it, Err(ClientError::Refused(Refusal::Superseded)));
        let is_another = submitted.as_ref().is_ok_and(|it| !self.ids.appear_in(&it.update));
        // A mark follows orders only if their gateway asked for a name, whichever block they ran in.
        let had_name = |it: &Ack| {
            has_orders(&self.batch.ops) && it.update.per_op().count() > self.batch.items.len()
        };
        if let Some(unnamed) = self.recalled
            && (never_ran(&submitted) || is_another || submitted.as_ref().is_ok_and(had_name))
        {
            return unnamed.refuse();
        }
        if never_ran(&submitted)
            && let expires @ Some(_) = self.expiry_below_the_floor(venue).await?
        {
            let (session, ops) = (SessionId(self.nonce + DAY_MS), self.batch.ops.clone());
            submitted = venue.handle.submit(self.signer.key, session, 1, expires, ops).await;
        }
        if never_ran(&submitted) && self.signer.is_revoked(venue).await {
            if !self.signer.find_new_home(venue, self.nonce).await? {
                return invalid(statuses::rejection(Reject::NotPermitted));
            }
            submitted = self.submit(venue).await;
        }
        if never_ran(&submitted) && !self.ids.is_bound && self.signer.must_bind(venue).await? {
            return invalid(UNBOUND);
        }
        let ack = match submitted {
            // It may run if it is sent again, so this is no rejection.
            _ if never_ran(&submitted) && self.is_early => return Err(ApiError::Early),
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
        let is_refused_as = |why| matches!(ack.update.events[..], [Event::Rejected { reason, .. }, ..] if reason == why);
        self.signer.note_home(venue, !is_refused_as(Reject::NotPermitted));
        if !self.ids.appear_in(&ack.update) {
            return invalid(format!("Invalid nonce: duplicate nonce {}.", self.nonce));
        }
        if let Some(why) = self.bar.filter(|_| is_refused_as(Reject::Expired)) {
            return invalid(why);
        }
        if let (Some(OwnersAction::VaultTransfer { .. }), Some(&Event::Queued { call, .. })) =
            (self.batch.owners.as_deref(), ack.update.events.first())
        {
            let response = Box::pin(vaults::settled(venue, self.signer.key.account, call)).await?;
            return Ok(statuses::ok(response).into());
        }
        let own = match &self.batch.owners {
            Some(action) => Box::pin(action.response(venue, &ack.update)).await,
            None => None,
        };
        let body = match own {
            Some(response) => statuses::ok(response),
            None => statuses::response(&self.batch, &ack.update)?,
        };
        let [Op::CancelOnDisconnect(_), Op::Cancel(attempt), ..] = &*self.batch.ops else {
            return Ok(body.into());
        };
        if !ack.update.events.contains(&Event::Gone(attempt.clone())) {
            return invalid(LEASE_RESENT);
        }
        Ok(Outcome { body, leased_in: Some(ack.head) })
    }
}
