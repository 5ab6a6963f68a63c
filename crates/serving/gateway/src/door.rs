//! A listener for a protocol with a [`Codec`], whose handshakes and logons stay off the poll loops.
//!
//! Until it is adopted, a connection has a [seat](crate::seats) as one of HTTP does, so strangers cannot keep
//! anybody out.

use crate::http::{HANDSHAKE_TIMEOUT, PlainListener, Stream, for_a_loop};
use crate::{Codec, Handle, Wakers, seats::Seated};
use kestrel_net::Address;
use kestrel_net::tokio_rustls::TlsAcceptor;
use std::io;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::timeout;
use tokio_util::either::Either;

/// The first byte of every TLS connection.
const TLS_HANDSHAKE: u8 = 22;

/// A connection that has yet to log on.
pub struct Visitor {
    stream: Stream,
    handle: Handle,
}

impl Visitor {
    async fn greet(tcp: Seated, handle: Handle, is_local: bool) -> io::Result<Self> {
        let stream = if is_local && tcp.peek().await? != TLS_HANDSHAKE {
            Either::Left(tcp)
        } else {
            Either::Right(TlsAcceptor::from(handle.tls.clone()).accept(tcp).await?)
        };
        Ok(Self { stream, handle })
    }

    /// Its bytes.
    pub fn stream(&mut self) -> &mut (impl AsyncRead + AsyncWrite + Unpin + use<>) {
        &mut self.stream
    }

    /// Hands it over to a poll loop. Its codec is given a handle to that loop's shard.
    pub fn adopt(self, codec: impl FnOnce(Handle, Wakers) -> Box<dyn Codec> + Send + 'static) {
        if let Some((tcp, tls)) = for_a_loop(self.stream) {
            self.handle.adopt_socket(tcp, tls, codec);
        }
    }
}

impl Handle {
    /// Runs `serve` on the current runtime for each connection to an address, until the gateway stops. TLS is
    /// required unless that is a loopback address, which takes both.
    pub fn listen<F: Future<Output = ()> + Send + 'static>(
        &self,
        address: &Address,
        serve: impl FnOnce(Visitor) -> F + Clone + Send + 'static,
    ) -> anyhow::Result<()> {
        let mut listener = PlainListener::new(crate::listener::bind(address)?)?;
        let (handle, is_local, stop) = (self.clone(), address.is_loopback(), self.stop_notice());
        let accept = async move {
            loop {
                let tcp = listener.accept().await;
                let (greeted, serve) =
                    (Visitor::greet(tcp, handle.clone(), is_local), serve.clone());
                tokio::spawn(async move {
                    if let Ok(Ok(visitor)) = timeout(HANDSHAKE_TIMEOUT, greeted).await {
                        serve(visitor).await;
                    }
                });
            }
        };
        tokio::spawn(async move {
            tokio::select! { () = accept => {}, () = stop.given() => {} }
        });
        Ok(())
    }
}
