//! Serves a router, over TLS unless the address is a loopback one.

use crate::draining::{Drain, unless_draining};
use crate::listener::{FILES_MAX, has_room_for};
use crate::seats::{Place, Seated, Seats};
use axum::middleware::from_fn_with_state;
use axum::{Router, extract::ConnectInfo, http::StatusCode, serve::Listener};
use futures_util::{FutureExt, TryFutureExt};
use hyper::service::{Service, service_fn};
use hyper::{server::conn::http1, upgrade::Upgraded};
use hyper_util::{rt::TokioIo, service::TowerToHyperService};
use kestrel_net::{
    rustls::ServerConfig, rustls::ServerConnection, tokio_rustls::TlsAcceptor,
    tokio_rustls::server::TlsStream,
};
use std::{io, sync::Arc, time::Duration};
use tokio::task::JoinHandle;
use tokio::{net::TcpListener, sync::watch, time::timeout};
use tokio_util::either::Either;

pub(crate) type Stream = Either<Seated, TlsStream<Seated>>;

pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const CONNECTIONS_MAX: u64 = 16_384;
const SOCKETS_MAX: u64 = 65_536;
/// What a connection may keep for reading, and so the longest head of a request.
const BUFFER_BYTES_MAX: usize = 32 << 10;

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
    let (mut listener, drain) = (PlainListener::new(listener)?, Arc::<Drain>::default());
    let router = router.layer(from_fn_with_state(drain.clone(), unless_draining));
    let (tls, closing) = (tls.map(TlsAcceptor::from), watch::Sender::new(()));
    Ok(tokio::spawn(async move {
        let accept = async {
            loop {
                let tcp = listener.accept().await;
                tokio::spawn(serve(tcp, tls.clone(), router.clone(), closing.subscribe()));
            }
        };
        tokio::select! { () = accept => {}, () = stop.then(|()| drain.run()) => {} }
        drop(listener);
        closing.send_replace(());
        closing.closed().await;
        Ok(())
    }))
}

/// Only HTTP/1.1, since a [seat](crate::seats) bounds one request at a time.
async fn serve(
    tcp: Seated,
    tls: Option<TlsAcceptor>,
    router: Router,
    mut closing: watch::Receiver<()>,
) {
    let (place, routes) = (tcp.place.clone(), TowerToHyperService::new(router));
    let stream: Stream = match tls {
        None => Either::Left(tcp),
        Some(tls) => match timeout(HANDSHAKE_TIMEOUT, tls.accept(tcp)).await {
            Ok(Ok(stream)) => Either::Right(stream),
            _ => return,
        },
    };
    let service = service_fn(move |mut request: hyper::Request<hyper::body::Incoming>| {
        let place: Place = place.clone();
        request.extensions_mut().insert(ConnectInfo(place.clone()));
        routes.call(request).inspect_ok(move |response| {
            if response.status() == StatusCode::SWITCHING_PROTOCOLS {
                place.give_up_for_socket();
            }
        })
    });
    let connection = http1::Builder::new()
        .max_buf_size(BUFFER_BYTES_MAX)
        .serve_connection(TokioIo::new(stream), service);
    let mut connection = std::pin::pin!(connection.with_upgrades());
    tokio::select! {
        _ = connection.as_mut() => return,
        _ = closing.changed() => connection.as_mut().graceful_shutdown(),
    }
    _ = connection.await;
}

/// A connection that has left HTTP: its socket, its TLS, and the bytes that were read after its request.
pub(crate) fn take_apart(
    connection: Upgraded,
) -> Option<(std::net::TcpStream, Option<ServerConnection>, Vec<u8>)> {
    let parts = connection.downcast::<TokioIo<Stream>>().ok()?;
    let (tcp, tls) = for_a_loop(parts.io.into_inner())?;
    Some((tcp, tls, parts.read_buf.into()))
}

/// A connection's socket and its TLS.
pub(crate) fn for_a_loop(
    stream: Stream,
) -> Option<(std::net::TcpStream, Option<ServerConnection>)> {
    let (seated, tls) = match stream {
        Either::Left(seated) => (seated, None),
        Either::Right(stream) => {
            let (seated, tls) = stream.into_inner();
            (seated, Some(tls))
        }
    };
    Some((seated.into_std().ok()?, tls))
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

    pub async fn accept(&mut self) -> Seated {
        loop {
            let (tcp, peer) = Listener::accept(&mut self.tcp).await;
            if has_room_for(&tcp) {
                return self.seats.seat(tcp, peer.ip(), seats_max());
            }
        }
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
    async fn http_2_is_not_spoken() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        spawn(listener, None, Router::new(), std::future::pending()).unwrap();
        client.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").await.unwrap();
        assert!(client.read_u8().await.is_err(), "it has sent its settings");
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
