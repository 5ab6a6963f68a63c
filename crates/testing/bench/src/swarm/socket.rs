//! A non-blocking connection to a gateway: TLS, unless it stays on loopback.

use anyhow::{Context, Result, ensure};
use kestrel_net::rustls::{ClientConfig, ClientConnection, Connection, ServerConnection};
use kestrel_net::{Address, ClusterConfig, GatewayConfig, NodeName, client_tls};
use mio::{Interest, Registry, Token, net::TcpStream};
use std::io::{self, ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::sync::Arc;

/// One gateway's two listeners.
#[derive(Clone, Debug)]
pub struct Gateway {
    pub config: GatewayConfig,
    pub native: Listener,
    /// None unless bots need it.
    pub http: Option<Listener>,
}

/// Where to connect, and how to check who answers.
#[derive(Clone, Debug)]
pub struct Listener {
    pub address: SocketAddr,
    tls: Option<(Arc<ClientConfig>, NodeName)>,
}

impl Gateway {
    /// Every gateway of a cluster.
    pub fn all(config: &ClusterConfig, has_bots: bool) -> Result<Vec<Self>> {
        let tls = client_tls(config)?;
        let gateways = config.gateways.iter().map(|gateway| {
            let GatewayConfig { id, address, http, .. } = gateway;
            let listener = |address: &Address| {
                anyhow::Ok(Listener {
                    address: address.resolve().with_context(|| format!("cannot find {address}"))?,
                    tls: (!address.is_loopback()).then(|| (tls.clone(), NodeName::Gateway(*id))),
                })
            };
            ensure!(
                !has_bots || address.is_loopback() || !http.is_loopback(),
                "gateway {id} serves HTTP only on its own loopback; for `web_share`, give it an `http` address that others can reach"
            );
            let http = has_bots.then(|| listener(http)).transpose()?;
            Ok(Self { config: gateway.clone(), native: listener(address)?, http })
        });
        gateways.collect()
    }
}

#[derive(Debug)]
pub struct Socket {
    tcp: TcpStream,
    tls: Option<Box<Connection>>,
}

impl Socket {
    /// Starts to connect, and has a poll report the socket.
    pub fn open(gateway: &Listener, registry: &Registry, token: Token) -> io::Result<Self> {
        let mut socket = Self::dial(gateway)?;
        registry.register(&mut socket.tcp, token, Interest::READABLE | Interest::WRITABLE)?;
        Ok(socket)
    }

    /// Has the poll report it under another token from now on.
    pub fn report_as(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.reregister(&mut self.tcp, token, Interest::READABLE | Interest::WRITABLE)
    }

    fn dial(gateway: &Listener) -> io::Result<Self> {
        let tcp = TcpStream::connect(gateway.address)?;
        kestrel_client::tune_socket(&tcp)?;
        // Closing by reset frees the port at once. Setup opens more connections than there are ports.
        socket2::SockRef::from(&tcp).set_linger(Some(std::time::Duration::ZERO))?;
        let tls = gateway.tls.as_ref().map(|(config, name)| {
            ClientConnection::new(config.clone(), name.server_name()).map_err(io::Error::other)
        });
        Ok(Self { tcp, tls: tls.transpose()?.map(|tls| Box::new(tls.into())) })
    }

    /// The null venue's end of a connection.
    pub fn accepted(
        (mut tcp, tls): (TcpStream, Option<ServerConnection>),
        registry: &Registry,
        token: Token,
    ) -> io::Result<Self> {
        registry.register(&mut tcp, token, Interest::READABLE | Interest::WRITABLE)?;
        Ok(Self { tcp, tls: tls.map(|tls| Box::new(tls.into())) })
    }

    /// Appends all that has arrived. The end of the stream is an error, which is noticed at once
    /// only if the poll said `closing`.
    pub fn read(&mut self, scratch: &mut [u8], out: &mut Vec<u8>, closing: bool) -> io::Result<()> {
        loop {
            let count = match would_block_is_none(self.tcp.read(scratch))? {
                None => return Ok(()),
                Some(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Some(count) => count,
            };
            match &mut self.tls {
                None => out.extend_from_slice(&scratch[..count]),
                Some(tls) => decrypt(tls, &scratch[..count], out)?,
            }
            // A short read emptied the socket, so asking again would only cost a system call.
            if count < scratch.len() && !closing {
                return Ok(());
            }
        }
    }

    /// Writes as much as fits, and returns how much that was.
    pub fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let mut taken = 0;
        loop {
            let wrote = match &mut self.tls {
                None if taken == bytes.len() => None,
                None => {
                    would_block_is_none(self.tcp.write(&bytes[taken..]))?.inspect(|n| taken += n)
                }
                Some(tls) => {
                    taken += tls.writer().write(&bytes[taken..])?;
                    if !tls.wants_write() {
                        return Ok(taken);
                    }
                    would_block_is_none(tls.write_tls(&mut self.tcp))?
                }
            };
            if wrote.is_none() {
                return Ok(taken);
            }
        }
    }

    /// Whether TLS has bytes of its own to write.
    pub fn wants_write(&self) -> bool {
        self.tls.as_ref().is_some_and(|tls| tls.wants_write())
    }
}

fn decrypt(tls: &mut Connection, mut records: &[u8], out: &mut Vec<u8>) -> io::Result<()> {
    while !records.is_empty() {
        if tls.read_tls(&mut records)? == 0 {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        tls.process_new_packets().map_err(io::Error::other)?;
        would_block_is_none(tls.reader().read_to_end(out))?;
    }
    Ok(())
}

fn would_block_is_none(result: io::Result<usize>) -> io::Result<Option<usize>> {
    match result {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        other => other.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use kestrel_net::rustls::{ServerConnection, StreamOwned};
    use kestrel_net::{Linker, found_cluster};

    #[test]
    fn more_than_the_buffers_hold_crosses_tls_both_ways() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = Address::loopback(listener.local_addr().unwrap().port());
        let dir = tempfile::tempdir().unwrap();
        let gateways = vec![GatewayConfig { id: 1, http: address.clone(), address, site: None }];
        let config = found_cluster(dir.path(), Vec::new(), gateways).unwrap();
        let mut gateway = Gateway::all(&config, false).unwrap().remove(0).native;
        gateway.tls = Some((client_tls(&config).unwrap(), NodeName::Gateway(1)));

        let sent: Vec<u8> = (0..8_000_000_u32).map(|n| (n % 251) as u8).collect();
        let mut echo = vec![0; sent.len()];
        let server = std::thread::spawn(move || {
            let linker = Linker::new(&config, NodeName::Gateway(1)).unwrap();
            let tls = ServerConnection::new(linker.gateway_tls()).unwrap();
            let mut stream = StreamOwned::new(tls, listener.accept().unwrap().0);
            stream.read_exact(&mut echo).unwrap();
            stream.write_all(&echo).unwrap();
            stream
        });
        let mut socket = Socket::dial(&gateway).unwrap();
        let (mut written, mut got, mut scratch) = (0, Vec::new(), vec![0; 64 << 10]);
        while got.len() < sent.len() {
            written += socket.write(&sent[written..]).unwrap();
            socket.read(&mut scratch, &mut got, false).unwrap();
            std::thread::yield_now();
        }
        assert!(got == sent);
        drop(server.join().unwrap());
    }
}
