//! Links to a replica: mutual TLS, then one frame in which the caller names itself.

use crate::{framed::invalid, tls::mutual_tls, *};
use anyhow::{Context, Result, anyhow};
use kestrel_types::node_wire::{Control, ControlReply, FromReplica, ReplicaStatus, ToReplica};
use kestrel_types::{NodeId, codec, frame};
use rustls::{client::verify_server_name, server::ParsedCertificate};
use std::{io, time::Duration};
use tokio::io::{AsyncReadExt, ReadHalf, WriteHalf};
use tokio::{net::TcpStream, time::timeout};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

/// The version of every protocol between nodes.
pub const NODE_PROTOCOL_VERSION: u32 = 1;
/// The longest frame between nodes.
pub const NODE_FRAME_BYTES_MAX: usize = 256 << 20;
const HELLO_BYTES_MAX: usize = 64;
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
            let tls = self.connector.connect(to.server_name(), tcp).await?;
            let (reader, mut writer) = split(tls.into());
            writer.send(&(NODE_PROTOCOL_VERSION, self.name)).await?;
            Ok((reader, writer))
        };
        timeout(HANDSHAKE_TIMEOUT, handshake).await?
    }

    /// Accepts a link, and returns the name that the caller proved.
    pub async fn accept(&self, tcp: TcpStream) -> io::Result<(NodeName, LinkReader, LinkWriter)> {
        let handshake = async {
            tcp.set_nodelay(true)?;
            let mut tls = self.acceptor.accept(tcp).await?;
            let mut hello = [0; HELLO_BYTES_MAX];
            let bytes = tls.read_u32_le().await? as usize;
            let too_long = frame::FrameTooLong { bytes, bytes_max: HELLO_BYTES_MAX };
            let hello = hello.get_mut(..bytes).ok_or_else(|| invalid(too_long))?;
            tls.read_exact(hello).await?;
            let name = check_hello(hello, tls.get_ref().1)?;
            let (reader, writer) = split(tls.into());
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

fn check_hello(hello: &[u8], tls: &rustls::ServerConnection) -> io::Result<NodeName> {
    let (version, rest) = codec::decode_prefix::<u32>(hello).map_err(invalid)?;
    if version != NODE_PROTOCOL_VERSION {
        return Err(invalid(format!("protocol version {version}, not {NODE_PROTOCOL_VERSION}")));
    }
    let name: NodeName = codec::decode(rest).map_err(invalid)?;
    let certificate = tls.peer_certificates().and_then(<[_]>::first);
    let certificate = certificate.ok_or_else(|| invalid("the caller has no certificate"))?;
    let certificate = ParsedCertificate::try_from(certificate).map_err(invalid)?;
    verify_server_name(&certificate, &name.server_name()).map_err(invalid)?;
    Ok(name)
}

fn split(tls: TlsStream<TcpStream>) -> (LinkReader, LinkWriter) {
    let (read, write) = tokio::io::split(tls);
    (FrameReader::new(read, NODE_FRAME_BYTES_MAX), FrameWriter::new(write))
}
