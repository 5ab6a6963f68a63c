//! Which account is whose, what each is given, and the keys that act for them.
//!
//! A run starts on an empty venue, so account numbers follow from the scenario: the makers, the
//! flaky accounts, the bots, the holders, the deployer, and then the programs.

use crate::workload::{START_PRICE, Workload, lot_value};
use anyhow::Result;
use kestrel_client::Identity;
use kestrel_net::{ClusterConfig, KeyFile};
use kestrel_types::{AccountId, Atoms, PublicKey};

/// More margin than any scenario can use.
pub const AMPLE: Atoms = Atoms(10_i128.pow(21));

/// What a flaky account keeps when drained: enough for gas, too little for a loan.
pub fn flaky_floor() -> Atoms {
    Atoms(lot_value(START_PRICE).0 * 2 / 5)
}

/// What a flaky account withdraws and gets back.
pub fn flaky_swing() -> Atoms {
    Atoms(lot_value(START_PRICE).0 * 10)
}

#[derive(Clone, Debug)]
pub struct Roster {
    senders: u32,
    holders: u32,
    operator: Identity,
    /// The cluster's id.
    venue: Vec<u8>,
}

impl Roster {
    pub fn new(workload: &Workload, config: &ClusterConfig) -> Result<Self> {
        let operator = KeyFile::load(&config.operator_key())?;
        Ok(Self { venue: config.id.to_vec(), ..Self::with_key(workload, &operator) })
    }

    /// An account's own address.
    pub fn address_of(&self, account: AccountId) -> kestrel_http::Hex<20> {
        kestrel_http::account_address(&self.venue, account)
    }

    pub fn with_key(workload: &Workload, operator: &KeyFile) -> Self {
        let operator = Identity { account: AccountId::VENUE, key: operator.signing_key() };
        Self {
            senders: workload.senders(),
            holders: workload.scenario.holders,
            operator,
            venue: Vec::new(),
        }
    }

    /// A maker, a flaky account or a bot.
    pub fn sender(&self, number: u32) -> AccountId {
        AccountId(1 + number)
    }

    pub fn holder(&self, number: u32) -> AccountId {
        AccountId(1 + self.senders + number)
    }

    /// The last account that the operator opens.
    pub fn deployer(&self) -> AccountId {
        self.holder(self.holders)
    }

    /// The operator's key owns every account of the run, so no other secret has to be shared.
    pub fn owner_key(&self) -> PublicKey {
        PublicKey::Ed25519(self.operator.key.verifying_key().to_bytes())
    }

    pub fn identity(&self, account: AccountId) -> Identity {
        Identity { account, ..self.operator.clone() }
    }
}
