//! Whose an action is.
//!
//! Clients sign for Hyperliquid's networks, so a signature alone would be as good here as on any
//! venue that knows the wallet. An action therefore has to name its account on this venue.

use crate::Hex;
use crate::directory::Signing;
use crate::error::{Result, invalid};
use crate::signing::{Dialect, Reading, Signed, Vouched};
use crate::venue::{Venue, ask};
use kestrel_gateway::Party;
use kestrel_types::*;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

/// The accounts that a caller may bring actions for.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Scope {
    /// Only those that the actions name themselves.
    Named,
    /// That of its token too.
    Account(AccountId),
    /// Any, since it is the operator or a program on the gateway's machine.
    Any,
}

pub const UNNAMED: &str = "This action could have been signed for another venue. Put your token into \
    the base URL, or give your account's address as vaultAddress; see `kestrel token new`.";

impl Scope {
    pub fn of_token(account: AccountId) -> Self {
        if account == AccountId::VENUE { Self::Any } else { Self::Account(account) }
    }
}

pub struct Signer {
    pub key: KeyInfo,
    /// What it signed.
    pub hash: [u8; 32],
    pub address: Hex<20>,
    /// Whether something other than its address said which account it acts for.
    pub is_named: bool,
}

/// The dialect in which each account last signed, by its number modulo their count. Trying that first
/// spares the recoveries for the others.
static DIALECTS: [AtomicU8; 1 << 18] = [const { AtomicU8::new(0) }; _];

/// Who signed an action, if it was in this dialect.
#[derive(Clone, Copy)]
struct Guess {
    dialect: Dialect,
    reading: Reading,
    address: Hex<20>,
}

/// Recovers signers until one is `known`, who is then the last.
fn guess(
    signed: &Signed,
    first: Dialect,
    known: impl Fn(Hex<20>) -> Option<KeyInfo>,
) -> Result<(Vec<Guess>, Option<KeyInfo>)> {
    let mut guesses = Vec::<Guess>::new();
    for dialect in first.and_others() {
        let reading = signed.reading(dialect)?;
        if guesses.iter().all(|it| it.reading != reading) {
            let Some(address) = signed.signer(&reading) else {
                return invalid("Unable to recover signer.");
            };
            guesses.push(Guess { dialect, reading, address });
            if let Some(key) = known(address) {
                return Ok((guesses, Some(key)));
            }
        }
    }
    guesses.sort_by_key(|it| it.dialect);
    Ok((guesses, None))
}

async fn look_up(
    venue: &Venue,
    party: Party,
    signing: Signing,
    guesses: &[Guess],
) -> Result<(KeyInfo, Guess)> {
    let _turn = venue.look_up_turn(party).await?;
    let known = |it: &Guess| Some((venue.directory.known_signer(signing, it.address.into())?, *it));
    if let Some(found) = guesses.iter().find_map(known) {
        return Ok(found);
    }
    let keys = guesses.iter().map(|it| venue.signer(signing, it.address.into()));
    let keys = futures_util::future::try_join_all(keys).await?;
    match keys.into_iter().zip(guesses).find_map(|(key, it)| Some((key?, *it))) {
        Some(found) => Ok(found),
        None => invalid(format!("User or API Wallet {} does not exist.", guesses[0].address)),
    }
}

impl Signer {
    pub async fn of(
        venue: &Venue,
        (scope, party): (Scope, Party),
        signed: &Signed,
    ) -> Result<Self> {
        if let Some(Vouched { key, address, reorders, .. }) = signed.vouched {
            return Ok(Self { key, hash: signed.hash(reorders)?, address, is_named: true });
        }
        let mut account = named_account(venue, scope, signed.vault_address)?;
        // A wallet without a token cannot look its account up, so it may name only the venue.
        account.take_if(|it| {
            *it == AccountId::VENUE && signed.kind().is_ok_and(super::self_service::is_about_tokens)
        });
        let last = &DIALECTS[account.unwrap_or_default().0 as usize % DIALECTS.len()];
        let signing = (account, SessionId(signed.nonce));
        let (first, known) = (Dialect(last.load(Relaxed)), |it: Hex<20>| {
            venue.directory.known_signer(signing, it.into())
        });
        let (key, Guess { dialect, reading, address }) = match guess(signed, first, known)? {
            (guesses, Some(key)) => (key, guesses[guesses.len() - 1]),
            (guesses, None) => Box::pin(look_up(venue, party, signing, &guesses)).await?,
        };
        if dialect != first {
            last.store(dialect.0, Relaxed);
        }
        Ok(Self { key, hash: reading.hash, address, is_named: account.is_some() })
    }

