//! One logon for a socket whose token has opted in. Its later orders, cancels and modifies are not verified.
//!
//! The token alone gains nothing. A logon takes a verified action of the token's own account or of a sub-account,
//! which names this venue, is recent, and has run as new on this socket. So a signature from elsewhere will not do, and
//! neither will one that has been used or left lying. The engine checks the key and the token for every action, and so ends the right with either.

use super::{Checked, Ids, Submitted, checks::weight_of, statuses};
use crate::error::{ApiError, Result};
use crate::signing::{Dialect, Signed, Vouched};
use crate::{Api, Caller, TokenKind, venue::Venue};
use kestrel_types::*;
use std::sync::OnceLock;

pub struct Logon {
    caller: Caller,
    wallet: OnceLock<Vouched>,
}

/// A verified action that logs its socket on, if its answer has this id.
pub(super) struct Attempt {
    wallet: Vouched,
    echo: OrderRef,
}

impl Logon {
    /// None unless the caller's token has opted in.
    pub fn of(caller: &Caller) -> Option<Self> {
        let has_opted_in = caller.sender.may_bring == TokenKind::Logon;
        has_opted_in.then(|| Self { caller: caller.clone(), wallet: OnceLock::new() })
    }

    /// Whose an action is, if that needs no signature.
    pub(super) fn vouch_for(&self, signed: &Signed) -> Option<Vouched> {
        let (wallet, venue) = (self.wallet.get()?, &self.caller.api.venue);
        let is_own_account = signed.vault_address == Some(venue.address_of(wallet.key.account));
        // The nonces further ahead are left to the wallet itself, whoever has the socket.
        let is_early = signed.nonce > (venue.time() + NONCE_LEAD).0;
        (is_own_account && !is_early && signed.class().is_trading).then_some(*wallet)
    }

    /// Keeps other wallets off a socket that has logged on. Until it has, makes an attempt of any action that is fit.
    pub(super) async fn screen(
        &self,
        mut action: Box<Checked>,
        signed: &Signed,
    ) -> Result<Box<Checked>> {
        let (venue, key) = (&self.caller.api.venue, action.signer.key);
        if let Some(Vouched { key: own, .. }) = self.wallet.get() {
            return match (own.account, own.id) == (key.account, key.id) {
                true => Ok(action),
                false => Box::pin(action.only_as_resend(venue, ApiError::OtherWallet)).await,
            };
        }
        let has_room = action.batch.ops.len() < REQUEST_OPS_MAX;
        let is_recent = signed.nonce.abs_diff(venue.time().0) <= NONCE_LEAD.0;
        let is_fit = action.ids.is_bound && has_room && is_recent && action.class.is_trading;
        if !is_fit || !action.ids.rules.ties_actions_to_tokens() {
            return Ok(action);
        }
        let Some(token) = self.caller.token_in(key.account).await else { return Ok(action) };
        // Where both orders of its fields give this hash, its client sends them as it signs them.
        let reorders = signed.hash(false)? != action.signer.hash;
        let wallet = Vouched { key, address: action.signer.address, token, reorders };
        let echo = OrderRef::Id(Ids::of_no_order(rand::random(), Side::Buy));
        let (mark, items) = action.batch.ops.split_last().expect("it has a mark");
        let ops = items.iter().cloned().chain([Op::Cancel(echo.clone()), mark.clone()]);
        (action.batch.ops, action.attempt) = (ops.collect(), Some(Attempt { wallet, echo }.into()));
        Ok(action)
    }

    /// An earlier copy's answer lacks the echo, and so does that of an action which was barred.
    pub(super) fn note_answer(&self, action: &Checked, answer: &Submitted) {
        if let (Some(Attempt { wallet, echo }), Ok(ack)) = (action.attempt.as_deref(), answer)
            && statuses::barred(&ack.update).is_none()
            && ack.update.events.contains(&Event::Gone(echo.clone()))
        {
            self.wallet.get_or_init(|| *wallet);
        }
    }
}

/// Fails if an action that has not run relied on a token which is revoked. A verified copy can still run.
pub(super) async fn check_token(venue: &Venue, action: &Checked) -> Result<()> {
    let Some(Vouched { key, token, .. }) = action.body.as_ref().and_then(|it| it.vouched) else {
        return Ok(());
    };
    let is_live = venue.keys(key.account).await?.iter().any(|it| it.0 == token);
    if is_live { Ok(()) } else { Err(ApiError::BadToken) }
}

/// Whether an action's wallet has signed it, even if a logon has stood for that so far.
pub(super) async fn is_well_signed(api: &Api, action: &mut Checked) -> Result<bool> {
    let Some(signed) = action.body.take_if(|it| it.vouched.is_some()) else { return Ok(true) };
    let ticket =
        api.checks.join(action.party, true, weight_of(signed.action.get().len()), false)?;
    let (address, runtime) =
        (action.signer.address, ticket.runtime().expect("it has no time here"));
    let check = ticket.run(async move || {
        let signs =
            |dialect| signed.reading(dialect).is_ok_and(|it| signed.signer(&it) == Some(address));
        Ok((Dialect::default().and_others().into_iter().any(signs), signed))
    });
    let (is_signed, signed) = runtime.spawn(check).await.expect("a panic ends the process")?;
    action.body = Some(signed);
    Ok(is_signed)
}
