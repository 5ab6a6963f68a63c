//! What has become of an action that the log has passed over.
//!
//! That word names only a wallet and a nonce. It may be of another copy, which lacked a live token or room for its nonce,
//! while this one is still on its way. So it is final only once no copy can run.

use super::{Checked, DAY_MS, Signer, Submitted, logon, may_predate, statuses};
use crate::error::{ApiError, Result, invalid};
use crate::{Api, venue::Venue, venue::in_time};
use kestrel_client::{ClientError, Doubt, Refusal};
use kestrel_gateway::{Party, Share};
use kestrel_types::*;

/// How often an action is sent again after such a word.
const RESENDS_MAX: usize = 3;
const UNBOUND: &str = "This account takes only actions that are signed for this venue. Give its own \
    address as vaultAddress; see `kestrel permission list`.";

fn never_ran(word: &Submitted) -> bool {
    matches!(word, Err(ClientError::Refused(Refusal::Superseded)))
}

fn in_doubt() -> ApiError {
    ClientError::InDoubt(Doubt::TimedOut).into()
}

/// Refuses a revoked key's action, unless it may have run. Either takes nothing from its account's share.
pub(super) async fn turn_of_the_revoked(
    venue: &Venue,
    party: Party,
    signer: &Signer,
    nonce: u64,
) -> Result<Box<Share>> {
    let turn = in_time(venue.revoked_keys.wait(party)).await?;
    let [own, later] = [nonce, nonce.saturating_add(DAY_MS)].map(|it| signer.has_spent(venue, it));
    match tokio::try_join!(own, later)? {
        (false, false) => invalid(statuses::rejection(Reject::NotPermitted)),
        _ => Ok(turn.into()),
    }
}

impl Checked {
    /// The last word on it, given the first.
    pub(super) async fn fate(&mut self, api: &Api, word: Submitted) -> Result<Submitted> {
        let venue = &api.venue;
        let mut word = self.made_sure(venue, (self.nonce, self.expires), word).await?;
        let is_taken = word.as_ref().is_ok_and(|it| !self.is_answered_by(&it.update));
        if (never_ran(&word) || is_taken && self.is_stop())
            && let expires @ Some(_) = self.expiry_a_day_on(venue).await?
            && logon::is_well_signed(api, self).await?
        {
            let later = (self.nonce + DAY_MS, expires);
            word = self.made_sure(venue, later, self.submit_as(&venue.handle, later).await).await?;
        }
        if never_ran(&word) && self.signer.is_revoked(venue).await {
            if !self.signer.find_new_home(venue, self.nonce).await? {
                return invalid(statuses::rejection(Reject::NotPermitted));
            }
            let own = (self.nonce, self.expires);
            word = self.made_sure(venue, own, self.submit(&venue.handle).await).await?;
        }
        if never_ran(&word) && !self.ids.is_bound && self.signer.must_bind(venue).await? {
            return invalid(UNBOUND);
        }
        Ok(word)
    }

    /// An approval may end an agent's rights, but also grants some, so its nonce must be its own.
    fn is_stop(&self) -> bool {
        let approves =
            matches!(self.batch.owners.as_deref(), Some(super::OwnersAction::ApproveAgent { .. }));
        self.class.precedence == Precedence::Stop && !approves
    }

    /// Sends it again while the word is that it has not run, but it still could.
    async fn made_sure(
        &self,
        venue: &Venue,
        sent: (u64, Option<Millis>),
        mut word: Submitted,
    ) -> Result<Submitted> {
        if !never_ran(&word) {
            return Ok(word);
        }
        let is_early = self.is_early || sent.0 > self.nonce;
        for _ in 0..RESENDS_MAX {
            logon::check_token(venue, self).await.map_err(|error| match error {
                ApiError::BadToken => error,
                _ => in_doubt(),
            })?;
            let is_spent = self.signer.has_spent(venue, sent.0).await.map_err(|_| in_doubt())?;
            if !is_spent && self.is_shut_out(venue, sent.0).await.map_err(|_| in_doubt())? {
                return Ok(word);
            } else if !is_spent && is_early {
                return Err(ApiError::Early);
            }
            // A copy may have spent it since the last word.
            word = self.submit_as(&venue.handle, sent).await;
            match &word {
                Ok(_) => return Ok(word),
                Err(_) if !never_ran(&word) => break,
                Err(_) if is_spent => return Ok(word),
                Err(_) => {}
            }
        }
        Err(in_doubt())
    }

    /// Whether no copy can run, although its nonce is not spent.
    async fn is_shut_out(&self, venue: &Venue, nonce: u64) -> Result<bool> {
        if self.signer.is_revoked(venue).await {
            // One may have run before the revocation, and after the last look.
            return Ok(!self.signer.has_spent(venue, nonce).await?);
        }
        // Below a floor that a step back has left in the future, only the present's nonces run.
        let is_past = nonce.saturating_add(NONCE_LEAD.0) < venue.head().await?.time.0;
        Ok(is_past && nonce <= self.signer.floor(venue).await?.0
            || !self.ids.is_bound && self.signer.must_bind(venue).await?)
    }

    /// After a step back, a wallet's floor can lie in the future. Its new cancels then run under their nonce
    /// plus a day, which is the same at every gateway, so a resend finds the first answer there. So does any stop
    /// whose nonce is spent, since a thief who has a socket's logon can spend all that are near.
    ///
    /// Gives the expiry of such an action, after which no gateway would pass it on.
    async fn expiry_a_day_on(&self, venue: &Venue) -> Result<Option<Millis>> {
        let (now, nonce) = (venue.head().await?.time.0, self.nonce);
        let is_stop = self.is_stop();
        let is_cancel = self.class.only_takes_away && !self.batch.items.is_empty();
        let is_recent =
            (nonce.saturating_sub(NONCE_LEAD.0)..nonce.saturating_add(DAY_MS)).contains(&now);
        if !(is_stop || is_cancel) || !is_recent || may_predate(venue, nonce) {
            return Ok(None);
        }
        let last = match self.signer.floor(venue).await {
            Err(error) if error.rejection() == Some(Reject::UnknownKey) => Millis::ZERO,
            _ if is_stop => Millis(nonce + NONCE_LEAD.0),
            // Only its own nonce shows whether its maker has moved on.
            _ if Request::lease_named_by(&self.batch.ops).is_some() => Millis::ZERO,
            floor => Millis(floor?.0.min(nonce + NONCE_LEAD.0)),
        };
        let passes = now <= last.0 || self.signer.has_spent(venue, nonce + DAY_MS).await?;
        Ok(passes.then(|| self.expires.map_or(last, |own| own.min(last))))
    }
}
