//! Serves a router, over TLS unless the address is a loopback one.

use axum::{Router, serve::Listener, serve::ListenerExt};
use kestrel_net::{
    rustls::ServerConfig, tokio_rustls::TlsAcceptor, tokio_rustls::server::TlsStream,
};
use std::{io, net::SocketAddr, sync::Arc, time::Duration};
use tokio::net::{TcpListener, TcpStream};
use tokio::{task::JoinSet, time::timeout};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const HANDSHAKES_MAX: usize = 1_024;

/// Starts serving on the current runtime. Handlers can extract `ConnectInfo<SocketAddr>`.
pub(crate) fn spawn(
    listener: std::net::TcpListener,
    tls: Option<Arc<ServerConfig>>,
    router: Router,
) -> io::Result<()> {
    listener.set_nonblocking(true)?;
    let tcp = PlainListener(TcpListener::from_std(listener)?);
    let service = router.into_make_service_with_connect_info::<SocketAddr>();
    // Only a tapped listener gives its addresses to `ConnectInfo`.
    match tls {
        None => tokio::spawn(axum::serve(tcp.tap_io(|_| {}), service).into_future()),
        Some(config) => {
            let listener = TlsListener { tcp, acceptor: config.into(), handshakes: JoinSet::new() };
            tokio::spawn(axum::serve(listener.tap_io(|_| {}), service).into_future())
        }
    };
    Ok(())
}

/// Turns clients away before they take the process's last files.
struct PlainListener(TcpListener);

impl Listener for PlainListener {
    type Io = TcpStream;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (Self::Io, Self::Addr) {
        loop {
            let accepted = Listener::accept(&mut self.0).await;
            if crate::listener::has_room_for(&accepted.0) {
                return accepted;
            }
        }
    }

    fn local_addr(&self) -> io::Result<Self::Addr> {
        self.0.local_addr()
    }
}

/// Shakes hands with many clients at once, so that a silent one delays nobody.
struct TlsListener {
    tcp: PlainListener,
    acceptor: TlsAcceptor,
    handshakes: JoinSet<io::Result<(TlsStream<TcpStream>, SocketAddr)>>,
}

impl Listener for TlsListener {
    type Io = TlsStream<TcpStream>;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (Self::Io, Self::Addr) {
        loop {
            tokio::select! {
                (tcp, peer) = self.tcp.accept(), if self.handshakes.len() < HANDSHAKES_MAX => {
                    let handshake = timeout(HANDSHAKE_TIMEOUT, self.acceptor.accept(tcp));
                    self.handshakes.spawn(async move { Ok((handshake.await??, peer)) });
                }
                Some(done) = self.handshakes.join_next() => {
                    if let Ok(Ok(accepted)) = done {
                        return accepted;
                    }
                }
            }
        }
    }

    fn local_addr(&self) -> io::Result<Self::Addr> {
        self.tcp.local_addr()
    }
}
