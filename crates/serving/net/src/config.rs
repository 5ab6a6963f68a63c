//! The cluster file: who the nodes are and where. It holds no secret, so clients get a copy.

use crate::{
    Address, Certificate, LowestSerials, NodeName, OperatorKey, Origin, Site, explain_toml,
};
use anyhow::{Context, Result, ensure};
use kestrel_types::{AccountId, KeyGrant, NodeId, PublicKey, Role};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

/// The newest format of the cluster file. A file has version 1, which clients of every release
/// read, until it needs `operators`, `last_serial` or `lowest_serial`.
pub const CLUSTER_FILE_VERSION: u32 = 2;
/// The cluster file's name within a cluster's folder.
pub const CLUSTER_FILE_NAME: &str = "cluster.toml";

/// A whole cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterConfig {
    /// The file's format.
    pub version: u32,
    /// Random, so that one cluster's disks and logons are never taken for another's.
    #[serde(with = "hex")]
    pub id: [u8; 16],
    /// The operator's first public key.
    #[serde(with = "hex")]
    pub operator: [u8; 32],
    /// The oracle's first public key.
    #[serde(with = "hex")]
    pub oracle: [u8; 32],
    /// The certificate, in PEM, that signs every node's. There are two while one replaces the other.
    pub authority: String,
    /// The keys that may sign controls, if not just `operator`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub operators: Option<Vec<OperatorKey>>,
    /// The serial of the last certificates that were signed, if not the first.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_serial: Option<u32>,
    /// Which certificates were replaced or withdrawn.
    #[serde(default, skip_serializing_if = "LowestSerials::is_empty")]
    pub lowest_serial: LowestSerials,
    /// Replicas and observers.
    #[serde(rename = "replica")]
    pub replicas: Vec<ReplicaConfig>,
    /// Gateways.
    #[serde(rename = "gateway")]
    pub gateways: Vec<GatewayConfig>,
    /// The folder that the file was read from. Keys are in `keys/` there.
    #[serde(skip)]
    pub dir: PathBuf,
    /// The file itself, which running processes read again.
    #[serde(skip)]
    pub origin: Option<Origin>,
}

/// One replica or observer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplicaConfig {
    /// Its number, from 1.
    pub id: NodeId,
    /// Where peers and gateways reach it.
    pub address: Address,
    /// Whether it votes when the cluster is created. After that, the log says who votes.
    pub voter: bool,
    /// Its data centre.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub site: Option<Site>,
}

/// One gateway.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewayConfig {
    /// Its number, from 1.
    pub id: u32,
    /// Where native clients reach it. TLS unless this is a loopback address.
    pub address: Address,
    /// Where it serves HTTP: the console, metrics and the JSON APIs.
    pub http: Address,
    /// Its data centre.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub site: Option<Site>,
}

impl GatewayConfig {
    /// The base URL of what it serves over HTTP.
    pub fn http_url(&self) -> String {
        format!("{}://{}", if self.http.is_loopback() { "http" } else { "https" }, self.http)
    }
}

impl ClusterConfig {
    /// Reads and checks a cluster file.
    pub fn load(path: &Path) -> Result<Self> {
        let read = || Self::parse(Origin { path: path.into(), text: crate::read_text(path)? });
        read().with_context(|| format!("cannot use the cluster file {}", path.display()))
    }

    pub(crate) fn parse(origin: Origin) -> Result<Self> {
        let mut config: Self =
            toml::from_str(&origin.text).map_err(|it| explain_toml(it, &origin.text))?;
        config.dir = origin.path.parent().unwrap_or(Path::new("")).into();
        config.origin = Some(origin);
        config.check()?;
        Ok(config)
    }

    /// Writes the cluster file into [`ClusterConfig::dir`].
    pub fn save(&self) -> Result<()> {
        self.check()?;
        crate::files::write_public(&self.path(), &toml::to_string_pretty(self)?)
    }

