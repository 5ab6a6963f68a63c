//! Who a node is, and the TLS settings that prove it.
//!
//! The cluster's authority signs one certificate per node, for a name such as
//! `replica-3.kestrel`. Names, not addresses, are checked, so a node can move.

use crate::ClusterConfig;
use anyhow::{Context, Result};
use kestrel_types::NodeId;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, pem::PemObject};
use rustls::{ClientConfig, RootCertStore, ServerConfig, server::WebPkiClientVerifier};
use rustls::{ConfigBuilder, WantsVerifier, crypto::CryptoProvider};
use serde::{Deserialize, Serialize};
use std::{path::PathBuf, sync::Arc};

pub use {rustls, tokio_rustls};

/// A holder of one of the cluster's certificates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum NodeName {
    /// A replica or observer.
    Replica(NodeId),
    /// A gateway.
    Gateway(u32),
    /// An operator's command that talks to replicas directly.
    Tool,
}

impl std::fmt::Display for NodeName {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Replica(id) => write!(f, "replica-{id}"),
            Self::Gateway(id) => write!(f, "gateway-{id}"),
            Self::Tool => write!(f, "tool"),
        }
    }
}

impl NodeName {
    pub(crate) fn dns_name(self) -> String {
        format!("{self}.kestrel")
    }

    /// The name that its certificate is checked against.
    pub fn server_name(self) -> ServerName<'static> {
        ServerName::try_from(self.dns_name()).expect("node names are valid DNS names")
    }

    /// The file with its certificate and secret key.
    pub fn identity_path(self, config: &ClusterConfig) -> PathBuf {
        config.keys_dir().join(format!("{self}.pem"))
    }

    fn identity(
        self,
        config: &ClusterConfig,
    ) -> Result<(Vec<CertificateDer<'static>>, PrivateKeyDer<'static>)> {
        let path = self.identity_path(config);
        let read = || -> Result<_> {
            let pem = std::fs::read(&path)?;
            Ok((vec![CertificateDer::from_pem_slice(&pem)?], PrivateKeyDer::from_pem_slice(&pem)?))
        };
        read().with_context(|| format!("cannot use the certificate {}", path.display()))
    }
}

fn provider() -> Arc<CryptoProvider> {
    Arc::new(rustls::crypto::aws_lc_rs::default_provider())
}

fn client_builder() -> Result<ConfigBuilder<ClientConfig, WantsVerifier>> {
    Ok(ClientConfig::builder_with_provider(provider()).with_safe_default_protocol_versions()?)
}

fn server_builder() -> Result<ConfigBuilder<ServerConfig, WantsVerifier>> {
    Ok(ServerConfig::builder_with_provider(provider()).with_safe_default_protocol_versions()?)
}

fn roots(config: &ClusterConfig) -> Result<RootCertStore> {
    let authority = CertificateDer::from_pem_slice(config.authority.as_bytes())
        .context("the cluster file's `authority` is not a PEM certificate")?;
    let mut roots = RootCertStore::empty();
    roots.add(authority)?;
    Ok(roots)
}

/// What a client needs to check a gateway, by [`NodeName::server_name`].
pub fn client_tls(config: &ClusterConfig) -> Result<Arc<ClientConfig>> {
    Ok(Arc::new(client_builder()?.with_root_certificates(roots(config)?).with_no_client_auth()))
}

/// What a gateway shows to clients.
pub fn gateway_tls(config: &ClusterConfig, gateway: u32) -> Result<Arc<ServerConfig>> {
    let (chain, key) = NodeName::Gateway(gateway).identity(config)?;
    Ok(Arc::new(server_builder()?.with_no_client_auth().with_single_cert(chain, key)?))
}

/// Both ends of a link on which each side checks the other.
pub(crate) fn mutual_tls(
    config: &ClusterConfig,
    name: NodeName,
) -> Result<(Arc<ClientConfig>, Arc<ServerConfig>)> {
    let (chain, key) = name.identity(config)?;
    let roots = Arc::new(roots(config)?);
    let client = client_builder()?
        .with_root_certificates(roots.clone())
        .with_client_auth_cert(chain.clone(), key.clone_key())?;
    let server = server_builder()?
        .with_client_cert_verifier(
            WebPkiClientVerifier::builder_with_provider(roots, provider()).build()?,
        )
        .with_single_cert(chain, key)?;
    Ok((Arc::new(client), Arc::new(server)))
}
