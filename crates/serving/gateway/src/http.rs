//! Serves a router, over TLS unless the address is a loopback one.

use crate::draining::{Drain, unless_draining};
use crate::listener::{FILES_MAX, has_room_for};
use crate::seats::{Place, Seated, Seats};
use axum::extract::{ConnectInfo, connect_info::Connected};
use axum::middleware::{from_fn_with_state, map_response};
use axum::serve::{IncomingStream, Listener};
use axum::{Router, http::StatusCode, response::Response};
use hyper::upgrade::Upgraded;
use hyper_util::{rt::TokioIo, server::conn::auto::upgrade::downcast};
use kestrel_net::{
    rustls::ServerConfig, rustls::ServerConnection, tokio_rustls::TlsAcceptor,
    tokio_rustls::server::TlsStream,
};
use std::{io, net::SocketAddr, sync::Arc, time::Duration};
use tokio::net::TcpListener;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::timeout;

pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const CONNECTIONS_MAX: u64 = 16_384;
const SOCKETS_MAX: u64 = 65_536;

/// How many HTTP connections there may be, other than WebSockets: a quarter of the open files.
fn seats_max() -> usize {
    CONNECTIONS_MAX.min(*FILES_MAX / 4) as usize
}

/// How many WebSockets the routes may keep open: three fifths of the open files.
pub fn sockets_max() -> usize {
    SOCKETS_MAX.min(*FILES_MAX / 5 * 3) as usize
}

/// Starts serving on the current runtime. After `stop` it turns new requests away, and the task ends
/// once those have ceased and the others have their answers.
pub fn spawn(
    listener: std::net::TcpListener,
    tls: Option<Arc<ServerConfig>>,
    router: Router,
    stop: impl Future<Output = ()> + Send + 'static,
) -> io::Result<JoinHandle<io::Result<()>>> {
    let tcp = PlainListener::new(listener)?;
    let drain = Arc::<Drain>::default();
    let service = router.layer(from_fn_with_state(drain.clone(), unless_draining));
    let stop = async move {
        stop.await;
        drain.run().await;
    };
    let service = service.layer(map_response(note_socket));
    let service = service.into_make_service_with_connect_info::<Place>();
    Ok(match tls {
        None => tokio::spawn(axum::serve(tcp, service).with_graceful_shutdown(stop).into_future()),
        Some(config) => {
            let listener = TlsListener { tcp, acceptor: config.into(), handshakes: JoinSet::new() };
            tokio::spawn(axum::serve(listener, service).with_graceful_shutdown(stop).into_future())
        }
    })
}

/// A connection that has left HTTP: its socket, its TLS, and the bytes that were read after its request.
pub(crate) fn take_apart(
    connection: Upgraded,
) -> Option<(std::net::TcpStream, Option<ServerConnection>, Vec<u8>)> {
    let (seated, tls, early) = match downcast::<TokioIo<Seated>>(connection) {
        Ok(plain) => (plain.io.into_inner(), None, plain.read_buf),
        Err(other) => {
            let parts =
                downcast::<TokioIo<TlsStream<Seated>>>(other).expect("it has two listeners");
            let (seated, tls) = parts.io.into_inner().into_inner();
            (seated, Some(tls), parts.read_buf)
        }
    };
    Some((seated.into_std().ok()?, tls, early.into()))
}

async fn note_socket(ConnectInfo(place): ConnectInfo<Place>, response: Response) -> Response {
    if response.status() == StatusCode::SWITCHING_PROTOCOLS {
        place.give_up_for_socket();
    }
    response
}

impl Connected<IncomingStream<'_, PlainListener>> for Place {
    fn connect_info(stream: IncomingStream<'_, PlainListener>) -> Self {
        stream.io().place.clone()
    }
}

impl Connected<IncomingStream<'_, TlsListener>> for Place {
    fn connect_info(stream: IncomingStream<'_, TlsListener>) -> Self {
        stream.io().get_ref().0.place.clone()
    }
}

/// Keeps clients from taking the files that native clients and links need.
pub(crate) struct PlainListener {
    tcp: TcpListener,
    seats: Seats,
}

impl PlainListener {
    pub fn new(listener: std::net::TcpListener) -> io::Result<Self> {
        listener.set_nonblocking(true)?;
        Ok(Self { tcp: TcpListener::from_std(listener)?, seats: Seats::default() })
    }
}

impl Listener for PlainListener {
    type Io = Seated;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (Self::Io, Self::Addr) {
        loop {
            let (tcp, peer) = Listener::accept(&mut self.tcp).await;
            if has_room_for(&tcp) {
                return (self.seats.seat(tcp, peer.ip(), seats_max()), peer);
            }
        }
    }

    fn local_addr(&self) -> io::Result<Self::Addr> {
        self.tcp.local_addr()
    }
}

/// Shakes hands with many clients at once, so that a silent one delays nobody.
struct TlsListener {
    tcp: PlainListener,
    acceptor: TlsAcceptor,
    handshakes: JoinSet<io::Result<(TlsStream<Seated>, SocketAddr)>>,
}

impl Listener for TlsListener {
    type Io = TlsStream<Seated>;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (Self::Io, Self::Addr) {
        loop {
            tokio::select! {
                (tcp, peer) = self.tcp.accept() => {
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
    use crate::seats::IDLE_TIMEOUT;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::{net::TcpStream, sync::oneshot};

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
    async fn a_request_that_arrives_just_after_the_stop_is_told_that_it_had_no_effect() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, (stop, stopped)) = (listener.local_addr().unwrap(), oneshot::channel());
        let (has_stopped, notice) = oneshot::channel();
        let stopped = async {
            stopped.await.unwrap();
            has_stopped.send(()).unwrap();
        };
        let server = spawn(listener, None, Router::new(), stopped).unwrap();
        let mut kept_open = TcpStream::connect(address).await.unwrap();
        ask(&mut kept_open).await;
        stop.send(()).unwrap();
        notice.await.unwrap();
        // Time stands still meanwhile, since the runtime never rests.
        tokio::time::pause();
        let busy = tokio::spawn(async {
            loop {
                tokio::task::yield_now().await;
            }
        });
        for mut client in [kept_open, TcpStream::connect(address).await.unwrap()] {
            let request = "POST /exchange HTTP/1.1\r\ncontent-length: 500000\r\n\r\n";
            client.write_all((request.to_owned() + &" ".repeat(500_000)).as_bytes()).await.unwrap();
            let mut answer = String::new();
            client.read_to_string(&mut answer).await.unwrap();
            assert!(answer.starts_with("HTTP/1.1 503") && answer.contains("no effect"), "{answer}");
        }
        busy.abort();
        server.await.unwrap().unwrap();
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
