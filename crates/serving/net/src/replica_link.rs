//! Links to a replica: mutual TLS, then a hello each way.
//!
//! A link lasts only as long as the rights of its other end: after that, reading it fails.

use crate::credentials::{Current, Shown, follow_files};
use crate::hello::{Hello, refused};
use crate::renewal::Showing;
use crate::*;
use anyhow::{Context, Result, anyhow};
use kestrel_types::node_wire::{Control, ControlReply, FromReplica, ReplicaStatus, ToReplica};
use kestrel_types::{LinkVersion, LinkVersions, Millis, NodeId};
use std::{io, sync::Arc, time::Duration};
use tokio::io::{ReadHalf, WriteHalf};
use tokio::{net::TcpStream, sync::watch, time::timeout};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

/// The longest frame between nodes.
pub const NODE_FRAME_BYTES_MAX: usize = 256 << 20;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
/// How often an open link is checked for a certificate that has expired meanwhile.
const EXPIRY_CHECK_EVERY: Duration = Duration::from_secs(5);
const DAY_MS: u64 = 86_400_000;

/// The reading half of a link between nodes.
pub type LinkReader = FrameReader<ReadHalf<TlsStream<TcpStream>>>;
/// The writing half of a link between nodes.
pub type LinkWriter = FrameWriter<WriteHalf<TlsStream<TcpStream>>>;

/// One node's means to open and accept links.
#[derive(Clone)]
pub struct Linker {
    name: NodeName,
    credentials: watch::Sender<Credentials>,
}

impl Linker {
    /// Loads the node's certificate.
    pub fn new(config: &ClusterConfig, name: NodeName) -> Result<Self> {
        Ok(Self { name, credentials: watch::Sender::new(Credentials::load(config, name)?) })
    }

    /// Takes up changes to the cluster file and to the node's certificate, for ever.
    pub fn follow_files(&self) -> impl Future<Output = ()> + use<> {
        follow_files(self.credentials.clone())
    }

    /// Whose it is.
    pub fn name(&self) -> NodeName {
        self.name
    }

    /// What is in force now. Do not hold on to it.
    pub fn credentials(&self) -> watch::Ref<'_, Credentials> {
        self.credentials.borrow()
    }

    /// Tells of every later change to that.
    pub fn changes(&self) -> watch::Receiver<Credentials> {
        self.credentials.subscribe()
    }

    /// Takes up what the log says about replicas.
    pub fn set_roll(&self, roll: Roll) {
        self.credentials.send_if_modified(|it| std::mem::replace(&mut it.roll, roll) != it.roll);
    }

    /// Takes up the venue's time, which judges certificates where this machine's clock cannot.
    pub fn set_venue_time(&self, time: Millis) {
        let day = time.0 - time.0 % DAY_MS;
        if self.credentials().venue_day != Millis(day) {
            self.credentials.send_modify(|it| it.venue_day = Millis(day));
        }
    }

    /// What a gateway shows to clients.
    pub fn gateway_tls(&self) -> Arc<rustls::ServerConfig> {
        tls::gateway_tls(Arc::new(Current(self.changes())))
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
        self.open(to, at, false).await
    }

    /// Opens a link on which even a replica's certificate counts as an onlooker's, and not as a peer's.
    pub async fn visit(&self, to: NodeId, at: &Address) -> io::Result<(LinkReader, LinkWriter)> {
        self.open(NodeName::Replica(to), at, true).await
    }

    async fn open(
        &self,
        to: NodeName,
        at: &Address,
        is_visit: bool,
    ) -> io::Result<(LinkReader, LinkWriter)> {
        let own = self.credentials().clone();
        let mut address = None;
        if let NodeName::Replica(id) = to {
            own.check_replica(id).map_err(refused)?;
        }
        if let NodeName::Replica(id) = self.name {
            address = own.config().replica(id).ok().map(|it| it.address.clone());
        }
        let handshake = async {
            let tcp = at.dial().await?;
            tcp.set_nodelay(true)?;
            let connector = TlsConnector::from(own.tls.0.clone());
            let mut tls = connector.connect(to.server_name(), tcp).await?;
            let theirs = Certificate::shown(tls.get_ref().1)?;
            own.judge(to, &theirs).map_err(|why| refused(format!("{why:#}")))?;
            let (versions, shown) = (LinkVersions::SPOKEN, own.shown());
            let hello = Hello { versions, name: self.name, file: shown.file, address, is_visit };
            let version = hello::call(&mut tls, hello, to).await?;
            let (mut reader, writer) = split(tls.into(), version);
            reader.lapse = Box::pin(lapse(self.changes(), (to, theirs)));
            reader.renewal.own = Some(Showing::new(self.changes(), shown));
            Ok((reader, writer))
        };
        timeout(HANDSHAKE_TIMEOUT, handshake).await?.map_err(|error| name_refusal(error, to))
    }

    /// Accepts a link, and returns the name that the caller proved.
    pub async fn accept(&self, tcp: TcpStream) -> io::Result<(NodeName, LinkReader, LinkWriter)> {
        let (shown, from) = (self.credentials().shown(), tcp.peer_addr()?.ip());
        let acceptor = self.credentials().tls.1.clone();
        let handshake = async {
            tcp.set_nodelay(true)?;
            let mut tls = TlsAcceptor::from(acceptor).accept(tcp).await?;
            let theirs = Certificate::shown(tls.get_ref().1)?;
            let admit =
                |name| self.credentials().judge(name, &theirs).map_err(|e| format!("{e:#}"));
            let (Hello { name, file, address, is_visit, .. }, version) =
                hello::answer(&mut tls, (self.name, LinkVersions::SPOKEN), admit).await?;
            // Only alarms read this, so no open link needs waking.
            self.credentials.send_if_modified(|it| {
                if !is_visit {
                    it.callers.insert(name, Shown { certificate: theirs.clone(), file });
                }
                false
            });
            let (mut reader, mut writer) = split(tls.into(), version);
            reader.lapse = Box::pin(lapse(self.changes(), (name, theirs)));
            writer.showing = Some(Showing::new(self.changes(), shown));
            (reader.caller_address, reader.is_visit) = (address, is_visit);
            Ok((name, reader, writer))
        };
        timeout(HANDSHAKE_TIMEOUT, handshake).await?.map_err(|error| name_refusal(error, from))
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

/// Waits until the other end has lost its rights.
async fn lapse(
    mut credentials: watch::Receiver<Credentials>,
    (name, theirs): (NodeName, Certificate),
) -> String {
    loop {
        if let Err(why) = credentials.borrow_and_update().judge(name, &theirs) {
            return format!("{why:#}");
        }
        // A link may outlive its linker.
        if let Ok(Err(_)) = timeout(EXPIRY_CHECK_EVERY, credentials.changed()).await {
            tokio::time::sleep(EXPIRY_CHECK_EVERY).await;
        }
    }
}

/// Makes a handshake that failed over a certificate a refusal, which operators get to see.
fn name_refusal(error: io::Error, other: impl std::fmt::Display) -> io::Error {
    match error.get_ref().and_then(|it| it.downcast_ref()) {
        Some(why @ (rustls::Error::InvalidCertificate(_) | rustls::Error::AlertReceived(_))) => {
            refused(format!("{other} and this node do not trust the same authority ({why})"))
        }
        _ => error,
    }
}

fn split(tls: TlsStream<TcpStream>, version: LinkVersion) -> (LinkReader, LinkWriter) {
    let (read, write) = tokio::io::split(tls);
    (FrameReader::new(read, NODE_FRAME_BYTES_MAX, version), FrameWriter::new(write, version))
}
