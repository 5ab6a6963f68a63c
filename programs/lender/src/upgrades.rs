//! What the pool does about an upgrade of its vault. New code could make up any pledge or price, so the pool
//! lends, and prices its own shares, only on the code that it was deployed with.
//!
//! The pledges themselves are in the new code's hands whatever the pool does. So selling them on its word risks nothing more.

use crate::Lender;
use kestrel_example_messages::lender::Command;
use kestrel_program::storage::Constant;
use kestrel_program::{AccountId, read, require};

/// How often the vault had been upgraded when the pool was deployed.
const UPGRADES: Constant<u32> = Constant::new(b'U');

pub const NO_NEW_LOANS: &str =
    "the vault has announced or had an upgrade, so nothing is lent on it";

/// Where the vault's code stands.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum VaultCode {
    Trusted,
    /// An upgrade is announced. Nothing more is lent, and borrowers have time to repay.
    Ending,
    /// Half the delay has passed, so anyone may enforce any loan on it.
    LoansAreDue,
    /// The loans stay due, but it has no say in what a supplier pays or gets.
    Replaced,
}

/// It is for the constructor.
pub fn trust(vault: AccountId) {
    let vault = read::program(vault);
    require(vault.is_upgrading == 0, NO_NEW_LOANS);
    UPGRADES.init(&vault.upgrades);
}

/// Whether a command may ask new code, since it neither pays out the pool's cash nor issues shares.
pub fn may_ask_new_code(command: &Command) -> bool {
    use Command::*;
    matches!(command, Enforce { .. } | EnforceAtLeast { .. } | Enforceable { .. } | Balance { .. })
}

impl Lender<'_> {
    /// Whether this call must do without the vault's pledges and prices.
    pub fn distrusts_vault(&self) -> bool {
        !self.may_ask_new_code && self.vault_code() == VaultCode::Replaced
    }

    pub fn vault_code(&self) -> VaultCode {
        let Some(terms) = &self.terms.collateral else { return VaultCode::Trusted };
        match read::program(terms.vault) {
            vault if vault.upgrades > 0 && vault.upgrades != UPGRADES.get() => VaultCode::Replaced,
            vault if vault.is_upgrading == 0 => VaultCode::Trusted,
            vault if vault.is_upgrade_near() => VaultCode::LoansAreDue,
            _ => VaultCode::Ending,
        }
    }
}