    /// Notes whether it could act in its account.
    pub fn note_home(&self, venue: &Venue, is_open: bool) {
        if !self.is_named {
            venue.directory.set_home(self.address.into(), is_open.then_some(self.key));
        }
    }

    /// Whether a nonce of its can no longer run.
    pub async fn has_spent(&self, venue: &Venue, nonce: u64) -> Result<bool> {
        let id = RequestId { key: self.key.id, session: SessionId(nonce), seq: 1 };
        let query = Query::IsSpent { account: self.key.account, id };
        Ok(ask!(venue, query, Reply::IsSpent(it) => it)?.1)
    }

    /// Whether its account runs only actions that sign this venue's name.
    pub async fn must_bind(&self, venue: &Venue) -> Result<bool> {
        let query = Query::Permissions(self.key.account);
        Ok(!ask!(venue, query, Reply::Permissions(it) => it)?.1.allow(Permission::UnboundActions))
    }

    /// The highest nonce that its key has forgotten by now.
    pub async fn floor(&self, venue: &Venue) -> Result<SessionId> {
        let live = Query::Key { account: Some(self.key.account), key: self.address.into() };
        Ok(ask!(venue, live, Reply::Key(it) => it.session_floor)?.1)
    }

    pub async fn is_revoked(&self, venue: &Venue) -> bool {
        let is_unknown = |it: crate::ApiError| it.rejection() == Some(Reject::UnknownKey);
        if !venue.directory.is_revoked(self.key) && self.floor(venue).await.is_err_and(is_unknown) {
            venue.directory.note_revoked(self.key);
        }
        venue.directory.is_revoked(self.key)
    }

    /// Moves it to the best claim to its address, if it named no account and that is now another's.
    pub async fn find_new_home(&mut self, venue: &Venue, nonce: u64) -> Result<bool> {
        if self.is_named {
            return Ok(false);
        }
        self.note_home(venue, false);
        let home = venue.signer((None, SessionId(nonce)), self.address.into()).await?;
        Ok(home.is_some_and(|it| std::mem::replace(&mut self.key, it).account != it.account))
    }
}

fn named_account(venue: &Venue, scope: Scope, vault: Option<Hex<20>>) -> Result<Option<AccountId>> {
    match (vault.map(|address| venue.account_at(address)), scope) {
        (Some(None), _) => invalid("vaultAddress is not the address of an account of this venue."),
        (Some(account), _) => Ok(account),
        (None, Scope::Any) => Ok(None),
        (None, Scope::Account(account)) => Ok(Some(account)),
        (None, Scope::Named) => invalid(UNNAMED),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Wallet;

    #[test]
    fn a_signer_of_a_known_dialect_costs_one_recovery_and_no_reading_costs_two() {
        let wallet = Wallet::generate();
        let signed =
            serde_json::from_value(wallet.sign(serde_json::json!({"type": "noop"}), 1)).unwrap();
        let (account, id, session_floor, last_update) = Default::default();
        let key = KeyInfo { account, id, role: Role::Owner, session_floor, last_update };
        let known = |address| (address == wallet.address()).then_some(key);
        let recoveries = [0, 1].map(|first| guess(&signed, Dialect(first), known).unwrap().0.len());
        assert_eq!(recoveries, [1, 2]);
        assert_eq!(guess(&signed, Dialect(0), |_| None).unwrap().0.len(), 2);
    }
}
