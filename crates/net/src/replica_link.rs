//! Links to a replica: mutual TLS, then a hello each way.

use crate::{tls::mutual_tls, *};
use anyhow::{Context, Result, anyhow};
use kestrel_types::node_wire::{Control, ControlReply, FromReplica, ReplicaStatus, ToReplica};
use kestrel_types::{LinkVersion, LinkVersions, NodeId};
use rustls::{client::verify_server_name, pki_types::CertificateDer, server::ParsedCertificate};
use std::{io, time::Duration};
use tokio::io::{ReadHalf, WriteHalf};
use tokio::{net::TcpStream, time::timeout};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

/// The longest frame between nodes.
pub const NODE_FRAME_BYTES_MAX: usize = 256 << 20;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);

/// The reading half of a link between nodes.
pub type LinkReader = FrameReader<ReadHalf<TlsStream<TcpStream>>>;
/// The writing half of a link between nodes.
pub type LinkWriter = FrameWriter<WriteHalf<TlsStream<TcpStream>>>;

/// One node's means to open and accept links.
#[derive(Clone)]
pub struct Linker {
    name: NodeName,
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

impl Linker {
    /// Loads the node's certificate.
    pub fn new(config: &ClusterConfig, name: NodeName) -> Result<Self> {
        let (client, server) = mutual_tls(config, name)?;
        Ok(Self { name, connector: client.into(), acceptor: server.into() })
    }

    /// Opens a link to a replica, and checks that it is that replica.
    pub async fn connect(&self, to: NodeId, at: &Address) -> io::Result<(LinkReader, LinkWriter)> {
        self.connect_to(NodeName::Replica(to), at).await
    }

    /// Opens a link to any holder of a certificate, and checks its name.
    pub async fn connect_to(
        &self,
        to: NodeName,
        at: &Address,
    ) -> io::Result<(LinkReader, LinkWriter)> {
        let handshake = async {
            let tcp = TcpStream::connect((at.host.as_str(), at.port)).await?;
            tcp.set_nodelay(true)?;
            let mut tls = self.connector.connect(to.server_name(), tcp).await?;
            let version = hello::call(&mut tls, (self.name, LinkVersions::SPOKEN), to).await?;
            Ok(split(tls.into(), version))
        };
        timeout(HANDSHAKE_TIMEOUT, handshake).await?
    }

    /// Accepts a link, and returns the name that the caller proved.
    pub async fn accept(&self, tcp: TcpStream) -> io::Result<(NodeName, LinkReader, LinkWriter)> {
        let handshake = async {
            tcp.set_nodelay(true)?;
            let mut tls = self.acceptor.accept(tcp).await?;
            let certificate = tls.get_ref().1.peer_certificates().and_then(<[_]>::first).cloned();
            let admit = |name| check_name(certificate, name).map_err(|error| error.to_string());
            let (name, version) =
                hello::answer(&mut tls, (self.name, LinkVersions::SPOKEN), admit).await?;
            let (reader, writer) = split(tls.into(), version);
            Ok((name, reader, writer))
        };
        timeout(HANDSHAKE_TIMEOUT, handshake).await?
    }

    /// Sends one control to a replica over a new link, and waits for its answer.
    pub async fn control(&self, replica: &ReplicaConfig, control: Control) -> Result<ControlReply> {
        let ask = async {
            let (mut reader, mut writer) = self.connect(replica.id, &replica.address).await?;
            writer.send(&ToReplica::Control { id: 0, control }).await?;
            loop {
                if let FromReplica::Controlled { result, .. } = reader.receive().await? {
                    return result.map_err(|reason| anyhow!(reason));
                }
            }
        };
        ask.await.with_context(|| format!("replica {} at {}", replica.id, replica.address))
    }

    /// Asks a replica how it is.
    pub async fn status(&self, replica: &ReplicaConfig) -> Result<ReplicaStatus> {
        let reply = timeout(HANDSHAKE_TIMEOUT, self.control(replica, Control::Status)).await;
        match reply.with_context(|| format!("replica {} does not answer", replica.id))?? {
            ControlReply::Status(status) => Ok(*status),
            other => Err(anyhow!("replica {} gave {other:?} for its status", replica.id)),
        }
    }
}

fn check_name(certificate: Option<CertificateDer>, name: NodeName) -> Result<()> {
    let certificate = certificate.context("the caller has no certificate")?;
    Ok(verify_server_name(&ParsedCertificate::try_from(&certificate)?, &name.server_name())?)
}

fn split(tls: TlsStream<TcpStream>, version: LinkVersion) -> (LinkReader, LinkWriter) {
    let (read, write) = tokio::io::split(tls);
    (FrameReader::new(read, NODE_FRAME_BYTES_MAX, version), FrameWriter::new(write, version))
}
