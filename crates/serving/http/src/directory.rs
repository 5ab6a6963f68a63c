//! Which account an address stands for.
//!
//! Any account can add any address as a key, so the address alone does not say. A token does, and
//! so does an account's own address, which no wallet has.

use crate::Hex;
use crate::error::{ApiError, Result, invalid};
use crate::venue::{Venue, ask};
use kestrel_types::*;
use lru::LruCache;
use parking_lot::Mutex;
use sha3::{Digest, Keccak256};
use std::num::NonZero;

const KEYS_MAX: NonZero<usize> = NonZero::new(1 << 17).unwrap();
const VENUE_BYTES: usize = 16;

/// An account's own address on the venue whose cluster has this id. Clients sign it as their
/// `vaultAddress`, which makes their actions void anywhere else.
pub fn account_address(cluster: &[u8], account: AccountId) -> Hex<20> {
    let venue = Keccak256::new().chain_update("Kestrel account").chain_update(cluster).finalize();
    with_account(Hex(std::array::from_fn(|at| venue[at])), account)
}

fn with_account(Hex(mut address): Hex<20>, account: AccountId) -> Hex<20> {
    address[VENUE_BYTES..].copy_from_slice(&account.0.to_be_bytes());
    Hex(address)
}

/// The account that an action names, if any, and its nonce.
pub type Signing = (Option<AccountId>, SessionId);

/// The keys that have been looked up, each under the account that was named for it, if any was.
/// A key keeps its number for ever, and the engine checks revocation itself.
pub struct Directory {
    keys: Mutex<LruCache<(Option<AccountId>, PublicKey), KeyInfo>>,
    /// An account's master, or its lack of one, never changes either.
    masters: Mutex<LruCache<AccountId, Option<AccountId>>>,
    /// Those that have been found revoked, which is for good.
    revoked: Mutex<LruCache<(AccountId, KeyId), ()>>,
}

impl Default for Directory {
    fn default() -> Self {
        Self {
            keys: LruCache::new(KEYS_MAX).into(),
            masters: LruCache::new(KEYS_MAX).into(),
            revoked: LruCache::sparse(KEYS_MAX).into(),
        }
    }
}

impl Directory {
    pub fn known(&self, account: Option<AccountId>, key: PublicKey) -> Option<KeyInfo> {
        self.keys.lock().get(&(account, key)).copied()
    }

    pub fn is_revoked(&self, key: KeyInfo) -> bool {
        self.revoked.lock().get(&(key.account, key.id)).is_some()
    }

    pub fn note_revoked(&self, key: KeyInfo) {
        self.revoked.lock().put((key.account, key.id), ());
    }

    /// A known signer. Without an account, a nonce that it may have used in another needs a look-up.
    pub fn known_signer(&self, (account, nonce): Signing, address: PublicKey) -> Option<KeyInfo> {
        self.known(account, address).filter(|home| account.is_some() || nonce > home.session_floor)
    }

    /// Notes where an address has just acted without naming an account, or that it no longer can.
    /// Until it has acted, another account may yet get the better claim.
    pub fn set_home(&self, address: PublicKey, home: Option<KeyInfo>) {
        let mut keys = self.keys.lock();
        _ = match home {
            Some(key) => keys.put((None, address), key),
            None => keys.pop(&(None, address)),
        };
    }
}

impl Venue {
    pub fn address_of(&self, account: AccountId) -> Hex<20> {
        with_account(self.own_address, account)
    }

    /// The account whose own address this is.
    pub fn account_at(&self, address: Hex<20>) -> Option<AccountId> {
        let account = AccountId(u32::from_be_bytes(*address.0.last_chunk()?));
        (self.address_of(account) == address).then_some(account)
    }

