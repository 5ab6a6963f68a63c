//! The gateways that a client may use, which follow its cluster file.

use crate::{GREETING_WITHIN, Sites, forks::Listed};
use anyhow::{Result, ensure};
use kestrel_net::{tokio_rustls::TlsConnector, *};
use std::{io, pin::Pin, sync::Arc, time::Duration};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

const DIAL_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) const CLOSED: &str = "the gateway closed the connection";
pub(crate) const SILENT: &str = "the gateway does not answer";

pub(crate) trait Socket: AsyncRead + AsyncWrite + Send + Sync + Unpin {}
impl<S: AsyncRead + AsyncWrite + Send + Sync + Unpin> Socket for S {}

/// Ends with the number of the gateway that was dialled.
pub(crate) type Dial = Pin<Box<dyn Future<Output = (usize, io::Result<Greeted>)> + Send + Sync>>;

/// A connection on which the gateway has spoken. The kernel of a frozen one still accepts.
pub(crate) struct Greeted {
    pub socket: Box<dyn Socket>,
    pub reached: Reached,
    pub first_bytes: Vec<u8>,
    pub took: Duration,
}

/// The other end of a connection.
pub(crate) struct Reached {
    pub gateway: GatewayConfig,
    /// Loopback has none.
    certificate: Option<Certificate>,
}

struct Known {
    list: Vec<GatewayConfig>,
    sites: Arc<Sites>,
    tls: TlsConnector,
    trust: Trust,
}

impl Known {
    fn new(trust: Trust, only: Option<u32>) -> Result<Self> {
        let mut list = trust.config.gateways.clone();
        list.retain(|gateway| only.is_none_or(|id| id == gateway.id));
        let sites = Arc::new(Sites::of(&list));
        Ok(Self { list, sites, tls: client_tls(&trust.config)?.into(), trust })
    }
}

#[derive(Clone)]
pub(crate) struct Gateways(watch::Receiver<Known>);

impl Gateways {
    /// All of the file's, or `only` one.
    pub fn follow(cluster: &ClusterConfig, only: Option<u32>) -> Result<Self> {
        only.map(|id| cluster.gateway(id)).transpose()?;
        ensure!(!cluster.gateways.is_empty(), "the cluster file names no gateway");
        let (sender, known) = watch::channel(Known::new(Trust::new(cluster.clone())?, only)?);
        if let Some(mut file) = Rereader::new(cluster) {
            tokio::spawn(async move {
                while timeout(REREAD_EVERY, sender.closed()).await.is_err() {
                    if let Ok(Some(trust)) = file.changed().await
                        && let Ok(known) = Known::new(trust, only)
                    {
                        sender.send_replace(known);
                    }
                }
            });
        }
        Ok(Self(known))
    }

    pub fn cluster_id(&self) -> [u8; 16] {
        self.0.borrow().trust.config.id
    }

    pub fn sites(&self) -> Arc<Sites> {
        self.0.borrow().sites.clone()
    }

    /// Whether the file has changed since the last call.
    pub fn take_change(&mut self) -> bool {
        self.0.has_changed().unwrap_or(false) && self.0.borrow_and_update().has_changed()
    }

    /// Fails if the file no longer vouches for a connection.
    pub fn check(&self, Reached { gateway, certificate }: &Reached) -> io::Result<()> {
        let known = self.0.borrow();
        if !known.list.contains(gateway) {
            return Err(io::Error::other("the gateway has left the cluster file"));
        }
        let name = NodeName::Gateway(gateway.id);
        certificate.iter().try_for_each(|it| known.trust.check(name, it)).map_err(io::Error::other)
    }

    /// Connects to a gateway, and waits for its greeting.
    pub fn dial(&self, turn: usize) -> Dial {
        let gateways = self.clone();
        Box::pin(async move { (turn, gateways.reach(turn).await) })
    }

    async fn reach(&self, turn: usize) -> io::Result<Greeted> {
        let (gateway, tls) = self.choose(turn)?;
        let (address, began) = (gateway.address.clone(), Instant::now());
        let greet = async {
            let (mut socket, reached) = timeout(DIAL_TIMEOUT, connect(gateway, tls)).await??;
            let mut first_bytes = Vec::new();
            match socket.read_buf(&mut first_bytes).await? {
                0 => Err(io::Error::other(CLOSED)),
                _ => Ok(Greeted { socket, reached, first_bytes, took: began.elapsed() }),
            }
        };
        let greeted = (timeout(GREETING_WITHIN, greet).await)
            .unwrap_or_else(|_| Err(io::Error::other(SILENT)))
            .map_err(|error| io::Error::other(format!("{address}: {error}")))?;
        // The file may have changed meanwhile.
        self.check(&greeted.reached).map(|()| greeted)
    }

    fn choose(&self, turn: usize) -> io::Result<(GatewayConfig, TlsConnector)> {
        let known = self.0.borrow();
        let index = turn.checked_rem(known.list.len());
        let index =
            index.ok_or_else(|| io::Error::other("the gateway has left the cluster file"))?;
        Ok((known.list[index].clone(), known.tls.clone()))
    }
}

async fn connect(
    gateway: GatewayConfig,
    tls: TlsConnector,
) -> io::Result<(Box<dyn Socket>, Reached)> {
    let tcp = gateway.address.dial().await?;
    crate::tune_socket(&tcp)?;
    let tcp = Listed::new(tcp);
    if gateway.address.is_loopback() {
        return Ok((Box::new(tcp), Reached { gateway, certificate: None }));
    }
    let tls = tls.connect(NodeName::Gateway(gateway.id).server_name(), tcp).await?;
    let certificate = Some(Certificate::shown(tls.get_ref().1)?);
    Ok((Box::new(tls), Reached { gateway, certificate }))
}
