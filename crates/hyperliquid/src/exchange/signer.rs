//! Whose an action is.
//!
//! Clients sign for Hyperliquid's networks, so a signature alone would be as good here as on any
//! venue that knows the wallet. An action therefore has to name its account on this venue.

use crate::Hex;
use crate::error::{Result, invalid};
use crate::signing::{SOURCES, Signed};
use crate::venue::Venue;
use kestrel_types::*;

/// The accounts that a caller may bring actions for.
#[derive(Clone, Copy)]
pub enum Scope {
    /// Only those that the actions name themselves.
    Named,
    /// That of its token too.
    Account(AccountId),
    /// Any, since it may read them all.
    Any,
}

impl Scope {
    pub fn of_token(account: AccountId) -> Self {
        if account == AccountId::VENUE { Self::Any } else { Self::Account(account) }
    }
}

pub struct Signer {
    pub key: KeyInfo,
    address: Hex<20>,
    /// Whether something other than its address said which account it acts for.
    is_named: bool,
}

impl Signer {
    pub async fn of(venue: &Venue, scope: Scope, signed: &Signed, hash: &[u8; 32]) -> Result<Self> {
        let account = named_account(venue, scope, signed.vault_address).await?;
        let signer = |key, address| Self { key, address, is_named: account.is_some() };
        let mut strangers = Vec::new();
        for source in SOURCES {
            let Some(address) = signed.signature.signer(hash, source) else {
                return invalid("Unable to recover signer.");
            };
            match venue.directory.known(account, address.into()) {
                Some(key) => return Ok(signer(key, address)),
                None => strangers.push(address),
            }
        }
        let keys = strangers.iter().map(|address| venue.key(account, (*address).into()));
        let keys = futures_util::future::try_join_all(keys).await?;
        match keys.into_iter().zip(&strangers).find_map(|(key, address)| Some((key?, *address))) {
            Some((key, address)) => Ok(signer(key, address)),
            None => invalid(format!("User or API Wallet {} does not exist.", strangers[0])),
        }
    }

    /// Notes whether it could act in its account.
    pub fn note_home(&self, venue: &Venue, is_open: bool) {
        if !self.is_named {
            venue.directory.set_home(self.address.into(), is_open.then_some(self.key));
        }
    }

    /// For an action that never ran.
    pub async fn check_not_revoked(&self, venue: &Venue) -> Result<()> {
        let live = Query::Key { account: Some(self.key.account), key: self.address.into() };
        if venue.query(live).await.is_err_and(|it| it.rejection() == Some(Reject::UnknownKey)) {
            self.note_home(venue, false);
            return invalid(super::statuses::rejection(Reject::NotPermitted));
        }
        Ok(())
    }
}

async fn named_account(
    venue: &Venue,
    scope: Scope,
    vault: Option<Hex<20>>,
) -> Result<Option<AccountId>> {
    match (vault.map(|address| venue.account_at(address)), scope) {
        (Some(None), _) => invalid("vaultAddress is not the address of an account of this venue."),
        (Some(account), _) => Ok(account),
        (None, Scope::Any) => Ok(None),
        _ if !venue.rules().await?.shares_addresses() => Ok(None),
        (None, Scope::Account(account)) => Ok(Some(account)),
        (None, Scope::Named) => invalid(
            "This action could have been signed for another venue. Put your token into the base \
             URL, or give your account's address as vaultAddress; see `kestrel token new`.",
        ),
    }
}