    /// A key, live or revoked: an account's, or else that of the best claim to an address.
    pub async fn key(&self, account: Option<AccountId>, key: PublicKey) -> Result<Option<KeyInfo>> {
        // A home may have moved, which only an action finds out.
        if let Some(known) = account.and_then(|_| self.directory.known(account, key)) {
            return Ok(Some(known));
        }
        let found = self.sole_holder(key, account.map(Among::Only)).await?;
        let found = found.filter(|it| account.is_none_or(|account| it.account == account));
        if let (Some(_), Some(found)) = (account, found) {
            self.directory.keys.lock().put((account, key), found);
        }
        Ok(found)
    }

    /// The same for a signer, whose resend goes to the account in which it ran.
    pub async fn signer(
        &self,
        (account, nonce): Signing,
        address: PublicKey,
    ) -> Result<Option<KeyInfo>> {
        match account.is_none() {
            true => self.sole_holder(address, Some(Among::Signed(nonce))).await,
            false => self.key(account, address).await,
        }
    }

    async fn sole_holder(&self, key: PublicKey, among: Option<Among>) -> Result<Option<KeyInfo>> {
        match self.holder(key, among).await {
            Err(error) if error.rejection() == Some(Reject::AlreadyInUse) => invalid(
                "Several accounts have this address. Put your token into the base URL; \
                 see `kestrel token`.",
            ),
            found => found,
        }
    }

    /// An account's live keys.
    pub async fn keys(&self, account: AccountId) -> Result<Vec<(KeyId, KeyGrant)>> {
        Ok(ask!(self, Query::Keys(account), Reply::Keys(it) => it)?.1)
    }

    /// An account's status, sub-accounts and agents.
    pub async fn profile(&self, account: AccountId) -> Result<AccountProfile> {
        Ok(ask!(self, Query::Profile(account), Reply::Profile(it) => it)?.1)
    }

    /// None unless it is a sub-account.
    pub async fn master_of(&self, account: AccountId) -> Result<Option<AccountId>> {
        if let Some(known) = self.directory.masters.lock().get(&account) {
            return Ok(*known);
        }
        let master = match Box::pin(self.profile(account)).await {
            Err(error) if error.rejection() == Some(Reject::UnknownAccount) => return Ok(None),
            profile => profile?.master,
        };
        master.inspect(|master| self.handle.note_master(account, *master));
        self.directory.masters.lock().put(account, master);
        Ok(master)
    }

    /// The account that gets what is sent to an address. A claim that its own account has made does not count.
    pub async fn payee(&self, address: Hex<20>) -> Result<AccountId> {
        if let Some(account) = self.account_at(address) {
            return Ok(account);
        }
        match ask!(self, Query::Payees(address.into()), Reply::Accounts(it) => it)?.1[..] {
            [account] => Ok(account),
            _ => invalid(
                "The operator has opened no account, or several, for that wallet. Send to the receiving \
                 account's own address.",
            ),
        }
    }

    /// The account that an address stands for, as far as `viewer` may know.
    pub async fn account_shown_to(
        &self,
        viewer: Option<AccountId>,
        address: Hex<20>,
    ) -> Result<Option<AccountId>> {
        if let Some(account) = self.account_at(address) {
            return Ok(Some(account));
        }
        match self.holder(address.into(), Some(Among::ShownTo(viewer))).await {
            Err(error) if error.rejection() == Some(Reject::AlreadyInUse) => Err(ApiError::Hidden),
            found => Ok(found?.map(|key| key.account)),
        }
    }

    async fn holder(&self, key: PublicKey, among: Option<Among>) -> Result<Option<KeyInfo>> {
        let query = match among {
            Some(among) => Query::Holder { key, among },
            None => Query::Key { account: None, key },
        };
        match ask!(self, query, Reply::Key(it) => it) {
            Err(error) if error.rejection() == Some(Reject::UnknownKey) => Ok(None),
            found => Ok(Some(found?.1)),
        }
    }
}

impl From<Hex<20>> for PublicKey {
    fn from(address: Hex<20>) -> Self {
        Self::Address(address.0)
    }
}