    fn check(&self) -> Result<()> {
        ensure!(
            (1..=CLUSTER_FILE_VERSION).contains(&self.version),
            "it has version {}, and this build reads versions 1 to {CLUSTER_FILE_VERSION}",
            self.version
        );
        Certificate::authorities(self)?;
        let (mut replicas, mut gateways) = (BTreeSet::from([0]), BTreeSet::from([0]));
        for id in self.replicas.iter().map(|replica| replica.id.0) {
            ensure!(replicas.insert(id), "replica id {id} is zero or used twice");
        }
        for id in self.gateways.iter().map(|gateway| gateway.id) {
            ensure!(gateways.insert(id), "gateway id {id} is zero or used twice");
        }
        Ok(())
    }

    /// Where [`ClusterConfig::save`] writes.
    pub fn path(&self) -> PathBuf {
        self.dir.join(CLUSTER_FILE_NAME)
    }

    /// One replica.
    pub fn replica(&self, id: NodeId) -> Result<&ReplicaConfig> {
        let found = self.replicas.iter().find(|replica| replica.id == id);
        found.with_context(|| format!("the cluster file has no replica {id}"))
    }

    /// How many replicas have this one's host, counting itself.
    pub fn on_host_of(&self, id: NodeId) -> usize {
        let Ok(ReplicaConfig { address: own, .. }) = self.replica(id) else { return 1 };
        let shares = |it: &Address| it.host == own.host || it.is_loopback() && own.is_loopback();
        self.replicas.iter().filter(|it| shares(&it.address)).count()
    }

    /// The replicas that may have been promoted in place of one that the file no longer lists.
    pub fn successors(&self) -> Vec<NodeId> {
        let is_gone = |name: &NodeName| match name {
            NodeName::Replica(id) => self.replica(*id).is_err(),
            _ => false,
        };
        let has_lost_one = self.lowest_serial.0.keys().any(is_gone);
        self.replicas.iter().filter(|it| has_lost_one && !it.voter).map(|it| it.id).collect()
    }

    /// The founders that the file still lists, and their successors.
    pub fn likely_voters(&self) -> std::collections::BTreeSet<NodeId> {
        self.replicas
            .iter()
            .filter(|it| it.voter)
            .map(|it| it.id)
            .chain(self.successors())
            .collect()
    }

    /// One gateway.
    pub fn gateway(&self, id: u32) -> Result<&GatewayConfig> {
        let found = self.gateways.iter().find(|gateway| gateway.id == id);
        found.with_context(|| format!("the cluster file has no gateway {id}"))
    }

    /// Everyone who should hold a certificate.
    pub fn names(&self) -> Vec<NodeName> {
        let replicas = self.replicas.iter().map(|it| NodeName::Replica(it.id));
        let gateways = self.gateways.iter().map(|it| NodeName::Gateway(it.id));
        replicas.chain(gateways).chain([NodeName::Tool]).collect()
    }

    /// The keys that may sign controls.
    pub fn operators(&self) -> Vec<OperatorKey> {
        self.operators.clone().unwrap_or_else(|| vec![OperatorKey(self.operator)])
    }

    /// The venue account's first keys: the operator's, then the oracle's.
    pub fn genesis_keys(&self) -> Vec<KeyGrant> {
        vec![
            KeyGrant { key: PublicKey::Ed25519(self.operator), role: Role::Operator },
            KeyGrant { key: PublicKey::Ed25519(self.oracle), role: Role::Oracle },
        ]
    }

    /// The folder of secrets.
    pub fn keys_dir(&self) -> PathBuf {
        self.dir.join("keys")
    }

    /// The operator's [`crate::KeyFile`].
    pub fn operator_key(&self) -> PathBuf {
        self.keys_dir().join("operator.key")
    }

    /// The oracle's [`crate::KeyFile`].
    pub fn oracle_key(&self) -> PathBuf {
        self.keys_dir().join("oracle.key")
    }

    /// An account's [`crate::KeyFile`]. `kestrel up` writes them from account 1, the default.
    pub fn account_key(&self, account: AccountId) -> PathBuf {
        self.keys_dir().join(format!("account-{account}.key"))
    }
}
