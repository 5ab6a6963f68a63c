//! Writes the keys and the cluster file of a new cluster, and certificates for later nodes.

use crate::*;
use anyhow::{Context, Result, ensure};
use kestrel_types::AccountId;
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

/// Creates a cluster's folder: its file, its authority, and a key for every node and role.
///
/// The cluster file comes last. Until it is there, a second try keeps the keys of the first.
pub fn found_cluster(
    dir: &Path,
    replicas: Vec<ReplicaConfig>,
    gateways: Vec<GatewayConfig>,
) -> Result<ClusterConfig> {
    let mut config = ClusterConfig {
        version: CLUSTER_FILE_VERSION,
        id: rand::random(),
        operator: [0; 32],
        oracle: [0; 32],
        authority: String::new(),
        replicas,
        gateways,
        dir: dir.into(),
    };
    ensure!(!is_written(&config.path()), "{} already holds a cluster", dir.display());
    std::fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
    std::fs::DirBuilder::new().recursive(true).mode(0o700).create(config.keys_dir())?;
    if !is_written(&authority_key_path(&config)) {
        write_secret(&authority_key_path(&config), &KeyPair::generate()?.serialize_pem())?;
    }
    config.authority = authority_params().self_signed(&authority_key(&config)?)?.pem();
    let public = |path: PathBuf| {
        KeyFile::load_or_generate(&path, AccountId::VENUE).map(|key| key.public_bytes())
    };
    (config.operator, config.oracle) =
        (public(config.operator_key())?, public(config.oracle_key())?);
    issue_missing_certificates(&config)?;
    config.save()?;
    Ok(config)
}

/// Signs a certificate for each node of the cluster file that has none, and returns their files.
pub fn issue_missing_certificates(config: &ClusterConfig) -> Result<Vec<PathBuf>> {
    let issuer = Issuer::new(authority_params(), authority_key(config)?);

    let replicas = config.replicas.iter().map(|node| (NodeName::Replica(node.id), vec![]));
    let gateways = config.gateways.iter().map(|node| {
        // Browsers and HTTP clients check the host that they dialled.
        (NodeName::Gateway(node.id), vec![node.http.host.clone()])
    });
    let mut issued = Vec::new();
    for (name, mut hosts) in replicas.chain(gateways).chain([(NodeName::Tool, vec![])]) {
        let path = name.identity_path(config);
        if !is_written(&path) {
            hosts.push(name.dns_name());
            let key = KeyPair::generate()?;
            let mut params = CertificateParams::new(hosts)?;
            params.use_authority_key_identifier_extension = true;
            let certificate = params.signed_by(&key, &issuer)?;
            write_secret(&path, &(certificate.pem() + &key.serialize_pem()))?;
            issued.push(path);
        }
    }
    Ok(issued)
}

fn authority_key(config: &ClusterConfig) -> Result<KeyPair> {
    let path = authority_key_path(config);
    let key = std::fs::read_to_string(&path)
        .with_context(|| format!("cannot read the authority's key {}", path.display()))?;
    Ok(KeyPair::from_pem(&key)?)
}

fn authority_key_path(config: &ClusterConfig) -> PathBuf {
    config.keys_dir().join("authority.pem")
}

fn authority_params() -> CertificateParams {
    let mut params = CertificateParams::default();
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    // Strict clients, such as Python from 3.13, need this, and its key id in what it signs.
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params.distinguished_name.push(DnType::CommonName, "Kestrel cluster authority");
    params
}
