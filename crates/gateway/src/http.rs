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
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{Instant, Sleep, sleep, timeout};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// A connection on which no byte moves for this long is closed. It is above the longest that a
/// request waits for its answer, and the silence allowed on a WebSocket.
const IDLE_TIMEOUT: Duration = Duration::from_secs(150);
const HANDSHAKES_MAX: usize = 1_024;
/// HTTP may take one in this many of the process's open files.
const FILES_DIVISOR: u64 = 4;

/// Starts serving on the current runtime. Handlers can extract `ConnectInfo<SocketAddr>`.
/// After `stop` it takes no new request, and the task ends once the others have their answers.
pub(crate) fn spawn(
    listener: std::net::TcpListener,
    tls: Option<Arc<ServerConfig>>,
    router: Router,
    stop: impl Future<Output = ()> + Send + 'static,
) -> io::Result<JoinHandle<io::Result<()>>> {
    listener.set_nonblocking(true)?;
    let tcp = PlainListener { tcp: TcpListener::from_std(listener)?, open: Arc::new(()) };
    let service = router.into_make_service_with_connect_info::<SocketAddr>();
    // Only a tapped listener gives its addresses to `ConnectInfo`.
    Ok(match tls {
        None => tokio::spawn(
            axum::serve(tcp.tap_io(|_| {}), service).with_graceful_shutdown(stop).into_future(),
        ),
        Some(config) => {
            let listener = TlsListener { tcp, acceptor: config.into(), handshakes: JoinSet::new() };
            tokio::spawn(
                axum::serve(listener.tap_io(|_| {}), service)
                    .with_graceful_shutdown(stop)
                    .into_future(),
            )
        }
    })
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
                let (moved_at, timer) = (Instant::now(), Box::pin(sleep(IDLE_TIMEOUT)));
                return (Counted { tcp, moved_at, timer, _open: self.open.clone() }, peer);
            }
        }
    }

    fn local_addr(&self) -> io::Result<Self::Addr> {
        self.tcp.local_addr()
    }
}

struct Counted {
    tcp: TcpStream,
    moved_at: Instant,
    timer: Pin<Box<Sleep>>,
    _open: Arc<()>,
}

impl Counted {
    /// Passes on a read or a write, unless it still waits when the connection has been idle too long.
    fn unless_idle<T>(&mut self, cx: &mut Context, io: Poll<io::Result<T>>) -> Poll<io::Result<T>> {
        if io.is_ready() {
            self.moved_at = Instant::now();
            return io;
        }
        self.timer.as_mut().reset(self.moved_at + IDLE_TIMEOUT);
        self.timer.as_mut().poll(cx).map(|()| Err(io::ErrorKind::TimedOut.into()))
    }
}

impl AsyncRead for Counted {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let read = Pin::new(&mut self.tcp).poll_read(cx, buffer);
        self.unless_idle(cx, read)
    }
}

impl AsyncWrite for Counted {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.tcp).poll_write(cx, bytes);
        self.unless_idle(cx, written)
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

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    /// Moves the clock by hand. Left paused, it would leap whenever a socket is waited for.
    async fn pass(time: Duration) {
        tokio::time::pause();
        tokio::time::advance(time).await;
        tokio::time::resume();
    }

    async fn ask(client: &mut TcpStream) {
        client.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
        let mut answer = Vec::new();
        while !answer.ends_with(b"\r\n\r\n") {
            answer.push(client.read_u8().await.unwrap());
        }
    }

    #[tokio::test]
    async fn idle_connections_are_closed_and_a_busy_one_is_not() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let connect = async |address| TcpStream::connect(address).await.unwrap();
        let address = listener.local_addr().unwrap();
        spawn(listener, None, Router::new(), std::future::pending()).unwrap();
        let (silent, mut served) = (connect(address).await, connect(address).await);
        let mut busy = connect(address).await;
        ask(&mut served).await;
        for _ in 0..3 {
            ask(&mut busy).await;
            pass(IDLE_TIMEOUT / 2).await;
        }
        ask(&mut busy).await;
        for mut idle in [silent, served] {
            let end = timeout(Duration::from_secs(30), idle.read(&mut [0])).await;
            assert_eq!(end.expect("it is still open").unwrap(), 0);
        }
    }
}
