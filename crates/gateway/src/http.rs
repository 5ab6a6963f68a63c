//! Serves a router, over TLS unless the address is a loopback one.

use crate::listener::{FILES_MAX, has_room_for};
use axum::{Router, serve::Listener, serve::ListenerExt};
use kestrel_net::{
    rustls::ServerConfig, tokio_rustls::TlsAcceptor, tokio_rustls::server::TlsStream,
};
use std::task::{Context, Poll};
use std::{io, net::SocketAddr, pin::Pin, sync::Arc, time::Duration};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio::{task::JoinSet, time::timeout};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const HANDSHAKES_MAX: usize = 1_024;
/// HTTP may take one in this many of the process's open files.
const FILES_DIVISOR: u64 = 4;

/// Starts serving on the current runtime. Handlers can extract `ConnectInfo<SocketAddr>`.
pub(crate) fn spawn(
    listener: std::net::TcpListener,
    tls: Option<Arc<ServerConfig>>,
    router: Router,
) -> io::Result<()> {
    listener.set_nonblocking(true)?;
    let tcp = PlainListener { tcp: TcpListener::from_std(listener)?, open: Arc::new(()) };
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

/// Turns clients away before they take the files that native clients and links need.
struct PlainListener {
    tcp: TcpListener,
    /// Each connection holds a reference.
    open: Arc<()>,
}

impl Listener for PlainListener {
    type Io = Counted;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (Self::Io, Self::Addr) {
        loop {
            let (tcp, peer) = Listener::accept(&mut self.tcp).await;
            if has_room_for(&tcp)
                && Arc::strong_count(&self.open) as u64 <= *FILES_MAX / FILES_DIVISOR
            {
                return (Counted { tcp, _open: self.open.clone() }, peer);
            }
        }
    }

    fn local_addr(&self) -> io::Result<Self::Addr> {
        self.tcp.local_addr()
    }
}

struct Counted {
    tcp: TcpStream,
    _open: Arc<()>,
}

impl AsyncRead for Counted {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_read(cx, buffer)
    }
}

impl AsyncWrite for Counted {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.tcp).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_shutdown(cx)
    }
}

/// Shakes hands with many clients at once, so that a silent one delays nobody.
struct TlsListener {
    tcp: PlainListener,
    acceptor: TlsAcceptor,
    handshakes: JoinSet<io::Result<(TlsStream<Counted>, SocketAddr)>>,
}

impl Listener for TlsListener {
    type Io = TlsStream<Counted>;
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
